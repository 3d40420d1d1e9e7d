package mount

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RulePageCache is no safety rule: without it every read is direct, which lets a benchmark compare the two.
var RulePageCache = rule.Declare("files that are not changing are read through the page cache")

const (
	// purgeWait bounds the wait for pages that a change of this mount's own may be holding up.
	purgeWait = 300 * time.Millisecond
	// leaseBytesFrom is the size from which a file gets a lease on its bytes as it is opened. That costs a message, and
	// most smaller files are read once and closed. Those that stay open get one within a second.
	leaseBytesFrom = 64 << 10
)

// pageCache is what the kernel may hold of a file's bytes.
//
// A read through the page cache takes no lock, and tells nobody when it ends. All that it does first is to send GETATTR
// if the attributes have no timeout; that request is the gate. A read shows one version because
//
//  1. the pages and the kernel's size are those of one version, and
//  2. they move to another only while the gate is shut and running reads have drained.
//
// Under a lease, reads pass the gate freely, and the revocation drains them before the file may change. Without a lease
// they pass one at a time, and each is fed from a snapshot of its range that was taken at the gate.
//
// The lease is on the file's bytes alone where possible, so that a rename or chmod neither drains nor purges. Otherwise
// it is the one on its attributes.
type pageCache struct {
	shown     ident.Pos     // the data version of the pages, or unknownVersion
	sized     bool          // the kernel's size is known to be that version's
	leastSize uint64        // that the kernel can have
	snapshot  *snapshot     // of the last read to pass the gate without a lease
	turn      chan struct{} // not nil while the gate is shut; closed when it opens
	readers

	bytesLease   fsclient.Lease
	bytesVersion ident.Pos // that bytesLease covers

	opens, writers int
	fills, purged  uint64 // the requests for pages so far, and how many of them came before the last purge
	checking       bool   // checkPages is running
	writeBacks     atomic.Int32
}

var pageSize = uint64(os.Getpagesize())

const unknownVersion = ^ident.Pos(0)

// hasPages needs n.mu.
func (n *node) hasPages() bool { return n.fills > n.purged }

func (n *node) mayGetPages() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hasPages() || n.opens > 0 && n.fills > 0 || n.cachedOpens > 0
}

// bytesLeased reports whether the version shown has a lease of its own. It needs n.mu.
func (n *node) bytesLeased(now clock.Instant) bool {
	return n.bytesVersion == n.shown && n.bytesLease.Until() > now
}

// bytesStay reports whether a change that is being revoked leaves the file's bytes alone.
func (n *node) bytesStay() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bytesLeased(leaseClock.Now())
}

// leaseBytes asks for a lease on the bytes of a file that is not changing, and has at least a size.
func (fs *fileSystem) leaseBytes(ctx context.Context, n *node, size uint64) {
	n.mu.Lock()
	now := leaseClock.Now()
	wanted := n.inode.Size >= size && n.writers == 0 && !n.bytesLeased(now) && now >= n.attrHot && n.lease.Until() > now
	n.mu.Unlock()
	if !wanted {
		return
	}
	if version, lease, err := fs.client.LeaseContents(ctx, n.ino); err == nil { // reads work without it
		n.mu.Lock()
		defer n.mu.Unlock()
		n.bytesVersion, n.bytesLease = version, lease
	}
}

// choosePageCache decides how a new handle reads. Writers are always direct: a cached write keeps a page locked while
// its own revocation waits for that page.
func (fs *fileSystem) choosePageCache(r *request, n *node, h *handle, flags uint32) {
	wanted := !h.writes && flags&(unix.O_DIRECT|unix.O_TRUNC) == 0 && r.Op() == fusedev.Open && RulePageCache.Kept() &&
		fs.canWatch(r.Thread())
	if wanted && fs.conn.MapsDirect() && fs.tryStream(r, n, h) {
		wanted = false
		h.ExpectStream(r.Context())
	}
	if wanted {
		fs.leaseBytes(r.Context(), n, leaseBytesFrom)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	now := leaseClock.Now()
	// A file that is changing is faster direct, but an old kernel could not then map it.
	steady := n.writers == 0 && (n.bytesLeased(now) || now >= n.attrHot && n.lease.Until() > now)
	if h.cached = wanted && (steady || !fs.conn.MapsDirect()); h.cached {
		n.cachedOpens++
	}
	if h.writes {
		n.writers++
	}
	if n.opens++; n.opens == 1 && n.hasPages() {
		fs.markBusy(n)
	}
}

func (n *node) closed(h *handle) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.opens--
	if h.writes {
		n.writers--
	}
	if h.cached {
		if n.cachedOpens--; n.cachedOpens == 0 {
			n.inside, n.snapshot = nil, nil
		}
	}
}

