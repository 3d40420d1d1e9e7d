package fsclient_test

import (
	"context"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// On a full link, each write takes much longer to arrive than the owner waits for one that has been overtaken.
func TestNumberedWritesOnAFullLinkAreNotSentTwice(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		lease, data := must(p.create(ctx, "frame", nil).LeaseUnsaved(ctx, root)), randomBytes(fsop.MaxIO/4)
		p.cluster.Net.SetSpeed("a", len(data))
		var all errgroup.Group
		var behind chan struct{}
		for i := range uint64(4) {
			before, sent := behind, make(chan struct{})
			behind = sent
			all.Go(func() error {
				if before != nil {
					<-before
				}
				write := fsclient.Numbered{Offset: i * uint64(len(data)), Number: i + 1, After: i, Sent: sync.OnceFunc(func() { close(sent) })}
				_, err := lease.WriteNumbered(ctx, write, data)
				return err
			})
		}
		p.want(all.Wait(), nil)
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
