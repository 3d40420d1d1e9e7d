package member

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// The senior node of each zone is a watcher: at every tick it polls every node. The senior watcher runs the planner.
// Nobody is elected. A node watches while no senior of its own zone polls it, and a watcher plans while no node that
// it hears is polled by a senior watcher. So the watcher that takes over already knows who else has gone. One
// that has only just begun to watch does not, and counts as junior until it does. So does one whose own links are what
// has failed: it would take the sound nodes for dead. A node that has the bucket does not stand back for a senior that lacks
// it, so a zone has a watcher that could plan if it has any such node.
//
// Silence is counted in the watcher's own ticks, not in time, so a watcher that was paused blames nobody for it.
const (
	tick = 250 * time.Millisecond

	// A node is alive until it has missed suspectTicks, and dead once it has missed deadTicks. Between the two it is
	// given nothing and loses nothing.
	suspectTicks = 4
	deadTicks    = 7
	// A node that is busy with clients has busyTicks, unless its process is known to have ended. Its shards would go to
	// nodes that are as busy, and its clients would all ask those for what they had cached.
	busyTicks = deadTicks + int(planner.BusyPatience/tick)
	// After relayTicks, a watcher asks the others for a node's report. If one of them hears the node, only a link is down,
	// and the planner can choose which end to do without.
	relayTicks = 3
	// After padTicks, and until the node is Down, all polls and their replies are large. A watcher that loses large packets
	// then hears nobody before deadTicks, and does not blame just the nodes with the longest reports.
	padTicks = deadTicks - suspectTicks - 1

	// pollLapse is how long being polled counts for.
	pollLapse = time.Second
	// So many nodes of a zone begin to watch after one pollLapse, and each further lapse doubles their number. If all began at
	// once, a watcher's stall would have every node connect to every other. No more than so many watch a zone that is cut off.
	firstInLine = 5
	// A watcher whose writes keep failing is able for a moment before each try. So it counts as lacking the bucket for lackLasts more.
	lackLasts = bucketLapse + pollLapse
	// stutterLapse takes the place of pollLapse in a reply: a node that wakes from a pause may answer its own zone's watcher first.
	stutterLapse = (deadTicks - 1) * tick
	// stuckAfter is how old its report must be for a node that still answers to count as not alive.
	stuckAfter = 10 * time.Second
	// surveyTimeout is how long a survey waits for each node.
	surveyTimeout = time.Second
)

// A verdict comes within its share of the time for which a call may wait. A node may have answered just after a tick.
const _ = uint64(waits.Verdict - time.Duration(busyTicks+1)*tick)

// poller is the last poll from one watcher.
type poller struct {
	at                        clock.Instant
	connected, able, seasoned bool
	// It has lacked the bucket from lacksSince to lacksUntil.
	lacksSince, lacksUntil clock.Instant
}

// after returns the record of the watcher once it has polled again.
func (p poller) after(poll *control.PollRequest, now clock.Instant) poller {
	p.at, p.connected, p.able, p.seasoned = now, poll.Connected, poll.Able, poll.Seasoned
	if p.connected && (!p.able || poll.Throttled) {
		if now >= p.lacksUntil {
			p.lacksSince = now
		}
		p.lacksUntil = now.Add(lackLasts)
	}
	return p
}

// watcher is what a node has learnt by polling.
type watcher struct {
	watching bool
	peers    map[ident.Boot]*peer
	// hearing is set if a node in another zone has answered within suspectTicks.
	hearing bool
	// outweighed is set if the nodes that it does not hear could seal more shards than those that it does.
	outweighed bool
	// lifeless is as in planner.View, while outweighed.
	lifeless []ident.Boot
	// halfCut is set if it has no news of the living watchers of two zones.
	halfCut bool
	// grace is how many more ticks must pass, since the watcher was last cut off, before its verdicts count.
	grace int
}

type peer struct {
	last     control.PollReply // zero but for Report.Boot until the first
	missed   int               // ticks since a reply that said Connected
	heard    bool              // there has been such a reply since watching began
	ended    bool              // its machine has refused a connection since its last reply
	awaiting bool              // a poll is in flight
	// seniorAt is when an able senior of this node last polled the peer, by its latest reply.
	seniorAt clock.Instant
	// watchingAt is when another node last said that the peer polls it.
	watchingAt clock.Instant
}