func (fs *fileSystem) purge(n *node) {
	n.mu.Lock()
	fills := n.fills
	n.mu.Unlock()
	if err := fs.conn.DropPages(n.id); err != nil && !fusedev.Gone(err) {
		fs.log.Error("the kernel did not drop a file's pages", "inode", n.ino, "error", err)
		return
	}
	n.mu.Lock()
	n.purged = max(n.purged, fills)
	n.mu.Unlock()
}

// show prepares the kernel for a reply with the inode's attributes. If they are of another version than the pages, the
// reply would change the size under running reads, and then vouch for the old pages.
func (fs *fileSystem) show(ctx context.Context, n *node, inode *fsop.Inode, lease fsclient.Lease) error {
	if err := n.lockAtOpenGate(ctx); err != nil {
		return err
	}
	if !n.moveQuietly(inode.DataVersion) {
		n.shutGate()
		fs.drain(n)
		fs.purge(n)
		fs.grow(ctx, n, inode.Size)
		n.openGate(inode.DataVersion, false, 0)
		n.mu.Lock()
	}
	if inode.Version > n.inode.Version || inode.Version == n.inode.Version && lease.Until() != 0 {
		n.inode, n.lease = *inode, lease
	}
	n.leastSize = inode.Size
	n.mu.Unlock()
	return nil
}

// grow raises the kernel's size of a file that has grown, by storing its last byte. A purge makes the kernel discard the
// reply that is being prepared, and a mapping ends at the size that the kernel has. It needs the gate shut.
func (fs *fileSystem) grow(ctx context.Context, n *node, size uint64) {
	n.mu.Lock()
	grown := size > n.leastSize && n.opens > 0
	if n.leastSize = size; grown {
		n.fills++
	}
	n.mu.Unlock()
	if !grown {
		return
	}
	file := fs.client.Open(n.ino)
	defer file.Close()
	last := make([]byte, 1)
	if count, _ := file.Read(ctx, last, size-1); count == 1 { // otherwise the size is already out of date
		_ = fs.conn.Store(n.id, size-1, last)
	}
}

// moveQuietly moves to a version, if that needs nothing of the kernel. It needs lockAtOpenGate.
func (n *node) moveQuietly(version ident.Pos) bool {
	if n.shown == version {
		return true
	}
	if n.cachedOpens > 0 || n.hasPages() {
		return false
	}
	n.shown, n.sized = version, false
	return true
}

// changedHere is show for the reply to a change, after which the kernel sets the size by itself, to reach or more.
func (fs *fileSystem) changedHere(r *request, n *node, attr *fsop.Attr, reach uint64) error {
	if err := n.lockAtOpenGate(r.Context()); err != nil {
		return err
	}
	n.inode.Mode, n.leastSize = attr.Mode, min(attr.Size, max(n.leastSize, reach))
	if n.moveQuietly(attr.DataVersion) && n.cachedOpens == 0 {
		n.sized = false
		n.mu.Unlock()
		return nil
	}
	n.shutGate()
	fs.drain(n)
	shown := attr.DataVersion
	if n.shown != shown {
		shown = unknownVersion // since the purge may not have ended
		fs.purgeSoon(n)
	}
	n.expectSize(r)
	n.openGate(shown, false, r.Thread())
	return nil
}

// purgeSoon is purge for a caller that the purge itself may be waiting for: dropping a dirty page writes it back first.
func (fs *fileSystem) purgeSoon(n *node) {
	n.mu.Lock()
	hasPages := n.hasPages()
	n.mu.Unlock()
	if !hasPages {
		return
	}
	ctx, done := context.WithTimeout(fs.ctx, purgeWait)
	defer done()
	fs.background.Go(func() {
		fs.purge(n)
		done()
	})
	for n.writeBacks.Load() == 0 && clock.Sleep(ctx, time.Millisecond) == nil {
		continue
	}
}

// checkPages bounds how long a mapping shows old bytes of a file that has no lease, and asks for one.
func (fs *fileSystem) checkPages(n *node) {
	if _, _, err := fs.stat(fs.ctx, n); err != nil && fs.ctx.Err() == nil {
		fs.purge(n)
	}
	fs.leaseBytes(fs.ctx, n, 0)
	n.mu.Lock()
	n.checking = false
	n.mu.Unlock()
}
