package cli

import (
	"strings"
	"testing"
)

func TestNoMistakeSuggestsADestructiveCommand(t *testing.T) {
	lines := []string{"du", "df", "ls", "cp", "mv"}
	destructive := []string{
		"rm", "immutable", "salvage", "format", "restore", "import", "export", "stop", "evict", "slow", "node lost", "node drain",
		"snapshot delete", "credential revoke", "upgrade finalize", "acl enable", "audit disable", "dev down", "dev fault", "dev scale",
	}
	for _, command := range destructive {
		lines = append(lines, command[:len(command)-1], command+"x", command[:len(command)-1]+"_")
	}
	for _, line := range lines {
		_, err := checkLine(line + " /shows/reef")
		if err == nil {
			continue
		}
		for _, command := range destructive {
			if strings.Contains(err.Error(), "`shoal "+command+"`") {
				t.Errorf("%s gave %v", line, err)
			}
		}
	}
}

func TestAHarmlessCommandIsSuggested(t *testing.T) {
	for line, want := range map[string]string{"stauts": "status", "snapshots": "snapshot", "snapshot lsit": "snapshot list", "ls": ""} {
		if _, err := checkLine(line); err == nil || strings.Contains(err.Error(), "perhaps you meant `shoal "+want) != (want != "") {
			t.Errorf("%s gave %v", line, err)
		}
	}
}
