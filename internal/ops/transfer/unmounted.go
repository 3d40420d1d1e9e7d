package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A folder whose mount is missing looks like one that has been emptied, so its copy remembers that it had one.

// mountMark is the fingerprint of a folder that has been imported from a mount point.
const mountMark = 1

var errUnmounted = errors.New("it is empty, and was a mount when it was imported: mount it again, exclude it, or remove its copy yourself")

// checkStillMounted comes before any change of a folder's copy, whose rights would become those of the bare folder.
func (j *Job) checkStillMounted(ctx context.Context, f *folder) error {
	if f.parent == nil {
		return nil
	} else if j.isMount(f) {
		j.markMount(ctx, f)
		return nil
	} else if f.to.Original != mountMark {
		return nil
	}
	if originals, err := j.source.list(ctx, f.from); err != nil || slices.ContainsFunc(originals, j.isContent) {
		return nil //nolint:nilerr // A list needs no right to read the folder, and a whole walk has reported it.
	}
	copies, err := j.target.list(ctx, f.to)
	if slices.ContainsFunc(copies, j.isContent) {
		return errUnmounted
	}
	return err
}

// isMount goes by the device too, since the walk itself may have set off an automount.
func (j *Job) isMount(f *folder) bool {
	return f.from.device != f.parent.from.device ||
		slices.ContainsFunc(j.sourceRoots, func(root *node) bool { return root.id() == f.from.id() && root.path() == f.from.path() })
}

// markMount passes over a failure, since a user may import into a folder of another's.
func (j *Job) markMount(ctx context.Context, f *folder) {
	if c, imports := j.target.(*cluster); imports && f.counts && f.to.Original != mountMark && level.Fingerprints.Open(c.client.Level()) {
		if _, err := c.client.SetAttr(ctx, c.user, fsop.SetAttr{Ino: f.to.Ino, Mtime: &f.to.Mtime, Original: mountMark}); err == nil {
			f.changed.Store(true)
		}
	}
}

// isContent is false of what a blank volume may have.
func (j *Job) isContent(n *node) bool { return n.name != "lost+found" && !j.excluded.match(n.name) }
