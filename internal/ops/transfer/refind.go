package transfer

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/ops/trees"
)

// A node follows its folder wherever that moves, but a job's rules are about paths.

var errReplaced = errors.New("another folder has taken its place meanwhile, so its copy may lack files")

// refind returns the folder that is at a folder's path now, or nil.
func refind(ctx context.Context, tree side, dir *node) (*node, error) {
	if dir.parent == nil {
		if err := checkTopStays(ctx, dir); err != nil {
			return nil, err
		}
		return dir, nil
	}
	above, err := refind(ctx, tree, dir.parent)
	if above == nil {
		return nil, err
	}
	return findFolder(ctx, tree, above, dir.name)
}

func checkTopStays(ctx context.Context, top *node) error {
	if top.findAgain == nil {
		return nil
	}
	now, err := top.findAgain(ctx)
	if isGone(err) || err == nil && now != top.id() {
		return errors.New("a folder that the command names has been moved or replaced meanwhile")
	}
	return err
}

func (c *cluster) finder(at string) func(context.Context) (fileID, error) {
	return func(ctx context.Context) (fileID, error) {
		found, _, err := trees.NewJob(c.client, c.user).Find(ctx, at)
		return fileID{ino: found.Ino}, err
	}
}

func localFinder(folder string) func(context.Context) (fileID, error) {
	return func(context.Context) (fileID, error) {
		var now node
		err := uninterrupted(func() error { return now.stat(unix.AT_FDCWD, folder+"/.") })
		return now.id(), err
	}
}

func findFolder(ctx context.Context, tree side, in *node, name string) (*node, error) {
	found, err := tree.lookup(ctx, in, name)
	if found != nil && found.IsDir() {
		if err = tree.describe(ctx, found); err == nil {
			return found, nil
		}
	}
	if isGone(err) {
		return nil, nil
	}
	return nil, err
}

// checkNotReplaced follows the walk of a folder of the source. One that has been replaced may have been emptied as it was read.
func (j *Job) checkNotReplaced(ctx context.Context, dir *node) error {
	if dir.parent == nil {
		return cmp.Or(checkTopStays(ctx, dir), checkTopStays(ctx, j.tops.to))
	}
	now, err := findFolder(ctx, j.source, dir.parent, dir.name)
	if now != nil && now.id() != dir.id() && now.Ctime != dir.Ctime { // Some file systems number a folder anew.
		return errReplaced
	}
	return reading(err)
}
