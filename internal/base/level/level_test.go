package level

import (
	"errors"
	"strings"
	"testing"
)

var novelty = Gate{Current, "a novelty"}

func TestAClosedGateNamesTheFeatureAndTheCure(t *testing.T) {
	err := novelty.Check(Previous)
	if novelty.Open(Previous) || !errors.Is(err, ErrNotFinalized) {
		t.Fatalf("at the previous level the gate gives %v", err)
	}
	for _, words := range []string{"at level 6, and needs level 7", "a novelty", "shoal upgrade finalize"} {
		if !strings.Contains(err.Error(), words) {
			t.Errorf("%q does not say %q", err, words)
		}
	}
}

func TestAGateOpensAtItsOwnLevel(t *testing.T) {
	if err := novelty.Check(Current); err != nil || !novelty.Open(Current) {
		t.Errorf("the gate is closed: %v", err)
	}
}

func TestAReleaseHasItsLevel(t *testing.T) {
	for name, want := range map[string]Level{"0.3.0": 3, "0.4.0-dev": 4, "0.6.0-dev": Previous, PreviousRelease: Previous, Release: Current, "unknown": Current} {
		if got := OfRelease(name); got != want {
			t.Errorf("release %s has level %v, want %v", name, got, want)
		}
	}
}
