package lease

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// prompt is a few simulated round trips, a new connection's included.
const prompt = 5 * time.Millisecond

func TestIdleHolderGoesQuietAndResumes(t *testing.T) {
	inWorld(t, func(w *world) {
		o, k := w.open(w.node("n0"), nil), &kernel{}
		r := w.reader("c0", k)
		r.fetch(o, testKey(1))
		r.keepHitting(testKey(1), 2*idleAfter)
		if k.extended.Load() < 10 {
			w.Errorf("the observer heard of %d renewals", k.extended.Load())
		}

		time.Sleep(time.Minute)
		r.Holder.mu.Lock()
		l := r.links[o.node.Addr]
		busy := l.polling || l.renewing
		r.Holder.mu.Unlock()
		if _, hit := r.cached(testKey(1)); hit || busy {
			w.Fatalf("an idle holder: lease runs %v, link busy %v", hit, busy)
		}
		r.fetch(o, testKey(2))
		r.keepHitting(testKey(1), 5*time.Second)

		time.Sleep(forgetAfter + 3*sweepEvery)
		if holders := o.node.Stats().Holders; holders != 0 {
			w.Errorf("%d holders after a long silence", holders)
		}
		r.fetch(o, testKey(2))
		if _, hit := r.cached(testKey(1)); hit || k.ended.Load() != 1 {
			w.Errorf("in a new term: hit %v, %d ends observed", hit, k.ended.Load())
		}
	})
}

func TestRevocationWhileIdleEndsTheTermAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		o, r := w.open(w.node("n0"), nil), w.reader("c0", nil)
		r.fetch(o, testKey(1))
		late := r.ask(o, testKey(3))
		time.Sleep(time.Minute)
		if took := o.change(testKey(1)) + o.change(testKey(3)); took != 0 {
			w.Errorf("the changes waited %v for a lease that had run out", took)
		}
		r.fetch(o, testKey(2))
		late()
		if r.stale(testKey(1)) || r.stale(testKey(3)) {
			w.Error("a stale read")
		}
		r.mustHit(testKey(2), "after a grant of the old term arrived")
	})
}

func TestSlowObserverDelaysOnlyItsOwnChange(t *testing.T) {
	inWorld(t, func(w *world) {
		const slow = 300 * time.Millisecond
		o := w.open(w.node("n0"), nil)
		r := w.reader("c0", &kernel{delay: func(key fsop.Key) time.Duration {
			return map[fsop.Key]time.Duration{testKey(1): slow}[key]
		}})
		held := r.fetch(o, testKey(1))
		r.fetch(o, testKey(2))
		first := o.begin(testKey(1))
		if took := o.change(testKey(2)); took > prompt {
			w.Errorf("another key's change took %v", took)
		}
		if held.Until() != 0 {
			w.Error("the lease stands while the observer runs")
		}
		if took := o.change(testKey(1)); took < slow-prompt {
			w.Errorf("a second change overtook the first one's recall, in %v", took)
		}
		if o.Quiet() {
			w.Error("quiet with a recall open")
		}
		o.finish(testKey(1), first)
		if !o.Quiet() || o.Revoke(testKey(1)) != nil {
			w.Error("a recall is still open")
		}
	})
}

func TestHolderThatRenewsButNeverConfirms(t *testing.T) {
	inWorld(t, func(w *world) {
		o := w.open(w.node("n0"), nil)
		k := &kernel{delay: func(fsop.Key) time.Duration { return 10 * time.Second }}
		r := w.reader("c0", k)
		r.fetch(o, testKey(1))
		r.fetch(o, testKey(2))
		if took := o.change(testKey(1)); took > clock.LeaseTerm+prompt {
			w.Errorf("the change took %v", took)
		}
		if _, hit := r.cached(testKey(2)); hit {
			w.Error("the lease outlived the wait")
		}
		time.Sleep(2 * time.Second)
		if k.ended.Load() != 1 || o.node.Stats().Lapses != 1 {
			w.Errorf("%d ends observed; %+v", k.ended.Load(), o.node.Stats())
		}
	})
}

