package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// An owner grants nothing to a request that has waited long, and a mount relies on this lease.
func TestAFoldersOwnersAreLeasedHoweverLongTheirOwnerTakes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 72, Shards: 1}, func(w world) {
		show := w.create(w.client("writer"), ident.Root, "show", syscall.S_IFDIR)
		c := w.chill("reader", nil)
		w.Bucket.SetOptions(bucket.MemoryOptions{Down: true})
		time.AfterFunc(time.Second, func() { w.Bucket.SetOptions(bucket.MemoryOptions{}) })
		began := time.Now()
		attr, lease, err := c.LeaseOwners(w.ctx, show)
		if w.must(err); time.Since(began) < time.Second {
			t.Fatal("the folder was not cold")
		} else if attr.Ino != show || lease.Until() == 0 {
			t.Fatalf("the reply is about inode %v, and its lease lasts until %v", attr.Ino, lease.Until())
		}
	})
}
