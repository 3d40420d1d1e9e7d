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
	"sync"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// This file keeps a job from changing its source. The local tree may show the cluster's, at its top or at any mount below that.

var errInsideItself = errors.New("one of the two trees is inside the other, through a mount")

// checkNesting comes before any change. It refuses a target that is within what is selected of the source. Otherwise the target
// can lead into the source only through a top or a mount, and it notes those.
func (j *Job) checkNesting(ctx context.Context) error {
	if j.sourceRoots = []*node{j.tops.from}; j.tops.to.isPretended || j.tops.from.Snapshot != 0 {
		return nil
	}
	inSource, err1 := mountsIn(j.source)
	inTarget, err2 := mountsIn(j.target)
	if err := cmp.Or(err1, err2); err != nil {
		return fmt.Errorf("the mounts below the local folder cannot be listed: %w", err)
	}
	j.targetMounts = inTarget // None is opened until the walk comes there, since it may not answer.
	for _, path := range inSource {
		if root := j.findSelected(ctx, path); root != nil { // The walk reports any that is out of reach.
			j.sourceRoots = append(j.sourceRoots, root)
		}
	}
	if found := j.findInSource(ctx, j.tops.to); found != nil {
		return fmt.Errorf("%w: the target is the source's folder %q, so choose another", errInsideItself, found.path())
	}
	return nil
}

// findInSource returns the folder of the source that is the target's top or one of its mounts, or nil. The walk reports any that
// cannot be listed.
func (j *Job) findInSource(ctx context.Context, to *node) (found *node) {
	if slices.ContainsFunc(j.sourceRoots, func(from *node) bool { return j.mustProbe(from, to) }) {
		_, err := j.probe(ctx, to, func(name string) (bool, error) {
			found = j.searchSource(ctx, to, func(from *node) bool {
				has, _ := j.sourceHas(ctx, from, name)
				return has || j.isSameFolder(ctx, from, to)
			})
			return found != nil, nil
		})
		if err == nil { // Otherwise the folders' looks decide.
			return found
		}
	}
	return j.searchSource(ctx, to, func(from *node) bool {
		return j.isSameFolder(ctx, from, to) || j.isSameThroughGateway(ctx, from, to, to)
	})
}

// searchSource tries each selected folder of the source that may be a given root of the target.
func (j *Job) searchSource(ctx context.Context, to *node, isIt func(from *node) bool) *node {
	var found atomic.Pointer[node]
	var tasks sync.WaitGroup
	var search func(from *node, mayLead func(*node) bool)
	search = func(from *node, mayLead func(*node) bool) {
		if found.Load() != nil || !from.stated && j.source.describe(ctx, from) != nil {
			return
		} else if isIt(from) {
			found.Store(from)
			return
		} else if mayLead == nil {
			return
		}
		entries, _ := j.listSource(ctx, &folder{from: new(*from), only: j.Only.of(from)})
		for _, e := range entries {
			if e.from != nil && e.from.IsDir() && !j.excluded.Match(e.name) && mayLead(e.from) {
				j.folders.Descend(&tasks, func() { search(e.from, mayLead) })
			}
		}
	}
	for _, from := range j.sourceRoots {
		search(from, j.wayTo(ctx, from, to))
	}
	tasks.Wait()
	return found.Load()
}

// checkNotSource takes a described folder of the target, before anything in it is changed.
func (j *Job) checkNotSource(ctx context.Context, to *node) error {
	isSame := func(from *node) bool {
		return j.isSameFolder(ctx, from, to) || j.isSameThroughGateway(ctx, from, to, from)
	}
	if slices.ContainsFunc(j.sourceRoots, isSame) ||
		len(j.targetMounts) > 0 && slices.Contains(j.targetMounts, to.path()) && j.findInSource(ctx, to) != nil {
		return errInsideItself
	}
	return nil
}

// checkMayDestroy follows checkNotSource, before anything in the folder is deleted or replaced. That is rare enough for a probe.
func (j *Job) checkMayDestroy(ctx context.Context, to *node) error {
	for _, from := range j.sourceRoots {
		if j.mustProbe(from, to) {
			if same, _ := j.probeOnce(ctx, from, to); same { // Little can be destroyed where no name can be made.
				return errInsideItself
			}
		}
	}
	return nil
}

