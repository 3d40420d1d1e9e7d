package stall

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestABegunReadEndsOnceAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Guard
		ends := make(chan error, 4)
		done := func(_ int, err error) { ends <- err }
		end, _ := g.Begin(done)
		end(1, nil)
		hung, _ := g.Begin(done)
		began := time.Now()
		if first, second := <-ends, <-ends; first != nil || !errors.Is(second, ErrStalled) || time.Since(began) != Timeout {
			t.Errorf("the reads gave %v, and after %v %v", first, time.Since(began), second)
		}
		if _, begun := g.Begin(done); begun {
			t.Error("a read was begun on a disk that hangs")
		}
		hung(1, nil)
		end, begun := g.Begin(done)
		if !begun {
			t.Fatal("no read was begun once the disk had answered")
		}
		end(1, nil)
		if time.Sleep(2 * Timeout); len(ends) != 1 || len(g.places) != 0 {
			t.Errorf("one read ended %d times, and %d places are taken", len(ends), len(g.places))
		}
	})
}
