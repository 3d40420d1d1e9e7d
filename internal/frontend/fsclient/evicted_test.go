package fsclient_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// evictWhile shuts both clients out for a few seconds, and returns once they have been back for a while.
func (p pair) evictWhile(ctx context.Context, meanwhile func()) {
	host := must(os.Hostname())
	p.want(p.cluster.Admin().Evict(ctx, host), nil)
	time.Sleep(time.Second)
	meanwhile()
	time.Sleep(3 * time.Second)
	p.want(p.cluster.Admin().Admit(ctx, host), nil)
	time.Sleep(6 * time.Second)
}

func TestALockThatEndsInAnEvictionIsFreeAfterIt(t *testing.T) {
	lock, unlock := fsop.Lock{Type: fsop.Exclusive, Owner: 1, Flock: true}, fsop.Lock{Owner: 1, Flock: true}
	for name, end := range map[string]func(*fsclient.File){
		"close":  (*fsclient.File).Close,
		"unlock": func(f *fsclient.File) { f.UnlockLater(unlock) },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(ctx context.Context, p pair) {
				f := p.create(ctx, "lock", nil)
				p.want(f.TryLock(ctx, lock), nil)
				p.evictWhile(ctx, func() { end(f) })
				p.want(p.b.Open(f.Ino()).TryLock(ctx, lock), nil)
			})
		})
	}
}

func TestAFileThatAnEvictionLeftShortCannotBePublishedAfterIt(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		lease := must(p.create(ctx, "draft", nil).LeaseUnsaved(ctx, root))
		p.evictWhile(ctx, func() {
			_, err := lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("lost"))
			p.want(err, syscall.EACCES)
		})
		p.want(lease.Release(ctx), nil)
		p.want(p.b.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "draft", NewDir: ident.Root, NewName: "frame"}), syscall.EIO)
	})
}

func TestAScratchFileThatIsClosedInAnEvictionIsRefundedAfterIt(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		show := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755}))
		projects := must(p.cluster.Admin().Projects(ctx))
		defer projects.Close()
		must(projects.Create(ctx, "/show", func(project.Usage) {}))
		scratch := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: show.Ino, Mode: syscall.S_IFREG, Unnamed: true})).Ino)
		must(scratch.Write(ctx, root, []byte("bytes"), 0))
		p.evictWhile(ctx, scratch.Close)
		if used := must(projects.Find(ctx, "/show")).Bytes; used != 0 {
			p.Errorf("the empty project is charged for %d bytes", used)
		}
	})
}
