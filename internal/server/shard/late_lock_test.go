package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestADeadWritersLockPassesOnInTimeThroughAFailover(t *testing.T) {
	knownbug.Open(t, "X62", "the lock passed on after")
	simulate(t, simcluster.Options{Seed: 4, Shards: 1}, func(w world) {
		holder, rival := w.client("holder"), w.client("rival")
		ino := w.create(holder, ident.Root, "db", syscall.S_IFREG)
		held, wanted, lock := holder.Open(ino), rival.Open(ino), fsop.Lock{Flock: true, Type: fsop.Exclusive}
		w.must(held.TryLock(w.ctx, lock))
		c, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		w.Cut("holder")
		cutAt := time.Now()
		time.AfterFunc(fsop.KeepLocksFor-1500*time.Millisecond, func() { w.Cut(simcluster.Target(c.NodeByBoot(c.Shards[0].Newest().Owner).Name)) })
		w.must(wanted.WaitLock(w.ctx, lock))
		if waited := time.Since(cutAt); waited > fsop.KeepLocksFor+time.Second {
			w.Errorf("the lock passed on after %v", waited)
		}
	})
}
