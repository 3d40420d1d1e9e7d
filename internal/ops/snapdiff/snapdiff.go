// Package snapdiff lists the paths that differ between two snapshots.
//
// Each shard's change index gives the inodes that differ. The entries of the folders among them are compared, and paths
// are found by climbing, so the work grows with what has changed and not with the tree.
package snapdiff

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	callsAtOnce = 256
	// inosAtOnce bounds those whose names one request seeks.
	inosAtOnce = 1 << 14
)

// Kind says what has happened to a path.
type Kind string

// A path is Modified if its bytes, its permissions or its extended attributes differ, or if another file has taken it.
const (
	Added    Kind = "added"
	Removed  Kind = "removed"
	Modified Kind = "modified"
)

// Change is one path that differs.
type Change struct {
	Kind Kind
	Path string
}

// Options names the cluster and the two snapshots.
type Options struct {
	Client   *wire.Client
	Router   *route.Router
	Old, New ident.Epoch
}

// folder is one in one of the snapshots.
type folder struct {
	snapshot ident.Epoch
	ino      ident.Ino
}

type differ struct {
	Options
	parents, subfolders, entries sync.Map // All are for once.

	mu      sync.Mutex
	changes map[string]Kind
	// swapped has the paths that a folder has left or taken. If something else has done the opposite, both are listed.
	swapped map[string]bool
}

// Diff returns the changes in order of path. All that is in a new or a deleted folder is listed too. A folder that has
// only moved is Removed in one place and Added in another. What has changed in it is listed under one of the two.
// A path that both snapshots have is never only Removed, or only Added.
func Diff(ctx context.Context, o Options) ([]Change, error) {
	if err := o.Router.Ready(ctx); err != nil {
		return nil, err
	}
	d := &differ{Options: o, changes: map[string]Kind{}, swapped: map[string]bool{}}
	found, err := d.askAll(ctx, audit.DiffInodes, d.toEveryShard(audit.DiffRequest{Old: o.Old, New: o.New}))
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found.Inodes, func(a, b audit.ChangedInode) int { return cmp.Compare(a.Ino, b.Ino) })
	inodes := slices.CompactFunc(found.Inodes, func(a, b audit.ChangedInode) bool { return a.Ino == b.Ino })
	if err := d.compareEntries(ctx, inodes); err != nil {
		return nil, err
	}
	if err := d.matchBelowSwapped(ctx); err != nil {
		return nil, err
	}
	if err := d.placeModified(ctx, inodes); err != nil {
		return nil, err
	}
	changes := make([]Change, 0, len(d.changes))
	for _, path := range slices.Sorted(maps.Keys(d.changes)) {
		if kind := d.changes[path]; kind == Modified && d.swapped[path] {
			changes = append(changes, Change{Removed, path}, Change{Added, path})
		} else {
			changes = append(changes, Change{kind, cmp.Or(path, "/")})
		}
	}
	return changes, nil
}

func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}

func (d *differ) toEveryShard(req audit.DiffRequest) (all []audit.DiffRequest) {
	for req.Shard = range ident.Shard(d.Router.Table().Shards()) {
		all = append(all, req)
	}
	return all
}

// askAll returns all pages of all the replies as one.
func (d *differ) askAll(ctx context.Context, method wire.Method[audit.DiffRequest, audit.DiffReply], requests []audit.DiffRequest) (all audit.DiffReply, _ error) {
	var mu sync.Mutex
	err := each(ctx, requests, func(ctx context.Context, req audit.DiffRequest) error {
		for more := true; more; more = req.Cursor != "" {
			page, err := route.Call(ctx, d.Router, d.Client, method, req.Shard, &req)
			if err != nil {
				return err
			}
			mu.Lock()
			all.Inodes, all.Names, req.Cursor = append(all.Inodes, page.Inodes...), append(all.Names, page.Names...), page.Cursor
			mu.Unlock()
		}
		return nil
	})
	return all, err
}

// note records a change. A path that has been both removed and added is modified, and one that is new is no more than that.
func (d *differ) note(path string, kind Kind) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.changes[path]; !known {
		d.changes[path] = kind
	} else if kind != Modified {
		d.changes[path] = Modified
	}
}

// oneSided is a path that only one of the snapshots has, or that stands for another inode in the other.
type oneSided struct {
	kind  Kind
	path  string
	entry fsop.Entry
}

// snapshots returns the one that has the entry, and the other.
func (d *differ) snapshots(kind Kind) (has, other ident.Epoch) {
	if kind == Removed {
		return d.Old, d.New
	}
	return d.New, d.Old
}

// compareEntries notes the names that differ in the changed folders, and all that is below them.
func (d *differ) compareEntries(ctx context.Context, inodes []audit.ChangedInode) error {
	var requests []audit.DiffRequest
	for _, inode := range inodes {
		if inode.Entries {
			requests = append(requests, audit.DiffRequest{Shard: inode.Ino.Shard(), Old: d.Old, New: d.New, Dir: inode.Ino})
		}
	}
	found, err := d.askAll(ctx, audit.DiffNames, requests)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var folders []oneSided
	add := func(s oneSided) {
		if d.note(s.path, s.kind); s.entry.Type == syscall.S_IFDIR {
			mu.Lock()
			defer mu.Unlock()
			folders, d.swapped[s.path] = append(folders, s), true
		}
	}
	err = each(ctx, found.Names, func(ctx context.Context, n audit.ChangedName) error {
		for kind, entry := range map[Kind]fsop.Entry{Removed: n.Was, Added: n.Name.Entry} {
			if entry.Ino == 0 {
				continue
			}
			snapshot, _ := d.snapshots(kind)
			dir, err := d.pathOf(ctx, folder{snapshot, n.Name.Dir})
			if err != nil {
				return err
			}
			add(oneSided{kind, dir + "/" + n.Name.Name, entry})
		}
		return nil
	})
	for err == nil && len(folders) > 0 {
		level := folders
		folders = nil
		err = each(ctx, level, func(ctx context.Context, s oneSided) error { return d.listUnlessMoved(ctx, s, add) })
	}
	return err
}

func (d *differ) past(ctx context.Context, method wire.Method[fsop.PastRequest, fsop.PastReply], f folder, after fsop.Cookie) (*fsop.PastReply, error) {
	return route.Call(ctx, d.Router, d.Client, method, f.ino.Shard(), &fsop.PastRequest{Snapshot: f.snapshot, Ino: f.ino, After: after})
}

func (d *differ) listUnlessMoved(ctx context.Context, dir oneSided, add func(oneSided)) error {
	has, other := d.snapshots(dir.kind)
	if _, err := d.past(ctx, fsop.PastStat, folder{other, dir.entry.Ino}, 0); !errors.Is(err, syscall.ESTALE) {
		return err
	}
	for after, more := fsop.Cookie(0), true; more; more = after != 0 {
		page, err := d.past(ctx, fsop.PastList, folder{has, dir.entry.Ino}, after)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			add(oneSided{dir.kind, dir.path + "/" + e.Name, e.Entry})
		}
		after = page.Next
	}
	return nil
}
