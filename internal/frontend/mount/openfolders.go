package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel checks an fchmod against the owners that it has, without asking. So while a directory is open the mount holds a
// lease that is revoked once a chown shows, and gives the kernel the new owners before that chown returns.

const folderRecords ledger.Kind[folderRecord] = 24

// folderRecord stands for one open of a directory.
type folderRecord struct {
	Handle uint64
	Dir    fusedev.NodeID
}

// openFolder is a directory's part.
type openFolder struct {
	opens    map[uint64]*ledger.Record[folderRecord] // guarded by names.mu
	hasOpens atomic.Bool

	// These are guarded by node.mu.
	ownersLease   fsclient.Lease
	leasingOwners bool // in the background
}

// opendir must be answered, or the kernel would cache listings, and it keeps one that arrives after its invalidation.
func (ops *nameOps) opendir(r *request, dir *node) error {
	if isOwn(r) { // it must not wait for the cluster
		r.Reply(fusedev.Bytes(&fuse.OpenOut{}))
		return nil
	}
	if isDFAtRoot(r) { // which goes on without
		return unix.EAGAIN
	}
	if err := ops.checkSquashed(r, dir, unix.R_OK); err != nil {
		if in, _ := fusedev.Parse[fuse.OpenIn](r); errors.Is(err, unix.EACCES) && r.Uid == 0 && in.Flags&onlyToRestart != 0 {
			r.Reply(fusedev.Bytes(&fuse.OpenOut{Fh: restartHandle}))
			return nil
		}
		return err
	}
	out := fuse.OpenOut{OpenFlags: unchangingFolder}
	if level.ShortOffsets.Open(ops.client.Level()) && r.Thread().IsNarrow() { // The listing that the kernel keeps has others' offsets.
		out = fuse.OpenOut{Fh: shortHandle, OpenFlags: fuse.FOPEN_KEEP_CACHE}
	}
	if ops.immutables.final(new(dir.lastAttr()), fsop.FixedAttrs) { // so its owners and its ".." stay too
		r.Reply(fusedev.Bytes(&out))
		return nil
	}
	ops.mu.Lock()
	if dir.opens[r.Unique] == nil { // or else it is replayed
		ops.addOpen(dir, r.Unique, folderRecords.Add(ops.state.ledger, folderRecord{r.Unique, dir.id}))
	}
	ops.mu.Unlock()
	if !ops.timesOpenFolders() {
		_ = ops.conn.DropAttr(dir.id) // The caller holds it, so the kernel has it.
	}
	if err := ops.coverOwners(r.Context(), dir); err != nil {
		ops.removeOpen(dir, r.Unique)
		return err
	}
	r.Reply(fusedev.Bytes(&fuse.OpenOut{Fh: r.Unique | out.Fh}))
	return nil
}

func (ops *nameOps) releasedir(r *request, dir *node) error {
	in, _ := fusedev.Parse[fuse.ReleaseIn](r)
	ops.removeOpen(dir, in.Fh&^shortHandle)
	return acknowledge(r, nil)
}

// addOpen needs names.mu.
func (attrs *attributes) addOpen(dir *node, handle uint64, record *ledger.Record[folderRecord]) {
	if dir.opens == nil {
		dir.opens = map[uint64]*ledger.Record[folderRecord]{}
	}
	dir.opens[handle], attrs.openFolders[dir] = record, struct{}{}
	dir.hasOpens.Store(true)
}

func (attrs *attributes) removeOpen(dir *node, handle uint64) {
	attrs.mu.Lock()
	defer attrs.mu.Unlock()
	if record := dir.opens[handle]; record != nil {
		record.Delete()
	}
	if delete(dir.opens, handle); len(dir.opens) == 0 {
		dir.opens = nil
		dir.hasOpens.Store(false)
		delete(attrs.openFolders, dir)
	}
}

// restoreOpenFolders needs names.mu.
func (attrs *attributes) restoreOpenFolders() {
	for record, r := range folderRecords.All(attrs.state.ledger) {
		if dir := attrs.nodes[r.Dir]; dir != nil {
			attrs.addOpen(dir, r.Handle, record)
		} else {
			record.Delete()
		}
	}
}

// coverOwners asks for the lease on a directory's owners if it has none, and gives them to the kernel.
func (attrs *attributes) coverOwners(ctx context.Context, dir *node) error {
	dir.mu.Lock()
	leased := dir.ownersLease.Until() > leaseClock.Now()
	dir.mu.Unlock()
	if !leased {
		attr, lease, err := attrs.client.LeaseOwners(ctx, dir.ino)
		if err != nil {
			return err
		}
		dir.mu.Lock()
		dir.noteAttr(&attr)
		dir.ownersLease = lease
		dir.mu.Unlock()
	}
	brief, cancel := context.WithTimeout(ctx, followWait) // a rename of it may hold the push up, and be waiting for this mount
	defer cancel()
	attrs.pushOwners(brief, dir)
	return nil
}

// revokeOwners takes another lease if the directory is open. If that fails, the sweep tries again.
func (attrs *attributes) revokeOwners(dir *node) {
	attrs.mu.RLock()
	open := len(dir.opens) > 0
	attrs.mu.RUnlock()
	if open {
		ctx, cancel := context.WithTimeout(attrs.ctx, clock.LeaseTerm)
		defer cancel()
		_ = attrs.coverOwners(ctx, dir)
	}
}

// tellTwins follows this mount's own change of a directory's attributes. That revokes no lease here, and its reply is for one node.
func (attrs *attributes) tellTwins(dir *node, attr *fsop.Attr) {
	for _, twin := range attrs.nodesOf(dir.ino) {
		if twin != dir {
			twin.mu.Lock()
			twin.noteAttr(attr)
			twin.mu.Unlock()
			attrs.revokeOwners(twin)
		}
	}
}

// keepOwnersLeased is the sweep's.
func (attrs *attributes) keepOwnersLeased() {
	attrs.mu.RLock()
	open := slices.Collect(maps.Keys(attrs.openFolders))
	attrs.mu.RUnlock()
	for _, dir := range open {
		dir.mu.Lock()
		tenure := dir.ownersLease.Standing()
		lapsed := tenure.Until() <= leaseClock.Now()
		begins := lapsed && !dir.leasingOwners
		dir.leasingOwners = dir.leasingOwners || begins
		if dir.mu.Unlock(); !lapsed {
			tenure.Keep()
		} else if begins {
			attrs.background.Go(func() {
				err := attrs.coverOwners(attrs.ctx, dir)
				dir.mu.Lock()
				defer dir.mu.Unlock()
				dir.leasingOwners = errors.Is(err, unix.ESTALE) // it is gone for good
			})
		}
	}
}
