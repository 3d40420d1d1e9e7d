package journal

import (
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// commitTime follows the mean of a node's small commits, since a frame waits for the sum of thousands. No sample counts for
// more than four times that mean, so a passing delay hardly shows, and one that keeps coming back does.
type commitTime struct {
	atomic.Int64
	samples atomic.Int64
}

func (c *commitTime) value() time.Duration { return time.Duration(c.Load()) }

// add may lose one of two samples that come at once.
func (c *commitTime) add(took time.Duration) {
	switch was := c.value(); {
	case was == 0 || took < was/16: // The first commits of a process also wait for connections.
		c.Store(int64(took))
	default:
		c.Store(int64(was + (min(took, 4*was)-was)/time.Duration(min(1+c.samples.Add(1), 64))))
	}
}

// CommitTimes returns how long a small commit takes at this node, and at each that it hears from and that has made one.
func (s *Service) CommitTimes() map[ident.Boot]time.Duration {
	v, times := s.view.Load(), map[ident.Boot]time.Duration{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.peers {
		if node, took := v.nodes[id], p.commitTime.value(); node != nil && took > 0 && !p.silent.Load() {
			times[node.Boot] = took
		}
	}
	return times
}

// ZoneRoundTrip returns how much later the nearest other volume has answered than this node's own, or zero if that is not known.
func (s *Service) ZoneRoundTrip() time.Duration {
	var own, nearest time.Duration
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if took := p.backlog.distance(); p.local() {
			own = took
		} else if took > 0 && (nearest == 0 || took < nearest) {
			nearest = took
		}
	}
	if own == 0 {
		return 0
	}
	return max(0, nearest-own)
}

// QueueAt returns about how long large changes wait for a full link or disk at the owner of a shard, or zero if that is
// not known. A wait for full journals does not count, since it would be the same anywhere.
func (s *Service) QueueAt(shard ident.Shard) time.Duration {
	v, now := s.view.Load(), s.clock.Now()
	newest := v.Shards[shard].Newest()
	if newest == nil || newest.Owner == s.options.Self {
		return s.queue(now)
	}
	owner := v.NodeByBoot(newest.Owner)
	s.mu.Lock()
	defer s.mu.Unlock()
	if owner == nil || s.peers[owner.Volume] == nil {
		return 0
	}
	return max(0, clock.Instant(s.peers[owner.Volume].queueEnds.Load()).Sub(now))
}

func (s *Service) queue(now clock.Instant) time.Duration {
	if since := clock.Instant(s.admission.largeSince.Load()); since != 0 && s.admission.queued.Load() > 0 && s.Congested() {
		return now.Sub(since)
	}
	return 0
}
