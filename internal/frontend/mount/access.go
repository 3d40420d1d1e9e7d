package mount

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleSettleAccess is what makes an open on one mount obey another's chmod while the inode is busy.
var RuleSettleAccess = rule.Declare("the kernel has an inode's new mode and owners before a reply shows them")

const (
	// longestAccessPause is the longest pause between two tries to make the kernel take a mode and owners.
	longestAccessPause = 10 * time.Millisecond
	// ownersLookEvery is how often a revocation that waits for new owners looks whether the kernel is refusing them.
	ownersLookEvery = 100 * time.Millisecond
	// accessLockHold is how long the mount keeps the inode's lock for a push of the mode and owners to pass.
	accessLockHold = 100 * time.Millisecond
)

// The kernel checks permissions against its own copy of the mode and the owners, and may discard any reply that would
// renew that. So no reply shows others than those that the kernel has been seen to have.

type access struct {
	mode, uid, gid uint32
	acl            fsop.ACL
}

func accessOf(a *fsop.Attr) access { return access{a.Mode, a.UID, a.GID, a.ACL} }

type accessCache struct {
	confirmed    access
	hadACL       bool        // the kernel may have been given a mode that shows a mask
	mayLackLinks bool        // the kernel has counted a link off, and may be left with none
	accessPush   *accessPush // or nil
	owners       ownerSet    // since the last SETATTR
	foundOwners  ownerSet    // of what look-ups have found in a directory since its last change here
}

// accessPush is a call of the mount's own whose GETATTR is to set the mode and the owners.
type accessPush struct {
	thread, own int
	access      access
	links       uint32
	overtaken   bool // another reply may give the kernel a different mode or owner afterwards
	wantsLock   bool // it has asked for the inode's, since the kernel takes no reply while a call changes the size
}

// mayTake comes before a reply whose attributes the kernel may take. It needs n.mu.
func (n *node) mayTake(attr *fsop.Attr) {
	if given := accessOf(attr); given != n.confirmed {
		n.confirmed = access{}
		if p := n.accessPush; p != nil && given != p.access {
			p.overtaken = true
		}
	}
}

// settleAccess returns once the kernel has had the access of attr, which is current, or a later one.
func (attrs *attributes) settleAccess(r *request, n *node, attr *fsop.Attr) error {
	_, err := attrs.pushAccess(r.Context(), n, attr, attrs.reachFor(r, attrs.reach))
	return err
}

// reacher opens a node with O_PATH.
type reacher func(*node) (int, error)

// reachFor returns nil for a request of the mount's own walk, which a push may be waiting for.
func (attrs *attributes) reachFor(r *request, reach reacher) reacher {
	if attrs.isMover(r) {
		return nil
	}
	return reach
}

