package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAKeyThatIsGivenBackStaysWithItsOtherHolders(t *testing.T) {
	for _, others := range []int{0, 1, 40} {
		inWorld(t, func(w *world) {
			o, key := w.open(w.node("n0"), nil), testKey(1)
			far := w.reader("far", &kernel{delay: func(fsop.Key) time.Duration { return time.Second }})
			far.fetch(o, key)
			var rest []*reader
			for i := range others {
				rest = append(rest, w.reader(fmt.Sprint("c", i), nil))
				rest[i].fetch(o, key)
			}
			far.Hint(testShard, o.node.Addr)
			far.GiveBack(w.Context(), []fsop.Key{key, testKey(2)})
			for _, r := range rest {
				r.mustHit(key, "after another has given the key back")
			}
			if took := o.change(key); took > prompt {
				w.Errorf("the change took %v", took)
			}
			for _, r := range append(rest, far) {
				if r.stale(key) {
					w.Errorf("%s has the old version", r.name)
				}
			}
		})
	}
}

func TestAChangeWaitsForAKeyThatIsBeingGivenBack(t *testing.T) {
	for _, moved := range []bool{false, true} {
		inWorld(t, func(w *world) {
			o, key := w.open(w.node("n0"), nil), testKey(1)
			r := w.reader("far", nil)
			r.fetch(o, key)
			w.Net.Isolate(r.name)
			go o.takeBack(w.Context(), o.grantor.knownSession(r.ID), []fsop.Key{key})
			if time.Sleep(time.Millisecond); moved {
				o = o.handOff(w.node("n1"))
			}
			if o.change(key); r.stale(key) {
				w.Error("the holder has the old version")
			}
		})
	}
}

func TestAFileWhoseLeaseIsGivenBackMayStillBeOpen(t *testing.T) {
	inWorld(t, func(w *world) {
		o, r, key := w.open(w.node("n0"), nil), w.reader("far", nil), testKey(1)
		r.fetch(o, key)
		r.Hint(testShard, o.node.Addr)
		r.GiveBack(w.Context(), []fsop.Key{key})
		w.Net.Isolate(r.name)
		if time.Sleep(2 * silentAfter); len(o.SilentUsers(key.Ino)) == 0 {
			w.Error("its file would not be kept for a holder that is cut off")
		}
	})
}