func TestOnlyRepeatedChangesWithholdLeases(t *testing.T) {
	inWorld(t, func(w *world) {
		o, r, key := w.open(w.node("n0"), nil), w.reader("c0", nil), testKey(1)
		r.fetch(o, key)
		o.change(key)
		if r.fetch(o, key).Until() == 0 {
			w.Error("no lease after a single change")
		}
		for range 100 {
			o.change(key)
			time.Sleep(200 * time.Millisecond)
			r.fetch(o, key)
		}
		if revocations := o.node.Stats().Revocations; revocations > 3 {
			w.Errorf("a writer that reads between its writes paid for %d recalls", revocations)
		}
		time.Sleep(maxCool)
		if r.fetch(o, key).Until() == 0 {
			w.Error("no lease after the changes ended")
		}
	})
}

func TestHandoffRevokesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := []node{w.node("n0"), w.node("n1"), w.node("n2")}
		o, r := w.open(nodes[0], nil), w.reader("c0", nil)
		for i := range 6 {
			r.fetch(o, testKey(i))
		}
		for _, to := range []int{1, 1, 2, 0} {
			o = o.handOff(nodes[to])
			r.keepHitting(testKey(0), 5*time.Second)
		}
		for i, to := range []int{1, 2, 0, 0} {
			o = o.handOff(nodes[to])
			if took := o.change(testKey(i + 1)); took > prompt || r.stale(testKey(i+1)) {
				w.Errorf("a change right after a handoff took %v", took)
			}
		}
		r.keepHitting(testKey(0), 5*time.Second)
	})
}

func TestAHolderThatPollsAheadIsNotToldOfAHandoff(t *testing.T) {
	inWorld(t, func(w *world) {
		from, to := w.node("n0"), w.node("n1")
		o, r := w.open(from, nil), w.reader("c0", nil)
		r.fetch(o, testKey(0))
		r.fetch(o, testKey(1))
		r.SetContacts([]string{to.Addr})
		r.keepHitting(testKey(0), 3*pollWait+time.Second)
		o = o.handOff(to)
		if told := from.lastNotice.Load(); told != 0 {
			w.Errorf("the old owner sent %d notices", told)
		}
		if took := o.change(testKey(1)); took > prompt || r.stale(testKey(1)) {
			w.Errorf("a change right after the handoff took %v", took)
		}
	})
}

func TestOpenRefusesWhatItCannotRead(t *testing.T) {
	inWorld(t, func(w *world) {
		o := w.open(w.node("n0"), nil)
		w.reader("c0", nil).fetch(o, testKey(1))
		good := o.Export(Successor{Addr: "elsewhere"})
		for want, bad := range map[string][]byte{"format 9": append([]byte{9}, good[1:]...), "damaged": good[:len(good)-2], "handoff": o.Export(Successor{Addr: "again"})} {
			if _, err := o.node.Open(testShard, nil, bad); err == nil || !strings.Contains(err.Error(), want) {
				w.Errorf("got %v, want an error with %q", err, want)
			}
		}
	})
}

func TestClosedTableFailsRecalls(t *testing.T) {
	inWorld(t, func(w *world) {
		o, r := w.open(w.node("n0"), nil), w.reader("c0", nil)
		r.fetch(o, testKey(1))
		w.Net.Isolate(r.name)
		before := o.Revoke(testKey(1))
		o.Close()
		for _, recall := range []*Recall{before, o.Revoke(testKey(1))} {
			if err := recall.Wait(w.Context()); !wire.Is(err, wire.NotOwner) {
				w.Errorf("Wait gave %v", err)
			}
		}
	})
}

func TestWritersDoNotWaitForAClosedHolder(t *testing.T) {
	inWorld(t, func(w *world) {
		o, r := w.open(w.node("n0"), nil), w.reader("c0", nil)
		r.fetch(o, testKey(1))
		r.Close()
		r.fetch(o, testKey(1))
		if took := o.change(testKey(1)); took != 0 || r.stale(testKey(1)) {
			w.Errorf("the change took %v", took)
		}
	})
}

