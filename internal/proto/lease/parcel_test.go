package lease

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// slowRelays makes two contacts that keep each parcel waiting, as full nodes do, and counts the parcels.
func (w *world) slowRelays(wait *atomic.Int64) (addrs []string, parcels *atomic.Int64) {
	parcels = new(atomic.Int64)
	for _, name := range []string{"r0", "r1"} {
		n := w.node(name)
		relay := NewRelay(w.Node(name+"-unused").Server, n.Peers, func(string) bool { return true })
		w.Cleanup(relay.Close)
		relayMethod.Handle(n.Server, func(ctx context.Context, from creds.Identity, many *renewals, _ []byte) (*renewed, [][]byte, error) {
			parcels.Add(1)
			if err := clock.Sleep(ctx, time.Duration(wait.Load())); err != nil {
				return nil, nil, err
			}
			return relay.serve(ctx, from, many, nil)
		})
		addrs = append(addrs, n.Addr)
	}
	return addrs, parcels
}

func TestAHolderSendsSlowContactsFewerParcels(t *testing.T) {
	for _, slow := range []time.Duration{500 * time.Millisecond, time.Second, 5 * time.Second} {
		t.Run(slow.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				const span = 15 * time.Second
				var wait atomic.Int64
				r := w.widely(40)
				contacts, parcels := w.slowRelays(&wait)
				r.SetContacts(contacts)
				r.keepUsing(span, "")
				parcels.Store(0)
				wait.Store(int64(slow))
				if slow <= time.Second { // Such late answers still keep every lease.
					r.keepUsing(span, "")
				} else {
					time.Sleep(span)
				}
				const calm = int64(span / heartbeatBatchEvery) // The first late parcel goes to both contacts.
				if sent := parcels.Load(); sent > calm+1 || slow >= time.Second && sent > calm*2/3 {
					w.Errorf("it sent %d parcels, and %d while the contacts were quick", sent, calm)
				}
			})
		})
	}
}

// join makes the holder one of a crowd, with other contacts.
func (r *widely) join(crowd int, contacts []string) {
	r.crowdSize.Store(int64(crowd))
	r.SetContacts(contacts)
}

func TestACrowdSendsASlowOwnerNoHeartbeatsOfItsOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		const span = 15 * time.Second
		r := w.widely(relayFrom)
		contacts, parcels := w.slowRelays(new(atomic.Int64))
		r.join(4000, contacts)
		// A busy node hears late from its replicas, so its own lease is short.
		busy, shard := w.node("n9"), ident.Shard(9)
		table, err := busy.Open(shard, func() clock.Instant { return clock.Virtual{}.Now().Add(clock.LeaseTerm / 2) }, nil)
		if err != nil {
			w.Fatal(err)
		}
		key := fsop.AttrKey(ident.NewIno(shard, 1))
		r.leases = append(r.leases, r.Accept(r.Ask(), shard, wiretest.Addr("n9"), table.Grant(r.ID, key)).Lease(key))
		r.keepUsing(2*pollWait, "")
		others := func() int { return w.Net.Sent("c0").Messages - int(parcels.Load()) }
		before := others()
		r.keepUsing(span, "")
		w.Net.SetLinkDelay("n9", "r0", time.Second, time.Second) // It is now too late for any relay.
		w.Net.SetLinkDelay("n9", "r1", time.Second, time.Second)
		r.keepUsing(span, "n4:")
		if sent, polls := others()-before, 2*int(2*span/pollWait); sent > polls {
			w.Errorf("beside its parcels the holder sent %d messages, and its contacts take %d polls", sent, polls)
		}
	})
}

func TestACrowdTakesTurnsAtGoingRoundItsRelays(t *testing.T) {
	inWorld(t, func(w *world) {
		const crowd, span = 4000, 15 * time.Second
		var wait atomic.Int64
		r := w.widely(40)
		contacts, parcels := w.slowRelays(&wait)
		r.join(crowd, contacts)
		r.keepUsing(2*pollWait, "")
		wait.Store(int64(time.Minute))
		others := func() int { return w.Net.Sent("c0").Messages - 2*int(parcels.Load()) } // Each is called off too.
		before := others()
		time.Sleep(span)
		if sent := others() - before; sent > 2*directAtOnce {
			w.Errorf("beside its parcels the holder sent %d messages", sent)
		}
	})
}

func TestAHolderStopsPollingAnOwnerAtWhichCallsQueue(t *testing.T) {
	inWorld(t, func(w *world) {
		const round = 100 * time.Millisecond
		o, r := w.open(w.nodeBehind("n0", wire.SimulatedTurnstile(round)), nil), w.reader("c0", nil)
		w.node("n1")
		w.node("n2")
		r.SetContacts(threeNodes[1:])
		for until := time.Now().Add(2 * pollWait); time.Now().Before(until); {
			_, _, _ = confirmMethod.Call(w.Context(), r.Client, o.node.Addr, &pollRequest{Holder: r.ID}) // It stands for a look-up.
			r.fetch(o, testKey(1))
		}
		s := o.node.knownSession(r.ID)
		s.mu.Lock()
		if s.polls(clock.Virtual{}.Now()) {
			w.Error("the holder still polls the owner")
		}
		s.mu.Unlock()
		if took := o.change(testKey(1)); took > prompt || r.stale(testKey(1)) {
			w.Errorf("the change took %v, and left the holder stale: %v", took, r.stale(testKey(1)))
		}
		r.Close()
		o.node.Node.Close()
		time.Sleep(10 * round) // for the turnstile to come to rest
	})
}

func TestAHolderInACrowdResumesItsLeasesAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.widely(relayFrom + 1)
		contacts, _ := w.slowRelays(new(atomic.Int64))
		r.join(4000, contacts)
		o, tables := w.node("n9"), [2]*Table{}
		fetch := func(shard ident.Shard) Lease {
			key := fsop.AttrKey(ident.NewIno(20+shard, 1))
			return r.Accept(r.Ask(), 20+shard, o.Addr, tables[shard].Grant(r.ID, key)).Lease(key)
		}
		for i := range tables {
			table, err := o.Open(20+ident.Shard(i), func() clock.Instant { return clock.Virtual{}.Now().Add(clock.LeaseTerm) }, nil)
			if tables[i] = table; err != nil {
				w.Fatal(err)
			}
		}
		held := fetch(0)
		r.keepUsing(2*idleAfter, "")
		if _, runs := held.tenure.Use(held.Key, r.Mark()); runs {
			w.Fatal("an idle link has kept its lease")
		}
		fetch(1)
		time.Sleep(prompt)
		if _, runs := held.tenure.Use(held.Key, r.Mark()); !runs {
			w.Error("a grant has not resumed the lease on the node's other shard")
		}
	})
}
