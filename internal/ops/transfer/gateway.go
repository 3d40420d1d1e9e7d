package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A gateway may show a folder of the cluster with other numbers, rights and change times, but a name that is made in the one
// appears in the other. So two folders are told apart by a probe, which is an empty file in the target's.

// gateways has what a job has learnt about the local file systems that may be a gateway's.
type gateways struct {
	// kinds has the gatewayKind of each device, and names the nameSet of each root that has been listed.
	kinds, names sync.Map
	// verdicts has a function for each probed pair of folders, and probed the ids of the target's.
	verdicts, probed sync.Map
	// lately is a little before the job began.
	lately fsop.Time
}

// cacheAge is how old the times may be that a gateway shows.
const cacheAge = 2 * time.Minute

type gatewayKind int

const (
	noGateway gatewayKind = iota
	anyGateway
	// nfsGateway passes change times on, since its clients rely on them.
	nfsGateway
)

// mayShowCluster has the file systems of a mount and of a gateway's clients.
var mayShowCluster = []uint32{unix.FUSE_SUPER_MAGIC, unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.V9FS_MAGIC}

// gatewayOf takes a folder whose device is known, and the other side.
func (j *Job) gatewayOf(tree side, dir *node, other side) gatewayKind {
	if _, mayShow := other.(*cluster); !mayShow {
		return noGateway
	} else if kind, known := j.gateways.kinds.Load(dir.device); known {
		return kind.(gatewayKind)
	}
	kind := noGateway
	if isOn(tree, dir, unix.NFS_SUPER_MAGIC) {
		kind = nfsGateway
	} else if !j.exports() && isOn(tree, dir, unix.OVERLAYFS_SUPER_MAGIC) { // It may show a mount, but never writes to one.
		kind = anyGateway
	} else if isOn(tree, dir, mayShowCluster...) && !hasType(dir.device, "fuse.shoal", "fuseblk") {
		if shows, known := showsCluster(tree, dir, other); shows || !known { // A gateway may pass on the mount's label.
			kind = anyGateway
		}
	}
	j.gateways.kinds.Store(dir.device, kind)
	return kind
}

func hasType(device uint64, types ...string) bool {
	mounts, _ := mountinfo.GetMounts(nil) // After a failure it may be a gateway.
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device && slices.Contains(types, m.FSType)
	})
}

// gatewayBetween takes a described folder of each side.
func (j *Job) gatewayBetween(from, to *node) gatewayKind {
	if from.Snapshot != 0 || to.isPretended {
		return noGateway
	} else if j.exports() {
		return j.gatewayOf(j.bare.target, to, j.bare.source)
	}
	return j.gatewayOf(j.bare.source, from, j.bare.target)
}

// mustProbe reports whether the looks of two folders prove nothing. NFS checks its caches at each open, whereas others may show
// times and listings of any age.
func (j *Job) mustProbe(from, to *node) bool {
	return !j.DryRun && j.gatewayBetween(from, to) == anyGateway
}

// isSameThroughGateway reports whether a folder of the source is one of the target, and probes only if they look alike. Both are
// described, and root is the one of them that is compared with many.
func (j *Job) isSameThroughGateway(ctx context.Context, from, to, root *node) bool {
	kind, near, far := j.gatewayBetween(from, to), from, to
	if kind == noGateway {
		return false
	} else if j.exports() {
		near, far = to, from
	}
	sameChange := near.Ctime == roundDown(far.Ctime, max(near.timeStep, 1))
	if j.exports() && kind != nfsGateway && near.Ctime == near.Mtime { // SMB and sshfs show no other, and a copy has that too.
		sameChange = false
	}
	busy := far.Mtime > j.gateways.lately || root != to && to.Mtime > j.gateways.lately
	if !sameChange && !busy && (kind == nfsGateway || !near.hasTimeOf(far)) || !j.haveLikeNames(ctx, from, to, root) {
		return false
	} else if j.DryRun {
		return sameChange
	}
	same, err := j.probeOnce(ctx, from, to)
	return same || err != nil && sameChange
}

// probeOnce remembers the outcome for each pair of folders.
func (j *Job) probeOnce(ctx context.Context, from, to *node) (same bool, _ error) {
	verdict, _ := j.gateways.verdicts.LoadOrStore([2]fileID{from.id(), to.id()}, sync.OnceValues(func() (bool, error) {
		return j.probeDownwards(ctx, from, to)
	}))
	return verdict.(func() (bool, error))()
}

