package mount

import (
	"strings"
	"testing"
)

func TestAMountWhoseKeeperIsTooOldIsNotTakenOver(t *testing.T) {
	state, err := unkeptState()
	if err == nil {
		err = state.saveIdentity(&identity{})
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := state.tryCluster(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "unmount, and mount again") {
		t.Errorf("the trial gives %v", err)
	}
}
