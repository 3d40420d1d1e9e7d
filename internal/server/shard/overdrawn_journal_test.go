package shard_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// folderBornOn makes a folder again and again, until it falls on the shard.
func (w world) folderBornOn(c *fsclient.Client, parent ident.Ino, name string, shard ident.Shard) ident.Ino {
	w.Helper()
	for {
		dir := w.create(c, parent, name, syscall.S_IFDIR)
		if dir.Shard() == shard {
			return dir
		}
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: parent, Name: name, IsDir: true}))
	}
}

// expectChangesToResume wants a new client's create to work within a minute, and otherwise sees whether a restart helps.
func (w world) expectChangesToResume(after string) {
	w.Helper()
	works := func(name string) bool {
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		_, err := w.client(name).Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG})
		return err == nil
	}
	if works("first") {
		return
	}
	status, err := w.Admin().Status(w.ctx)
	w.must(err)
	w.Errorf("a minute %s no file can be made, and the journal of n0 is %.0f%% full", after, 100*status.Nodes[0].JournalFill)
	w.Kill(simcluster.AllNodes)
	w.Start(simcluster.AllNodes)
	if !works("second") {
		w.Error("nor can one be made a minute after every node was restarted")
	}
}

// One rename waits for the bucket with its intent on the target folder, and a stat waits for that intent. Each other
// rename into the folder is then told that it has raced. It tries again at once, and each try logs an intent and its
// abort on the shard of the inode that moves. Nothing admits those records.
func TestRenamesThatWaitOutTheBucketLeaveRoomToFlush(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4, JournalBytes: 8 << 20}, func(w world) {
		const tasks = 40
		setup := w.client("setup")
		work, published := w.folderBornOn(setup, ident.Root, "work", 0), w.folderBornOn(setup, ident.Root, "published", 1)
		w.folderBornOn(setup, work, "cold", 2)
		var folder ident.Ino
		for i := range tasks {
			folder = w.folderBornOn(setup, work, fmt.Sprint("task", i), 3)
		}
		setup.Close()
		time.Sleep(fsop.KeepOpenFor + 30*time.Second) // for the purge, which would warm shard 2
		w.must(w.Stop(w.ctx))
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))

		var calls sync.WaitGroup
		defer calls.Wait()
		c := w.client("worker")
		defer c.Close()
		publish := func(name string) error {
			return c.Rename(w.ctx, root, fsop.Rename{Dir: work, Name: name, NewDir: published, NewName: name})
		}
		w.must(publish("task0"))
		w.write(c, w.create(c, folder, "frame", syscall.S_IFREG), 0, []byte("not flushed yet"))

		w.CutBucket(simcluster.AllNodes)
		calls.Go(func() { _ = publish("cold") })
		time.Sleep(time.Second)
		calls.Go(func() { _, _, _ = c.Stat(w.ctx, published) })
		time.Sleep(time.Second)
		for i := 1; i < tasks; i++ {
			calls.Go(func() { _ = publish(fmt.Sprint("task", i)) })
		}
		time.Sleep(40 * time.Second)
		w.HealBucket(simcluster.AllNodes)
		w.expectChangesToResume("after the bucket came back")
	})
}

// Nothing fails here. Each change is admitted as 512 bytes, and logs all of the file's extended attributes.
func TestABurstOfSmallChangesWithLargeRecordsLeavesRoomToFlush(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, JournalBytes: 32 << 20, DiskLatency: time.Millisecond}, func(w world) {
		clients := []*fsclient.Client{w.client("one"), w.client("two")}
		ino := w.create(clients[0], ident.Root, "tagged", syscall.S_IFREG)
		tag := func(c *fsclient.Client, name string, value []byte) error {
			return c.SetXattr(w.ctx, root, fsop.SetXattr{Ino: ino, Xattr: fsop.Xattr{Name: name, Value: value}})
		}
		for i := range uint64(4) {
			w.must(tag(clients[0], fmt.Sprint("user.large", i), noise(i, 60<<10)))
		}
		var calls sync.WaitGroup
		var done atomic.Int64
		defer calls.Wait()
		for _, c := range clients {
			defer c.Close()
			for range 200 {
				calls.Go(func() {
					if tag(c, "user.state", []byte("done")) == nil {
						done.Add(1)
					}
				})
			}
		}
		time.Sleep(10 * time.Second)
		w.expectChangesToResume("after the burst")
		w.Logf("%d of 400 changes were made", done.Load())
	})
}
