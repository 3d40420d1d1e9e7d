package cache

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// Reads of leastSpread bytes may take other lanes than Bulk, once that has laneFullAt on their way.
	leastSpread = 256 << 10
	laneFullAt  = 2 << 20
	// A node is fast if it has lately sent paceBytes within fastWithin, which is about a link of 1 Gbit/s.
	paceBytes  = 4 << 20
	fastWithin = 32 * time.Millisecond
	// Each further lane takes bytesPerLane from a fast node, without a rest. So thousands of workers that read a frame now
	// and then keep few connections.
	bytesPerLane = 12 << 20
	restAfter    = 2 * time.Second
)

// readLanes spreads long reads over several connections to a node, since one processor seals or opens all that a connection
// carries. It does so only while the node is fast. A full link is shared by connection, so more of them would gain only at
// the cost of that node's writes.
type readLanes struct {
	loads   [1 + wire.StreamLanes]int // Bulk's, and then those from wire.Stream on
	earned  int                       // bytes that have come fast since the last rest, less a lane's worth for each slow spell
	since   time.Time                 // when arrived began to count
	arrived int
}

func (l *readLanes) enter(bytes int, now time.Time) wire.Lane {
	if l.loads == [len(l.loads)]int{} {
		if now.Sub(l.since) > restAfter {
			l.earned = 0
		}
		l.since, l.arrived = now, 0
	}
	index := wire.Lightest(l.loads[:1+l.earned/bytesPerLane], laneFullAt)
	if l.loads[index] += bytes; index == 0 {
		return wire.Bulk
	}
	return wire.Stream + wire.Lane(index-1)
}

func (l *readLanes) leave(lane wire.Lane, bytes, arrived int, now time.Time) {
	l.loads[max(0, 1+int(lane)-int(wire.Stream))] -= bytes
	if l.arrived += arrived; l.arrived < paceBytes {
		return
	}
	if now.Sub(l.since) <= fastWithin {
		l.earned = min(l.earned+l.arrived, wire.StreamLanes*bytesPerLane)
	} else {
		l.earned = max(l.earned-bytesPerLane, 0)
	}
	l.since, l.arrived = now, 0
}

// read is call for a read of so many bytes, which is given its lane and returns how many have arrived.
func (w *watchdog) read(ctx context.Context, addr string, stretch, bytes int, call func(context.Context, wire.Lane) (int, error)) error {
	lane, arrived := wire.Bulk, 0
	if bytes >= leastSpread {
		w.mu.Lock()
		lanes := &w.node(addr).lanes
		lane = lanes.enter(bytes, time.Now())
		w.mu.Unlock()
		defer func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			lanes.leave(lane, bytes, arrived, time.Now())
		}()
	}
	return w.callIn(ctx, addr, lane, stretch, func(ctx context.Context) (err error) {
		arrived, err = call(ctx, lane)
		return err
	})
}
