package journal

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Four things hold a change back, none of which depends on its size, so a large one cannot starve:
//
//   - A window bounds what this node has in flight to a volume. The windows of all its owners add up to half of its
//     reserve, so stale news of its fill cannot exhaust it. Any two replicas' windows will do: a slow third stalls nothing.
//   - A backlog bounds how long that takes to commit. Here too any two replicas will do.
//   - From paceFrom, each byte costs time, rising without bound as the volume fills.
//   - A full volume admits nothing.
//
// Small changes are paced apart from large ones and have twice the window, so they do not queue behind them. The last of
// a volume's capacity is kept for them, but they cannot keep it: half of what is freed meanwhile goes to the large ones.
// Within each kind, the clients that wait take turns by bytes.
const (
	smallChange = 16 << 10

	largeLane, smallLane, lanes = 0, 1, 2

	// An eighth of a volume is kept for small changes, up to mostForSmall.
	mostForSmall = 256 << 20

	firstWindow = 1 << 20 // until the volume has been heard from
	maxWindow   = 64 << 20

	// On a full link or disk, newcomers' turns pass a large change for up to longestPassed. A mount with many jobs would
	// otherwise wait many times as long as the queue is.
	longestPassed = time.Second

	paceFrom = 0.5
	// paceHorizon is how long a nearly full volume's writers take to use the room that is left, at their present rate.
	paceHorizon = time.Second
	// paceBurst makes up for timers that fire late.
	paceBurst = 5 * time.Millisecond
)

func (r room) capacity(lane int) int64 {
	if lane == smallLane {
		return r.Capacity
	}
	return r.Capacity - min(r.Capacity/8, mostForSmall)
}

// leastForSmall is what each owner's small changes may take once the volume is full for large ones, even from its reserve.
// The last large changes to be admitted can take all the room that a tiny volume keeps for small ones.
func (r room) leastForSmall() int64 {
	if r.Capacity-r.capacity(largeLane) > r.Owners*volume.MaxPayload {
		return 0
	}
	return min(r.Capacity/8, r.Reserve/4) / max(1, r.Owners)
}

// fill is 1 where large changes wait.
func (r room) fill() float64 {
	if r.Used > 0 && r.Used >= r.capacity(largeLane) {
		return 1
	}
	return float64(r.Used) / float64(max(1, r.Capacity))
}

func (r room) window() int64 { return min(r.Reserve/(2*max(1, r.Owners)), maxWindow) }

// overdraft is how far past its limit a volume takes records that are not committed yet. The records that will empty it
// queue behind those, so to refuse them could leave it full for ever. It covers all that the owners can have admitted,
// which passes the reserve only if they are many and the volume is small.
func (r room) overdraft() int64 { return r.Reserve + r.Owners*2*volume.MaxPayload }

// cost returns how long a writer waits after bytes before it sends more.
func (r room) cost(bytes int64) time.Duration {
	urgency := (r.fill() - paceFrom) / (1 - paceFrom)
	if r.Reopened && laneOf(bytes) == largeLane { // or whoever hears of the room first takes most of it
		urgency = 1
	} else if urgency <= 0 {
		return 0
	}
	share := float64(max(1, r.capacity(laneOf(bytes))-r.Used)) / float64(max(1, r.Writers))
	if laneOf(bytes) == smallLane && r.Used >= r.Capacity {
		share = max(share, float64(r.leastForSmall()))
	}
	horizons := min(1, urgency*float64(bytes)/share)
	if laneOf(bytes) == largeLane && r.Weight > 0 {
		horizons = min(1, horizons/r.Weight)
	}
	return time.Duration(float64(paceHorizon) * horizons)
}

// charge is the last change that a volume's pace applied to. It is paid for at the present cost, or an owner that took
// the last of the room would sit out the next flush while the others share what that frees.
type charge struct {
	since clock.Instant
	bytes int64
}

func (c charge) paidAt(r *room) clock.Instant { return c.since.Add(r.cost(c.bytes)) }

// largeShare counts the bytes that a node's large changes may take of a volume that is full for them. Without it, a steady
// load of small changes would take all the room that flushes free, and the volume would never be less than full.
// It is below zero after a change that was larger.
type largeShare struct{ atomic.Int64 }

// follow takes in the next news of the volume.
func (s *largeShare) follow(was, now *room) {
	if now.Used < now.capacity(largeLane) {
		if s.Load() != 0 {
			s.Store(0)
		}
		return
	}
	// The count falls a little with news that is out of order, and with copying forward. It falls far with a restart.
	if was == nil || now.Freed < was.Freed-now.Capacity/8 {
		return
	}
	part := 1 / float64(max(1, now.Owners)) // of a node that has not written lately
	if now.Weight > 0 {
		part = min(1, now.Weight/float64(max(1, now.Writers)))
	}
	earned, most := float64(now.Freed-was.Freed)*part/2, float64(now.Capacity-now.capacity(largeLane))*part/2
	s.Add(int64(min(earned, max(0, most-float64(s.Load())))))
}

