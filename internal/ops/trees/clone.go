package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// cloning is the state of one Clone.
type cloning struct {
	*Job
	source   fsclient.Bulk
	snapshot ident.Epoch // It is that of the source, or zero.
	clock    clock.Clock
	walkedAt clock.Instant // It is when the catch-up began.
	// givenPath is treejob.Spec.Path.
	givenPath string
	lineage   uint64 // It is treejob.Job.Lineage.
	// links has a *firstLink for each file of the source that has several names.
	links     sync.Map
	allowance allowance
	ledger
}

func (c *cloning) catchesUp() bool { return c.snapshot == 0 }

// namesSnapshots reports whether a path leads into the folder of snapshots. As in a mount, a real entry hides that.
func (j *Job) namesSnapshots(ctx context.Context, names []string) (bool, error) {
	if len(names) == 0 || names[0] != fsop.SnapshotsDir {
		return false, nil
	}
	at, err := j.find(ctx, j.live, "", names[:1])
	return at.Ino == 0, err
}

func (c *cloning) findSource(ctx context.Context, path string) (at place, _ error) {
	names, err := splitPath(path)
	if err != nil {
		return at, err
	}
	root := ""
	switch past, err := c.namesSnapshots(ctx, names); {
	case err != nil:
		return at, err
	case past && len(names) == 1:
		return at, fmt.Errorf("name one snapshot, as in /%s/NAME/PATH", fsop.SnapshotsDir)
	case past:
		if c.snapshot, err = c.client.FindSnapshot(ctx, names[1]); errors.Is(err, syscall.ENOENT) {
			return at, fmt.Errorf("there is no snapshot named %q: /%s in a mount lists them", names[1], fsop.SnapshotsDir)
		} else if err != nil {
			return at, err
		}
		c.source, root, names = c.client.Bulk(c.snapshot), "/"+names[0]+"/"+names[1], names[2:]
	}
	if at, err = c.find(ctx, c.source, root, names); err == nil && at.Ino == 0 {
		err = at.fail("find", syscall.ENOENT)
	}
	return at, err
}

func (j *Job) findTarget(ctx context.Context, path string) (at place, _ error) {
	names, err := splitPath(path)
	if err != nil {
		return at, err
	}
	if past, err := j.namesSnapshots(ctx, names); past || err != nil {
		return at, cmp.Or(err, errors.New("a snapshot cannot be changed: clone to a path in the live tree"))
	}
	if at, err = j.find(ctx, j.live, "", names); err == nil && at.Ino != 0 {
		err = fmt.Errorf("%w: give the clone a name that is free", at.fail("make", syscall.EEXIST))
	} else if err == nil && !j.user.May(at.dir, unix.W_OK) {
		err = at.fail("make", syscall.EACCES)
	}
	return at, err
}

// copyAll clones the source to a new name. A folder gets its attributes last, since it may have to be changed until then.
func (c *cloning) copyAll(ctx context.Context, source place, dir ident.Ino, name string) (err error) {
	if _, err = c.open(ctx, c.source, source, 0); err == nil && c.catchesUp() {
		err = c.checkIntact(ctx, source)
	}
	if unlessGone(err) != nil {
		return source.fail("clone", err)
	}
	above, err := c.foldersAbove(ctx, source)
	if err != nil {
		return source.fail("clone", err)
	}
	if err := c.checkPath(ctx, source); err != nil {
		return err
	}
	if err = c.copy(ctx, source, dir, name); len(c.met) == 0 {
		return cmp.Or(err, c.checkUnmoved(ctx, source, above))
	} else if err == nil {
		if err = c.catchUp(ctx); err == nil {
			err = c.updateLinks(ctx)
		}
	}
	if err = cmp.Or(c.checkStayed(ctx, source), err, c.checkUnmoved(ctx, source, above)); err != nil {
		return err
	}
	return inParallel(ctx, c.width, c.met, func(ctx context.Context, f *folder) error {
		if !f.isKept() {
			return nil
		}
		return place{path: f.path}.fail("clone", c.copyAttrs(ctx, &f.from, f.xattrs, f.made))
	})
}

