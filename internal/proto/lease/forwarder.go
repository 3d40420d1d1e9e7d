package lease

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A recall costs a message to each holder and one back. With many holders, the owner shares that out among
// other nodes, its forwarders. Holders poll those anyway, and act on a revocation whichever node it comes from.
//
// A forwarder keeps no lease. The notices stay open at the owner, who alone renews and lapses, and who tells every holder
// that a forwarder does not vouch for. So a slow or dead forwarder costs only time.
const (
	defaultForwarderShare = 128

	// reachTimeout is how long the owner waits to hear which holders a forwarder can reach.
	reachTimeout = 100 * time.Millisecond
	// carryTimeout is how long a forwarder waits for confirmations.
	carryTimeout = 300 * time.Millisecond
)

// maxRevocationBatchLists bounds the different lists of keys in one revocation batch. A change has few.
var maxRevocationBatchLists = limit.Declare("lists of keys in an errand", 16, 1)

// trip is one forwarder's share of a round.
type trip struct {
	addr            string
	revocationBatch revocationBatch
	notices         []*notice // as revocationBatch.Holders
}

// planTrips returns a trip for each forwarder that a round of this size is worth.
func (g *Grantor) planTrips(holders int) []trip {
	worth := holders/g.forwarderShare - 1
	if worth < 1 || g.forwarders == nil {
		return nil
	}
	addrs := g.forwarders()
	g.random.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	trips := make([]trip, min(worth, len(addrs)))
	for i := range trips {
		trips[i] = trip{addr: addrs[i]}
	}
	return trips
}

// take reports whether the trip has room for the notice.
func (t *trip) take(n *notice) bool {
	e := &t.revocationBatch
	list := slices.IndexFunc(e.Lists, func(keys []fsop.Key) bool { return slices.Equal(keys, n.Keys) })
	if list < 0 {
		if list = len(e.Lists); maxRevocationBatchLists.Reached(list) {
			return false
		}
		e.Lists = append(e.Lists, n.Keys)
	}
	e.Holders, e.ListOf, t.notices = append(e.Holders, n.session.holder), append(e.ListOf, byte(list)), append(t.notices, n)
	return true
}

// dispatch makes two calls at once, so that holders out of the forwarder's reach need not wait for the others.
func (g *Grantor) dispatch(t *trip) {
	ask := func(method wire.Method[revocationBatch, outcomes], timeout time.Duration, e *revocationBatch) []byte {
		ctx, cancel := context.WithTimeout(g.closed, timeout)
		defer cancel()
		if reply, _, err := method.Call(ctx, g.peers, t.addr, e); err == nil && len(reply.Of) == len(t.notices) {
			return reply.Of
		}
		return make([]byte, len(t.notices))
	}
	g.running.Go(func() {
		for i, outcome := range ask(reachMethod, reachTimeout, &revocationBatch{Holders: t.revocationBatch.Holders}) {
			if outcome == unreached {
				g.tellDirectly(t.notices[i])
			}
		}
	})
	g.running.Go(func() {
		for i, outcome := range ask(carryMethod, carryTimeout+reachTimeout, &t.revocationBatch) {
			if n := t.notices[i]; outcome == confirmed {
				g.carried.Add(1)
				n.session.confirm(n)
			} else {
				g.tellDirectly(n)
			}
		}
	})
}

// tellDirectly takes a notice back from its forwarder. It gets a new number, since polls have passed over the old one.
func (g *Grantor) tellDirectly(n *notice) {
	s := n.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if n.open && n.away {
		s.unlist(n)
		n.away = false
		g.post(n)
	}
}

// lockReachable returns the holder's session, locked, if the holder can be expected to answer a revocation from here.
func (g *Grantor) lockReachable(e *revocationBatch, i int, now clock.Instant) *session {
	s := g.knownSession(e.Holders[i])
	if s == nil {
		return nil
	}
	// A holder polls for well over a term after each grant or heartbeat.
	if s.mu.Lock(); s.takesRepeats && !s.left && now.Sub(s.renewed) < clock.LeaseTerm {
		return s
	}
	s.mu.Unlock()
	return nil
}

func (g *Grantor) serveReach(_ context.Context, _ creds.Identity, e *revocationBatch, _ []byte) (*outcomes, [][]byte, error) {
	reply, now := &outcomes{Of: make([]byte, len(e.Holders))}, g.clock.Now()
	for i := range e.Holders {
		if s := g.lockReachable(e, i, now); s != nil {
			s.mu.Unlock()
			reply.Of[i] = reachable
		}
	}
	return reply, nil, nil
}

func (g *Grantor) serveCarry(ctx context.Context, _ creds.Identity, e *revocationBatch, _ []byte) (*outcomes, [][]byte, error) {
	if len(e.ListOf) != len(e.Holders) || len(e.ListOf) > 0 && int(slices.Max(e.ListOf)) >= len(e.Lists) {
		return nil, nil, wire.Errorf(wire.Invalid, "an errand does not give each of its %d holders a list of keys", len(e.Holders))
	}
	ctx, over := context.WithTimeout(ctx, carryTimeout)
	defer over()
	round, now := &tally{over: over}, g.clock.Now()
	notices := make([]notice, len(e.Holders))
	round.unsettled.Add(1) // until all are posted
	for i := range notices {
		if s := g.lockReachable(e, i, now); s != nil {
			notices[i] = notice{revocation: revocation{Keys: e.Lists[e.ListOf[i]]}, tally: round, session: s, open: true}
			round.unsettled.Add(1)
			g.post(&notices[i])
			s.mu.Unlock()
		}
	}
	if round.unsettled.Add(-1) > 0 {
		<-ctx.Done()
	}
	reply := &outcomes{Of: make([]byte, len(notices))}
	for i := range notices {
		if n := &notices[i]; n.session != nil {
			reply.Of[i] = n.withdraw()
		}
	}
	return reply, nil, nil
}

// withdraw ends a notice that was carried for another node, and returns its outcome.
func (n *notice) withdraw() byte {
	n.session.mu.Lock()
	defer n.session.mu.Unlock()
	if n.open {
		if n.acknowledge(); RuleForwarderVouches.Kept() {
			return unreached
		}
	}
	return confirmed
}
