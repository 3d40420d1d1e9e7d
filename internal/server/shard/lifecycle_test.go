package shard

import "testing"

func TestAnOwnerIsLeavingUntilItsLastLeaverStays(t *testing.T) {
	var l lifecycle
	first, second := l.leave(), l.leave()
	if first(); l.phase() != leaving || l.gone() {
		t.Errorf("with one leaver left, the phase is %d", l.phase())
	}
	if second(); l.phase() != serving {
		t.Errorf("with no leaver left, the phase is %d", l.phase())
	}
}

func TestAnOwnerThatHasGoneNeverServesAgainAndRemembersHowItWent(t *testing.T) {
	handOff := func(l *lifecycle) { l.stop("next") }
	for name, c := range map[string]struct {
		steps            []func(*lifecycle)
		inOrder, closing bool
	}{
		"handed off":            {[]func(*lifecycle){handOff}, true, false},
		"handed off and closed": {[]func(*lifecycle){handOff, (*lifecycle).close}, true, true},
		"fenced":                {[]func(*lifecycle){(*lifecycle).close}, false, true},
		"stopped while closing": {[]func(*lifecycle){(*lifecycle).close, handOff}, true, true},
	} {
		var l lifecycle
		stay := l.leave()
		for _, step := range c.steps {
			step(&l)
		}
		stay()
		l.leave()
		if !l.gone() || l.hasStopped() != c.inOrder || l.isClosing() != c.closing || (l.successorAddr() == "next") != c.inOrder {
			t.Errorf("an owner that was %s has phase %d and successor %q", name, l.phase(), l.successorAddr())
		}
	}
}