func (p *peer) alive() bool { return p.heard && p.missed < suspectTicks }

func (p *peer) dead() bool {
	if p.last.Report.Busy() && !p.ended {
		return p.missed >= busyTicks
	}
	return p.missed >= deadTicks
}

func (m *Member) watchLoop() {
	ticker := m.o.Clock.Grid().NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			ticker.Next()
			m.watchTick()
		case addr := <-m.hungUp:
			m.pollAfterHangUp(addr)
		case <-m.ctx.Done():
			return
		}
	}
}

func (m *Member) watchTick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := &m.watch
	for boot := range w.peers {
		if _, named := m.ranks[boot]; !named {
			delete(w.peers, boot)
		}
	}
	w.watching, w.hearing, w.outweighed = m.shouldWatch(), false, false
	for _, n := range m.stored.Nodes {
		p := m.peer(n.Boot)
		if !w.watching {
			p.heard, p.missed = false, 0
			continue
		}
		p.missed++
		w.hearing = w.hearing || p.alive() && n.Zone != m.o.Zone && !n.Spot
	}
	if w.grace = max(0, w.grace-1); !w.hearing {
		w.grace = deadTicks
	}
	if !w.watching {
		return
	}
	_, w.outweighed = planner.Weigh(m.stored.Config, func(n *config.Node) bool { return w.peers[n.Boot].alive() }, nil)
	w.halfCut = m.halfCut()
	m.pollAll()
	m.planIfDue()
}

// pollAll polls each node that has no poll in flight. mu is held.
func (m *Member) pollAll() {
	w, request := &m.watch, m.pollRequest(true)
	for boot, p := range w.peers {
		if p.ended && !p.alive() {
			request.Ended = append(request.Ended, boot)
		}
		if p.missed >= relayTicks {
			request.Missing = append(request.Missing, boot)
		}
	}
	var padding [][]byte
	if slices.ContainsFunc(m.stored.Nodes, func(n config.Node) bool { return n.State != config.Down && m.peer(n.Boot).missed >= padTicks }) {
		padding = [][]byte{route.Large}
	}
	for _, n := range m.stored.Nodes {
		if p := m.peer(n.Boot); !p.awaiting && n.Addr != "" {
			p.awaiting = true
			m.loops.Go(func() {
				m.poll(m.ctx, callTimeout, n, request, padding...)
				m.mu.Lock()
				defer m.mu.Unlock()
				p.awaiting = false
			})
		}
	}
}

// planIfDue wakes writeLoop if this watcher is the one to plan. mu is held.
func (m *Member) planIfDue() {
	if m.planning() {
		select {
		case m.planNow <- struct{}{}:
		default:
		}
	}
}

// halfCut is as in watcher. Only watchers relay, so nothing else would tell this one that its own links are at fault. mu is held.
func (m *Member) halfCut() bool {
	zones, now := map[ident.Zone]bool{}, m.o.Clock.Now()
	for boot, p := range m.watch.peers {
		if !p.alive() && p.watchingAt != 0 && now.Sub(p.watchingAt) < pollLapse {
			zones[m.ranks[boot].zone] = true
		}
	}
	delete(zones, m.o.Zone)
	return len(zones) >= config.CommitZones
}

// peer returns the record of a boot, making it if need be. mu is held.
func (m *Member) peer(boot ident.Boot) *peer {
	p := m.watch.peers[boot]
	if p == nil {
		p = &peer{last: control.PollReply{Report: planner.Report{Boot: boot}}}
		m.watch.peers[boot] = p
	}
	return p
}

