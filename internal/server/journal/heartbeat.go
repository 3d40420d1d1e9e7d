package journal

import (
	"math"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	heartbeatInterval = 300 * time.Millisecond
	// silentAfter is how long a peer may leave heartbeats unanswered before nothing is kept or held back for it.
	silentAfter = time.Second
	// An owner counts as one of a volume's writers for writerWindow after each append, and while it waits for room.
	writerWindow = time.Second
	// reopenedFor covers the heartbeat before a full volume has room again, and the one in which all its owners hear of that.
	reopenedFor = 2 * heartbeatInterval
	// padEvery is how many of the heartbeats on an idle link it takes for one to be large.
	padEvery = 32
	// laggardBeats is how many heartbeats a commit may wait for a replica to catch up.
	laggardBeats = 4
)

// large makes a heartbeat and its answer fill more than a packet. If that is lost it holds up all later ones on its
// connection, so a link that carries no records renews no lease.
var large = make([]byte, 10<<10)

// padding is large while records or heartbeats are unanswered, and otherwise seldom.
func (p *peer) padding() []byte {
	if p.beats.Add(1)%padEvery == 1 || p.owed.Load() > 0 || p.missedBeats.Load() > 1 {
		return large
	}
	return nil
}

// runHeartbeats renews the leases of all logs, with one message for each peer, and learns how full the peers are.
func (s *Service) runHeartbeats() {
	// Nodes that start together should not beat together.
	if clock.Sleep(s.ctx, time.Duration(s.options.Random.Int64N(int64(heartbeatInterval)))) != nil {
		return
	}
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		s.beat()
		s.readAhead.expire()
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Service) beat() {
	now := s.clock.Now()
	s.countWriters(now)
	batches := map[*peer]*batch{}
	var peers []*peer // They are the keys of batches, in an order that does not depend on addresses.
	batchFor := func(p *peer) *batch {
		if batches[p] == nil {
			batches[p], peers = new(batch), append(peers, p)
		}
		return batches[p]
	}
	for _, l := range s.openLogs() {
		fill := 0.0
		for _, p := range s.closedHolders(l) {
			batchFor(p)
			fill = max(fill, p.fill())
		}
		l.closedFill.Store(math.Float64bits(fill))
		l.mu.Lock()
		l.countStall()
		for _, f := range l.followers {
			if b := batchFor(f.peer); !f.refused.Load() && l.err == nil {
				b.add(f, f.standing())
			}
		}
		l.mu.Unlock()
	}
	for _, p := range s.probed() {
		batchFor(p)
	}
	waiting := s.admission.waiting()
	for _, p := range peers {
		b := batches[p]
		b.Waiting = waiting[p]
		p.missedBeats.Add(1)
		p.unansweredSince.CompareAndSwap(0, int64(now))
		if since := clock.Instant(p.unansweredSince.Load()); since != 0 && now.Sub(since) > silentAfter {
			p.silent.Store(true)
		}
		s.spawn(func() { p.beat(b) })
	}
	s.doubt(peers...)
}

// Stalled reports whether the log has one replica left that is up to date, and waits for another to work off its backlog.
// A replica takes no record after a gap, while a takeover copies only the tail.
func (l *Log) Stalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stalledBeats >= laggardBeats
}

// countStall runs at each heartbeat. The caller holds mu.
func (l *Log) countStall() {
	var current, lagging int
	for _, f := range l.followers {
		switch {
		case f.refused.Load() || f.peer.silent.Load():
		case f.acked.Pos < l.Committed():
			lagging++
		default:
			current++
		}
	}
	awaited := l.tail.last() > l.Committed() || l.latest != nil && l.latest.Number > l.committedMark
	if l.stalledBeats++; !awaited || current != 1 || lagging == 0 {
		l.stalledBeats = 0
	}
}

// closedHolders returns the peers that hold the closed segments of a log.
func (s *Service) closedHolders(l *Log) (holders []*peer) {
	v := s.view.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range v.Shards[l.id.Shard].Segments {
		for _, r := range segment.Replicas {
			if segment.Epoch < l.id.Epoch && v.nodes[r.Volume] != nil {
				holders = append(holders, s.peer(r.Volume))
			}
		}
	}
	return holders
}

// countWriters also weighs each by its waiting changes, so that programs share the room evenly, wherever their shards are.
func (s *Service) countWriters(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var writers, claims float64
	for _, owner := range s.senders {
		if owner.weight = 0; now.Sub(owner.lastWrite) < writerWindow {
			owner.weight = float64(max(1, owner.waiting))
			writers, claims = writers+1, claims+owner.weight
		}
	}
	for _, owner := range s.senders {
		owner.weight *= writers / max(1, claims)
	}
	s.writers.Store(int64(writers))
}
