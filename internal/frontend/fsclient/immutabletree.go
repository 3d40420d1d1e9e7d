package fsclient

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// walkers is how many inodes of a tree are worked on at once.
const walkers = 64

// MakeImmutable makes an inode and all below it immutable, and returns once that is final. It changes nothing unless the user
// owns it all. A directory is fixed before it is listed, so nothing can be added behind the walk, and a call that was cut short
// can be repeated. An error about one inode is an *fs.PathError with its path from the top.
func (c *Client) MakeImmutable(ctx context.Context, user fsop.User, top ident.Ino) error {
	return c.fixTree(ctx, user, top, func(ino ident.Ino) fsop.Fixity {
		if ino == top {
			return fsop.FixedContents
		}
		return fsop.FixedContents | fsop.FixedAttrs
	})
}

// MakeImmutableWhenReadOnly gives fsop.WhenReadOnly to a tree, as MakeImmutable gives the rest.
func (c *Client) MakeImmutableWhenReadOnly(ctx context.Context, user fsop.User, top ident.Ino) error {
	return c.fixTree(ctx, user, top, func(ident.Ino) fsop.Fixity { return fsop.WhenReadOnly })
}

// checkFixable makes the checks that the owners will, before anything is done that cannot be undone.
func (c *Client) checkFixable(ctx context.Context, user fsop.User, top ident.Ino, fixityOf func(ident.Ino) fsop.Fixity) error {
	if c.facts.SquashRoot {
		user = user.Squashed()
	}
	if top == c.facts.Root {
		return syscall.EINVAL
	} else if err := level.Immutable.Check(c.Level()); err != nil || user.UID == 0 {
		return err
	}
	return c.walk(ctx, top, true, func(ctx context.Context, _, ino ident.Ino) (fsop.Attr, error) {
		inode, _, err := c.Stat(ctx, ino)
		if err == nil && fixityOf(ino)&^inode.Fixed != 0 && !user.Owns(&inode.Attr) {
			err = syscall.EPERM
		}
		return inode.Attr, err
	})
}

func (c *Client) fixTree(ctx context.Context, user fsop.User, top ident.Ino, fixityOf func(ident.Ino) fsop.Fixity) error {
	if err := c.checkFixable(ctx, user, top, fixityOf); err != nil {
		return err
	}
	var mu sync.Mutex
	newest := map[ident.Shard]fsop.Attr{}
	names := map[ident.Ino]uint32{}      // It counts those that the walk has met of each mutable file with several.
	namesIn := map[[2]ident.Ino]uint32{} // So does this, by folder.
	var unclosed []ident.Ino
	fix := func(ctx context.Context, dir, ino ident.Ino) (fsop.Attr, error) {
		attr, err := c.Fix(ctx, user, fsop.Fix{Ino: ino, Add: fixityOf(ino), Folder: dir})
		mu.Lock()
		defer mu.Unlock()
		if attr.ImmutableAt > newest[ino.Shard()].ImmutableAt {
			newest[ino.Shard()] = attr
		}
		if attr.Fixed == fsop.WhenReadOnly|fsop.Unclosed && attr.Mode&0o222 == 0 {
			unclosed = append(unclosed, ino)
		}
		return attr, err
	}
	err := c.walk(ctx, top, false, func(ctx context.Context, dir, ino ident.Ino) (fsop.Attr, error) {
		attr, err := fix(ctx, dir, ino)
		if err != nil || attr.IsDir() || attr.Nlink < 2 || attr.IsImmutable() {
			return attr, err
		}
		mu.Lock()
		names[ino]++
		namesIn[[2]ident.Ino{dir, ino}]++
		met, metHere := names[ino], namesIn[[2]ident.Ino{dir, ino}]
		if mu.Unlock(); met == 1 {
			return attr, nil
		}
		return c.Fix(ctx, user, fsop.Fix{Ino: ino, Add: fsop.WhenReadOnly, Inside: met, Folder: dir, InFolder: metHere})
	})
	// Only time tells whether the maker of a read-only file is at work or has gone.
	for waited := time.Duration(0); err == nil && len(unclosed) > 0 && waited < fsop.KeepMakingFor+clock.LeaseTerm; waited += time.Second {
		again := unclosed
		unclosed, err = nil, c.errno(ctx, clock.Sleep(ctx, time.Second))
		for _, ino := range again {
			if _, failure := fix(ctx, 0, ino); !errors.Is(failure, syscall.ESTALE) {
				err = cmp.Or(err, failure)
			}
		}
	}
	if err != nil {
		return err
	}
	var stores errgroup.Group
	stores.SetLimit(walkers)
	for _, attr := range newest {
		stores.Go(func() error { return c.store(ctx, attr.Ino) })
	}
	return stores.Wait()
}

// walk visits each inode of a tree, and a directory before it lists that. It passes over those below the top that have gone.
func (c *Client) walk(ctx context.Context, top ident.Ino, withInodes bool, visit func(_ context.Context, dir, ino ident.Ino) (fsop.Attr, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(walkers)
	var descend func(dir, ino ident.Ino, at string) error
	descend = func(dir, ino ident.Ino, at string) error {
		attr, err := visit(ctx, dir, ino)
		for page, after := (Page{More: attr.IsDir()}), fsop.Cookie(0); err == nil && page.More; {
			page, err = c.List(ctx, ino, after, withInodes)
			for _, entry := range page.Entries {
				after = fsop.CookieOf(entry.Name)
				child := func() error { return descend(ino, entry.Ino, path.Join(at, entry.Name)) }
				if group.TryGo(child) {
					continue
				}
				if err := child(); err != nil {
					return err
				}
			}
		}
		if err == nil || errors.Is(err, syscall.ESTALE) && ino != top {
			return nil
		}
		return &fs.PathError{Op: "immutable", Path: cmp.Or(at, "."), Err: err}
	}
	group.Go(func() error { return descend(0, top, "") })
	return group.Wait()
}