// testHookListed lets a test change the source between the listing of a path and its copy.
var testHookListed atomic.Pointer[func(path string)]

// copy clones whatever is at a place to a new name. If the inode has left by then, it clones the one that has taken the place.
func (c *cloning) copy(ctx context.Context, from place, dir ident.Ino, name string) error {
	defer c.Done.Add(1)
	if hook := testHookListed.Load(); hook != nil {
		(*hook)(from.path)
	}
	if c.catchesUp() {
		if err := c.keep(ctx, fileBytes); err != nil {
			return err
		}
	}
	var last state
	for try := 1; ; try++ {
		copied, err := c.copyListed(ctx, from, last, dir, name)
		if last = copied; err == nil {
			c.noteCopied(from.Ino, copied, dir, name)
		}
		isDir := from.Type == syscall.S_IFDIR
		switch {
		case !errors.Is(err, errUnsound):
			return from.fail("clone", err)
		case try >= mostFileTries, isDir && try >= mostFolderTries:
			return errRestless(from.path)
		}
		if from, err = c.successor(ctx, from, c.checksPlaces() && (isDir || try > 1)); err != nil || from.Ino == 0 {
			return from.fail("clone", err)
		}
	}
}

// copyListed clones the inode that was listed at a place, or fails with errUnsound.
func (c *cloning) copyListed(ctx context.Context, from place, last state, dir ident.Ino, name string) (copied state, _ error) {
	inode, err := c.read(ctx, from)
	if err == nil && c.checksPlaces() {
		copied, err = c.copyChecked(ctx, from, inode, last, dir, name)
	} else if err == nil {
		copied, err = c.copyInode(ctx, from, inode, dir, name)
	}
	if c.snapshot == 0 && from.dir != nil && err == syscall.ESTALE { //nolint:errorlint // one from below is wrapped
		if now, again := c.source.Stat(ctx, from.Ino); errors.Is(again, syscall.ESTALE) || again == nil && now.Nlink == 0 {
			err = errUnsound
		}
	}
	return copied, err
}

func (c *cloning) read(ctx context.Context, at place) (from original, err error) {
	if from.Inode, err = c.open(ctx, c.source, at, 0); err == nil && from.HasXattrs {
		from.xattrs, err = c.source.Xattrs(ctx, at.Ino)
		from.xattrs = c.user.Copies(&from.Attr, new(fsop.Attr), from.xattrs)
	}
	return from, err
}

func (c *cloning) copyInode(ctx context.Context, from place, inode original, dir ident.Ino, name string) (state, error) {
	switch {
	case inode.IsDir():
		return c.copyFolder(ctx, from, inode, dir, name)
	case inode.Nlink > 1:
		return c.copyOrLink(ctx, inode, dir, name)
	}
	if first, has := c.links.Load(inode.Ino); has && first.(*firstLink).from.Version < inode.Version {
		first.(*firstLink).parted.Store(true)
	}
	_, copied, err := c.copyFile(ctx, inode, dir, name)
	return copied, err
}

// checkStayed fails if a live folder has left its place, since it may have been taken apart while it was cloned.
func (c *cloning) checkStayed(ctx context.Context, folder place) error {
	if c.snapshot != 0 || folder.dir == nil {
		return nil
	}
	found, err := c.source.Lookup(ctx, folder.dir.Ino, folder.Name)
	if unlessGone(err) == nil && found.Ino != folder.Ino {
		return errLeft(folder.path)
	}
	return err
}

func errLeft(path string) error {
	return fmt.Errorf("%q was moved or removed meanwhile, so nothing was cloned: try again, or clone from a snapshot", path)
}

