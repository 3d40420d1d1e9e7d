package lease

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// idleAfter is how long a node's leases are renewed after the last use of any.
	idleAfter = 20 * time.Second
	// pollFor is how long a node is polled after a grant or a revocation. A holder without contacts counts heartbeats too.
	pollFor = 2 * clock.LeaseTerm

	// observerGrace is how long the next poll waits for the Observer, to take its confirmations along.
	observerGrace = time.Millisecond

	minRenewGap = 100 * time.Millisecond
	minRetry    = 10 * time.Millisecond
	maxRetry    = 500 * time.Millisecond
)

// link is a holder's tie to one node. It has a goroutine for polls and one for heartbeats, each only while needed.
type link struct {
	holder  *Holder
	addr    string
	tenures map[ident.Shard]*Tenure
	arrived chan struct{} // a tenure has moved here

	polling, renewing bool
	knowsContacts     bool // The node has answered a heartbeat that named them, and the link has not been idle since.
	pollUntil         clock.Instant
	lastUse           clock.Instant
}

func (h *Holder) link(addr string) *link {
	l := h.links[addr]
	if l == nil {
		l = &link{holder: h, addr: addr, tenures: map[ident.Shard]*Tenure{}, arrived: make(chan struct{}, 1)}
		h.links[addr] = l
	}
	return l
}

func (l *link) keepPolling(now clock.Instant) {
	l.pollUntil = max(l.pollUntil, now.Add(pollFor))
	l.start(&l.polling, l.poll)
}

// pollForAWhile follows a grant. That only saves the next revocation a hop, so a node at which calls queue is spared it.
func (l *link) pollForAWhile(now clock.Instant) {
	if c := l.holder.Client; !l.knowsContacts || !c.Queues(l.addr) && !c.Crowded(l.addr) {
		l.keepPolling(now)
	}
}

func (l *link) keepRenewing(lastUse clock.Instant) {
	l.lastUse = max(l.lastUse, lastUse)
	l.start(&l.renewing, l.renew)
}

func (l *link) start(running *bool, loop func()) {
	if !*running && l.holder.life.Err() == nil {
		*running = true
		l.holder.running.Go(loop)
	}
}

func (l *link) stopped(running *bool) {
	*running = false
	if !l.polling && !l.renewing && len(l.tenures) == 0 {
		delete(l.holder.links, l.addr)
	}
}

// wantsPoll also completes the request.
func (l *link) wantsPoll(req *pollRequest) bool {
	h := l.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	if req.Contact = h.contacts.has(l.addr); h.life.Err() == nil && (req.Contact || h.Clock.Now() < l.pollUntil) {
		return true
	}
	l.stopped(&l.polling)
	return false
}

// afterFailedPoll returns how long to wait for the next. A node that has none of the holder's leases has probably
// drained. Once it is out of the table too, thousands of holders need not dial it again.
func (l *link) afterFailedPoll(usual time.Duration) time.Duration {
	l.holder.mu.Lock()
	defer l.holder.mu.Unlock()
	switch {
	case len(l.tenures) > 0 || l.lastUse == 0:
		return usual
	case !l.holder.Routes.Has(l.addr):
		l.pollUntil = 0
	}
	return clock.LeaseTerm / 2
}

func (l *link) poll() {
	h := l.holder
	req := pollRequest{Holder: h.ID, TakesRepeats: true}
	defer l.rest()
	backoff := retry.Backoff{First: minRetry, Longest: maxRetry}
	for l.wantsPoll(&req) {
		req.Behind = h.Behind != nil && h.Behind()
		ctx, cancel := context.WithTimeout(h.life, pollWait+clock.LeaseTerm)
		reply, _, err := pollMethod.Call(ctx, h.Client, l.addr, new(req))
		cancel()
		if h.notePoll(l.addr, err); err != nil {
			_ = clock.Sleep(h.life, l.afterFailedPoll(backoff.Next())) // wantsPoll sees the close
			continue
		}
		backoff.Reset()
		req = pollRequest{Holder: h.ID, Grantor: reply.Grantor, After: reply.Through, TakesRepeats: true}
		for _, addr := range reply.Follow {
			h.follow(addr, retellAfter)
		}
		for _, r := range reply.Revocations {
			h.revoke(r.Keys)
		}
		if req.Confirmed = l.observe(reply); len(reply.Revocations) > 0 {
			h.Follow(l.addr)
		}
	}
}