func TestEvictionKeepsTheBoundAndCoherence(t *testing.T) {
	inWorld(t, func(w *world) {
		const keys = 5000
		w.maxLeases = 500
		nodes := []node{w.node("n0"), w.node("n1")}
		o, r := w.open(nodes[0], nil), w.reader("c0", nil)
		for i := range keys {
			if r.fetch(o, testKey(i)).Key != testKey(i) {
				w.Fatalf("key %d was not granted", i)
			}
			if leases := o.node.Stats().Leases; leases > w.maxLeases {
				w.Fatalf("%d leases", leases)
			}
			time.Sleep(100 * time.Microsecond)
		}
		// These evictions are still open at the handoff.
		w.Net.Isolate(r.name)
		for i := range 100 {
			r.fetch(o, testKey(keys+i))
		}
		start := time.Now()
		o = o.handOff(nodes[1])
		if time.Since(start) != 0 {
			w.Error("the handoff waited for an eviction")
		}
		for i := range keys {
			if _, hit := r.cached(testKey(i)); hit && o.Revoke(testKey(i)) == nil {
				w.Fatalf("key %d is cached, and the owner does not know", i)
			}
		}
	})
}

func TestRevocationReachesThousands(t *testing.T) { reachThousands(t, true) }

// reachThousands gives each holder a client of its own, unless they are shared.
func reachThousands(t *testing.T, shared bool) {
	inWorld(t, func(w *world) {
		o, key := w.open(w.node("n0"), nil), testKey(1)
		var readers []*reader
		for host := range 20 {
			client := w.Client(fmt.Sprint("c", host), creds.Node) // whose connections may speak for any holder
			for range 100 {
				if shared {
					readers = append(readers, w.readerOn("a reader", client, ident.Client(len(readers)+1), nil))
				} else {
					readers = append(readers, w.reader(fmt.Sprint("c", host), nil))
				}
				readers[len(readers)-1].fetch(o, key)
			}
		}
		if leases := o.node.Stats().Leases; leases > 8 {
			w.Errorf("the holder set counts for %d keys", leases)
		}
		time.Sleep(100 * time.Millisecond)
		o = o.handOff(w.node("n1"))
		if took := o.change(key); took > 2*prompt {
			w.Errorf("the change took %v", took)
		}
		for _, r := range readers {
			if r.stale(key) {
				w.Fatal("a stale read")
			}
		}
	})
}

func TestNoStaleReadUnderFaults(t *testing.T) {
	const keys = 30
	for seed := range uint64(5) {
		inWorld(t, func(w *world) {
			w.maxLeases = 48
			random, end := ident.SeededRandom(seed), time.Now().Add(time.Minute)
			nodes := []node{w.node("n0"), w.node("n1"), w.node("n2")}
			var current atomic.Pointer[owner]
			current.Store(w.open(nodes[0], nil))
			var hits atomic.Int64
			var running sync.WaitGroup
			repeat := func(gap time.Duration, step func()) {
				running.Go(func() {
					for time.Now().Before(end) {
						time.Sleep(time.Duration(random.Int64N(int64(gap))))
						step()
					}
				})
			}
			for i := range 4 {
				r := w.reader(fmt.Sprint("c", i), []Observer{nil, &kernel{}}[i%2])
				repeat(20*time.Millisecond, func() {
					key := testKey(random.IntN(keys))
					if r.stale(key) {
						w.Errorf("seed %d: a stale read", seed)
					} else if _, hit := r.cached(key); hit {
						hits.Add(1)
					} else {
						deliver := r.ask(current.Load(), key)
						running.Go(func() { time.Sleep(time.Duration(random.ExpFloat64() * 3e8)); deliver() })
					}
				})
				repeat(20*time.Second, func() {
					w.Net.Isolate(r.name)
					time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
					w.Net.Reset(r.name, nodes[random.IntN(len(nodes))].Name)
					w.Net.Rejoin(r.name)
				})
			}
			repeat(200*time.Millisecond, func() {
				if random.IntN(10) == 0 {
					current.Store(current.Load().handOff(nodes[random.IntN(len(nodes))]))
				} else if took := current.Load().change(testKey(random.IntN(keys))); took > 2*clock.LeaseTerm+prompt {
					w.Errorf("seed %d: a change took %v", seed, took)
				}
			})
			running.Wait()
			if hits.Load() < 5000 {
				w.Errorf("seed %d: only %d hits were checked", seed, hits.Load())
			}
		})
	}
}
