package simcluster_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func tickForEver() {
	for {
		time.Sleep(time.Second)
	}
}

func TestTheWatchdogShowsWhatHangs(t *testing.T) {
	const inChild = "SHOAL_TEST_HANGS"
	if os.Getenv(inChild) != "" {
		synctest.Test(t, func(*testing.T) {
			defer simcluster.Watchdog("the ticker", time.Hour)()
			tickForEver()
		})
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	for _, want := range []string{"the ticker has not ended after 1h0m0s", "tickForEver"} {
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("the process ended with %v, and does not say %q:\n%s", err, want, output)
		}
	}
}
