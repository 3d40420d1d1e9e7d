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
)

// chargedScratchFile returns a's open file without a name, and the bytes for which its otherwise empty project is charged.
func (p pair) chargedScratchFile(ctx context.Context) (_ *fsclient.File, used func() int64) {
	show := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755}))
	projects := must(p.cluster.Admin().Projects(ctx))
	defer projects.Close()
	must(projects.Create(ctx, "/show", func(project.Usage) {}))
	scratch := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: show.Ino, Mode: syscall.S_IFREG, Unnamed: true})).Ino)
	must(scratch.Write(ctx, root, []byte("bytes"), 0))
	return scratch, func() int64 {
		projects := must(p.cluster.Admin().Projects(ctx))
		defer projects.Close()
		return must(projects.Find(ctx, "/show")).Bytes
	}
}

func TestAClientThatEndsRefundsItsOpenScratchFile(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		_, used := p.chargedScratchFile(ctx)
		p.a.Close()
		if used() != 0 {
			p.Errorf("the empty project is charged for %d bytes", used())
		}
	})
}

func TestAHoldDelaysNoRefund(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		scratch, used := p.chargedScratchFile(ctx)
		defer p.a.Hold(scratch.Ino())()
		scratch.Close()
		if time.Sleep(time.Second); used() != 0 {
			p.Errorf("the empty project is charged for %d bytes", used())
		}
	})
}
