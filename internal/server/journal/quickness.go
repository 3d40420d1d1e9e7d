package journal

import (
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// commitTime follows the lower quartile of a node's small commits, which shows its distance and its lasting queues, but no
// passing delay. Each sample moves it by a fixed share, and a quick one three times as far as a slow one.
type commitTime struct{ atomic.Int64 }

func (c *commitTime) value() time.Duration { return time.Duration(c.Load()) }

// add may lose one of two samples that come at once.
func (c *commitTime) add(took time.Duration) {
	switch was := c.value(); {
	case was == 0 || took < was/4: // The first commits of a process also wait for connections.
		c.Store(int64(took))
	case took < was:
		c.Store(int64(max(took, was-3*was/32)))
	default:
		c.Store(int64(min(took, was+was/32)))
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
