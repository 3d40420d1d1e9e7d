package shard_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// One rename is told a count of moves that includes a record which is then lost. A crossing rename brings the count to
// that same value.
func TestACountOfMovesThatIsLostMakesNoLoop(t *testing.T) {
	for try := range 16 { // the second rename must reach the new owner first
		t.Run(fmt.Sprint(try), loseACountOfMoves)
	}
}

func loseACountOfMoves(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 50, Nodes: 6, Shards: 6}, func(w world) {
		current, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		ownerOf := func(s ident.Shard) string { return string(current.NodeByBoot(current.Shards[s].Newest().Owner).Name) }
		holds := func(s ident.Shard, node string) bool {
			return current.Shards[s].Newest().Replica(current.NodeByName(ident.NodeName(node)).Volume) != nil
		}
		// The first rename runs on a node that has no copy of shard 0, and the second on any other.
		var slow, fast ident.Shard
		for s := ident.Shard(1); s < 6; s++ {
			if slow == 0 && !holds(0, ownerOf(s)) {
				slow = s
			} else if fast == 0 && !holds(0, ownerOf(s)) {
				fast = s
			}
		}
		setup, made := w.client("setup"), 0
		mkdir := func(in ident.Ino, on ident.Shard) (ident.Ino, string) {
			for {
				made++
				if ino := w.create(setup, in, fmt.Sprint(made), syscall.S_IFDIR); ino.Shard() == on {
					return ino, fmt.Sprint(made)
				}
			}
		}
		left, _ := mkdir(ident.Root, slow)
		a, aName := mkdir(left, slow)
		belowA, _ := mkdir(a, fast)
		right, _ := mkdir(ident.Root, fast)
		b, bName := mkdir(right, fast)
		belowB, _ := mkdir(b, slow)
		_, spareName := mkdir(ident.Root, 0)
		spareHome, _ := mkdir(ident.Root, 0)
		setup.Close()
		lost, first, second := w.client("lost"), w.client("first"), w.client("second")
		time.Sleep(time.Second)

		for _, name := range w.Names(simcluster.AllNodes) {
			if holds(0, string(name)) && string(name) != ownerOf(0) {
				w.Net.Cut(ownerOf(0), string(name))
			}
		}
		go func() {
			_ = lost.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: spareName, NewDir: spareHome, NewName: "moved"})
		}()
		time.Sleep(20 * time.Millisecond)
		w.Cut("lost")
		outcome := make(chan error, 1)
		go func() {
			outcome <- first.Rename(w.ctx, root, fsop.Rename{Dir: left, Name: aName, NewDir: belowB, NewName: "a"})
		}()
		time.Sleep(50 * time.Millisecond)
		w.Kill(simcluster.Target(ownerOf(0)))
		for _, name := range w.Names(simcluster.AllNodes) {
			if holds(0, string(name)) {
				w.Net.SetLinkDelay(ownerOf(slow), string(name), 150*time.Millisecond, 150*time.Millisecond)
			}
		}
		secondErr := second.Rename(w.ctx, root, fsop.Rename{Dir: right, Name: bName, NewDir: belowA, NewName: "b"})
		firstErr := <-outcome

		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		var path []ident.Ino
		for dir := a; dir != ident.Root; {
			if slices.Contains(path, dir) {
				w.Fatalf("the renames gave %v and %v, and directories %v are each other's ancestors", firstErr, secondErr, path)
			}
			inode, _, err := second.Stat(ctx, dir)
			w.must(err)
			path, dir = append(path, dir), inode.Parent
		}
	})
}

func TestAHandoffPutsOffNoFlush(t *testing.T) {
	const flushAfter = 40 * time.Second
	simulate(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 8, FlushAfter: flushAfter}, func(w world) {
		c := w.client("writer")
		for i := range 24 {
			w.write(c, w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "file", syscall.S_IFREG), 0, []byte{1})
		}
		due := time.Now().Add(flushAfter)
		time.Sleep(flushAfter / 2)
		w.must(w.Scale(w.ctx, 6))
		time.Sleep(time.Until(due) + 5*time.Second)
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); status.DirtyBytes > 0 {
			w.Errorf("%d files are overdue", status.DirtyBytes)
		}
	})
}
