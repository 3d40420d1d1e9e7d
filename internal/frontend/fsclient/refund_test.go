package fsclient_test

import (
	"context"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

func TestAClientThatEndsRefundsItsOpenScratchFile(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		show := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755}))
		projects := must(p.cluster.Admin().Projects(ctx))
		defer projects.Close()
		must(projects.Create(ctx, "/show", func(project.Usage) {}))
		scratch := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: show.Ino, Mode: syscall.S_IFREG, Unnamed: true})).Ino)
		must(scratch.Write(ctx, root, []byte("bytes"), 0))
		p.a.Close()
		if used := must(projects.Find(ctx, "/show")).Bytes; used != 0 {
			p.Errorf("the empty project is charged for %d bytes", used)
		}
	})
}
