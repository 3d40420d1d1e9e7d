package fsclient_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestTheWriterOfAnExecutableFileGoesOnWithinFourSecondsOfANodesDeath(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		log := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "log", Mode: syscall.S_IFREG | 0o755}))
		p.cluster.Kill(simcluster.Target(p.nodeOf(p.a.Open(log.Ino))))
		died := time.Now()
		must(p.b.BeginWriting(ctx, log.Ino))
		if waited := time.Since(died); waited > 4*time.Second {
			t.Errorf("the writer waited for %v", waited)
		}
	})
}
