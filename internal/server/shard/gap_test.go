package shard_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestWritesThatOverlapLeaveAGapForPages(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 54, Shards: 1}, func(w world) {
		w.slowDisks(20 * time.Millisecond)
		_, stop := w.flood("busy", 16, 100)
		defer stop()
		file, err := w.client("finder").Lookup(w.ctx, ident.Root, "busy")
		w.must(err)
		time.Sleep(time.Second)
		reader, owner := w.bare()
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		reply, _, err := fsop.LeasePages.Call(ctx, reader, owner, &fsop.InodeRequest{Holder: reader.ID(), Ino: file.Ino})
		if err != nil || len(reply.Grant.Keys) == 0 {
			w.Errorf("a request for pages gave %v and %v", reply, err)
		}
	})
}
