package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// This file keeps a job from changing its source. The local tree may show the cluster's, at its top or at any mount below that.

var errInsideItself = errors.New("one of the two trees is inside the other, through a mount")

// checkNesting comes before any change. It refuses a target that is within what is selected of the source. Otherwise the target
// can lead into the source only through a top or a mount, and it notes those in j.entrances.
func (j *Job) checkNesting(ctx context.Context) error {
	if j.entrances = []*node{j.tops.from}; j.tops.to.Ino == 0 || j.tops.from.Snapshot != 0 {
		return nil
	}
	sources, err1 := j.rootsOf(ctx, j.source, j.tops.from)
	targets, err2 := j.rootsOf(ctx, j.target, j.tops.to)
	if err := cmp.Or(err1, err2); err != nil {
		return fmt.Errorf("the mounts below the local folder cannot be listed: %w", err)
	}
	j.entrances = sources
	for _, to := range targets {
		for _, from := range sources {
			switch found := j.findTarget(ctx, from, to, j.wayTo(ctx, from, to)); {
			case found == nil:
			case to.parent == nil:
				return fmt.Errorf("%w: the target is the source's folder %q, so choose another", errInsideItself, found.path())
			default:
				j.entrances = append(j.entrances, found)
			}
		}
	}
	return nil
}

// checkNotSource takes a described folder of the target, before anything in it is changed.
func (j *Job) checkNotSource(ctx context.Context, to *node) error {
	if slices.ContainsFunc(j.entrances, func(from *node) bool { return j.isSameFolder(ctx, from, to) }) {
		return errInsideItself
	}
	return nil
}

// isSameFolder reports whether a folder of the source is one of the target. A mount shows the cluster's inode numbers and change
// times, but its root has another name. The source is looked at before and after the target, in case the folder is busy.
func (j *Job) isSameFolder(ctx context.Context, from, to *node) bool {
	if from.Ino != to.Ino || from.Snapshot != 0 {
		return false
	}
	before, err1 := describeAgain(ctx, j.source, from)
	between, err2 := describeAgain(ctx, j.target, to)
	after, err3 := describeAgain(ctx, j.source, from)
	nameTells := from.name == to.name && from.path() != to.path() // Every copy has its original's name.
	return nameTells || cmp.Or(err1, err2, err3) != nil || before.Ctime <= between.Ctime && between.Ctime <= after.Ctime
}

// rootsOf returns a top, and the selected folders below it on which something is mounted. The walk reports any that is out of reach.
func (j *Job) rootsOf(ctx context.Context, tree side, top *node) ([]*node, error) {
	roots := []*node{top}
	l, isLocal := tree.(*local)
	if !isLocal {
		return roots, nil
	}
	absolute, err := os.Readlink(pathOf(l.top))
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMounts(nil)
	for _, mount := range mounts {
		inside, _ := filepath.Rel(absolute, mount.Mountpoint) // It is empty if there is none.
		if inside == "." || !filepath.IsLocal(inside) || mount.FSType == "autofs" {
			continue
		}
		if root := j.findSelected(ctx, tree, top, inside); root != nil {
			roots = append(roots, root)
		}
	}
	return roots, err
}

// findSelected returns the folder at a path, or nil if the job does not come there.
func (j *Job) findSelected(ctx context.Context, tree side, dir *node, path string) *node {
	for name := range strings.SplitSeq(path, "/") {
		if dir == nil || !j.Only.of(dir).reaches(name) || j.excluded.match(name) {
			return nil
		}
		dir, _ = findFolder(ctx, tree, dir, name)
	}
	return dir
}

// wayTo returns which folders below a root of the source may lead to a root of the target, or nil if none can.
func (j *Job) wayTo(ctx context.Context, from, to *node) (mayLead func(*node) bool) {
	var way []ident.Ino
	if c, imports := j.target.(*cluster); imports && isOn(j.source, from, mayShowCluster...) {
		var whole bool
		if way, whole = c.climb(ctx, to.Ino); !whole && isOn(j.source, from, unix.FUSE_SUPER_MAGIC) {
			return func(*node) bool { return true } // The mount's credential may reach higher than the job's.
		}
	} else if c, exports := j.source.(*cluster); exports && isOn(j.target, to, mayShowCluster...) {
		way, _ = c.climb(ctx, to.Ino)
	}
	if way == nil {
		return nil
	}
	return func(n *node) bool { return slices.Contains(way, n.Ino) }
}

// mayShowCluster has the file systems of a mount and of a gateway's clients.
var mayShowCluster = []uint32{unix.FUSE_SUPER_MAGIC, unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

func isOn(tree side, dir *node, kinds ...uint32) bool {
	var fs unix.Statfs_t
	l, isLocal := tree.(*local)
	return isLocal && (l.in(dir, func(fd int) error { return unix.Fstatfs(fd, &fs) }) != nil || slices.Contains(kinds, uint32(fs.Type)))
}

// climb returns a folder and those above it, as far as the credential reaches, and whether that is to the root. It takes any number.
func (c *cluster) climb(ctx context.Context, ino ident.Ino) (way []ident.Ino, whole bool) {
	for !slices.Contains(way, ino) {
		if hasShard := c.bulk().Anywhere(uint64(ino.Shard())).Shard() == ino.Shard(); !hasShard {
			return way, false
		}
		dir, err := c.bulk().Stat(ctx, ino)
		if err != nil || !dir.IsDir() {
			return way, false
		}
		way, ino = append(way, ino), dir.Parent
	}
	return way, true
}

// findTarget returns the folder of the source that is a folder of the target, or nil. The walk reports any that cannot be listed.
func (j *Job) findTarget(ctx context.Context, from, to *node, mayLead func(*node) bool) *node {
	if j.isSameFolder(ctx, from, to) {
		return from
	} else if mayLead == nil {
		return nil
	}
	entries, _ := j.listSource(ctx, &folder{from: new(*from), only: j.Only.of(from)})
	for _, e := range entries {
		if e.from != nil && e.from.IsDir() && !j.excluded.match(e.name) && mayLead(e.from) {
			if found := j.findTarget(ctx, e.from, to, mayLead); found != nil {
				return found
			}
		}
	}
	return nil
}