// pushAccess is settleAccess that reports false if the node cannot be reached, as when the kernel does not have it.
func (attrs *attributes) pushAccess(ctx context.Context, n *node, attr *fsop.Attr, reach reacher) (settled bool, _ error) {
	if err := attrs.acls.refuseUnchecked(attr); err != nil {
		return false, err
	}
	want := accessOf(attr)
	n.mu.Lock()
	defer n.mu.Unlock()
	isSettled := func() bool { return n.confirmed == want && (!n.mayLackLinks || attr.Nlink == 0) }
	for !isSettled() && n.accessPush != nil && reach != nil {
		if err := n.await(ctx); err != nil {
			return false, err
		}
	}
	if isSettled() || !RuleSettleAccess.Kept() {
		return true, nil
	}
	attrs.acls.forget(n)
	if n.confirmed = (access{}); reach == nil {
		return false, nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	p := &accessPush{thread: unix.Gettid(), own: -1, access: want}
	n.accessPush = p
	defer func() { n.accessPush = nil; n.wake() }()
	n.mu.Unlock()
	own, err := reach(n)
	if n.mu.Lock(); err != nil {
		return false, nil //nolint:nilerr // the kernel takes the reply as it comes
	}
	defer func() { _ = unix.Close(own) }()
	p.own = own
	backoff := retry.Backoff{First: pollEvery / 4, Longest: longestAccessPause, Eager: true}
	for ctx.Err() == nil {
		pause := backoff.Next()
		if pause > 0 && !n.isDir && !p.wantsLock {
			p.wantsLock = true
			attrs.background.Go(func() { attrs.awaitInodeLock(n) })
		}
		n.mu.Unlock()
		time.Sleep(pause)
		now := *attr
		if n.isDir {
			now, err = attrs.withFreshAccess(ctx, now)
		} else if last := n.lastAttr(); last.Version > now.Version {
			now = last
		}
		if n.mu.Lock(); err != nil {
			return false, err
		}
		p.access, p.links, n.hadACL = accessOf(&now), now.Nlink, n.hadACL || now.ACL != ""
		n.owners.add(now.UID)
		n.mu.Unlock()
		_, _ = attrs.sizeOf(own, unix.AT_STATX_FORCE_SYNC)
		var stat unix.Statx_t
		err = unix.Statx(own, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat)
		if n.mu.Lock(); err != nil {
			return false, err
		}
		if uint32(stat.Mode) == attrs.conn.KernelsMode(now.Mode) && thread.ShowsUID(stat.Uid, now.UID) && thread.ShowsGID(stat.Gid, now.GID) &&
			(stat.Nlink > 0 || now.Nlink == 0 || n.unlinking.Load() > 0) {
			if n.mayLackLinks = false; !p.overtaken {
				n.confirmed = p.access
			}
			return true, nil
		}
	}
	return false, unix.EINTR
}

// pushOwners gives the kernel an open file's new owners, for a revocation: it checks an fchmod against those that it has.
// This gives way to a call that changes the size, during which the kernel takes no reply, and which may be waiting for the
// revocation. An fchmod waits behind that call.
func (attrs *attributes) pushOwners(ctx context.Context, n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	attr, pushed := n.inode.Attr, false
	if attr.UID == n.confirmed.uid && attr.GID == n.confirmed.gid {
		return
	}
	attrs.background.Go(func() {
		_, _ = attrs.pushAccess(attrs.ctx, n, &attr, attrs.reach) // the next request about it tries again
		n.mu.Lock()
		defer n.mu.Unlock()
		pushed = true
		n.wake()
	})
	isRefused := func() bool { return n.accessPush != nil && n.accessPush.wantsLock }
	for !n.awaitFor(ctx, ownersLookEvery, func() bool { return pushed }) && !isRefused() && ctx.Err() == nil {
		continue
	}
}

// holdForPush runs while the mount's own thread has the inode's lock, and keeps that for a while if a push needs it.
func (attrs *attributes) holdForPush(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.accessPush; p != nil && p.wantsLock {
		n.awaitFor(attrs.ctx, accessLockHold, func() bool { return n.accessPush != p })
		p.wantsLock = false
	}
}

// reach falls back on a directory's path. That walk may need a lock which the waiting caller has, so the wait is bounded.
func (attrs *attributes) reach(n *node) (int, error) {
	own, err := attrs.reachByID(n)
	if !n.isDir || !errors.Is(err, unix.EPERM) {
		return own, err
	}
	path, err := attrs.pathOf(n)
	if err != nil {
		return 0, err
	}
	byPath, abandon := openAside(func() (int, error) {
		own, err := attrs.walkTo(n, path)
		if err == nil && attrs.kernelID(own) != n.id {
			_ = unix.Close(own)
			err = unix.ESTALE
		}
		return own, err
	})
	defer abandon()
	select {
	case own := <-byPath:
		if own.err == nil {
			return own.fd, nil
		}
	case <-time.After(followWait):
	}
	return 0, unix.ESTALE
}

// answerPush gives back the size and the links that the kernel has now. If they change, it discards the reply.
func (attrs *attributes) answerPush(r *request, n *node) bool {
	n.mu.Lock()
	p, attr := n.accessPush, n.inode.Attr
	if p == nil || p.thread != int(r.Pid) || p.own < 0 {
		n.mu.Unlock()
		return false
	}
	attr.Mode, attr.UID, attr.GID, attr.Nlink = p.access.mode, p.access.uid, p.access.gid, p.links
	n.mu.Unlock()
	var stat unix.Statx_t
	if unix.Statx(p.own, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE|unix.STATX_NLINK, &stat) != nil {
		r.Fail(unix.EIO) // the push meets the same error
		return true
	}
	if attr.Size = stat.Size; stat.Nlink > 0 || n.unlinking.Load() > 0 {
		attr.Nlink = stat.Nlink
	}
	attrs.replyAttrs(r, n, &attr, pushed)
	return true
}

// refreshOwners gives the kernel a directory's new owners unasked, since it checks an fchmod against those that it has.
func (attrs *attributes) refreshOwners(n *node) {
	attr, err := attrs.withFreshAccess(attrs.ctx, n.lastAttr())
	n.mu.Lock()
	changed := err == nil && (attr.UID != n.confirmed.uid || attr.GID != n.confirmed.gid)
	n.mu.Unlock()
	if changed && attrs.node(n.id) == n {
		_, _ = attrs.pushAccess(attrs.ctx, n, &attr, attrs.reach) // the next request about it tries again
	}
}
