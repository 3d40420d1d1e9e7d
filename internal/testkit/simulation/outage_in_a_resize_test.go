package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simulation"
)

// beginDrain returns once the node has heard of a handoff of the root's shard, with the name of the next owner.
func (w world) beginDrain(leaver ident.NodeName) (next ident.NodeName, wait func() error) {
	n := w.Joined(leaver)
	wait = background(func() error { return w.Admin().Drain(w.ctx, nil, leaver) })
	for n.Config().Shards[0].Newest().Started {
		time.Sleep(time.Millisecond)
	}
	return n.Config().NodeByBoot(n.Config().Shards[0].Newest().Owner).Name, wait
}

func TestAShardThatMovesAsAnOutageBeginsStillFailsOver(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 24}, func(w world) {
		writer := w.client("writer")
		files := []*file{w.newFile(writer, ident.Root, "f", 100)}
		for i := range 40 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 100))
		}
		next, drained := w.beginDrain(ident.NodeName(w.owner(ident.Root)))
		w.CutBucket(simcluster.AllNodes)
		time.Sleep(simulation.OutageNoticed)
		if !slices.ContainsFunc(w.config().Shards, func(s config.Shard) bool { return !s.Newest().Started }) {
			t.Fatal("every handoff has been recorded")
		}
		w.Kill(simcluster.Target(next))
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		for _, f := range files {
			w.must(f.append(ctx, writer, 100))
		}
		w.HealBucket(simcluster.AllNodes)
		w.Start(simcluster.Target(next))
		w.must(drained())
		reader := w.client("reader")
		for _, f := range files {
			w.must(f.check(w.ctx, reader))
		}
	})
}

// The answer to the next owner's preview is held back until the old one has made a checkpoint.
func TestAFileThatIsFlushedInItsHandoffTakesWritesWithoutTheBucket(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 1}, func(w world) {
		writer, leaver := w.client("writer"), w.owner(ident.Root)
		var files []*file
		for i := range 100 {
			files = append(files, w.newFile(writer, ident.Root, fmt.Sprint(i), 100))
		}
		w.Net.SetDelay(20*time.Millisecond, 20*time.Millisecond)
		next, drained := w.beginDrain(ident.NodeName(leaver))
		w.Net.Cut(leaver, string(next))
		w.Net.SetDelay(0, time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		operator := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("flusher"), Credential: w.Credential(creds.Admin)})
		defer operator.Close()
		_, _, err := control.Flush.Call(w.ctx, operator, w.Joined(ident.NodeName(leaver)).Addr(), &control.Identity{Boot: w.config().NodeByName(ident.NodeName(leaver)).Boot})
		w.must(err)
		w.CutBucket(simcluster.AllNodes)
		w.Net.Heal(leaver, string(next))
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		for _, f := range files {
			w.must(f.append(ctx, writer, 100))
		}
		w.HealBucket(simcluster.AllNodes)
		w.must(drained())
	})
}

// A third of the nodes leave, so each handoff first waits for a flush. Some are to the node that has the dormant successor.
func TestALeaverThatDiesInAnOutageFailsOver(t *testing.T) {
	t.Parallel()
	withRoomyJournals(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 24, FlushAfter: time.Hour}, func(w world) {
		const leaver = "n2"
		writer, n := w.client("writer"), w.Joined(leaver)
		files := map[ident.Shard]*file{}
		for i := range 100 {
			if dir := w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR); w.owner(dir) == leaver && files[dir.Shard()] == nil {
				files[dir.Shard()] = w.newFile(writer, dir, "frame", flushpolicy.WorthPut)
			}
		}
		w.SetProxy(leaver, func(bodyBytes int) error {
			if bodyBytes >= flushpolicy.WorthPut {
				return bucket.ErrThrottled
			}
			return nil
		})
		drained := background(func() error { return w.Admin().Drain(w.ctx, nil, leaver) })
		toItsSuccessor := func() bool {
			for shard := range files {
				if s := n.Config().Shards[shard].Segments; len(s) == 2 && s[1].Owner == s[0].Successor.Owner {
					return true
				}
			}
			return false
		}
		for !toItsSuccessor() {
			w.must(clock.Sleep(w.ctx, 10*time.Millisecond))
		}
		w.CutBucket(simcluster.AllNodes)
		time.Sleep(simulation.OutageNoticed)
		w.Kill(leaver)
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		for _, f := range files {
			w.must(f.append(ctx, writer, 100))
		}
		w.HealBucket(simcluster.AllNodes)
		w.must(drained())
		reader := w.client("reader")
		for _, f := range files {
			w.must(f.append(w.ctx, writer, 100))
			w.must(f.check(w.ctx, reader))
		}
	})
}
