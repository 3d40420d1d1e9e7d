package mount

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleCleanStart keeps a file's last size and pages from before it was immutable out of the reads that trust them.
var RuleCleanStart = rule.Declare("the kernel has an immutable file's size, and no older page, before it reads by itself")

// openedImmutable is set among the flags of a handle that reads the kernel's pages under no lease. No open has that flag.
const openedImmutable = 1 << 31

// immutables decides what the kernel may keep for ever of the live tree. That is what the owner will never let change, once
// the bucket has that promise, since no salvage can then take it back.
type immutables struct {
	unchanging
	sizes *sizes
}

// final reports whether an inode has some fixity for good.
func (im *immutables) final(attr *fsop.Attr, what fsop.Fixity) bool {
	return attr.Fixed&what != 0 && im.client.IsFinal(attr)
}

// folderOfFinalName returns the permissions of a folder if the kernel may keep a name that was found there, and otherwise nil.
// The folder had immutableAt before the look-up. If that has changed, only a lease shows that the name is not from before.
func (im *immutables) folderOfFinalName(dir *node, immutableAt ident.Pos, found *fsclient.Found) *fsop.Attr {
	access, _ := im.client.CachedAccess(dir.ino)
	if access.Ino == 0 && immutableAt != 0 {
		access = dir.lastAttr()
	}
	if !access.IsImmutable() || access.ImmutableAt != immutableAt && found.Lease.Until() <= leaseClock.Now() {
		return nil
	}
	needed := fsop.FixedContents
	if im.client.Facts().SquashRoot { // a chmod could close the folder to root
		needed = fsop.FixedAttrs
	}
	// A rename from before might still be waiting for its reply, and would take the name's timeout elsewhere.
	if !im.final(&access, needed) || !im.keepsNames(&access) || clock.Instant(dir.lockedUntil.Load()) == never {
		return nil
	}
	return new(access)
}

// keepsNameOf reports whether the kernel may keep an inode's name in such a folder. A repair may drop that of one which is not final itself.
func (im *immutables) keepsNameOf(attr *fsop.Attr) bool {
	return im.final(attr, fsop.FixedAttrs) && im.keepsAttr(attr)
}

// attrTimeout is forever if the kernel may keep an inode's attributes, and otherwise zero. A file with a name elsewhere can still lose that.
func (im *immutables) attrTimeout(n *node, attr *fsop.Attr) time.Duration {
	if !im.keepsNameOf(attr) || !attr.IsDir() && attr.Nlink != 1 {
		return 0
	} else if !n.gate.isOpenAt(edition{}) && RuleGateTimeout.Kept() { // It has names from before.
		return 0
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.handles > 0 { // It is open as an ordinary file, so a lapse raises its size.
		return 0
	}
	if n.questions > 0 {
		return 0
	}
	return forever
}

// prepare comes before an open, and sets the node's final if it can. A file keeps its way of reading while it is open, since
// the kernel refuses a cached open beside one with a backing file. If mustMap is set, no other way allows shared mappings.
func (im *immutables) prepare(ctx context.Context, n *node, mustMap bool) error {
	n.mu.Lock()
	attr, decided := n.inode.Attr, n.final || n.handles > 0
	if n.mu.Unlock(); decided {
		return nil
	}
	if attr.Version == 0 { // only a predecessor has seen it
		inode, lease, err := im.client.Stat(ctx, n.ino)
		if err != nil {
			return err
		}
		n.show(&inode, lease)
		attr = inode.Attr
	}
	if attr.IsImmutable() && mustMap {
		im.client.AwaitFinalBriefly(ctx, &attr)
	}
	if !im.final(&attr, fsop.FixedContents) {
		return nil
	}
	return im.startClean(ctx, n)
}

// startClean leaves the node as it is if the kernel does not take its size. The open is then an ordinary one.
func (im *immutables) startClean(ctx context.Context, n *node) (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !RuleCleanStart.Kept() {
		n.final = n.handles == 0
		return nil
	}
	late := n.size.MayLandOld()
	if n.mu.Unlock(); late {
		err = im.sizes.awaitLanding(ctx, n)
	}
	if err == nil {
		err = im.sizes.settle(ctx, n)
	}
	if n.mu.Lock(); err != nil {
		return err
	}
	im.sizes.pages.drop(n)
	if n.handles == 0 && n.clear && !n.size.MayBeLess() && !n.size.MayBeMore() && !n.settling && !n.lapsed {
		n.final = true
	}
	return nil
}

// openedByMaker is set among the flags of a handle only if its open has made the file. The kernel takes it from any other OPEN.
const openedByMaker = unix.O_CREAT

// openedByOther marks any other OPEN, as release 0.4.0 did not. No open has that flag.
const openedByOther = 1 << 30

// makerFlag returns openedByMaker for the first open that writes a file which awaits its maker.
func (n *node) makerFlag(flags uint32) uint32 {
	if flags&unix.O_ACCMODE != unix.O_RDONLY && n.awaitsMaker.Swap(false) {
		return openedByMaker
	}
	return openedByOther
}

// noteMaker follows each open, and the takeover of a handle, whose attributes are then unknown.
func (h *handle) noteMaker() {
	switch {
	case h.flags&(openedByMaker|unix.O_TMPFILE&^unix.O_DIRECTORY) != 0: // Release 0.4.0 leaves only the latter.
		if attr := h.node.lastAttr(); attr.Fixed&fsop.Unclosed != 0 || attr.Version == 0 {
			h.BeMaker()
		}
	case h.writes() && h.flags&openedByOther == 0 && h.node.lastAttr().Version == 0: // In that release, this open may have followed a mknod.
		h.MayBeMaker()
	}
}

// isInterrupted reports whether a caller closes a file that it may not have finished. A gateway closes its clients' files as it
// stops, and Samba also when it loses a client. Each has closed its socket first.
func isInterrupted(r *request) bool {
	switch {
	case isGanesha(r):
		return !r.Thread().HasTCPSocket(unix.BPF_TCP_LISTEN)
	case isSamba(r):
		return !r.Thread().HasTCPSocket(unix.BPF_TCP_ESTABLISHED)
	}
	return r.Thread().DiesOfASignal()
}

// released tells the owner when the maker of a file is done with it, if the file is to become immutable. One that has lost a
// write is not finished, and a killed maker's close must publish nothing.
func (im *immutables) released(r *request, h *handle) error {
	if !h.IsMaker() || h.killed.Load() && h.node.lastAttr().Mode&0o222 == 0 {
		return nil
	}
	if err := h.checkSaved(r.Context()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(im.ctx) // the request's receipt is for its locks, and this change can be repeated
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	if h.killed.Load() { // Another worker may have changed the mode.
		return h.NoteInterrupted(ctx)
	}
	return h.NoteClosed(ctx)
}
