package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// An inode is copied some time after its name was read. By then it may have another name, under which it is emptied or given
// a secret. So a copy is kept only if its inode has not moved since it was seen at that name, or has not changed.
// Otherwise the name goes to its successor, and the catch-up finds the inode wherever it has arrived.

// RuleCopiedInPlace keeps a name that was whole at every instant whole in the clone.
var RuleCopiedInPlace = rule.Declare("a name in a clone has only what it has had in the source")

// A name is copied at most so often. A folder takes longer to copy than a file.
const mostFileTries, mostFolderTries = 32, 8

var errUnsound = errors.New("the copy may have what its place never had")

func errRestless(path string) error {
	return fmt.Errorf("files or folders at %q keep being moved, so nothing was cloned: try again, or clone from a snapshot", path)
}

// checksPlaces is false where nothing moves, and where no catch-up would make up for a copy that is not kept.
func (c *cloning) checksPlaces() bool { return c.catchesUp() && RuleCopiedInPlace.Kept() }

// copyChecked clones an inode, and fails with errUnsound if it cannot keep the copy. last is what the try before has returned,
// after which the name was looked up. A folder that is still in that state has had it under the name.
func (c *cloning) copyChecked(ctx context.Context, from place, inode original, last state, dir ident.Ino, name string) (copied state, err error) {
	inPlace := from.Inode != nil && !inode.HasXattrs || from.dir == nil // One that came with its entry was read at the same instant.
	if !inPlace {
		found, err := c.source.Lookup(ctx, from.dir.Ino, from.Name)
		if inPlace = found.Ino == from.Ino; unlessGone(err) != nil {
			return 0, err
		}
	}
	before := inode.state()
	if !inPlace && !inode.IsDir() && (inode.Nlink == 0 || !c.wasSeenAs(inode.Ino, before, false)) {
		return 0, errUnsound
	}
	if copied, err = c.copyInode(ctx, from, inode, dir, name); err != nil || !inode.IsDir() && copied == before {
		return copied, err
	}
	now, moved, err := c.hasMoved(ctx, &inode.Attr)
	if err != nil {
		return 0, err
	}
	isSound := inPlace && !moved
	if inode.IsDir() {
		isSound = now != nil && (isSound || copied == last || c.wasSeenAs(inode.Ino, copied, inPlace)) && c.child(dir, name).followRights(now)
	}
	if !isSound {
		return copied, cmp.Or(c.discard(ctx, from.path, dir, name), errUnsound)
	}
	return copied, nil
}

// hasMoved reports whether an inode has gained or lost a name since it had some attributes. It returns the present ones, or nil
// if the inode has been purged.
func (c *cloning) hasMoved(ctx context.Context, was *fsop.Attr) (*fsop.Attr, bool, error) {
	now, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: was.Ino, Since: ^ident.Pos(0)})
	if err != nil {
		return nil, true, unlessGone(err)
	}
	return &now.Attr, now.Named > was.Version, nil
}

// successor returns what has a name now. If that is another inode, which was made there, the name has been free, so the clone need not have it.
// With onlyIfNeeded it then returns the zero Entry, which keeps the job from chasing temporary names.
func (c *cloning) successor(ctx context.Context, at place, onlyIfNeeded bool) (_ place, err error) {
	found, err := c.source.Lookup(ctx, at.dir.Ino, at.Name)
	arrived := true
	if onlyIfNeeded && found.Ino != 0 && found.Ino != at.Ino {
		_, arrived, err = c.hasMoved(ctx, &fsop.Attr{Ino: found.Ino})
	}
	if at.Entry, at.Inode = found.Entry, found.Inode; !arrived {
		at.Entry = fsop.Entry{}
	}
	return at, unlessGone(err)
}

func (c *cloning) errTopDropped() error {
	top := c.met[0]
	if top.handedOver {
		return fmt.Errorf("the owner or the ACL of %q has changed meanwhile, so nothing was cloned: try again, or clone from a snapshot", top.path)
	}
	return errLeft(top.path)
}

// discard removes a copy.
func (c *cloning) discard(ctx context.Context, path string, dir ident.Ino, name string) error {
	if f := c.child(dir, name); f != nil && f.parent == nil {
		return c.errTopDropped()
	}
	c.noteDropped(dir, name)
	made, err := c.live.Lookup(ctx, dir, name)
	if err != nil {
		return err
	}
	return c.uncounted().remove(ctx, place{path, &fsop.Attr{Ino: dir}, made})
}

// checkAmended repeats the checks of each folder below which the catch-up has found something. It reports whether it has dropped one.
func (c *cloning) checkAmended(ctx context.Context) (dropped bool, _ error) {
	amended := slices.DeleteFunc(slices.Clone(c.met), func(f *folder) bool { return !f.amended.Swap(false) || !f.isKept() || !c.checksPlaces() })
	err := inParallel(ctx, c.width, amended, func(ctx context.Context, f *folder) error {
		now, moved, err := c.hasMoved(ctx, &f.from)
		f.left = moved || !f.followRights(now)
		return place{path: f.path}.fail("clone", err)
	})
	for _, f := range amended {
		if err == nil && f.left && f.isKept() {
			if dropped, err = true, c.replace(ctx, f); !f.fromBirth {
				c.unsettled.Store(true)
			}
		}
	}
	return dropped, err
}

// followRights keeps a copy, which may have files from both before and after a change of mode, closed to whoever either kept out.
// It reports false if the owner or the ACL has changed, since two of those cannot be combined.
func (f *folder) followRights(now *fsop.Attr) bool {
	f.from.Mode &= now.Mode | ^uint32(0o077)
	f.handedOver = now.UID != f.from.UID || now.GID != f.from.GID || now.ACL != f.from.ACL
	return !f.handedOver
}

// foldersAbove returns the attributes of the folders that lead to the source.
func (c *cloning) foldersAbove(ctx context.Context, source place) (above []*fsop.Attr, _ error) {
	for dir := source.dir; dir != nil && dir.Parent != dir.Ino && c.checksPlaces(); {
		parent, err := c.source.Stat(ctx, dir.Parent)
		if above = append(above, dir); err != nil || len(above) > longestPath {
			return nil, cmp.Or[error](err, syscall.ELOOP)
		}
		dir = &parent.Attr
	}
	return above, nil
}

// checkPath fails if the caller's path no longer leads to the source. A run may begin long after its command.
func (c *cloning) checkPath(ctx context.Context, source place) error {
	if c.lineage != 0 && c.checksPlaces() {
		now, err := treejob.Lineage(ctx, source.dir.Ino, c.client.Arrivals)
		if unlessGone(err) == nil && now != c.lineage {
			return errLeft(source.path)
		}
		return source.fail("clone", err)
	} else if c.givenPath == "" || !c.checksPlaces() {
		return nil
	}
	names, err := splitPath(c.givenPath)
	if err != nil {
		return err
	}
	now, err := c.find(ctx, c.source, "", names)
	if unlessGone(err) == nil && now.Ino != source.Ino {
		return errLeft(source.path)
	}
	return err
}

// checkUnmoved fails if a folder above the source has moved, which moves the source too.
func (c *cloning) checkUnmoved(ctx context.Context, source place, above []*fsop.Attr) error {
	return inParallel(ctx, c.width, above, func(ctx context.Context, was *fsop.Attr) error {
		if _, moved, err := c.hasMoved(ctx, was); moved {
			return cmp.Or(source.fail("clone", err), errLeft(source.path))
		}
		return nil
	})
}