// shouldWatch reports whether the zone has no senior node that watches. A spot node never does. mu is held.
func (m *Member) shouldWatch() bool {
	self, named := m.ranks[m.o.Boot]
	if !named || m.o.Spot {
		return false
	}
	now := m.o.Clock.Now()
	var seniors, polling int
	unwatched := time.Duration(math.MaxInt64)
	joinedFor := m.ages()(m.stored.NodeByBoot(m.o.Boot).Since)
	for boot, other := range m.ranks {
		if other.zone != self.zone || other.place >= self.place {
			continue
		}
		seniors++
		switch by, polled := m.polledBy[boot]; {
		case !polled:
			unwatched = min(unwatched, joinedFor)
		case by.connected && by.at < by.lacksUntil && m.bucket.takesWrites(now) && m.report.OnlyThrottled == 0:
			unwatched = min(unwatched, now.Sub(max(by.lacksSince, m.bucket.regainedAt)))
		case by.connected:
			unwatched = min(unwatched, now.Sub(by.at))
		case now.Sub(by.at) < pollLapse:
			polling++
		}
	}
	return polling < firstInLine && unwatched >= pollLapse*time.Duration(1+bits.Len(uint(seniors/firstInLine)))
}

// able reports whether this watcher could plan. mu is held.
func (m *Member) able() bool {
	return m.watch.hearing && m.bucket.takesWrites(m.o.Clock.Now())
}

// planning reports whether this watcher is the one to plan. mu is held.
func (m *Member) planning() bool {
	now := m.o.Clock.Now()
	for _, p := range m.watch.peers {
		if p.seniorAt != 0 && now.Sub(p.seniorAt) < pollLapse {
			return false
		}
	}
	return m.able()
}

// connected reports whether the node is in touch with another zone, and is not stuck. mu is held.
func (m *Member) connected() bool { return m.connectedWithin(pollLapse) }

func (m *Member) connectedWithin(lapse time.Duration) bool {
	now := m.o.Clock.Now()
	if now.Sub(m.reportedAt) > stuckAfter {
		return false
	}
	for boot, by := range m.polledBy {
		if m.ranks[boot].zone != m.o.Zone && now.Sub(by.at) < lapse {
			return true
		}
	}
	return m.watch.hearing
}

// pollRequest describes this node to those that it polls. mu is held.
func (m *Member) pollRequest(watching bool) *control.PollRequest {
	w, throttled := &m.watch, m.report.OnlyThrottled > 0
	return &control.PollRequest{
		Boot: m.o.Boot, Addr: m.o.Addr, Epoch: m.stored.Epoch,
		Watching: watching, Connected: w.hearing, Able: m.able(), Throttled: throttled,
		Seasoned: w.grace == 0 && !w.outweighed && !w.halfCut && !m.hasBadLink() && !throttled,
	}
}

// hasBadLink reports whether this node's own links may be why it misses others. mu is held.
func (m *Member) hasBadLink() bool {
	self := m.stored.NodeByBoot(m.o.Boot)
	return m.report.Probes.EchoesFail() || self != nil && (self.Fault == config.SlowNetwork || planner.LosesToAll(m.stored.Config, &m.report))
}

// poll records a node's reply, and reports whether there was one.
func (m *Member) poll(ctx context.Context, timeout time.Duration, n config.Node, request *control.PollRequest, padding ...[]byte) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := control.Reach(ctx, control.Poll, m.o.Peers, n.Addr, request, padding...)
	if err != nil {
		if wire.NoListener(err) {
			m.noteRefusal(n)
		}
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heardOf(reply.Epoch, n.Addr)
	for _, tally := range append(reply.Heard, config.Tally{Boot: reply.Report.Boot, Counters: reply.Report.Counters}) {
		m.counters[tally.Boot] = m.counters[tally.Boot].Latest(tally.Counters)
	}
	for _, report := range reply.Relayed {
		// For a while after a refusal, what others have heard may be from before it.
		if p := m.watch.peers[report.Boot]; p != nil && p.missed >= relayTicks && !p.justEnded() && report.Serial > p.last.Report.Serial {
			p.last.Report, p.heard, p.missed = report, true, relayTicks-1
		}
	}
	for _, boot := range reply.PolledBy {
		if p := m.watch.peers[boot]; p != nil {
			p.watchingAt = m.o.Clock.Now()
		}
	}
	reply.Heard, reply.Relayed, reply.PolledBy = nil, nil, nil
	if reply.Report.Boot != n.Boot {
		return false
	}
	p := m.peer(n.Boot)
	if reply.Report.Serial >= p.last.Report.Serial {
		p.last = *reply
	}
	if reply.Connected && request.Watching {
		p.heard, p.missed, p.ended = true, 0, false
	}
	// A senior that steps back stops planning at once, so its last word must not hold the next one up.
	if request.Watching {
		if p.seniorAt = 0; reply.SeniorSilence < pollLapse {
			p.seniorAt = m.o.Clock.Now().Add(-reply.SeniorSilence)
		}
	}
	return true
}