// observe passes revocations to the Observer, and returns the confirmations that are ready for the next poll.
// The others go by themselves, which costs the node two more messages each.
func (l *link) observe(reply *pollReply) (ready []confirmation) {
	h := l.holder
	if h.Observer == nil || len(reply.Revocations) == 0 {
		for _, r := range reply.Revocations {
			ready = append(ready, confirmation{ID: r.ID})
		}
		return ready
	}
	prompt := make(chan confirmation)
	waiting, stop := context.WithTimeout(h.life, observerGrace)
	defer stop()
	for _, r := range reply.Revocations {
		h.running.Go(func() {
			h.tellObserver(r)
			done := confirmation{ID: r.ID}
			select {
			case prompt <- done:
			case <-waiting.Done():
				l.confirm(reply.Grantor, done)
			}
		})
	}
	for len(ready) < len(reply.Revocations) && waiting.Err() == nil {
		select {
		case done := <-prompt:
			ready = append(ready, done)
		case <-waiting.Done():
		}
	}
	return ready
}

func (l *link) confirm(grantor grantorID, done confirmation) {
	h := l.holder
	ctx, cancel := context.WithTimeout(h.life, clock.LeaseTerm)
	defer cancel()
	req := &pollRequest{Holder: h.ID, Grantor: grantor, Confirmed: []confirmation{done}}
	backoff := retry.Backoff{First: minRetry, Longest: maxRetry}
	for {
		_, _, err := confirmMethod.Call(ctx, h.Client, l.addr, req)
		if err == nil || backoff.Wait(ctx) != nil {
			return
		}
	}
}

// way is how a heartbeat should go.
type way uint8

const (
	directly way = iota
	byRelay
	// resuming is directly, and needs no turn in a crowd. It comes once after each idleness, and saves a miss on each shard.
	resuming
)

func (l *link) renew() {
	h := l.holder
	for gap, how := l.nextGap(true); ; gap, how = l.nextGap(false) {
		select {
		case <-time.After(gap):
		case <-l.arrived:
			if how = directly; h.hasManyLinks() {
				how = byRelay
			}
			_ = clock.Sleep(h.life, minRetry) // lets a batch gather, and slows a shard that two nodes pass back and forth
		case <-h.life.Done():
		}
		tenures, req := l.heartbeat()
		if req == nil {
			return
		}
		reply, sent, err := l.send(req, how)
		if err == nil && (len(reply.For) != len(tenures) || len(reply.Terms) != 0 && len(reply.Terms) != len(tenures)) {
			err = wire.Errorf(wire.Invalid, "the reply to a heartbeat has the wrong length")
		}
		if err != nil {
			l.seek(tenures)
			continue
		}
		for _, m := range reply.Moved {
			h.Routes.Hint(m.Shard, m.Addr)
		}
		l.seek(l.renewed(tenures, reply, sent))
	}
}

func (h *Holder) hasManyLinks() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.links) >= relayFrom
}

var errNotRelayed = wire.Errorf(wire.Unreachable, "no contact has passed the heartbeat on")

// mayAsk reports whether a holder with many nodes may send this one a heartbeat directly. That is not worth a handshake outside
// the circle, nor a wait behind a crowd, which a relay's batch goes round.
func (l *link) mayAsk(how way) bool {
	h := l.holder
	return h.direct.Tokens() >= 1 && (how == resuming || h.hasTurn()) && (h.Client.Connected(l.addr) || h.Routes.InCircle(l.addr)) &&
		!h.Client.Crowded(l.addr) && !h.Client.Queues(l.addr)
}

// send returns the reply to a heartbeat, and a moment before the node got it.
func (l *link) send(req *renewRequest, how way) (*renewReply, clock.Instant, error) {
	h := l.holder
	many := h.hasManyLinks()
	takeTurn := func() bool { return !many || l.mayAsk(how) && h.direct.Allow() }
	if how == byRelay || !takeTurn() {
		p, index := h.post(l.addr, req)
		select {
		case <-p.done:
		case <-time.After(directAfter):
		}
		if p.reply(index) != nil || !takeTurn() {
			if <-p.done; p.reply(index) == nil {
				return nil, 0, errNotRelayed
			}
			return p.reply(index), p.sent, nil
		}
	}
	sent := h.Clock.Now()
	ctx, cancel := context.WithTimeout(h.life, clock.LeaseTerm)
	defer cancel()
	reply, _, err := renewMethod.Call(ctx, h.Client, l.addr, req)
	return reply, sent, err
}