// admission is the queue of changes that wait for room, in order of their turns.
type admission struct {
	clock  clock.Clock
	queued atomic.Int64 // the length of queue
	// largeSince is the clock.Instant since which the oldest large change has waited as of the last scan, or zero.
	largeSince atomic.Int64

	mu    sync.Mutex // guards the rest
	queue []*ticket
	// A lane's turns count bytes. A client's next turn comes after those that it has asked for since the queue was empty,
	// and not before the latest that has been admitted.
	nextTurn [lanes]map[ident.Client]int64
	lastTurn [lanes]int64
	scans    uint64
	timer    *time.Timer
	due      clock.Instant // when the timer fires, or zero
}

type ticket struct {
	log      *Log
	bytes    int64
	turn     int64
	queued   clock.Instant // or zero
	since    clock.Instant // is queued, or zero for a ticket that goes ahead of all
	first    bool          // it is the owner's own record, or a change that has had its wait
	admitted chan struct{}
	released atomic.Bool
}

func laneOf(bytes int64) int {
	if bytes <= smallChange {
		return smallLane
	}
	return largeLane
}

// waiting counts the large changes that wait, for each volume that they need.
func (a *admission) waiting() map[*peer]int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	counts := map[*peer]int64{}
	for _, t := range a.queue {
		for i := 0; laneOf(t.bytes) == largeLane && i < len(t.log.followers); i++ {
			counts[t.log.followers[i].peer]++
		}
	}
	return counts
}

// Admit waits until the log's volumes have room for a change of the given size. Call release once the change has been
// appended or given up. Records appended without Admit use the volumes' reserve, and must be those that empty them.
func (l *Log) Admit(ctx context.Context, from ident.Client, bytes int) (release func(), err error) {
	a := &l.service.admission
	t := &ticket{log: l, bytes: int64(bytes) + volume.Record{}.Size(), first: from == 0}
	if !a.enter(ctx, t, from) {
		select {
		case <-t.admitted:
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-l.done:
			err = l.Err()
		}
		if err != nil && a.leave(t) {
			return nil, err
		}
	}
	return t.release, nil
}

// TryAdmit is Admit for a caller that holds a lock. It returns nil if the record would have to wait. It passes only the
// changes that wait for other volumes, or in the other lane.
func (l *Log) TryAdmit(bytes int) (release func()) {
	a := &l.service.admission
	t, now := &ticket{log: l, bytes: int64(bytes) + volume.Record{}.Size()}, a.clock.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) > 0 && l.blockedIn[laneOf(t.bytes)] == a.scans || !a.admit(t, now) {
		return nil
	}
	return t.release
}

func (p *peer) owe(lane int, bytes int64) {
	p.owed.Add(bytes)
	p.backlog.add(lane, bytes, p.service.clock)
}

func (t *ticket) release() {
	if !t.released.Swap(true) {
		for _, f := range t.log.followers {
			f.peer.owe(laneOf(t.bytes), -t.bytes)
		}
		t.log.service.admission.reconsider()
	}
}

// enter admits the ticket, or queues it and reports false.
func (a *admission) enter(ctx context.Context, t *ticket, from ident.Client) bool {
	now := a.clock.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 && a.admit(t, now) {
		return true
	}
	// It is counted before it is considered, so room that appears meanwhile is seen here or by reconsider.
	t.admitted, t.queued = make(chan struct{}), now
	if len(a.queue) == 0 {
		a.nextTurn, a.lastTurn = [lanes]map[ident.Client]int64{{}, {}}, [lanes]int64{}
	}
	lane := laneOf(t.bytes)
	if len(a.nextTurn[lane]) > 2*len(a.queue) {
		maps.DeleteFunc(a.nextTurn[lane], func(_ ident.Client, turn int64) bool { return turn <= a.lastTurn[lane] })
	}
	since, hasWaited := ctx.Value(waitingKey{}).(clock.Instant)
	if hasWaited || t.first { // The owners' own records go ahead of all, since a transaction holds others back while it waits.
		t.queued, t.since = cmp.Or(since, now), since
		a.placeByAge(t)
	} else {
		t.since = now
		a.placeByTurn(t, from, now)
	}
	a.queued.Add(1)
	a.scan(now)
	return false
}

type waitingKey struct{}

// WaitingSince returns the context of a change that has waited for another log. Admit puts it ahead of all that came later.
func WaitingSince(ctx context.Context, since clock.Instant) context.Context {
	return context.WithValue(ctx, waitingKey{}, since)
}

