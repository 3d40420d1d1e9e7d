package journal

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds the random test runs")

// history is all that one shard's owners have been told is committed.
type history struct {
	mu         sync.Mutex // guards the rest
	records    map[ident.Pos]string
	last       ident.Pos
	checkpoint ident.Pos
	leases     map[ident.Epoch]clock.Instant // the longest that each owner has relied on
	serving    *Log                          // the newest to have started
	violation  error
}

func (h *history) violate(format string, args ...any) {
	if h.violation == nil {
		h.violation = fmt.Errorf(format, args...)
	}
}

func (h *history) committed(pos ident.Pos, header string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known, ok := h.records[pos]; ok && known != header {
		h.violate("position %d was %q and is now %q", pos, known, header)
	}
	h.records[pos], h.last = header, max(h.last, pos)
}

// relied notes that an owner may have served a read now, and granted leases to the end of its own.
func (h *history) relied(l *Log) {
	h.mu.Lock()
	defer h.mu.Unlock()
	until := l.LeaseUntil()
	h.leases[l.id.Epoch] = max(h.leases[l.id.Epoch], until)
	if h.serving.id.Epoch > l.id.Epoch && leaseOver(until) != nil {
		h.violate("epoch %d has a lease while epoch %d serves", l.id.Epoch, h.serving.id.Epoch)
	}
}

// started checks a new owner against all that was acknowledged before it began.
func (h *history) started(l *Log, takeover bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.serving != nil && h.serving.id.Epoch > l.id.Epoch {
		return
	}
	h.serving = l
	if l.Last() < h.last || l.LastCheckpoint().Through < h.checkpoint {
		h.violate("epoch %d begins at %d and checkpoint %d, not %d and %d", l.id.Epoch, l.Last(), l.LastCheckpoint().Through, h.last, h.checkpoint)
	}
	for epoch, until := range h.leases {
		if takeover && leaseOver(until) != nil {
			h.violate("epoch %d serves within the lease of epoch %d", l.id.Epoch, epoch)
		}
	}
}

// audit reads back every record that the log has not trimmed.
func (h *history) audit(ctx context.Context, l *Log) error {
	if err := l.Replay(ctx, func(pos ident.Pos, header []byte) error {
		h.committed(pos, string(header))
		return nil
	}); err != nil {
		return err
	}
	h.mu.Lock()
	for pos := range h.records {
		if pastSkips(l.earlier, pos-1) >= pos && h.serving == l {
			h.violate("position %d is committed, and has been skipped", pos)
		}
	}
	h.mu.Unlock()
	for pos := pastSkips(l.earlier, l.LastCheckpoint().TrimThrough) + 1; pos <= l.Committed(); pos = pastSkips(l.earlier, pos) + 1 {
		payload, err := l.service.Payload(ctx, l.id.Shard, pos)
		if err != nil {
			return err
		}
		h.mu.Lock()
		if len(payload) == 0 || !bytes.Equal(payload, payloadOf([]byte(h.records[pos]), len(payload))) {
			h.violate("position %d, %q, has the payload %.40q", pos, h.records[pos], payload)
		}
		h.mu.Unlock()
	}
	return nil
}

// storm drives a world with random faults and random, often ill-timed, changes of owner.
type storm struct {
	*world
	ctx       context.Context
	histories []*history
	old       map[string]simdisk.Snapshot
	lossSpent bool // the fault model allows one volume to lose data
}

func (s *storm) own(h *history, l *Log) {
	if h.audit(s.ctx, l) != nil {
		l.Close()
	}
	for count := 0; clock.Sleep(s.ctx, time.Duration(s.random.IntN(300))*time.Millisecond) == nil; {
		h.relied(l)
		headers := map[ident.Pos]string{}
		for range 1 + s.random.IntN(4) {
			count++
			header := fmt.Sprintf("epoch %d record %d.", l.id.Epoch, count)
			headers[l.Append([]byte(header), payloadOf([]byte(header), 1+s.random.IntN(1<<s.random.IntN(16))))] = header
		}
		for pos := l.Last() - ident.Pos(len(headers)) + 1; pos <= l.Last(); pos++ {
			if l.Wait(s.ctx, pos) != nil {
				return
			}
			h.committed(pos, headers[pos])
		}
		if s.random.IntN(20) == 0 {
			trimmed := l.LastCheckpoint().TrimThrough
			next := config.Checkpoint{Through: l.Last(), TrimThrough: l.Last() - ident.Pos(s.random.IntN(int(l.Last()-trimmed))/2)}
			if l.Checkpoint(s.ctx, next) != nil {
				return
			}
			h.mu.Lock()
			h.checkpoint = max(h.checkpoint, next.Through)
			h.mu.Unlock()
		}
	}
}

func (s *storm) anyNode() *node { return s.nodes[s.names[s.random.IntN(len(s.names))]] }

// placement picks running nodes in different zones.
func (s *storm) placement() (names []string) {
	for _, i := range s.random.Perm(len(s.names)) {
		name := s.names[i]
		if s.nodes[name].up && !slices.ContainsFunc(names, func(other string) bool { return other[1] == name[1] }) {
			names = append(names, name)
		}
	}
	return names
}

func (h *history) newest() *Log {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.serving
}

