package trees

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// mostEmptyings is how often a folder is emptied in which some program goes on making files.
const mostEmptyings = 8

// checkRemovable makes the checks that the owners will, and counts the tree.
func (j *Job) checkRemovable(ctx context.Context, at place) (err error) {
	defer func() { err = at.fail("remove", unlessGone(err)) }()
	j.Total.Add(1)
	if (at.dir.IsImmutable() || !j.user.May(at.dir, unix.W_OK)) && !j.user.Owns(at.dir) {
		return syscall.EACCES
	}
	if at.dir.Mode&syscall.S_ISVTX != 0 && !j.user.Owns(at.dir) {
		if inode, err := j.open(ctx, j.live, at, 0); err != nil || !j.user.Owns(&inode.Attr) {
			return cmp.Or[error](err, syscall.EPERM)
		}
	}
	if at.Type != syscall.S_IFDIR {
		return nil
	}
	return j.eachIn(ctx, at, j.checkRemovable)
}

func (j *Job) eachIn(ctx context.Context, folder place, visit func(context.Context, place) error) error {
	dir, err := j.open(ctx, j.live, folder, unix.R_OK|unix.X_OK)
	if err != nil {
		return err
	}
	return j.each(ctx, j.live, folder.path, &dir.Attr, visit)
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

// condemn keeps a folder in its parent until the job is over. It fails with ESTALE if the folder has left already.
func (j *Job) condemn(ctx context.Context, folder place) error {
	if folder.Type != syscall.S_IFDIR {
		return nil
	}
	return j.client.Condemn(ctx, &treejob.CondemnRequest{Folder: folder.Ino, Parent: folder.dir.Ino, By: j.ref})
}

// empty removes all that is in a folder. If its mode is in the way, its owner first changes that.
func (j *Job) empty(ctx context.Context, folder place) (err error) {
	if err := j.condemn(ctx, folder); err != nil {
		return err
	}
	folder.Inode, err = j.open(ctx, j.live, folder, 0)
	if err == nil && j.user.Owns(&folder.Inode.Attr) && !folder.Inode.IsImmutable() && !j.user.May(&folder.Inode.Attr, unix.R_OK|unix.W_OK|unix.X_OK) {
		folder.Inode.Attr, err = j.client.SetAttr(ctx, j.user, fsop.SetAttr{Ino: folder.Ino, Mode: new(folder.Inode.Mode | syscall.S_IRWXU)})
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
