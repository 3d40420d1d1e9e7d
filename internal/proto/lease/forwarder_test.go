package lease

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// forwarder adds a node that carries revocations for the others, and that the readers poll for a lease of its own.
func (w *world) forwarder(name string, readers ...*reader) node {
	n := w.node(name)
	w.forwarders = append(w.forwarders, n.Addr)
	shard := testShard + ident.Shard(len(w.forwarders))
	table, key := must(n.Open(shard, func() clock.Instant { return 1 << 62 }, nil)), fsop.AttrKey(ident.NewIno(shard, 1))
	for _, r := range readers {
		r.Accept(r.Ask(), shard, n.Addr, table.Grant(r.ID, key))
	}
	time.Sleep(prompt)
	return n
}

// crowd returns readers that hold key 1, and every other one key 2 as well.
func (w *world) crowd(o *owner, count int, observer Observer) (readers []*reader) {
	for i := range count {
		r := w.reader(fmt.Sprint("r", i), observer)
		if r.fetch(o, testKey(1)); i%2 == 1 {
			r.fetch(o, testKey(2))
		}
		readers = append(readers, r)
	}
	return readers
}

func anyStale(readers []*reader) bool {
	return slices.ContainsFunc(readers, func(r *reader) bool { return r.stale(testKey(1)) })
}

func TestCouriersCarryBothRounds(t *testing.T) {
	inWorld(t, func(w *world) {
		o, k := w.open(w.node("n0"), nil), &kernel{}
		readers := w.crowd(o, 12, k)
		w.forwarder("n1", readers...)
		w.forwarder("n2", readers...)
		began := time.Now()
		o.finish(testKey(1), o.Revoke(testKey(1), testKey(2)))
		if took := time.Since(began); took > 2*prompt {
			w.Errorf("the change took %v", took)
		}
		for _, r := range readers {
			_, first := r.cached(testKey(1))
			if _, second := r.cached(testKey(2)); first || second {
				w.Errorf("%s has kept a key", r.name)
			}
		}
		time.Sleep(time.Second)
		if carried := o.node.Stats().Carried; carried != 8 || k.revokes.Load() != 12 {
			w.Errorf("%d confirmations carried, and %d revocations observed", carried, k.revokes.Load())
		}
	})
}

func TestOwnerTellsWhomACourierMisses(t *testing.T) {
	for name, c := range map[string]struct {
		polled int // how many of the readers poll the forwarder
		fault  func(w *world)
		within time.Duration
	}{
		"holders that do not poll it": {3, func(*world) {}, 2 * prompt},
		"holders that have gone idle": {6, func(*world) { time.Sleep(idleAfter + pollFor + time.Second) }, 2 * prompt},
		"a frozen courier":            {6, func(w *world) { w.Net.Pause("n1"); w.Cleanup(func() { w.Net.Resume("n1") }) }, reachTimeout + prompt},
		"holders cut off from it":     {6, func(w *world) { w.Net.Partition([]string{"n1"}, []string{"r0", "r1"}) }, carryTimeout + 2*prompt},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				o := w.open(w.node("n0"), nil)
				readers := w.crowd(o, 6, nil)
				w.forwarder("n1", readers[:c.polled]...)
				c.fault(w)
				for _, r := range readers {
					r.fetch(o, testKey(1))
				}
				if took := o.change(testKey(1)); took > c.within || anyStale(readers) || o.node.Stats().Lapses > 0 {
					w.Errorf("the change took %v; stale: %v; %+v", took, anyStale(readers), o.node.Stats())
				}
			})
		})
	}
}

func TestAnErrandMustGiveEachHolderKeys(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n0")
		for _, bad := range []*revocationBatch{{Holders: []ident.Client{1}}, {Holders: []ident.Client{1}, ListOf: []byte{0}}} {
			if _, _, err := carryMethod.Call(w.Context(), w.node(fmt.Sprint("m", len(bad.ListOf))).Peers, n.Addr, bad); !wire.Is(err, wire.Invalid) {
				w.Errorf("%+v gave %v", bad, err)
			}
		}
	})
}

func staleAfterForwarderIsCutOff(w *world, o *owner, r *reader) bool {
	r.fetch(o, testKey(1))
	readers := append(w.crowd(o, 1, nil), r)
	w.forwarder("n1", readers...)
	w.Net.Partition([]string{"n1"}, []string{r.name})
	o.change(testKey(1))
	return anyStale(readers)
}

// staleAfterRepeat has an observer that, like the mount, takes its work off a list before it does it.
func staleAfterRepeat(w *world, o *owner, _ *reader) bool {
	var calls atomic.Int64
	k := &kernel{delay: func(fsop.Key) time.Duration {
		return map[int64]time.Duration{1: 2 * carryTimeout}[calls.Add(1)]
	}}
	slow, other := w.reader("slow", k), w.reader("other", nil)
	slow.fetch(o, testKey(1))
	other.fetch(o, testKey(1))
	w.forwarder("n1", slow)
	return o.change(testKey(1)) < 2*carryTimeout
}