func (m *Member) answerPoll(ctx context.Context, _ creds.Identity, from *control.PollRequest, padding []byte) (*control.PollReply, [][]byte, error) {
	if !from.Watching {
		m.awaitFreshReport(ctx)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heardOf(from.Epoch, from.Addr)
	now := m.o.Clock.Now()
	caller, named := m.ranks[from.Boot]
	if named && from.Watching {
		m.polledBy[from.Boot] = m.polledBy[from.Boot].after(from, now)
	}
	reply := &control.PollReply{
		Epoch: m.stored.Epoch, Report: m.report, Connected: m.connectedWithin(stutterLapse),
		SeniorSilence: math.MaxInt64, BucketTrouble: m.bucket.trouble,
	}
	if !from.Watching {
		for boot, counters := range m.counters {
			reply.Heard = append(reply.Heard, config.Tally{Boot: boot, Counters: counters})
		}
	}
	for _, boot := range from.Missing {
		if p := m.watch.peers[boot]; p != nil && p.heard && p.missed < relayTicks-1 {
			reply.Relayed = append(reply.Relayed, p.last.Report)
		}
		if by, polled := m.polledBy[boot]; polled && by.connected && now.Sub(by.at) < (relayTicks-1)*tick {
			reply.PolledBy = append(reply.PolledBy, boot)
		}
	}
	for boot, by := range m.polledBy {
		before := by.seasoned
		if by.seasoned == from.Seasoned {
			before = m.ranks[boot].place < caller.place
		}
		if by.able && boot != from.Boot && !slices.Contains(from.Ended, boot) && (before || !named) {
			reply.SeniorSilence = min(reply.SeniorSilence, now.Sub(by.at))
		}
	}
	return reply, [][]byte{padding}, nil
}

// view returns what the planner needs, unless another node is the one to plan.
func (m *Member) view() (stored config.Stored, view planner.View, planning bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.planning() {
		return stored, view, false
	}
	view.Age, view.WithBucket = m.ages(), m.bucket.answeredFor(m.o.Clock.Now())
	view.Lifeless, view.Now = m.watch.lifeless, m.o.Calendar.Earliest()
	for _, n := range m.stored.Nodes {
		p := m.peer(n.Boot)
		if report := p.last.Report; p.alive() {
			view.Alive = append(view.Alive, &report)
		} else if p.dead() && m.watch.grace == 0 {
			view.Dead = append(view.Dead, n.Boot)
		}
	}
	return m.stored, view, true
}

func (m *Member) answerLook(ctx context.Context, _ creds.Identity, has *control.Known, _ []byte) (*control.Survey, [][]byte, error) {
	m.mu.Lock()
	nodes, request := m.stored.Nodes, m.pollRequest(false)
	m.mu.Unlock()
	answered := map[ident.Boot]bool{} // guarded by mu
	var polls sync.WaitGroup
	for _, n := range nodes {
		timeout := surveyTimeout
		if n.State == config.Down {
			timeout = tick // the watchers find out soon enough if it is back
		}
		polls.Go(func() {
			ok := n.Addr != "" && m.poll(ctx, timeout, n, request)
			m.mu.Lock()
			defer m.mu.Unlock()
			answered[n.Boot] = ok
		})
	}
	polls.Wait()

	m.mu.Lock()
	defer m.mu.Unlock()
	survey := &control.Survey{Delta: *m.stored.Since(has.Epoch), Total: m.stored.TotalCounters(m.counters)}
	for _, n := range m.stored.Nodes {
		ok, asked := answered[n.Boot]
		survey.Nodes = append(survey.Nodes, control.Sighting{Answered: ok || !asked, Reply: m.peer(n.Boot).last})
	}
	return survey, nil, nil
}
