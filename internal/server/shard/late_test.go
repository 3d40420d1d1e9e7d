package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The reader may have died while it waited, and a lease from then on would hold writers up for a second term.
func TestReadThatWaitedLongGetsNoLease(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 24, Shards: 2}, func(w world) {
		c := w.client("writer")
		dir := ident.Root
		for name := "d"; dir.Shard() == ident.Root.Shard(); name += "d" {
			dir = w.create(c, ident.Root, name, syscall.S_IFDIR)
		}
		ino := w.create(c, dir, "moved", syscall.S_IFREG)
		reader, owner := w.bare()
		lookUp := func() (*fsop.LookupReply, time.Duration) {
			began := time.Now()
			reply, _, err := fsop.Lookup.Call(w.ctx, reader, owner, &fsop.LookupRequest{Holder: reader.ID(), Dir: ident.Root, Name: "moved"})
			w.must(err)
			return reply, time.Since(began)
		}

		w.slowDisks(300 * time.Millisecond)
		renamed := make(chan error, 1)
		go func() {
			renamed <- c.Rename(w.ctx, root, fsop.Rename{Dir: dir, Name: "moved", NewDir: ident.Root, NewName: "moved"})
		}()
		time.Sleep(100 * time.Millisecond) // the root's shard now has an intent
		if reply, waited := lookUp(); reply.Entry.Ino != ino || reply.Grant.Term != 0 {
			w.Errorf("after %v a read got inode %d and %+v", waited, reply.Entry.Ino, reply.Grant)
		}
		w.must(<-renamed)
		if reply, waited := lookUp(); reply.Grant.Term == 0 {
			w.Errorf("a read that took %v got no lease", waited)
		}
	})
}
