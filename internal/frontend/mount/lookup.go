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

// aroundKeeping is the same for an absent name, before and after that is recorded.
var aroundKeeping = func(_ *request, keep func() bool) bool { return keep() }

func (ops *nameOps) lookup(r *request, dir *node) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _ := fusedev.CutName(rest)
	if len(name) > fsop.MaxName {
		return unix.ENAMETOOLONG
	}
	dir.gate.hold()
	defer dir.gate.release()
	at, trail := place{dir, name}, ops.trailOf(r.Thread())
	trail.takeMove()
	defer trail.told()
	if len(name)+1 != len(rest) && RuleOwnName.Kept() {
		return ops.answerMisfit(r, trail, at, len(rest)-1)
	}
	immutableAt := ident.Pos(dir.immutableAt.Load())
	if trail.caller == 0 { // No folder's name could be kept for it, and then a vouched timeout would never be of use.
		ops.keepNoNames()
	}
	quiet, quietLease := ops.gates.quietEdition(dir)
	found, err := ops.client.Lookup(r.Context(), dir.ino, name)
	if err != nil {
		return err
	}
	if err := ops.checkSquashedLookup(r, dir, &found); err != nil {
		return err
	}
	if left := leftFrom(r, dir, func(old string) bool { return old == name }, found.Ino == 0); left != nil {
		return ops.replyLeft(r, trail, at, left)
	}
	if moved := ops.walkedToByOldName(r, at, &found); moved != nil {
		return ops.refuseOldName(moved)
	}
	ops.holdForMove(r, at, found.Ino)
	ops.noteFound(at, found.Ino)
	slot := at.slot()
	trail.absent.note(r, slot, found.Ino != 0)
	if err := trail.listing.complete(r, ops.client, slot, &found); err != nil {
		return err
	}
	finalIn := ops.immutables.folderOfFinalName(dir, immutableAt, &found)
	if found.Ino == 0 {
		ops.saw(trail, at, 0)
		if finalIn != nil {
			ops.immutables.replyAbsent(r, finalIn)
		} else if aroundKeeping(r, func() bool { return ops.gates.keep(at, quiet, quietLease) }) {
			r.ReplySmall(fusedev.Bytes(&fuse.EntryOut{EntryValid: uint64(forever.Seconds())})) // The gate makes a deadline needless.
		} else {
			r.ReplySmall(fusedev.Bytes(&fuse.EntryOut{}))
		}
		return nil
	}
	inode, lease, err := ops.inodeOf(r.Context(), &found)
	if err != nil {
		return err
	}
	ops.noteRoute(r, trail, at, &inode)
	dir.noteFoundOwner(inode.UID)
	held, err := ops.mayBeHeld(r, trail, &found, at)
	if err != nil {
		return err
	}
	if inode.IsDir() {
		if err := ops.awaitLapsedNames(r.Context(), found.Ino); err != nil {
			return err
		}
	}
	var child *node
	if held == perhapsHeld && inode.IsDir() {
		child = ops.referenceTwin(&inode.Attr, at)
	}
	if held != notHeld && child == nil || held == notHeld && inode.IsDir() && ops.isOnlyInTheWay(r, found.Ino, at) {
		id := standInFor(found.Ino, trail.before(at))
		ops.saw(trail, at, id)
		out := ops.identity.Generation.statelessEntry(id, &inode.Attr)
		replyToLookup(r, fusedev.Bytes(&out), func(clock.Instant) bool { return false })
		return nil
	}
	isFirst := ops.nodesOf(found.Ino) == nil && RuleUntimedFirst.Kept()
	var inPlace bool
	if child == nil {
		child, inPlace = ops.reference(r.Thread(), &inode.Attr, at)
	}
	if child.isDir && inode.Parent != dir.ino { // it has moved since the name was read
		inPlace = false
		ops.mayHaveMoved(child)
	}
	mustAsk := checkAccessCall(ops.client, r, &inode.Attr) != nil
	if !inPlace || mustAsk {
		lease = fsclient.Lease{}
	}
	lease = ops.showInLookup(child, &inode, lease)
	// This look-up may be in the way of a walk to the directory. Without a timeout, a GETATTR follows before any check.
	if settled, err := ops.pushAccess(r.Context(), child, &inode.Attr, ops.reachFor(r, ops.reachByID)); err != nil {
		ops.Forget(child.id, 1)
		return err
	} else if !settled || isFirst {
		lease = fsclient.Lease{}
	}
	if child.isDir {
		ops.noteRecent(child)
		ops.moves.expectOnLookup(r, child)
	}
	if mustAsk {
		trail.awaitQuestion(child)
		_ = ops.conn.DropAttr(child.id) // The caller's next step must ask. The kernel may not have the inode yet.
	}
	timed := inPlace && !ops.servesSamba.Load()
	if timed && !mustAsk && finalIn != nil && ops.immutables.keepsNameOf(&inode.Attr) {
		ops.saw(trail, at, child.id)
		ops.immutables.replyEntry(r, ops.entryOut(child, &inode.Attr, current), ops.immutables.attrTimeout(child, &inode.Attr))
		return nil
	}
	var nameLeases []fsclient.Lease
	var lasting bool
	if timed {
		nameLeases, lasting = ops.leasesIfBusy(trail, child, at)
	}
	shown, nameLease := leasedAttr{inode.Attr, lease, ops.leasesAbove(child)}, found.Lease
	if nameLeases != nil && ops.voucher.isOn() && !ops.isMover(r) {
		lasting = ops.vouchFor(r, child, shown) && lasting
	} else if lasting = false; child.isDir {
		child.noteUntimedName()
	}
	ops.saw(trail, at, child.id)
	out := ops.entryOut(child, &inode.Attr, current)
	replyToLookup(r, fusedev.Bytes(&out), func(deadline clock.Instant) bool {
		out.SetAttrTimeout(ops.grantAttr(child, shown, false, deadline))
		if out.SetEntryTimeout(0); nameLeases != nil {
			out.SetEntryTimeout(ops.grantName(trail, child, at, nameLease, nameLeases, lasting, deadline))
		}
		return out.AttrTimeout() > 0 || out.EntryTimeout() > 0
	})
	if nameLeases != nil {
		trail.noteWritten(child)
	}
	return nil
}

// inodeOf returns attributes for a LOOKUP reply. Unleased ones get no timeout there, so stat will not see them.
func (ops *nameOps) inodeOf(ctx context.Context, found *fsclient.Found) (fsop.Inode, fsclient.Lease, error) {
	if found.Inode != nil {
		return *found.Inode, found.InodeLease, nil
	}
	for _, n := range ops.nodesOf(found.Ino) {
		if attr, hot := ops.hotDir(n); hot {
			attr, err := ops.withFreshAccess(ctx, attr)
			return fsop.Inode{Attr: attr}, fsclient.Lease{}, err
		}
	}
	return ops.client.StatToWalk(ctx, found.Ino)
}
