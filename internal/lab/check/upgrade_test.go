package check

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestAnUpgradeFromThePreviousReleaseKeepsThePromises(t *testing.T) {
	devtest.NeedFUSE(t)
	output, err := execute(t, devtest.Options(t, devcluster.Options{}), "upgrade", "--from", devtest.ReleasedBinary(t, level.Previous), "--json")
	if output == "" {
		t.Fatal(err)
	}
	got := parse(t, output)
	for _, failure := range got.Failures {
		t.Error(failure)
	}
	if got.Counts["restarts of nodes"] == 0 || got.Changes == 0 || got.Audited.Bytes == 0 {
		t.Errorf("it did too little: %s", output)
	}
}