func (c *cloning) copyFolder(ctx context.Context, at place, from original, dir ident.Ino, name string) (state, error) {
	if !c.user.May(&from.Attr, unix.R_OK|unix.X_OK) {
		return 0, syscall.EACCES
	}
	// On its source's shard, most of its files each take one record.
	made, err := c.client.Create(ctx, c.user, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFDIR | 0o700, Beside: from.Ino})
	if err != nil {
		return 0, err
	}
	f := &folder{path: at.path, from: from.Attr, made: made, in: from.Parent, name: name, xattrs: from.xattrs, copied: from.state()}
	if at.dir != nil {
		f.in = at.dir.Ino
	}
	if c.catchesUp() {
		c.addFolder(f, dir)
		if err := c.askWhetherMade(ctx, f); err != nil {
			return 0, err
		}
		if err := c.keep(ctx, folderBytes+len(f.path)+xattrBytes(&f.from, f.xattrs)); err != nil {
			return 0, err
		}
	}
	err = c.each(ctx, c.source, f.path, &f.from, func(ctx context.Context, at place) error {
		if fsop.IsPrivateName(at.Name) { // That may be this job's own work.
			return nil
		}
		return c.copy(ctx, at, made.Ino, at.Name)
	})
	if c.snapshot == 0 && err == syscall.ESTALE { //nolint:errorlint // one from below is wrapped
		err = nil // It has been purged, which the later check of its place will find.
	} else if err == nil && !c.catchesUp() { // Nothing more can arrive, so the clone of a snapshot keeps no ledger.
		err = c.copyAttrs(ctx, &f.from, f.xattrs, f.made)
	}
	return f.copied, err
}

func (c *cloning) copyFile(ctx context.Context, from original, dir ident.Ino, name string) (ident.Ino, state, error) {
	if from.Type() == syscall.S_IFREG {
		made, version, err := c.client.CloneVersion(ctx, c.user, fsop.Clone{Snapshot: c.snapshot, From: from.Ino, Dir: dir, Name: name})
		due, cloned := made, from.Attr
		if c.user.Copies(&from.Attr, &due, nil); stateOf(&due) != stateOf(&made) { // Its rights have changed.
			cloned = made
		}
		cloned.DataVersion, cloned.Atime, cloned.Mtime = version, made.Atime, made.Mtime
		var xattrs []fsop.Xattr
		if err == nil && made.HasXattrs && c.checksPlaces() {
			xattrs, err = c.live.Xattrs(ctx, made.Ino)
		}
		return made.Ino, stateOf(&cloned, xattrs...), err
	}
	made, err := c.client.Create(ctx, c.user, fsop.Create{Dir: dir, Name: name, Mode: from.Type() | 0o600, Rdev: from.Rdev, Target: from.Target})
	if err != nil {
		return 0, 0, err
	}
	return made.Ino, from.state(), c.copyAttrs(ctx, &from.Attr, from.xattrs, made)
}

func (c *cloning) copyAttrs(ctx context.Context, from *fsop.Attr, xattrs []fsop.Xattr, to fsop.Attr) (err error) {
	for _, inherited := range to.ACLs() {
		err = cmp.Or(err, c.client.SetXattr(ctx, c.user, fsop.SetXattr{Ino: to.Ino, Xattr: fsop.Xattr{Name: inherited.Name}, Remove: true}))
	}
	for _, xattr := range append(c.user.Copies(from, &to, xattrs), from.ACLs()...) {
		err = cmp.Or(err, c.client.SetXattr(ctx, c.user, fsop.SetXattr{Ino: to.Ino, Xattr: xattr}))
	}
	if err != nil {
		return err
	}
	set := fsop.SetAttr{Ino: to.Ino, UID: &to.UID, GID: &to.GID, Atime: &from.Atime, Mtime: &from.Mtime}
	if to.Type() != syscall.S_IFLNK {
		set.Mode = &to.Mode
	}
	_, err = c.client.SetAttr(ctx, c.user, set)
	return err
}
