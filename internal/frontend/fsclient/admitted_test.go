package fsclient_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// On a full link, the earlier write can take this long to arrive.
func TestANumberedWriteThatIsEarlyIsNotSentTwice(t *testing.T) {
	knownbug.Open(t, "F20", "operation now in progress")
	withPair(t, func(ctx context.Context, p pair) {
		lease, second := must(p.create(ctx, "frame", nil).LeaseUnsaved(ctx, root)), make(chan error, 1)
		go func() {
			_, err := lease.WriteNumbered(ctx, fsclient.Numbered{Offset: 1, Number: 2, After: 1}, []byte("2"))
			second <- err
		}()
		time.Sleep(time.Second)
		must(lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("1")))
		p.want(<-second, nil)
	})
}

func TestALongAppendThatMeetsAQuotaLandsWholeOrNotAtAll(t *testing.T) {
	knownbug.Open(t, "X23", "bytes have landed")
	withPair(t, func(ctx context.Context, p pair) {
		show := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755}))
		projects := must(p.cluster.Admin().Projects(ctx))
		defer projects.Close()
		must(projects.Create(ctx, "/show", func(project.Usage) {}))
		must(projects.SetQuota(ctx, "/show", new(int64(fsop.MaxIO*3/2)), nil))
		log := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: show.Ino, Name: "log", Mode: syscall.S_IFREG | 0o644})).Ino)
		written, err := log.AppendWhole(ctx, root, make([]byte, 2*fsop.MaxIO))
		if p.want(err, syscall.EDQUOT); written.Bytes != 0 {
			p.Errorf("%d bytes have landed", written.Bytes)
		}
	})
}
