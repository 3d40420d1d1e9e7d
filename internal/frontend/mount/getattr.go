package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (ops *nameOps) getattr(r *request, n *node) error {
	seeks := false
	if in, _ := fusedev.Parse[fuse.GetAttrIn](r); in.Flags()&fuse.FUSE_GETATTR_FH != 0 && ops.sharing != sharesCached {
		if h := ops.handle(in.Fh()); h != nil && !h.runs() {
			n.lockPassed(r) // a seek from the end
			seeks = true
		}
	}
	ops.confirmMove(r.Thread(), n)
	if n.takeCreator(r.Thread()) {
		// This is still the open that made the file, checking permissions. A lease would only delay the first write.
		ops.replyAttrs(r, n, new(n.lastAttr()), current)
		return nil
	}
	if n.isDir && !ops.horizon.leasesStand() { // for the replies that do not come to awaitParent
		if err := ops.awaitLapsedNames(r.Context(), n.ino); err != nil {
			return err
		}
	}
	if answerCutOffUtility(ops, r, n) {
		return nil
	}
	if n.isDir {
		if err := ops.checkSquashedStep(r, n); err != nil {
			return err
		}
		ops.moves.expectOnEntry(r, n)
	}
	if attr, hot := ops.hotDir(n); hot {
		call, err := r.Thread().WaitingCall()
		if err == nil {
			lookAhead(ops, r, n, call)
		}
		if err == nil && onlyWalks(r, call) {
			if attr, err = ops.withFreshAccess(r.Context(), attr); err != nil {
				return err
			} else if _, err = ops.prepareToShow(r, n, &attr, edition{}); err != nil {
				return err
			}
			ops.replyAttrs(r, n, &attr, current)
			return nil
		}
	}
	inode, lease, err := ops.statFor(r, n, seeks)
	if err != nil {
		return err
	}
	if right, err := ops.prepareToShow(r, n, &inode.Attr, editionOf(&inode.Attr, lease)); err != nil {
		return err
	} else if !right {
		lease = fsclient.Lease{}
	}
	if needsLink(r, &inode.Attr) {
		inode.Nlink = 1
		ops.replyAttrs(r, n, &inode.Attr, current)
		return nil
	}
	if timeout := ops.immutables.attrTimeout(n, &inode.Attr); timeout > 0 {
		out := ops.attrOut(n, &inode.Attr, current)
		out.SetTimeout(timeout)
		r.Reply(fusedev.Bytes(&out))
		return nil
	}
	shown := leasedAttr{inode.Attr, lease, ops.leasesAbove(n)}
	if n.isDir && ops.voucher.isOn() && lease.Until() != 0 && !ops.isMover(r) && n.isAskedAgain() {
		ops.vouchFor(r, n, shown)
	}
	ops.replyAttr(r, n, shown, false)
	return nil
}

// prepareToShow comes before a GETATTR is answered with attributes. It judges a call of access by them, has the kernel take their
// mode and owners, waits at the gate, and then does what awaitParent does.
func (ops *nameOps) prepareToShow(r *request, n *node, attr *fsop.Attr, now edition) (right bool, _ error) {
	if err := checkAccessCall(ops.client, r, attr); err != nil {
		return false, err
	}
	if err := ops.settleAccess(r, n, attr); err != nil {
		return false, err
	}
	if err := ops.awaitGate(r, n, now); err != nil {
		return false, err
	}
	if err := ops.awaitVacancies(r, n); err != nil {
		return false, err
	}
	return ops.awaitParent(r, n, attr)
}

// stat returns the inode, once the kernel has its size. The kernel discards a reply if anything has happened to the
// inode since the request, and a seek from the end then uses the size that it has. On Linux 7.3 stat shows no
// more than that, while this mount resizes the file.
func (ops *nameOps) stat(ctx context.Context, n *node) (fsop.Inode, fsclient.Lease, error) {
	if err := n.awaitSaved(ctx); err != nil {
		return fsop.Inode{}, fsclient.Lease{}, err
	}
	if n.isOpen() {
		if err := ops.sizes.cover(ctx, n); err != nil {
			return fsop.Inode{}, fsclient.Lease{}, err
		}
	}
	inode, lease, err := ops.client.Stat(ctx, n.ino)
	if err != nil {
		return inode, lease, err
	}
	if inode.IsDir() {
		n.noteLease(lease)
	}
	n.show(&inode, lease)
	ops.pages.dropIfLate(n)
	beforeSettling(inode.Size)
	err = ops.sizes.settle(ctx, n)
	if lease = ops.keepSize(n, &inode.Attr, lease); err == nil && mayHideStores(&inode.Attr) {
		err = ops.countStores(ctx, n, &inode.Attr)
	}
	return inode, lease, err
}

// beforeSettling lets a test make a stat late.
var beforeSettling = func(uint64) {}

// statFor is stat for a GETATTR. It starts again if the kernel has refused a size that the caller will use.
func (ops *nameOps) statFor(r *request, n *node, seeks bool) (fsop.Inode, fsclient.Lease, error) {
	if walksUncached(ops.client, r, n) {
		inode, lease, err := ops.client.StatToWalk(r.Context(), n.ino)
		if err == nil {
			n.noteLease(lease)
			n.show(&inode, lease)
		}
		return inode, lease, err
	}
	if seeks {
		if inode, known := n.inodeForSeek(); known {
			return inode, fsclient.Lease{}, nil
		}
	}
	for {
		refusals := n.refusalsSoFar()
		inode, lease, err := ops.stat(r.Context(), n)
		// A seek holds the inode's lock, so no truncation here can go on refusing.
		if err != nil {
			return inode, lease, err
		} else if seeks && n.refusalsSoFar() != refusals {
			continue
		}
		newest, err := ops.sizes.awaitGrowth(r, n)
		if newest.Version > inode.Version && newest.Size < inode.Size { // the kernel's may lie between the two
			inode.Attr, lease = newest, fsclient.Lease{}
		}
		return inode, lease, err
	}
}

// walksUncached reports whether a directory's attributes take a message, and the caller is known to need only its access.
func walksUncached(client *fsclient.Client, r *request, n *node) bool {
	if !n.isDir {
		return false
	} else if _, lease := client.CachedAttr(n.ino); lease.Until() != 0 {
		return false
	}
	call, err := r.Thread().WaitingCall()
	return err == nil && onlyWalks(r, call)
}

// onlyWalks reports whether a GETATTR is known to serve nothing but a check of permissions. A stat sends the same request for
// each folder on its way as for the inode that it is about, and only its kernel stack tells them apart.
func onlyWalks(r *request, call thread.Call) bool {
	return call.OnlyWalks() || stageOf(r) == thread.Walking
}

func (ops *nameOps) readlink(r *request, n *node) error {
	target, err := ops.client.Readlink(r.Context(), n.ino)
	if err == nil {
		r.Reply([]byte(target))
	}
	return err
}
