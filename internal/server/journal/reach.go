package journal

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Any node may need any other, for a takeover, a transaction or a chunk, so the planner must learn of the links that fail.
// But to test them all would cost the square of the nodes. So a node beats to its logs' replicas, to a few neighbours, and
// to any peer whose connection has gone silent, until that answers again.
//
// Silence is counted in this node's own beats, so a node that was paused blames nobody for it.
const (
	// neighbours is how many peers get heartbeats even if no log here uses them, and idleBeats spaces those out.
	neighbours, idleBeats = 6, 3
	// lateBeats is how many heartbeats in a row a peer must leave unanswered before that is reported.
	lateBeats = 3
)

// probed returns the peers that get this beat even if no log uses them.
func (s *Service) probed() []*peer {
	v := s.view.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beats++
	s.doubted = slices.DeleteFunc(s.doubted, func(p *peer) bool { return p.missedBeats.Load() == 0 || p.ctx.Err() != nil })
	probed := slices.Concat(s.doubted, s.consentingOwners())
	for i, node := range v.neighbours {
		if (s.beats+uint64(i))%idleBeats == 0 {
			probed = append(probed, s.peer(node.Volume))
		}
	}
	return probed
}

// doubt has the peers probed until they answer.
func (s *Service) doubt(peers ...*peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range peers {
		if !slices.Contains(s.doubted, p) {
			s.doubted = append(s.doubted, p)
		}
	}
}

// noteSilence is the OnSilence of the node's wire.Client.
func (s *Service) noteSilence(addr string) {
	for _, node := range s.view.Load().Nodes {
		if node.Addr == addr {
			s.mu.Lock()
			p := s.peer(node.Volume)
			s.mu.Unlock()
			p.missedBeats.CompareAndSwap(0, 1)
			s.doubt(p)
		}
	}
}

// noteBoot forgives a peer whose node has restarted. The caller holds mu.
func (s *Service) noteBoot(p *peer, node *config.Node) {
	if node != nil && node.Addr != "" && node.Boot != s.options.Self && p.boot != node.Boot {
		p.boot = node.Boot
		p.missedBeats.Store(0)
	}
}

// Unheard returns the nodes that leave this one's heartbeats unanswered.
func (s *Service) Unheard() (unheard []config.Silence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.doubted {
		if missed := p.missedBeats.Load(); missed >= lateBeats && p.boot != 0 {
			unheard = append(unheard, config.Silence{Boot: p.boot, For: time.Duration(missed-1) * heartbeatInterval})
		}
	}
	return unheard
}
