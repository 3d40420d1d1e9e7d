package shard_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/admin"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/simcluster"
	"github.com/shoal-fs/shoal/internal/wire"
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
		const silent = ident.Client(77)
		ino := w.create(w.client("setup"), ident.Root, "db", syscall.S_IFREG)
		c, owner := w.bare()
		_, _, err := fsop.Apply.Call(w.ctx, c, owner, &fsop.Change{
			Ticket: fsop.Ticket{Client: silent, Seq: 1}, SetLock: &fsop.SetLock{Ino: ino, Lock: fsop.Lock{Flock: true, Type: fsop.Exclusive}},
		})
		w.must(err)
		time.Sleep(fsop.KeepLocksFor - time.Second)

		w.slowDisks(200 * time.Millisecond)
		breaking := make(chan struct{}, 1)
		w.Watch(func(s simcluster.Step) {
			if s.Kind == simcluster.DiskWrite && len(breaking) == 0 {
				w.Watch(nil)
				breaking <- struct{}{}
			}
		})
		<-breaking
		reply, _, err := fsop.Keep.Call(w.ctx, c, owner, &fsop.KeepRequest{Client: silent, Locked: []ident.Ino{ino}})
		w.must(err)
		w.must(w.client("rival").Open(ino).TryLock(w.ctx, fsop.Lock{Flock: true, Type: fsop.Exclusive}))
		if !slices.Contains(reply.Unlocked, ino) {
			w.Error("the holder was told that it has the lock, and a rival has taken it")
		}
	})
}