// placeByAge queues a ticket ahead of every younger one of its lane. The caller holds mu.
func (a *admission) placeByAge(t *ticket) {
	lane, at := laneOf(t.bytes), 0
	for ; at < len(a.queue); at++ {
		next := a.queue[at]
		if laneOf(next.bytes) == lane && next.since > t.since {
			break
		}
		t.turn = next.turn // which keeps the queue in order
	}
	a.queue = slices.Insert(a.queue, at, t)
}

// placeByTurn queues a client's new ticket. The caller holds mu.
func (a *admission) placeByTurn(t *ticket, from ident.Client, now clock.Instant) {
	lane := laneOf(t.bytes)
	t.turn = max(a.nextTurn[lane][from], a.lastTurn[lane])
	if lane == largeLane && t.log.service.Congested() {
		t.turn = max(t.turn, a.lastOverdueTurn(now))
	}
	a.nextTurn[lane][from] = t.turn + t.bytes
	a.queue = slices.Insert(a.queue, sort.Search(len(a.queue), func(i int) bool { return a.queue[i].turn > t.turn }), t)
}

// lastOverdueTurn returns that of the last large change which has waited for longestPassed, or zero. The caller holds mu.
func (a *admission) lastOverdueTurn(now clock.Instant) int64 {
	for _, t := range slices.Backward(a.queue) {
		if laneOf(t.bytes) == largeLane && now.Sub(t.queued) >= longestPassed {
			return t.turn
		}
	}
	return 0
}

// leave takes a ticket out of the queue, and reports false if it has been admitted meanwhile.
func (a *admission) leave(t *ticket) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.Index(a.queue, t)
	if at >= 0 {
		a.queue = slices.Delete(a.queue, at, at+1)
		a.queued.Add(-1)
	}
	return at >= 0
}

// reconsider is called whenever room may have appeared.
func (a *admission) reconsider() {
	if a.queued.Load() == 0 {
		return
	}
	now := a.clock.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.scan(now)
}

// scan admits what it can, in turn. A ticket that must wait holds back none on other volumes.
func (a *admission) scan(now clock.Instant) {
	a.scans++
	var largeSince clock.Instant
	a.queue = slices.DeleteFunc(a.queue, func(t *ticket) bool {
		if blockedIn := &t.log.blockedIn[laneOf(t.bytes)]; *blockedIn == a.scans || !a.admit(t, now) {
			if *blockedIn = a.scans; laneOf(t.bytes) == largeLane {
				largeSince = min(cmp.Or(largeSince, now), t.queued)
			}
			return false
		}
		a.lastTurn[laneOf(t.bytes)] = max(a.lastTurn[laneOf(t.bytes)], t.turn)
		close(t.admitted)
		return true
	})
	a.queued.Store(int64(len(a.queue)))
	a.largeSince.Store(int64(largeSince))
}

// admit charges the ticket to its log's volumes if they can take it now.
func (a *admission) admit(t *ticket, now clock.Instant) bool {
	lane, open, paced := laneOf(t.bytes), 0, clock.Instant(0)
	for _, f := range t.log.followers {
		p, window := f.peer, int64(firstWindow)
		if r := p.room.Load(); r != nil {
			fits := r.Used < r.capacity(lane) || r.Used < r.Capacity && p.largeShare.Load() > 0 ||
				lane == smallLane && p.smallSinceFull < r.leastForSmall()
			if !fits && !p.silent.Load() {
				return false
			}
			window, paced = r.window(), max(paced, p.lastPaced[lane].paidAt(r))
		}
		if p.owed.Load() < window<<lane && !f.refused.Load() && f.keepsUp(lane, now) {
			open++
		}
	}
	if open < config.CommitZones || t.awaitsLaggard(now) {
		return false
	}
	if paced > now {
		a.wakeAt(paced, now)
		return false
	}
	for _, f := range t.log.followers {
		p := f.peer
		p.owe(lane, t.bytes)
		if r := p.room.Load(); r == nil || r.fill() < 1 {
			p.smallSinceFull = 0
		} else if lane == smallLane {
			p.smallSinceFull += t.bytes
		}
		if lane == largeLane && p.largeShare.Load() > 0 { // its share is its pace
			p.largeShare.Add(-t.bytes)
		} else if r := p.room.Load(); r != nil && r.cost(t.bytes) > 0 {
			p.lastPaced[lane] = charge{max(p.lastPaced[lane].paidAt(r), now.Add(-paceBurst)), t.bytes}
		}
	}
	return true
}

func (a *admission) wakeAt(at, now clock.Instant) {
	if a.due > now && a.due <= at {
		return
	}
	a.due = at
	if a.timer == nil {
		a.timer = time.AfterFunc(at.Sub(now), a.expire)
	} else {
		a.timer.Reset(at.Sub(now))
	}
}

func (a *admission) expire() {
	a.mu.Lock()
	a.due = 0
	a.mu.Unlock()
	a.reconsider()
}
