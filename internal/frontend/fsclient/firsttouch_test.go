package fsclient_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// plant makes a folder of 20 modules, each beside a source that nobody reads.
func (p pair) plant(ctx context.Context, parent ident.Ino, name string) ident.Ino {
	dir := must(p.a.Create(ctx, root, fsop.Create{Dir: parent, Name: name, Mode: syscall.S_IFDIR | 0o755})).Ino
	for i := range 40 {
		op := fsop.Create{Dir: dir, Name: fmt.Sprint(i/2, []string{".pyc", ".py"}[i%2]), Mode: syscall.S_IFREG | 0o644}
		f := p.a.Open(must(p.a.Create(ctx, root, op)).Ino)
		must(f.Write(ctx, root, make([]byte, 1000), 0))
		f.Close()
	}
	return dir
}

// load reads the first modules of such a folder, and lets the background work end after each.
func (p pair) load(ctx context.Context, dir ident.Ino, modules int) {
	for i := range modules {
		name := fmt.Sprint(i, ".pyc")
		inode, _, err := p.b.Stat(ctx, must(p.b.Lookup(ctx, dir, name)).Ino)
		p.want(err, nil)
		f := p.b.Open(inode.Ino)
		f.OpenedAs(dir, name, inode.Size)
		if got := len(readAll(ctx, f, 2000)); got != 1000 {
			p.Fatalf("%s has %d bytes", name, got)
		}
		f.Close()
		time.Sleep(100 * time.Millisecond)
	}
}

func TestTheFirstTouchOfAFolderBringsItsInodesAndLikeFiles(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		dir := p.plant(ctx, ident.Root, "package")
		time.Sleep(time.Minute)
		if p.load(ctx, dir, 1); p.b.Stats().FetchedBytes != 1000 {
			p.Errorf("one module has fetched %d bytes", p.b.Stats().FetchedBytes)
		}
		if p.load(ctx, dir, 2); p.b.Stats().FetchedBytes != 20_000 {
			p.Errorf("two modules have fetched %d bytes", p.b.Stats().FetchedBytes)
		}
		if p.load(ctx, dir, 20); p.b.Stats().Requests != 2 {
			p.Errorf("all modules took %d requests", p.b.Stats().Requests)
		}
	})
}

func TestAnImmutableTreeIsListedOneLevelAhead(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		top := p.plant(ctx, ident.Root, "package")
		below := p.plant(ctx, top, "below")
		p.plant(ctx, below, "further")
		p.want(p.a.MakeImmutable(ctx, root, top), nil)
		time.Sleep(time.Minute)
		_, _, err := p.b.Stat(ctx, top)
		p.want(err, nil)
		for i, dir := range []ident.Ino{top, below} {
			if got := requestsOf(p.b, func() { p.load(ctx, dir, 20) }); got != uint64(2-i) {
				p.Errorf("level %d took %d requests", i, got)
			}
		}
	})
}

func TestAnImmutableTreeIsDismantledOnlyByThoseWithTheRight(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		dir, owner := p.plant(ctx, ident.Root, "package"), fsop.User{UID: 1000}
		must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: dir, UID: &owner.UID, Mode: new(uint32(0o555))}))
		p.want(p.a.MakeImmutable(ctx, root, dir), nil)
		op := fsop.Remove{Dir: dir, Name: "0.py"}
		p.want(p.b.Remove(ctx, root, op), syscall.EPERM)
		p.want(p.b.Dismantle(ctx, fsop.User{UID: 1001}, op), syscall.EACCES)
		p.want(p.b.Dismantle(ctx, owner, op), nil)
		p.want(p.a.Dismantle(ctx, owner, op), syscall.ENOENT)
	})
}
