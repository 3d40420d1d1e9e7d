package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mostEmptyings is how often a folder is emptied in which some program goes on making files.
const mostEmptyings = 8

// Remove removes a file or a tree, immutable or not. It first checks that the user may remove all of it, and otherwise
// changes nothing.
func (j *Job) Remove(ctx context.Context, path string) error {
	names, err := splitPath(path)
	if err != nil {
		return err
	} else if len(names) == 0 {
		return errors.New("the root cannot be removed: name a file or a folder in it")
	}
	if past, err := j.namesSnapshots(ctx, names); past || err != nil {
		return cmp.Or(err, errors.New("a snapshot cannot be changed: `shoal snapshot delete` deletes a whole one"))
	}
	target, err := j.find(ctx, j.client, "", names)
	if err != nil {
		return err
	}
	all, err := j.leftovers(ctx, target)
	if err != nil {
		return err
	} else if target.Ino != 0 {
		all = append([]place{target}, all...)
	} else if len(all) == 0 {
		return target.fail("find", syscall.ENOENT)
	}
	for _, at := range all {
		if err := j.discard(ctx, at, target); err != nil {
			return err
		}
	}
	return nil
}

// discard moves a tree to a new private name for a target, where no other job publishes it, and then removes it.
func (j *Job) discard(ctx context.Context, at, target place) error {
	if err := j.checkRemovable(ctx, at); err != nil {
		return fmt.Errorf("nothing of %q was removed: %w", at.path, err)
	}
	aside := privateBeside(target)
	err := j.client.Rename(ctx, j.user, fsop.Rename{Dir: at.dir.Ino, Name: at.Name, NewDir: at.dir.Ino, NewName: aside.Name, NoReplace: true})
	if err != nil {
		return at.fail("remove", err)
	}
	found, err := j.client.Lookup(ctx, at.dir.Ino, aside.Name)
	if aside.Entry = found.Entry; err == nil && aside.Ino != 0 {
		err = j.remove(ctx, aside)
	}
	if err != nil {
		return fmt.Errorf("%w; the rest is at %q until the command is repeated", err, aside.path)
	}
	return nil
}

// checkRemovable makes the checks that the owners will, and counts the tree.
func (j *Job) checkRemovable(ctx context.Context, at place) (err error) {
	defer func() { err = at.fail("remove", unlessGone(err)) }()
	j.Total.Add(1)
	if !j.user.May(at.dir, unix.W_OK) && !j.user.Owns(at.dir) {
		return syscall.EACCES
	}
	if at.dir.Mode&syscall.S_ISVTX != 0 && !j.user.Owns(at.dir) {
		if inode, err := j.open(ctx, j.client, at, 0); err != nil || !j.user.Owns(&inode.Attr) {
			return cmp.Or[error](err, syscall.EPERM)
		}
	}
	if at.Type != syscall.S_IFDIR {
		return nil
	}
	return j.eachIn(ctx, at, j.checkRemovable)
}

func (j *Job) eachIn(ctx context.Context, folder place, visit func(context.Context, place) error) error {
	dir, err := j.open(ctx, j.client, folder, unix.R_OK|unix.X_OK)
	if err != nil {
		return err
	}
	return j.each(ctx, j.client, folder.path, &dir.Attr, visit)
}

// remove takes a name only from the inode that it was listed with.
func (j *Job) remove(ctx context.Context, at place) error {
	op := fsop.Remove{Dir: at.dir.Ino, Name: at.Name, IsDir: at.Type == syscall.S_IFDIR, Only: at.Ino, Dismantles: at.dir.IsImmutable()}
	var err error = syscall.ENOTEMPTY
	for try := 0; try < mostEmptyings && err == syscall.ENOTEMPTY; try++ { //nolint:errorlint // one from below is wrapped, and has had its tries
		if err = nil; op.IsDir {
			err = j.empty(ctx, at)
		}
		if err == nil {
			err = j.client.Remove(ctx, j.user, op)
		}
	}
	j.Done.Add(1)
	return at.fail("remove", unlessGone(err))
}

// empty removes all that is in a folder. If that is read-only, its owner first gives itself the right to write.
func (j *Job) empty(ctx context.Context, folder place) (err error) {
	folder.Inode, err = j.open(ctx, j.client, folder, 0)
	if err == nil && j.user.Owns(&folder.Inode.Attr) && !folder.Inode.IsImmutable() && !j.user.May(&folder.Inode.Attr, unix.W_OK) {
		_, err = j.client.SetAttr(ctx, j.user, fsop.SetAttr{Ino: folder.Ino, Mode: new(folder.Inode.Mode | syscall.S_IWUSR)})
	}
	if err != nil {
		return err
	}
	return j.eachIn(ctx, folder, j.remove)
}

func unlessGone(err error) error {
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}