// haveLikeNames reports whether the cluster's folder has at least half of the local one's names. A gateway may hide or mangle some.
func (j *Job) haveLikeNames(ctx context.Context, from, to, root *node) bool {
	namesIn := func(tree side, dir *node) map[string]*node {
		if names, known := j.gateways.names.Load(dir); known {
			return names.(map[string]*node)
		}
		entries, _ := tree.list(ctx, new(*dir)) // The walk reports a failure.
		names := nameSet(slices.DeleteFunc(entries, func(n *node) bool { return partialName.MatchString(n.name) }))
		if dir == root {
			j.gateways.names.Store(dir, names)
		}
		return names
	}
	near, far := namesIn(j.bare.source, from), namesIn(j.bare.target, to)
	if j.exports() {
		near, far = far, near
	}
	if len(near) == 0 || len(near) > 2*len(far) {
		return len(near) == len(far)
	}
	shared := 0
	for name := range near {
		if far[name] != nil || strings.ContainsRune(name, '~') { // Samba shows such a name for one that Windows cannot spell.
			shared++
		}
	}
	return 2*shared >= len(near)
}

// mostProbed bounds the folders that are tried, since a whole tree may be immutable or at its quota.
const mostProbed = 64

// probeDownwards goes on to the subfolders that both have, since the user may be allowed to write only in those.
func (j *Job) probeDownwards(ctx context.Context, from, to *node) (same bool, err error) {
	pairs := [][2]*node{{from, to}}
	for i := 0; i < len(pairs) && ctx.Err() == nil; i++ {
		from, to = pairs[i][0], pairs[i][1]
		if same, err = j.probe(ctx, to, func(name string) (bool, error) { return j.sourceHas(ctx, from, name) }); err == nil {
			break
		}
		entries, _ := j.target.list(ctx, new(*to)) // The walk reports a failure, here and below.
		for _, sub := range entries {
			if sub.IsDir() && len(pairs) < mostProbed && !j.excluded.Match(sub.name) && j.target.describe(ctx, sub) == nil {
				if original, _ := findFolder(ctx, j.bare.source, from, sub.name); original != nil && original.device == from.device && sub.device == to.device {
					pairs = append(pairs, [2]*node{original, sub})
				}
			}
		}
	}
	return same, err
}

func (j *Job) sourceHas(ctx context.Context, dir *node, name string) (bool, error) {
	found, err := j.bare.source.lookup(ctx, dir, name)
	return found != nil, err
}

// probe makes a name in a folder of the target, for as long as seek looks for it in the source.
func (j *Job) probe(ctx context.Context, to *node, seek func(name string) (bool, error)) (same bool, err error) {
	f := &folder{to: to}
	defer regardless(ctx, func(ctx context.Context) { j.undoProbe(ctx, f) })
	for range mostTries {
		var made *node
		regardless(ctx, func(ctx context.Context) {
			err = j.unlocking(ctx, f, func() (err error) {
				made, err = j.target.makeEmpty(ctx, place{dir: to, name: newPartials(j.Share).next()})
				return err
			})
		})
		if err != nil {
			return false, err
		}
		j.gateways.probed.Store(to.id(), nil)
		f.changed.Store(true)
		found, unknown := seek(made.name)
		regardless(ctx, func(ctx context.Context) {
			if err = j.unlocking(ctx, f, func() error { return j.target.remove(ctx, made) }); err != nil && !isGone(err) {
				j.fail(ctx, made, fmt.Errorf("it cannot be deleted: %w", err))
			}
		})
		if found || !isGone(err) { // Otherwise another share has swept it away too early.
			return found, unknown
		}
	}
	return false, err
}

// regardless runs a step of a probe, since a job that is ended must still take the name away.
func regardless(ctx context.Context, step func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	step(ctx)
}

// undoProbe passes over a failure. If the folder is a copy, the walk gives it its attributes again.
func (j *Job) undoProbe(ctx context.Context, f *folder) {
	if have, err := describeAgain(ctx, j.target, f.to); err == nil && (f.changed.Load() || f.disturbed.Load()) {
		want := *have
		if want.Mtime = f.to.Mtime; f.disturbed.Load() {
			want.SetPermissions(f.to.Mode)
		}
		_ = j.target.restate(ctx, have, &want)
	}
}

// wasProbed reports whether a folder of the target may have lost its time to a probe, as it can if two shares probe at once.
func (j *Job) wasProbed(to *node) bool {
	_, probed := j.gateways.probed.Load(to.id())
	return probed
}

func (c *cluster) makeEmpty(ctx context.Context, at place) (*node, error) {
	return c.create(ctx, at, fsop.Create{Mode: syscall.S_IFREG | 0o600}, nil)
}

func (l *local) makeEmpty(ctx context.Context, at place) (*node, error) {
	err := l.in(at.dir, func(dir int) error { return writeFile(ctx, dir, at.name, nil) })
	if errors.Is(err, syscall.EEXIST) { // The name is random, so an interrupted try has made it.
		err = nil
	}
	return &node{parent: at.dir, name: at.name}, err
}
