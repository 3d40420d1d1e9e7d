package cli

import (
	"os"
	"testing"
)

func TestNodesThatWereGivenOneZoneAreDealtToThreeRacks(t *testing.T) {
	runScripts(t, "testdata/oneroom")
}

func TestNodesServeOnWhileOtherProgramsFillTheirJournalDisks(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	runScripts(t, "testdata/fulldisk")
}