// isSameFolder reports whether a folder of the source is one of the target. A mount shows the cluster's inode numbers, but a
// restored tree has the same, so it asks which cluster the mount is of.
//
// A gateway does not say that. It then goes by the name or the change time, unless the one is the other's copy, which may well
// have both. Two tops go by the change time alone. The source is looked at before and after the target, in case the folder is busy.
func (j *Job) isSameFolder(ctx context.Context, from, to *node) bool {
	if from.Ino != to.Ino || from.Snapshot != 0 {
		return false
	} else if same, known := showsCluster(j.bare.source, from, j.bare.target); known {
		return same
	} else if same, known := showsCluster(j.bare.target, to, j.bare.source); known || from.parent != nil && from.path() == to.path() {
		return same
	}
	before, err1 := describeAgain(ctx, j.source, from)
	between, err2 := describeAgain(ctx, j.target, to)
	after, err3 := describeAgain(ctx, j.source, from)
	return from.name == to.name && from.path() != to.path() || cmp.Or(err1, err2, err3) != nil || before.Ctime <= between.Ctime && between.Ctime <= after.Ctime
}

// showsCluster reports whether a folder of one side is in a mount of the other, if it is in a mount of any cluster.
func showsCluster(tree side, dir *node, other side) (shows, known bool) {
	l, isLocal := tree.(*local)
	if c, isCluster := other.(*cluster); isLocal && isCluster {
		_ = l.in(dir, func(fd int) error { // After a failure it is not known.
			shows, known = mount.ShowsCluster(pathOf(fd), c.client.Facts().Cluster)
			return nil
		})
	}
	return shows, known
}

// mountsIn returns the paths below a side's top on which something is mounted.
func mountsIn(tree side) (paths []string, _ error) {
	l, isLocal := tree.(*local)
	if !isLocal {
		return nil, nil
	}
	absolute, err := os.Readlink(pathOf(l.top))
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMounts(nil)
	for _, info := range mounts {
		inside, _ := filepath.Rel(absolute, info.Mountpoint) // It is empty if there is none.
		if inside != "." && filepath.IsLocal(inside) && info.FSType != "autofs" {
			paths = append(paths, inside)
		}
	}
	return paths, err
}

// findSelected returns the source's folder at a path, or nil if the job does not come there.
func (j *Job) findSelected(ctx context.Context, path string) *node {
	dir := j.tops.from
	for name := range strings.SplitSeq(path, "/") {
		if dir == nil || !j.Only.of(dir).reaches(name) || j.excluded.Match(name) {
			return nil
		}
		dir, _ = findFolder(ctx, j.source, dir, name)
	}
	return dir
}

// wayTo returns which folders below a root of the source may lead to a root of the target, or nil if none can.
func (j *Job) wayTo(ctx context.Context, from, to *node) (mayLead func(*node) bool) {
	if j.gatewayOf(j.bare.target, to, j.bare.source) != noGateway { // Nothing tells which folder a gateway serves.
		return func(*node) bool { return true }
	} else if j.gatewayOf(j.bare.source, from, j.bare.target) != noGateway {
		return func(n *node) bool { return j.targetPath == nil || slices.Contains(j.targetPath, n.name) }
	}
	var way []ident.Ino
	if c, imports := j.bare.target.(*cluster); imports && isOn(j.bare.source, from, unix.FUSE_SUPER_MAGIC) {
		var whole bool
		if way, whole = c.climb(ctx, to.Ino); !whole {
			return func(*node) bool { return true } // The mount's credential may reach higher than the job's.
		}
	} else if c, exports := j.bare.source.(*cluster); exports && isOn(j.bare.target, to, unix.FUSE_SUPER_MAGIC) {
		way, _ = c.climb(ctx, to.Ino)
	}
	if way == nil {
		return nil
	}
	return func(n *node) bool { return slices.Contains(way, n.Ino) }
}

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
