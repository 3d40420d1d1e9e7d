package check

import (
	"os/exec"
	"testing"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// The bucket takes five PUTs a second, and the drain must end within the scenario's five minutes.
func TestTheHardCasesDrainEndsInAThrottledBucket(t *testing.T) {
	devtest.Costly(t)
	devtest.NeedFUSE(t)
	check := exec.CommandContext(t.Context(), devtest.Binary(t), "check", "hard-cases", "--seed=3602", "--trials=2", "--folder", t.TempDir())
	if output, err := check.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
