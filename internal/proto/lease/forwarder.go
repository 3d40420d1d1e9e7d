package lease

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A recall costs a message to each holder and one back. With many holders, the owner shares that out among
// other nodes, its forwarders. It does the same for any holder that polls only its contacts. A holder acts on a revocation
// whichever node it comes from.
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

// trips deals notices out to forwarders.
type trips struct {
	grantor *Grantor
	// shares is into how many parts the round is worth dividing, of which the owner takes one.
	shares, dealt int
	// These two are made when they are first needed. The forwarders are for holders that poll every node.
	contacts   map[contactID]string
	forwarders []string

	latest map[string]*trip // by address
	all    []*trip
}

func (g *Grantor) planTrips(holders int) trips {
	return trips{grantor: g, shares: max(1, holders/g.forwarderShare)}
}

// assign returns the trip that takes a notice, or nil if the owner is to tell the holder. The caller holds the session's lock.
func (ts *trips) assign(n *notice, now clock.Instant) *trip {
	addr := ts.forwarderFor(n, now)
	if addr == "" {
		return nil
	}
	if t := ts.latest[addr]; t != nil && t.take(n) {
		return t
	}
	if ts.latest == nil {
		ts.latest = map[string]*trip{}
	}
	t := &trip{addr: addr, revocationBatch: revocationBatch{Owner: ts.grantor.addr}}
	t.take(n)
	ts.latest[addr], ts.all = t, append(ts.all, t)
	return t
}

func (ts *trips) forwarderFor(n *notice, now clock.Instant) (addr string) {
	g, s := ts.grantor, n.session
	if ts.shares > 1 && ts.dealt == 0 {
		if g.forwarders != nil {
			ts.forwarders = g.forwarders()
		}
		g.random.Shuffle(len(ts.forwarders), reflect.Swapper(ts.forwarders))
		ts.shares = min(ts.shares, len(ts.forwarders)+1)
	}
	ts.dealt++
	share := ts.dealt % ts.shares
	switch {
	case share == 0 && (s.contacts == contactIDs{} || s.polls(now)):
		return ""
	case s.contacts == contactIDs{}:
		return ts.forwarders[share-1]
	case ts.contacts == nil:
		ts.contacts = map[contactID]string{}
		for _, addr := range g.nodes() {
			ts.contacts[contactIDOf(addr)] = addr
		}
		delete(ts.contacts, contactIDOf(g.addr))
	}
	for ; addr == "" && n.contactsTried < len(s.contacts); n.contactsTried++ {
		addr = ts.contacts[s.contacts[n.contactsTried]]
	}
	return addr
}

func (ts *trips) dispatch() {
	for _, t := range ts.all {
		ts.grantor.dispatch(t)
	}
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
		g.conclude(t, ask(reachMethod, reachTimeout, &revocationBatch{Holders: t.revocationBatch.Holders}))
	})
	g.running.Go(func() { g.conclude(t, ask(carryMethod, carryTimeout+reachTimeout, &t.revocationBatch)) })
}

// conclude acts on what a forwarder says of each holder. A notice that it has not delivered goes to the holder's other
// contact, or else back to the owner. It gets a new number, since polls have passed over the old one.
func (g *Grantor) conclude(t *trip, outcomes []byte) {
	next, now := g.planTrips(0), g.clock.Now()
	for i, n := range t.notices {
		switch s := n.session; outcomes[i] {
		case confirmed:
			g.carried.Add(1)
			s.confirm(n)
		case unreached, referred:
			if s.mu.Lock(); n.open && n.away == t {
				if n.away = nil; outcomes[i] == unreached {
					n.away = next.assign(n, now)
				}
				s.unlist(n)
				g.post(n)
			}
			s.mu.Unlock()
		}
	}
	next.dispatch()
}

// lockReachable returns the holder's session, locked, if the holder can be expected to answer a revocation from here.
func (g *Grantor) lockReachable(e *revocationBatch, i int, now clock.Instant) *session {
	s := g.knownSession(e.Holders[i])
	if s == nil {
		return nil
	}
	// A holder without contacts polls for well over a term after each grant or heartbeat.
	if s.mu.Lock(); s.takesRepeats && !s.left && (s.polls(now) || s.contacts == contactIDs{} && now.Sub(s.renewed) < clock.LeaseTerm) {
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
			reply.Of[i] = g.withdraw(n, e.Owner)
		}
	}
	return reply, nil, nil
}

// withdraw ends a notice that was carried for an owner, and returns its outcome.
func (g *Grantor) withdraw(n *notice, owner string) byte {
	s := n.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if !n.open {
		return confirmed
	}
	n.acknowledge()
	switch {
	case !RuleForwarderVouches.Kept():
		return confirmed
	case owner == "" || s.wake == nil: // A holder that is only slow to confirm has polled again.
		return unreached
	}
	g.tellToFollow(s, &forward{owner, g.clock.Now()})
	return referred
}
