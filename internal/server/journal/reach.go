package journal

import (
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Silence is counted in this node's own beats, so a node that was paused blames nobody for it.
const (
	// idleBeats spaces out the heartbeats to a peer that no log here uses.
	idleBeats = 3
	// lateBeats is how many heartbeats in a row a peer must leave unanswered before that is reported.
	lateBeats = 3
)

// probed returns the peers that get this beat even if no log uses them. Any node may need any other, for a takeover, a
// transaction or a chunk, so the planner must learn of every link that fails.
func (s *Service) probed() (probed []*peer) {
	v := s.view.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beats++
	for id, node := range v.nodes {
		if node.Addr == "" || node.Boot == s.options.Self {
			continue
		}
		p := s.peer(id)
		if p.boot != node.Boot {
			p.boot = node.Boot
			p.missedBeats.Store(0)
		}
		if p.missedBeats.Load() > 0 || node.State != config.Down && (s.beats+uint64(id)%idleBeats)%idleBeats == 0 {
			probed = append(probed, p)
		}
	}
	return probed
}

// Unheard returns the nodes that leave this one's heartbeats unanswered.
func (s *Service) Unheard() (unheard []config.Silence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if missed := p.missedBeats.Load(); missed >= lateBeats && p.boot != 0 {
			unheard = append(unheard, config.Silence{Boot: p.boot, For: time.Duration(missed-1) * heartbeatInterval})
		}
	}
	return unheard
}
