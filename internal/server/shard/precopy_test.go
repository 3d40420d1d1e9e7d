package shard_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// pauseBytes is a log that keeps the most state that any handoff sent inside its pause.
type pauseBytes struct{ handoffs, most atomic.Int64 }

func (*pauseBytes) Enabled(context.Context, slog.Level) bool { return true }
func (p *pauseBytes) WithAttrs([]slog.Attr) slog.Handler     { return p }
func (p *pauseBytes) WithGroup(string) slog.Handler          { return p }

func (p *pauseBytes) Handle(_ context.Context, record slog.Record) error {
	for attr := range record.Attrs {
		if record.Message == "received the shard" && attr.Key == "state_bytes" {
			p.handoffs.Add(1)
			p.most.Store(max(p.most.Load(), attr.Value.Int64()))
		}
	}
	return nil
}

func TestPauseCarriesOnlyWhatChangedSinceTheCopy(t *testing.T) {
	var sent pauseBytes
	simulate(t, simcluster.Options{Seed: 12, Shards: 1, Log: slog.New(&sent)}, func(w world) {
		const piece = 10
		c, data := w.client("writer"), noise(1, 3000*piece)
		ino := w.create(c, ident.Root, "frame", syscall.S_IFREG)
		for offset := 0; offset < len(data); offset += piece {
			w.write(c, ino, offset, data[offset:][:piece])
		}

		// Each rename needs the one before, so a lost insertion or deletion makes one fail.
		var stop atomic.Bool
		var movers sync.WaitGroup
		for token := range 8 {
			name := func(i int) string { return fmt.Sprint(token, ".", i) }
			w.create(c, ident.Root, name(0), syscall.S_IFREG)
			movers.Go(func() {
				for i := 0; !stop.Load(); i++ {
					if err := c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: name(i), NewDir: ident.Root, NewName: name(i + 1)}); err != nil {
						w.Errorf("renaming %s: %v", name(i), err)
						return
					}
					if old, err := c.Lookup(w.ctx, ident.Root, name(i)); err != nil || old.Ino != 0 {
						w.Errorf("%s is still there (%v)", name(i), err)
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
		defer movers.Wait()
		defer stop.Store(true)
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		for _, node := range status.Nodes {
			if node.Shards > 0 {
				w.must(w.Admin().Drain(w.ctx, nil, node.Name))
			}
		}
		w.expect(w.client("reader").Open(ino), data)
		if most := sent.most.Load(); sent.handoffs.Load() == 0 || most > 8<<10 {
			w.Errorf("%d bytes of state were sent inside the pause", most)
		}
	})
}

// Runs are written all the time, so some are newer than the new owner's warming.
func TestPauseReadsNothingFromTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 14, Nodes: 4, Shards: 160, FlushAfter: 100 * time.Millisecond}, func(w world) {
		current, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		c, leaving := w.client("writer"), map[ident.Shard]ident.Ino{}
		for i := 0; len(leaving) < 30; i++ {
			dir := w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
			if current.Shards[dir.Shard()].Newest().Owner == current.NodeByName("n3").Boot {
				leaving[dir.Shard()] = w.create(c, dir, "log", syscall.S_IFREG)
			}
		}
		w.Net.SetDelay(6*time.Millisecond, 6*time.Millisecond)
		var stop atomic.Bool
		var writers sync.WaitGroup
		for _, ino := range leaving {
			writers.Go(func() {
				for ; !stop.Load(); time.Sleep(200 * time.Millisecond) {
					w.write(c, ino, 0, []byte("line"))
				}
			})
		}
		defer writers.Wait()
		defer stop.Store(true)
		time.Sleep(time.Second)
		w.must(w.Scale(w.ctx, 3))
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); status.HandoffPauses.Count == 0 || status.HandoffPauses.Worst > 0.075 { // two round trips and the quickest GET
			w.Errorf("the longest of %d pauses took %.3f s", status.HandoffPauses.Count, status.HandoffPauses.Worst)
		}
	})
}
