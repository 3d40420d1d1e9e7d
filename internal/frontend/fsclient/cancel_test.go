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

// A task on a worker that is cut off is killed, and is run again elsewhere. Its last change never left the worker,
// so it must not be sent ten minutes later, on top of the new task's frame.
func TestACancelledChangeThatWasNeverSentIsDropped(t *testing.T) {
	for name, change := range map[string]func(context.Context, pair, ident.Ino) error{
		"write": func(ctx context.Context, p pair, ino ident.Ino) error {
			_, err := p.b.Open(ino).Write(ctx, root, []byte("dead"), 0)
			return err
		},
		"truncate": func(ctx context.Context, p pair, ino ident.Ino) error {
			_, err := p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: ino, Size: new(uint64(0))})
			return err
		},
		"unlink": func(ctx context.Context, p pair, _ ident.Ino) error {
			return p.b.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: "frame"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(ctx context.Context, p pair) {
				frame := p.create(ctx, "frame", nil)
				p.cluster.Cut("b")
				for _, node := range p.cluster.Names(simcluster.AllNodes) {
					p.cluster.Net.Reset("b", string(node))
				}
				time.Sleep(time.Minute)
				task, kill := context.WithTimeout(ctx, 30*time.Second)
				defer kill()
				p.want(change(task, p, frame.Ino()), syscall.EINTR)

				must(frame.Write(ctx, root, []byte("the good frame"), 0))
				time.Sleep(10 * time.Minute)
				p.cluster.Heal("b")
				time.Sleep(time.Minute)
				found := must(p.a.Lookup(ctx, ident.Root, "frame"))
				if got := string(readAll(ctx, frame, 99)); got != "the good frame" || found.Ino != frame.Ino() {
					p.Errorf("the frame holds %q, and its name leads to inode %d, not %d", got, found.Ino, frame.Ino())
				}
			})
		})
	}
}

// A cancelled change takes effect, if at all, before its client's later changes to the same inode. A rename changes
// the folder that it moves to, so a later publication there by the same client must win.
func TestACancelledRenameDoesNotReplaceALaterFile(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		owner := func(ino ident.Ino) string {
			c := must(p.cluster.Admin().Router(ctx))
			defer c.Close()
			p.want(c.Ready(ctx), nil)
			return c.Addr(ino.Shard())
		}
		create := func(dir ident.Ino, name string, kind uint32) ident.Ino {
			return must(p.b.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})).Ino
		}
		drafts := ident.Root
		for name := "d"; owner(drafts) == owner(ident.Root); name += "d" {
			drafts = create(ident.Root, name, syscall.S_IFDIR)
		}
		create(drafts, "old", syscall.S_IFREG)
		newer := create(ident.Root, "new", syscall.S_IFREG)

		node := owner(drafts)[:len("n0")]
		p.cluster.Net.Cut("b", node)
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		p.want(p.b.Rename(limited, root, fsop.Rename{Dir: drafts, Name: "old", NewDir: ident.Root, NewName: "texture"}), syscall.EINTR)
		defer time.AfterFunc(5*time.Second, func() { p.cluster.Net.Heal("b", node) }).Stop()
		p.want(p.b.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "new", NewDir: ident.Root, NewName: "texture"}), nil)

		time.Sleep(time.Minute)
		if got := must(p.a.Lookup(ctx, ident.Root, "texture")).Ino; got != newer {
			p.Errorf("the texture is inode %d, not %d, which was published last", got, newer)
		}
	})
}

func TestACancelledLockIsNotTakenLater(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f, lock := p.create(ctx, "db", nil), fsop.Lock{Flock: true, Type: fsop.Exclusive}
		p.cluster.Cut("a")
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		p.want(f.TryLock(limited, lock), syscall.EINTR)
		p.cluster.Heal("a")
		time.Sleep(time.Minute)
		p.want(p.b.Open(f.Ino()).TryLock(ctx, lock), nil)
	})
}
