package internal_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAlertsFireWhenTheyShould(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip(err)
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// mockAWS has a fleet "farm", in which the node "cheap" is a spot instance and "gone" has none.
const mockAWS = `#!/bin/sh
case $* in
*Values=gone*) ;;
*Values=farm*Values=cheap*) echo i-2 ;;
*Values=spot*) ;;
*Values=farm*) echo i-1 ;;
esac
`

func TestTheScriptForEC2SucceedsOnlyIfItControlsTheMachine(t *testing.T) {
	bin := t.TempDir()
	if err := os.WriteFile(filepath.Join(bin, "aws"), []byte(mockAWS), 0o755); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ action, fleet, node, refusal string }{
		{"start", "farm", "store6", ""},
		{"stop", "farm", "store6", ""},
		{"stop", "farm", "gone", ""},
		{"start", "farm", "cheap", "is a spot instance"},
		{"stop", "fram", "store6", "check the fleet and the region"},
	} {
		script := exec.CommandContext(t.Context(), "../packaging/ec2-node", test.action, test.fleet)
		script.Env = []string{"PATH=" + bin, "SHOAL_NODE=" + test.node}
		if out, err := script.CombinedOutput(); (err == nil) != (test.refusal == "") || !strings.Contains(string(out), test.refusal) {
			t.Errorf("%+v gave %v: %s", test, err, out)
		}
	}
}
