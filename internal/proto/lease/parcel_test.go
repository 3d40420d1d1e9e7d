package lease

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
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

func TestACrowdDoesNotTurnOnANodeWhoseLeasesGrowShort(t *testing.T) {
	inWorld(t, func(w *world) {
		const crowd, span = 4000, 60
		r := w.widely(relayFrom)
		contacts, parcels := w.slowRelays(new(atomic.Int64))
		r.SetContacts(contacts)
		r.Holder.mu.Lock()
		r.Crowd = func() int { return crowd }
		r.Holder.mu.Unlock()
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
		r.keepUsing(span*time.Second, "")
		if each := crowd * (others() - before) / span; each > 2000 {
			w.Errorf("beside its parcels, the crowd would send %d messages a second", each)
		}
	})
}
