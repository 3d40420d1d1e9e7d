package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

var threeNodes = []string{"n0:7000", "n1:7000", "n2:7000"}

// throughContacts returns an owner on n0, and a reader of three keys that now polls only n1 and n2.
func (w *world) throughContacts(observer Observer) (*owner, *reader) {
	o := w.open(w.node("n0"), nil)
	w.node("n1")
	w.node("n2")
	r := w.reader("c0", observer)
	r.SetContacts(threeNodes[1:])
	for i := range 3 {
		r.fetch(o, testKey(i))
	}
	r.keepHitting(testKey(0), 2*pollWait+time.Second)
	s := o.node.knownSession(r.ID)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.polls(clock.Virtual{}.Now()) {
		w.Error("an idle holder still polls the owner")
	}
	return o, r
}

func TestAnIdleHolderIsToldWhateverBecomesOfItsContacts(t *testing.T) {
	for paused, within := range []time.Duration{prompt, reachTimeout + prompt, 2*reachTimeout + clock.LeaseTerm/3 + prompt} {
		t.Run(fmt.Sprint(paused, " paused"), func(t *testing.T) {
			inWorld(t, func(w *world) {
				o, r := w.throughContacts(nil)
				for i := range paused {
					w.Net.Pause(fmt.Sprint("n", i+1))
					defer w.Net.Resume(fmt.Sprint("n", i+1))
				}
				if took := o.change(testKey(1)); took > within || r.stale(testKey(1)) {
					w.Errorf("the change took %v, and left the holder stale: %v", took, r.stale(testKey(1)))
				}
				if lapses := o.node.Stats().Lapses; lapses > 0 {
					w.Errorf("%d terms lapsed", lapses)
				}
			})
		})
	}
}

func TestAChangeWaitsForAnIdleHolderThatIsSlowOrCutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		const slow = carryTimeout + 100*time.Millisecond
		k := &kernel{delay: func(fsop.Key) time.Duration { return slow }}
		o, r := w.throughContacts(k)
		if took := o.change(testKey(1)); k.revokes.Load() == 0 || took > 2*slow+prompt {
			w.Errorf("the change took %v, and the kernel had dropped the key %d times", took, k.revokes.Load())
		}
		w.Net.Pause("c0")
		defer w.Net.Resume("c0")
		if took := o.change(testKey(2)); took > clock.LeaseTerm || r.stale(testKey(2)) {
			w.Errorf("the change took %v, and left the holder stale: %v", took, r.stale(testKey(2)))
		}
	})
}

func TestAHandoffCarriesTheContacts(t *testing.T) {
	inWorld(t, func(w *world) {
		o, r := w.throughContacts(nil)
		if took := o.handOff(w.node("n3")).change(testKey(1)); took > prompt || r.stale(testKey(1)) {
			w.Errorf("the change took %v, and left the holder stale: %v", took, r.stale(testKey(1)))
		}
	})
}

func TestANodeThatIsNeverPolledKnowsWhoIsSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		_, cutOff := w.throughContacts(nil)
		far, leaver, stayer := w.node("n3"), w.reader("c1", nil), w.reader("c2", nil)
		leaver.SetContacts(threeNodes[1:])
		stayer.SetContacts(threeNodes[1:])
		w.Net.Pause("n0") // the first registrar
		defer w.Net.Resume("n0")
		time.Sleep(4 * attendanceEvery)
		for range 2 * silentAfter / time.Second {
			if awaited := far.Awaited(); len(awaited) != 3 || awaited[cutOff.ID]+awaited[leaver.ID]+awaited[stayer.ID] > 0 {
				w.Fatalf("all three holders are there, and the node has %v", awaited)
			}
			time.Sleep(time.Second)
		}
		leaver.Close()
		w.Net.Pause("c0")
		defer w.Net.Resume("c0")
		time.Sleep(silentAfter + time.Second)
		if awaited := far.Awaited(); len(awaited) != 2 || awaited[cutOff.ID] == 0 || far.Silent(stayer.ID) {
			w.Errorf("%v is silent and %v has left, and the node has %v", cutOff.ID, leaver.ID, awaited)
		}
	})
}
