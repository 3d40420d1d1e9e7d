package lease

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// widely is a reader with a lease on each of many nodes, each of which has one shard.
type widely struct {
	*reader
	tables  []*Table
	leases  []Lease
	relayed atomic.Int64 // batches that the relays have begun
}

func (w *world) widely(nodes int) *widely {
	r := &widely{reader: w.reader("c0", nil)}
	for i := range ident.Shard(nodes) {
		n := w.node(fmt.Sprint("n", i))
		w.Cleanup(NewRelay(n.Server, n.Peers, func(addr string) bool { r.relayed.Add(1); return strings.HasPrefix(addr, "n") }).Close)
		table, err := n.Open(i, func() clock.Instant { return clock.Virtual{}.Now().Add(clock.LeaseTerm) }, nil)
		if err != nil {
			w.Fatal(err)
		}
		key := fsop.AttrKey(ident.NewIno(i, 1))
		r.tables = append(r.tables, table)
		r.leases = append(r.leases, r.Accept(r.Ask(), i, n.Addr, table.Grant(r.ID, key)).Lease(key))
	}
	r.SetContacts([]string{wiretest.Addr("n0"), wiretest.Addr("n1")})
	return r
}

func (r *widely) keepUsing(d time.Duration, except string) {
	r.w.Helper()
	for passed := time.Duration(0); passed < d; passed += 50 * time.Millisecond {
		for i, held := range r.leases {
			if _, ok := held.tenure.Use(held.Key, r.Mark()); !ok && !strings.HasPrefix(except, fmt.Sprint("n", i, ":")) {
				r.w.Fatalf("the lease on node %d ran out after %v", i, passed)
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestLeasesOutliveTheirRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.widely(relayFrom + 1)
		r.keepUsing(10*time.Second, "")
		if got, want := r.relayed.Load(), int64(10*relayFrom); got < want {
			w.Fatalf("%d heartbeats were relayed, and there should be at least %d", got, want)
		}
		r.Holder.mu.Lock()
		relay := r.contacts.chosen[0]
		r.Holder.mu.Unlock()
		name, _, _ := strings.Cut(relay, ":")
		w.Net.Pause(name)
		r.keepUsing(10*time.Second, relay)
		w.Net.Resume(name)
	})
}

func TestRelayKeepsNoLeaseAliveThatMissesARevocation(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.widely(relayFrom + 1)
		r.keepUsing(2*time.Second, "")
		w.Net.Cut("n0", "c0")
		began := time.Now()
		if err := r.tables[0].Revoke(r.leases[0].Key).Wait(context.Background()); err != nil {
			w.Fatal(err)
		}
		if _, ok := r.leases[0].tenure.Use(r.leases[0].Key, r.Mark()); ok || time.Since(began) > clock.LeaseTerm {
			w.Errorf("after %v the change went ahead, and the holder's lease runs: %v", time.Since(began), ok)
		}
	})
}

func TestRelayCallsOnlyNodes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.widely(1)
		outsider, client := w.node("elsewhere"), w.Client("c1", creds.ReadOnly)
		heartbeatBatch := &renewals{Requests: make([]renewRequest, 2), Addrs: []string{outsider.Addr, "n0:7000"}}
		answer, _, err := relayMethod.Call(context.Background(), client, "n0:7000", heartbeatBatch)
		if err != nil || answer.Replies[0] != nil || answer.Replies[1] == nil {
			w.Errorf("got %+v, %v", answer, err)
		}
	})
}

func TestLateRelaysDoNotMakeAHolderAskAllItsNodes(t *testing.T) {
	inWorld(t, func(w *world) {
		const nodes, span = 40, 10
		r := w.widely(nodes)
		r.keepUsing(2*time.Second, "")
		w.Net.Pause("n0")
		w.Net.Pause("n1")
		before := w.Net.Sent("c0")
		time.Sleep(span * time.Second)
		if sent := w.Net.Sent("c0").Messages - before.Messages; sent > nodes*span/2 {
			w.Errorf("the holder sent %d messages", sent)
		}
		w.Net.Resume("n0")
		w.Net.Resume("n1")
	})
}
