package fsclient

import (
	"sync"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// laneFullAt is how many bytes of unanswered writes make a connection full.
const laneFullAt = 256 << 10

// writeLanes spreads a client's writes over its connections to a node. Reads and small writes thus wait behind little, and on a
// full link the client's share grows with its writers. A lone writer needs no connection but the Bulk lane's.
type writeLanes struct {
	mu     sync.Mutex
	byNode map[string]laneLoads // has only the nodes with writes under way
}

// laneLoads has the bytes of the unanswered writes in each lane.
type laneLoads [wire.Wide + wire.WideLanes]int

// choose returns the lane for a write.
func (l *laneLoads) choose(bytes int) wire.Lane {
	if l[wire.Bulk] < laneFullAt {
		return wire.Bulk
	} else if bytes <= largestResent {
		return wire.Control
	}
	return wire.Wide + wire.Lane(wire.Lightest(l[wire.Wide:], laneFullAt))
}

// anyLane leaves the choice to enter.
const anyLane = wire.Control

// enter returns the lane for a write to a node, which has been chosen already if writes must stay in order. leave must follow.
func (w *writeLanes) enter(addr string, lane wire.Lane, bytes int) wire.Lane {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byNode == nil {
		w.byNode = map[string]laneLoads{}
	}
	loads := w.byNode[addr]
	if lane == anyLane {
		lane = loads.choose(bytes)
	}
	loads[lane] += bytes
	w.byNode[addr] = loads
	return lane
}

func (w *writeLanes) leave(addr string, lane wire.Lane, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	loads := w.byNode[addr]
	if loads[lane] -= bytes; loads == (laneLoads{}) {
		delete(w.byNode, addr)
	} else {
		w.byNode[addr] = loads
	}
}
