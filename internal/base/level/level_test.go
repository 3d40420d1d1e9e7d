package level_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/level"
)

func TestAClosedGateNamesTheFeatureAndTheCure(t *testing.T) {
	for _, at := range []level.Level{0, level.Previous} {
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
