package cli

import (
	"strings"
	"testing"
)

func TestFlagsThatCouldBeMisreadAreRefused(t *testing.T) {
	for line, cause := range map[string]string{
		"autoscale --max 060":            "leading zeros",
		"node run --journal-size 1,5GiB": "comma",
		"node run --cache-disk 800":      "800GiB",
	} {
		root := rootCommand()
		root.SetArgs(strings.Fields(line))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", line, err)
		}
	}
}
