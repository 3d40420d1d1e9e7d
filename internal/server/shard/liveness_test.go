package shard_test

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// bare returns a client that sends only what the test does, and the address of shard 0's owner.
func (w world) bare() (*wire.Client, string) {
	w.Helper()
	c := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("bare"), Credential: w.Credential(creds.Client)})
	w.Cleanup(c.Close)
	current, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	return c, current.NodeByBoot(current.Shards[0].Newest().Owner).Addr
}

func (w world) slowDisks(latency time.Duration) {
	for _, name := range w.Names(simcluster.AllNodes) {
		w.Disk(name).SetLatency(latency)
	}
}

func TestLockThatIsBeingBrokenIsNotConfirmed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 21, Shards: 1}, func(w world) {
		ino := w.create(w.client("setup"), ident.Root, "db", syscall.S_IFREG)
		c, owner := w.bare()
		silent := c.ID()
		_, _, err := fsop.Apply.Call(w.ctx, c, owner, &fsop.Change{
			Ticket: fsop.Ticket{Client: silent, Seq: 1}, SetLock: &fsop.SetLock{Ino: ino, Lock: fsop.Lock{Flock: true, Type: fsop.Exclusive}},
		})
		w.must(err)
		rival := w.client("rival").Open(ino)
		time.Sleep(fsop.KeepLocksFor + time.Second)

		w.slowDisks(200 * time.Millisecond)
		breaking := make(chan struct{}, 1)
		w.Watch(func(s simcluster.Step) {
			if s.Kind == simcluster.DiskWrite && len(breaking) == 0 {
				w.Watch(nil)
				breaking <- struct{}{}
			}
		})
		taken := make(chan error, 1)
		go func() { taken <- rival.TryLock(w.ctx, fsop.Lock{Flock: true, Type: fsop.Exclusive}) }()
		<-breaking
		reply, _, err := fsop.Keep.Call(w.ctx, c, owner, &fsop.KeepRequest{Client: silent, Locked: []ident.Ino{ino}})
		w.must(err)
		w.must(<-taken)
		if !slices.Contains(reply.Unlocked, ino) {
			w.Error("the holder was told that it has the lock, and a rival has taken it")
		}
	})
}

// leaveColdOrphans unlinks large inodes, and restarts the cluster so that they are in no cache.
func (w world) leaveColdOrphans(c *fsclient.Client) (last ident.Ino) {
	const files = 600
	for i := range files {
		link, err := c.Create(w.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFLNK, Target: fmt.Sprintf("%x", noise(uint64(i), 2000))})
		w.must(err)
		last = link.Ino
	}
	for i := range files {
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(i)}))
	}
	w.must(w.Stop(w.ctx))
	w.Start(simcluster.AllNodes)
	return last
}

func TestPurgeLoadsItsInodesTogether(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 26, Shards: 1}, func(w world) {
		c := w.client("writer")
		last := w.leaveColdOrphans(c)
		w.create(c, ident.Root, "served", syscall.S_IFREG)
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: time.Second, MaxLatency: time.Second})
		time.Sleep(fsop.KeepOpenFor + 15*time.Second)
		if _, _, err := c.Stat(w.ctx, last); !errors.Is(err, syscall.ESTALE) {
			w.Errorf("the last orphan gives %v", err)
		}
	})
}

func TestDeadClientsLockIsFreedWhileAPurgeWaitsForTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 22, Shards: 1}, func(w world) {
		holder, rival := w.client("holder"), w.client("rival")
		w.leaveColdOrphans(holder)
		ino, lock := w.create(holder, ident.Root, "db", syscall.S_IFREG), fsop.Lock{Flock: true, Type: fsop.Exclusive}
		w.must(holder.Open(ino).TryLock(w.ctx, lock))
		time.Sleep(fsop.KeepOpenFor - 10*time.Second)
		w.CutBucket(simcluster.AllNodes)
		time.Sleep(30 * time.Second)

		w.Cut("holder")
		time.Sleep(2 * fsop.KeepLocksFor)
		if conflict, err := rival.Open(ino).TestLock(w.ctx, lock); err != nil || conflict.Type != fsop.Unlocked {
			w.Errorf("long after its holder fell silent the lock is %+v (%v)", conflict, err)
		}
	})
}

func TestOrphansAgeAcrossOwners(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 27, Shards: 1}, func(w world) {
		c := w.client("writer")
		closed, held := w.create(c, ident.Root, "closed", syscall.S_IFREG), w.create(c, ident.Root, "held", syscall.S_IFREG)
		holder := w.client("holder")
		open := holder.Open(held)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "closed"}))
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "held"}))
		restartAll := func(times int) {
			for range times {
				time.Sleep(30 * time.Second)
				w.Kill(simcluster.AllNodes)
				w.Start(simcluster.AllNodes)
			}
		}
		exists := func(ino ident.Ino) bool { _, _, err := c.Stat(w.ctx, ino); return !errors.Is(err, syscall.ESTALE) }

		restartAll(10)
		if exists(closed) || !exists(held) {
			w.Fatalf("after 5 minutes of takeovers the closed file exists: %v, and the open one: %v", exists(closed), exists(held))
		}
		w.Cut("holder")
		restartAll(3)
		if !exists(held) {
			w.Fatal("a file was purged 90 s after its holder fell silent")
		}
		if restartAll(7); !exists(held) {
			w.Fatal("a file was purged 5 minutes after its holder fell silent")
		}
		w.Heal("holder")
		open.Close()
		if time.Sleep(5 * time.Minute); exists(held) {
			w.Error("a file is still there 5 minutes after its holder came back and closed it")
		}
	})
}
