package transfer

import (
	"context"
	"errors"
)

// A node follows its folder wherever that moves, but a job's rules are about paths.

var errReplaced = errors.New("another folder has taken its place meanwhile, so its copy may lack files")

// refind returns the folder that is at a folder's path now, or nil.
func refind(ctx context.Context, tree side, dir *node) (*node, error) {
	if dir.parent == nil {
		return dir, nil
	}
	above, err := refind(ctx, tree, dir.parent)
	if above == nil {
		return nil, err
	}
	return findFolder(ctx, tree, above, dir.name)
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
		return nil
	}
	now, err := findFolder(ctx, j.source, dir.parent, dir.name)
	if now != nil && now.id() != dir.id() && now.Ctime != dir.Ctime { // Some file systems number a folder anew.
		return errReplaced
	}
	return reading(err)
}
