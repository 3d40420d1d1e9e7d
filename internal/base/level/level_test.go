package level_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/level"
)

func TestAClosedGateNamesTheFeatureAndTheCure(t *testing.T) {
	for _, at := range []level.Level{0, level.Oldest} {
		err := level.ConditionalWrites.Check(at)
		if !errors.Is(err, level.ErrNotFinalized) {
			t.Fatalf("at level %d the gate gives %v", uint8(at), err)
		}
		for _, words := range []string{"at level 3", "conditional writes", "shoal upgrade finalize"} {
			if !strings.Contains(err.Error(), words) {
				t.Errorf("%q does not say %q", err, words)
			}
		}
	}
	if err := level.ConditionalWrites.Check(level.Current); err != nil {
		t.Error(err)
	}
}

func TestAGateOpensAtItsOwnLevel(t *testing.T) {
	if !level.Snapshots.Open(level.Four) || !level.Fingerprints.Open(level.Current) {
		t.Error("a gate is closed at its own level")
	}
	if err := level.Fingerprints.Check(level.Four); err == nil || !strings.Contains(err.Error(), "at level 4, and needs level 5") {
		t.Errorf("a gate of level 5 gives %v at level 4", err)
	}
}
