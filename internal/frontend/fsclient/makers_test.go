package fsclient_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestTheReadOnlyFileOfAnInterruptedMakerIsPublishedOnlyOnRequest(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		dir := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "published", Mode: syscall.S_IFDIR | 0o755})).Ino
		p.want(p.a.MakeImmutableWhenReadOnly(ctx, root, dir), nil)
		f := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: dir, Name: "wood", Mode: syscall.S_IFREG | 0o444})).Ino)
		f.BeMaker()
		p.want(f.NoteInterrupted(ctx), nil)
		f.Close()
		time.Sleep(15 * time.Second)
		before, _, err := p.b.Stat(ctx, f.Ino())
		p.want(err, nil)
		after := must(p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: f.Ino(), Mode: new(uint32(0o444))}))
		if before.IsImmutable() || !after.IsImmutable() {
			p.Errorf("the file is immutable before the chmod: %v, and after it: %v", before.IsImmutable(), after.IsImmutable())
		}
	})
}

func TestPublishingNamesTheReadOnlyFilesThatItLeavesMutable(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		dir := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "published", Mode: syscall.S_IFDIR | 0o755})).Ino
		create := func(name string, mode uint32) ident.Ino {
			return must(p.a.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | mode})).Ino
		}
		create("finished", 0o444)
		create("writable", 0o644)
		p.want(p.a.MakeImmutableWhenReadOnly(ctx, root, dir), nil)
		open, abandoned := p.a.Open(create("open", 0o444)), p.a.Open(create("abandoned", 0o444))
		defer open.Close()
		open.BeMaker()
		abandoned.BeMaker()
		p.want(abandoned.NoteInterrupted(ctx), nil)
		abandoned.Close()
		if mutable := must(p.b.PublishTree(ctx, root, dir)); len(mutable) != 1 || mutable[0] != "open" {
			p.Errorf("the files that are named are %q", mutable)
		}
	})
}

func TestTheCloseOfAFileThatIsGoneFailsOnlyIfItWasWritten(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		made := must(p.b.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "wood", Mode: syscall.S_IFREG | 0o444}))
		purged := made.Ino + 1<<32 // The shard has no row for it.
		idle, written := p.a.Open(purged), p.a.Open(purged)
		written.RelyOn(made.Version)
		p.want(idle.NoteClosed(ctx), nil)
		p.want(written.NoteClosed(ctx), syscall.ESTALE)
	})
}

// publishBesideASilentMaker reports whether another client's chmod publishes a file whose maker is cut off.
func publishBesideASilentMaker(ctx context.Context, p pair, meanwhile func(ident.Ino)) bool {
	dir := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "published", Mode: syscall.S_IFDIR | 0o755})).Ino
	p.want(p.a.MakeImmutableWhenReadOnly(ctx, root, dir), nil)
	f := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: dir, Name: "wood", Mode: syscall.S_IFREG | 0o444})).Ino)
	f.BeMaker()
	p.cluster.Net.Isolate("a")
	meanwhile(f.Ino())
	time.Sleep(fsop.KeepOpenFor + time.Minute)
	after := must(p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: f.Ino(), Mode: new(uint32(0o444))}))
	return after.IsImmutable()
}

func TestAWrongCalendarPublishesNoFileOfASilentMaker(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if publishBesideASilentMaker(ctx, p, func(ident.Ino) {
			for _, node := range p.cluster.Names("nodes") {
				p.cluster.Clock(string(node)).Jump(2 * fsop.KeepSilentFor)
			}
		}) {
			p.Error("the file is immutable")
		}
	})
}

func TestAStartWithAWrongCalendarPublishesNoFileOfASilentMaker(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if publishBesideASilentMaker(ctx, p, func(ident.Ino) {
			p.cluster.Kill("nodes")
			for _, node := range p.cluster.Names("nodes") {
				p.cluster.Clock(string(node)).Jump(2 * fsop.KeepSilentFor)
			}
			p.cluster.Start("nodes")
			time.Sleep(time.Minute)
		}) {
			p.Error("the file is immutable")
		}
	})
}

func TestASilentMakersFileFromTheFutureIsPublishedAfterADay(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if !publishBesideASilentMaker(ctx, p, func(file ident.Ino) {
			must(p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: file, Mtime: new(fsop.Time(time.Now().AddDate(1, 0, 0).UnixNano()))}))
			p.cluster.Suspend(fsop.KeepSilentFor)
		}) {
			p.Error("the file is not immutable")
		}
	})
}
