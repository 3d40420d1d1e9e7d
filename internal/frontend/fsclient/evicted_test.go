package fsclient_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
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

// loseAWriteToAnEviction returns a's file as soon as the eviction has been undone.
func (p pair) loseAWriteToAnEviction(ctx context.Context) *fsclient.File {
	f, host := p.create(ctx, "draft", nil), must(os.Hostname())
	lease := must(f.LeaseUnsaved(ctx, root))
	p.want(p.cluster.Admin().Evict(ctx, host), nil)
	time.Sleep(time.Second)
	_, err := lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("lost"))
	p.want(err, syscall.EACCES)
	p.want(lease.Release(ctx), nil)
	p.want(p.cluster.Admin().Admit(ctx, host), nil)
	return f
}

func TestAClientThatEndsJustAfterAnEvictionTellsOfItsLostWrite(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		p.loseAWriteToAnEviction(ctx)
		time.Sleep(600 * time.Millisecond)
		p.a.Close()
		time.Sleep(6 * time.Second)
		p.want(p.b.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "draft", NewDir: ident.Root, NewName: "frame"}), syscall.EIO)
	})
}

func TestAFileThatIsRewrittenJustAfterAnEvictionCanBePublished(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.loseAWriteToAnEviction(ctx)
		var err error
		for {
			if _, err = f.Write(ctx, root, []byte("whole"), 0); !errors.Is(err, syscall.EACCES) {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		p.want(err, nil)
		time.Sleep(6 * time.Second)
		p.want(p.b.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "draft", NewDir: ident.Root, NewName: "frame"}), nil)
	})
}

func TestAScratchFileThatIsClosedInAnEvictionIsRefundedAfterIt(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		scratch, used := p.chargedScratchFile(ctx)
		p.evictWhile(ctx, scratch.Close)
		if used() != 0 {
			p.Errorf("the empty project is charged for %d bytes", used())
		}
	})
}

func TestAnEvictedClientsReadFailsAtOnce(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "plate", randomBytes(fsop.MaxIO))
		p.want(p.cluster.Admin().Flush(ctx, nil), nil)
		inode, _, err := p.b.Stat(ctx, f.Ino())
		p.want(err, nil)
		p.evictWhile(ctx, func() {
			began := time.Now()
			_, err := p.b.Open(f.Ino()).ReadVersion(ctx, &inode, make([]byte, 10), 0)
			if p.want(err, syscall.EACCES); time.Since(began) > time.Second {
				p.Errorf("the refusal took %v", time.Since(began))
			}
		})
	})
}
