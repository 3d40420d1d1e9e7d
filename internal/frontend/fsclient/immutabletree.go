package fsclient

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// walkers is how many inodes of a tree are worked on at once.
const walkers = 64

// MakeImmutable makes an inode and all below it immutable, and returns once that is final. It changes nothing unless the user
// owns it all. A directory is fixed before it is listed, so nothing can be added behind the walk, and a call that was cut short
// can be repeated. An error about one inode is an *fs.PathError with its path from the top. It is EBUSY where a job is at work.
func (c *Client) MakeImmutable(ctx context.Context, user fsop.User, top ident.Ino) error {
	fixityOf := func(ino ident.Ino) fsop.Fixity {
		if ino == top {
			return fsop.FixedContents
		}
		return fsop.FixedContents | fsop.FixedAttrs
	}
	if err := c.checkFixable(ctx, user, top, fixityOf); err != nil {
		return err
	}
	f := c.newFixer(user)
	err := c.walk(ctx, topOf(top), false, func(ctx context.Context, at listed) (bool, error) {
		attr, err := f.fix(ctx, fsop.Fix{Ino: at.Ino, Add: fixityOf(at.Ino)})
		return attr.IsDir(), err
	})
	if err != nil {
		return err
	}
	return f.storeAll(ctx)
}

// checkFixable makes the checks that the owners will, before anything is done that cannot be undone.
func (c *Client) checkFixable(ctx context.Context, user fsop.User, top ident.Ino, fixityOf func(ident.Ino) fsop.Fixity) error {
	if c.facts.SquashRoot {
		user = user.Squashed()
	}
	freezesFolders := fixityOf(top) != fsop.WhenReadOnly
	if top == c.facts.Root {
		return syscall.EINVAL
	} else if user.UID == 0 && !freezesFolders {
		return nil
	}
	return c.walk(ctx, topOf(top), user.UID != 0, func(ctx context.Context, at listed) (bool, error) {
		if freezesFolders && fsop.IsPrivateName(at.Name) { // Nobody could rename or remove it any more.
			if dir, _, err := c.Stat(ctx, at.dir); err != nil || !dir.IsImmutable() {
				return false, cmp.Or[error](err, syscall.EBUSY)
			}
		}
		if user.UID == 0 && at.Ino != top {
			return at.Type == syscall.S_IFDIR, nil
		}
		inode, _, err := c.Stat(ctx, at.Ino)
		if err == nil && fixityOf(at.Ino)&^inode.Fixed != 0 && !user.Owns(&inode.Attr) {
			err = syscall.EPERM
		}
		return inode.IsDir(), err
	})
}

// fixer fixes inodes, and remembers what the bucket must then get.
type fixer struct {
	client *Client
	user   fsop.User

	mu sync.Mutex
	// These have each shard's inode that was the last to become immutable, and the last to change.
	lastFixed, lastChanged map[ident.Shard]fsop.Attr
}

func (c *Client) newFixer(user fsop.User) *fixer {
	return &fixer{client: c, user: user, lastFixed: map[ident.Shard]fsop.Attr{}, lastChanged: map[ident.Shard]fsop.Attr{}}
}

func (f *fixer) fix(ctx context.Context, op fsop.Fix) (fsop.Attr, error) {
	attr, err := f.client.Fix(ctx, f.user, op)
	f.mu.Lock()
	defer f.mu.Unlock()
	shard := op.Ino.Shard()
	if attr.ImmutableAt > f.lastFixed[shard].ImmutableAt {
		f.lastFixed[shard] = attr
	}
	if attr.Version > f.lastChanged[shard].Version {
		f.lastChanged[shard] = attr
	}
	return attr, err
}

func (f *fixer) storeAll(ctx context.Context) error {
	var stores errgroup.Group
	stores.SetLimit(walkers)
	for shard, changed := range f.lastChanged {
		stores.Go(func() error {
			if fixed := f.lastFixed[shard].Ino; fixed != 0 {
				if err := f.client.store(ctx, fixed); err != nil {
					return err
				}
			}
			if err := f.client.storeChanges(ctx, changed.Ino); !errors.Is(err, syscall.ESTALE) { // A purge follows a checkpoint.
				return err
			}
			return nil
		})
	}
	return stores.Wait()
}

// StorePath returns once the bucket has the entries of a directory, and of those above it.
func (c *Client) StorePath(ctx context.Context, dir ident.Ino) error {
	var stores errgroup.Group
	stores.SetLimit(walkers)
	for met := (map[ident.Ino]bool{}); !met[dir] && !met[c.facts.Root]; {
		inode, err := c.Bulk(0).Stat(ctx, dir)
		if err != nil {
			return cmp.Or(err, stores.Wait())
		}
		stores.Go(func() error { return c.storeChanges(ctx, inode.Ino) })
		met[inode.Ino], dir = true, inode.Parent
	}
	return stores.Wait()
}

func (c *Client) storeChanges(ctx context.Context, ino ident.Ino) error {
	_, err := call(ctx, c, fsop.StoreChanges, ino.Shard(), &fsop.InodeRequest{Ino: ino})
	return err
}

// listed is an entry that a walk has met, with its path from the top. The top has only an inode's number.
type listed struct {
	dir  ident.Ino
	path string
	fsop.DirEntry
}

func topOf(ino ident.Ino) listed { return listed{DirEntry: fsop.DirEntry{Entry: fsop.Entry{Ino: ino}}} }

// walk visits each inode of a tree, and then lists it if the visit says so. It passes over those below the top that have gone.
func (c *Client) walk(ctx context.Context, from listed, withInodes bool, visit func(context.Context, listed) (list bool, _ error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(walkers)
	var descend func(at listed) error
	descend = func(at listed) error {
		list, err := visit(ctx, at)
		for page, after := (Page{More: list}), fsop.Cookie(0); err == nil && page.More; {
			page, err = c.List(ctx, at.Ino, after, withInodes)
			for _, entry := range page.Entries {
				after = fsop.CookieOf(entry.Name)
				child := func() error { return descend(listed{at.Ino, path.Join(at.path, entry.Name), entry}) }
				if group.TryGo(child) {
					continue
				}
				if err := child(); err != nil {
					return err
				}
			}
		}
		if err == nil || errors.Is(err, syscall.ESTALE) && at.dir != 0 {
			return nil
		}
		return &fs.PathError{Op: "immutable", Path: cmp.Or(at.path, "."), Err: err}
	}
	group.Go(func() error { return descend(from) })
	return group.Wait()
}