// nextGap returns the time to the next heartbeat: a third of the shortest lease that runs, or until the next heartbeat batch
// if the holder has many nodes and the leases can wait. On waking from idleness, leases that have run out are resumed
// at once.
func (l *link) nextGap(waking bool) (time.Duration, way) {
	h := l.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	now, shortest := h.Clock.Now(), clock.LeaseTerm
	for _, t := range l.tenures {
		if left := clock.Instant(t.until.Load()).Sub(now); left > 0 {
			shortest = min(shortest, left)
		} else if waking {
			return time.Nanosecond, resuming // not zero, for the reason in clock.Sleep
		}
	}
	if len(h.links) >= relayFrom && (shortest >= leastRelayedLease || !l.mayAsk(directly)) {
		return h.nextBeat(now).Sub(now), byRelay
	}
	return max(shortest/3, h.leastGap()), directly
}

// heartbeat returns the next request, or nil if the link has gone idle.
func (l *link) heartbeat() ([]*Tenure, *renewRequest) {
	h := l.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.Clock.Now()
	tenures := make([]*Tenure, 0, len(l.tenures))
	req := &renewRequest{Holder: h.ID, Shards: make([]ident.Shard, 0, len(l.tenures))}
	if h.RoundTrip != nil {
		req.RoundTrip = h.RoundTrip()
	}
	for _, t := range l.tenures {
		if t.used.Swap(false) {
			l.lastUse = now
		}
		tenures = append(tenures, t)
		req.Shards = append(req.Shards, t.shard)
		req.Digest = digestWith(req.Digest, t.term)
	}
	if len(tenures) == 0 || now.Sub(l.lastUse) > idleAfter {
		l.knowsContacts = false
		l.stopped(&l.renewing)
		return nil, nil
	}
	if req.Contacts = h.contacts.ids(); req.Contacts == (contactIDs{}) {
		l.keepPolling(now)
	}
	return tenures, req
}

// renewed applies a heartbeat's reply, and returns the tenures whose shards are not on the node.
func (l *link) renewed(tenures []*Tenure, reply *renewReply, sent clock.Instant) (elsewhere []*Tenure) {
	h := l.holder
	var ended []ident.Shard
	var extended []*Tenure
	h.mu.Lock()
	now := h.Clock.Now()
	if l.knowsContacts = len(h.contacts.chosen) > 0; reply.Poll || !l.knowsContacts {
		l.keepPolling(now)
	}
	for i, t := range tenures {
		switch {
		case t.Ended():
		case reply.For[i] == notHere:
			elsewhere = append(elsewhere, t)
		case len(reply.Terms) == 0 || reply.Terms[i] == t.term:
			if t.extend(sent.Add(time.Duration(reply.For[i])*renewUnit-clock.DriftMargin)) && h.Observer != nil {
				extended = append(extended, t)
			}
		case clock.Instant(t.until.Load()) <= now:
			t.end()
			ended = append(ended, t.shard)
		}
	}
	h.mu.Unlock()
	h.report(ended, extended)
	return elsewhere
}

// seek moves tenures that the node did not renew to wherever their shards are now thought to be. One that has run out
// and is nowhere else is set aside, until a grant shows where its term goes on.
func (l *link) seek(tenures []*Tenure) {
	h := l.holder
	for _, t := range tenures {
		addr := h.Routes.Addr(t.shard)
		h.mu.Lock()
		switch now := h.Clock.Now(); {
		case t.link != l:
		case addr != l.addr && addr != "":
			next := h.link(addr)
			t.attach(next)
			next.keepRenewing(l.lastUse)
			select {
			case next.arrived <- struct{}{}:
			default:
			}
		case clock.Instant(t.until.Load()) <= now:
			t.attach(nil)
		}
		h.mu.Unlock()
	}
}
