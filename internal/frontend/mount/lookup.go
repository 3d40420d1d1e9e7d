package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// replyToLookup is where tests hold a reply back.
var replyToLookup = (*request).ReplyCached

func (fs *nameOps) lookup(r *request, dir *node) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _ := fusedev.CutName(rest)
	if len(name) > fsop.MaxName {
		return unix.ENAMETOOLONG
	}
	at, trail := place{dir, name}, fs.trailOf(r.Thread())
	trail.takeMove()
	defer trail.told()
	immutableAt := ident.Pos(dir.immutableAt.Load())
	found, err := fs.client.Lookup(r.Context(), dir.ino, name)
	if err != nil {
		return err
	}
	fs.holdForMove(r, at, found.Ino)
	fs.noteFound(at, found.Ino)
	slot := at.slot()
	trail.absent.note(r, slot, found.Ino != 0)
	if err := trail.listing.complete(r, fs.client, slot, &found); err != nil {
		return err
	}
	barred, err := fs.barsLookup(r, trail, dir, &found)
	if err != nil {
		return err
	}
	finalIn := fs.immutables.folderOfFinalName(dir, immutableAt, &found)
	if found.Ino == 0 {
		fs.saw(trail, at, 0, false)
		if finalIn != nil {
			fs.immutables.replyAbsent(r, finalIn)
		} else {
			r.ReplySmall(fusedev.Bytes(&fuse.EntryOut{}))
		}
		return nil
	}
	inode, lease, err := fs.inodeOf(r.Context(), &found)
	if err != nil {
		return err
	}
	fs.noteRoute(r, trail, at, &inode)
	dir.noteFoundOwner(inode.UID)
	held, err := fs.mayBeHeld(r, trail, &found, at)
	if err != nil {
		return err
	}
	if inode.IsDir() {
		if err := fs.awaitLapsedNames(r.Context(), found.Ino); err != nil {
			return err
		}
	}
	var child *node
	if held == perhapsHeld && inode.IsDir() {
		child = fs.referenceTwin(&inode.Attr, at)
	}
	if held != notHeld && child == nil || held == notHeld && inode.IsDir() && fs.isOnlyInTheWay(r, found.Ino, at) {
		id := standInFor(found.Ino, trail.before(at))
		fs.saw(trail, at, id, barred)
		out := fs.identity.Generation.entry(id, &inode.Attr)
		replyToLookup(r, fusedev.Bytes(&out), func(clock.Instant) bool { return false })
		return nil
	}
	isFirst := fs.nodesOf(found.Ino) == nil && RuleUntimedFirst.Kept()
	var inPlace bool
	if child == nil {
		child, inPlace = fs.reference(r.Thread(), &inode.Attr, at)
	}
	if child.isDir && inode.Parent != dir.ino { // it has moved since the name was read
		inPlace = false
		fs.mayHaveMoved(child)
	}
	mustAsk := barred || checkAccessCall(fs.client, r, &inode.Attr) != nil
	if !inPlace || mustAsk {
		lease = fsclient.Lease{}
	}
	lease = fs.showInLookup(child, &inode, lease)
	// This look-up may be in the way of a walk to the directory. Without a timeout, a GETATTR follows before any check.
	if settled, err := fs.pushAccess(r.Context(), child, &inode.Attr, fs.reachFor(r, fs.reachByID)); err != nil {
		fs.Forget(child.id, 1)
		return err
	} else if !settled || isFirst {
		lease = fsclient.Lease{}
	}
	if child.isDir {
		fs.noteRecent(child)
	}
	if mustAsk {
		fs.dropAttr(child) // so that the caller's next step asks
		fs.immutables.askAgain(child)
	}
	timed := inPlace && !fs.servesSamba.Load()
	if timed && !mustAsk && finalIn != nil && fs.immutables.keepsNameOf(&inode.Attr) {
		fs.saw(trail, at, child.id, false)
		fs.immutables.replyEntry(r, fs.identity.Generation.entry(child.id, &inode.Attr), fs.immutables.attrTimeout(child, &inode.Attr))
		return nil
	}
	var nameLeases []fsclient.Lease
	if timed && !barred {
		nameLeases = fs.leasesIfBusy(trail, child, at)
	}
	fs.saw(trail, at, child.id, barred)
	out := fs.identity.Generation.entry(child.id, &inode.Attr)
	above, nameLease := fs.leasesAbove(child), found.Lease
	replyToLookup(r, fusedev.Bytes(&out), func(deadline clock.Instant) bool {
		out.SetAttrTimeout(fs.grantAttr(child, lease, above, deadline))
		if out.SetEntryTimeout(0); nameLeases != nil {
			out.SetEntryTimeout(fs.grantName(trail, child, at, nameLease, nameLeases, deadline))
		}
		return out.AttrTimeout() > 0 || out.EntryTimeout() > 0
	})
	if nameLeases != nil {
		trail.noteWritten(child)
	}
	return nil
}

// inodeOf returns attributes for a LOOKUP reply. Unleased ones get no timeout there, so stat will not see them.
func (fs *nameOps) inodeOf(ctx context.Context, found *fsclient.Found) (fsop.Inode, fsclient.Lease, error) {
	if found.Inode != nil {
		return *found.Inode, found.InodeLease, nil
	}
	for _, n := range fs.nodesOf(found.Ino) {
		if attr, hot := fs.hotDir(n); hot {
			attr, err := fs.withFreshAccess(ctx, attr)
			return fsop.Inode{Attr: attr}, fsclient.Lease{}, err
		}
	}
	return fs.client.StatToWalk(ctx, found.Ino)
}