func (s *storm) move(shard ident.Shard) {
	on, owner, h := s.placement(), s.anyNode(), s.histories[shard]
	if len(on) < config.CommitZones || !owner.up {
		return
	}
	from := h.newest()
	handoff := from != nil && s.config.CanHandOff(shard) && s.random.IntN(3) > 0
	epoch := s.draft(func(c *config.Config) {
		declare := c.DeclareTakeover
		if handoff {
			declare = c.DeclareHandoff
		}
		s.check(declare(shard, owner.options.Self, s.volumes(on)))
	})
	s.background.Go(func() {
		var l *Log
		var err error
		if handoff {
			var tail Tail
			if tail, err = from.Stop(s.ctx); err == nil {
				l, err = owner.Continue(s.ctx, shard, epoch, tail)
			}
		} else {
			l, err = owner.Takeover(s.ctx, shard, epoch, nil)
		}
		if err == nil {
			h.started(l, !handoff)
			s.own(h, l)
		}
	})
}

// plan applies reports, late and repeated ones too, and moves copies of closed segments about.
func (s *storm) plan(late []config.ShardReport) []config.ShardReport {
	s.draft(func(c *config.Config) {
		for shard, h := range s.histories {
			if l := h.newest(); l != nil && s.random.IntN(2) == 0 {
				late = append(late, l.Report())
				c.ApplyShardReport(l.Report())
				c.ApplyShardReport(late[s.random.IntN(len(late))])
			}
			for _, segment := range c.Shards[shard].Segments {
				if id := (config.SegmentID{Shard: ident.Shard(shard), Epoch: segment.Epoch}); segment.Closed {
					c.RemoveReplica(id, s.anyNode().volume.ID())
					s.check(c.AddCopy(id, s.anyNode().volume.ID()))
				}
			}
		}
		if n := s.anyNode(); n.up {
			c.ApplyVolumeReport(n.Report())
		}
	})
	return late
}

func (s *storm) fault() {
	n := s.anyNode()
	switch s.random.IntN(12) {
	case 0:
		s.kill(n.name)
	case 1:
		s.restart(n.name)
	case 2:
		s.net.Isolate(n.name)
	case 3:
		s.net.Cut(n.name, s.anyNode().name)
	case 4:
		s.net.Reset(n.name, s.anyNode().name)
	case 5:
		n.disk.SetLatency(time.Duration(s.random.IntN(400)) * time.Millisecond)
	case 6:
		s.old[n.name] = n.disk.Snapshot()
	case 7:
		if old, ok := s.old[n.name]; ok && !s.lossSpent {
			s.lossSpent = true
			n.disk.Rollback(old)
			s.restart(n.name)
		}
	case 8:
		if s.random.IntN(8) == 0 {
			s.restart(s.names...)
		}
	default:
		s.mend()
	}
}

func (s *storm) mend() {
	s.net.HealAll()
	for _, name := range s.names {
		if s.nodes[name].disk.SetLatency(time.Millisecond); !s.nodes[name].up {
			s.restart(name)
		}
	}
}

// runStorm returns how many records a seed's run committed, and a violation if it found one.
func runStorm(t *testing.T, seed uint64, keepMemory bool) (records int, violation error) {
	const shards = 3
	setup{seed: seed, shards: shards, limit: volume.MinLimit, nodes: []string{"r0", "r1", "r2", "s0", "s1"}, keepMemory: keepMemory}.run(t, func(w *world) {
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		s := &storm{world: w, ctx: ctx, old: map[string]simdisk.Snapshot{}}
		for shard := range ident.Shard(shards) {
			s.histories = append(s.histories, &history{records: map[ident.Pos]string{}, leases: map[ident.Epoch]clock.Instant{}})
			s.move(shard)
		}
		var late []config.ShardReport
		for range 150 {
			switch step := s.random.IntN(10); {
			case step < 2:
				s.fault()
			case step < 4:
				s.move(ident.Shard(s.random.IntN(shards)))
			default:
				late = s.plan(late)
			}
			for _, name := range s.names {
				if n := s.nodes[name]; n.up && s.random.IntN(4) > 0 {
					n.Configure(s.config)
				}
			}
			time.Sleep(time.Duration(s.random.IntN(1<<s.random.IntN(12))) * time.Millisecond)
		}

		s.mend()
		for shard, h := range s.histories {
			final := w.beginTakeover(ident.Shard(shard), "r0", replicas)
			if <-final.done; final.err == nil {
				h.started(final.log, true)
				final.err = h.audit(w.within(time.Minute), final.log)
			}
			h.mu.Lock()
			if final.err != nil {
				h.violate("no recovery once the faults ended: %w", final.err)
			}
			if records += len(h.records); h.violation != nil {
				violation = fmt.Errorf("shard %d: %w", shard, h.violation)
			}
			h.mu.Unlock()
		}
	})
	return records, violation
}

func TestRandomFaults(t *testing.T) { runStorms(t, false) }

func TestRandomFaultsWithReceipts(t *testing.T) { runStorms(t, true) }

func runStorms(t *testing.T, keepMemory bool) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			records, violation := runStorm(t, seed, keepMemory)
			if violation != nil || records == 0 {
				t.Fatalf("after %d records: %v", records, violation)
			}
			t.Log(records, "records")
		})
	}
}

func TestRandomFaultsCanFail(t *testing.T) {
	defer RuleWaitOutPromises.Omit()()
	if _, violation := runStorm(t, 0, false); violation == nil {
		t.Fatal("the checker missed overlapping leases")
	}
}
