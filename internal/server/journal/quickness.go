package journal

import (
	"sync/atomic"
	"time"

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
