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

// throttledAWS is at the end of a burst of starts, where a call needs ten tries. The real command makes at most five unless it is told.
const throttledAWS = `#!/bin/sh
case $AWS_RETRY_MODE:$* in
*Values=spot*) ;;
*describe-instances*) echo i-1 ;;
standard:*) [ "${AWS_MAX_ATTEMPTS-3}" -ge 10 ] ;;
*) false ;;
esac
`

func TestTheScriptForEC2RidesOutThrottling(t *testing.T) {
	bin := t.TempDir()
	if err := os.WriteFile(filepath.Join(bin, "aws"), []byte(throttledAWS), 0o755); err != nil {
		t.Fatal(err)
	}
	for _, action := range []string{"start", "stop"} {
		script := exec.CommandContext(t.Context(), "../packaging/ec2-node", action, "farm")
		script.Env = []string{"PATH=" + bin, "SHOAL_NODE=store59"}
		if out, err := script.CombinedOutput(); err != nil {
			t.Errorf("%s gave %v: %s", action, err, out)
		}
	}
}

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
