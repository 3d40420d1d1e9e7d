package simulation_test

import (
	"os"
	"testing"

	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestABackupOfAShardWithColdTinyRunsEndsInTime(t *testing.T) {
	knownbug.OnRequest(t, "T23")
	repeatSeed(t, 10665)
}

func TestCheckpointsOfTinyRunsKeepUpThroughSlowDowns(t *testing.T) {
	knownbug.OnRequest(t, "T23")
	repeatSeed(t, 302425)
}

func TestAnExodusDoesNotHoldUpASuspendedShard(t *testing.T) {
	if os.Getenv("SHOAL_COSTLY_TESTS") == "" {
		t.Skip("it repeats a whole seed; set SHOAL_COSTLY_TESTS=1")
	}
	repeatSeed(t, 303947)
}

// repeatSeed is for one that fails in about one run of four.
func repeatSeed(t *testing.T, seed uint64) {
	if ranAlone(t) {
		return
	}
	for range 12 {
		if _, err := simulate(t, seed, t.TempDir()); err != nil {
			t.Fatal(err)
		}
	}
}
