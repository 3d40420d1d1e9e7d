package member

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A machine that refuses connections says that its node's process has ended, so nobody need wait for deadTicks. A firewall
// can say the same of a living node. That costs only a takeover, since no safety rests on a verdict.

// endedTogether is how long a watcher lets the others answer after a refusal, so that one epoch covers all that have ended.
const endedTogether = 30 * time.Millisecond

const (
	hangUpsQueued = 16
	// listenerCloses is how long after its connections a killed process may still have its listener.
	listenerCloses = 5 * time.Millisecond
)

func (m *Member) noteHangUp(addr string) {
	select {
	case m.hungUp <- addr:
	default: // The next tick polls it.
	}
}

// pollAfterHangUp has a watcher look for a refusal now, and not at its next tick.
func (m *Member) pollAfterHangUp(addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.stored.Nodes {
		if n.Addr == addr && m.watch.watching && m.peer(n.Boot).alive() {
			request := m.pollRequest(true)
			m.loops.Go(func() {
				if clock.Sleep(m.ctx, listenerCloses) == nil {
					m.poll(m.ctx, tick, n, request)
				}
			})
		}
	}
}

// noteRefusal takes a node for dead if it answered until just now. It then polls the rest at once, since the node may have
// been the planner. A leaver is expected to end, but only once it has given up its shards.
func (m *Member) noteRefusal(n config.Node) {
	m.mu.Lock()
	p := m.peer(n.Boot)
	news := m.watch.watching && !p.ended && p.heard && p.missed < relayTicks && (!n.Leaving || m.stored.OwnsOpenSegment(n.Boot))
	if news {
		p.ended, p.missed, p.seniorAt = true, deadTicks, 0
		m.pollAll()
	}
	m.mu.Unlock()
	// A node whose poll was under way has been passed over, and its reply still names the old planner. So all are polled again.
	for _, step := range []func(){m.pollAll, m.planIfDue} {
		if news && clock.Sleep(m.ctx, endedTogether/2) == nil {
			m.mu.Lock()
			step()
			m.mu.Unlock()
		}
	}
}

func (p *peer) justEnded() bool {
	return p.ended && p.missed >= deadTicks && p.missed < deadTicks+relayTicks
}
