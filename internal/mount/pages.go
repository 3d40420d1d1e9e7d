package mount

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
	"github.com/shoal-fs/shoal/internal/wire"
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

// snapshot is some pages of one version of a file.
type snapshot struct {
	offset uint64
	data   []byte
	size   uint64 // of the file if data reaches its end; otherwise any size beyond data
}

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

// mayPass reports whether reads of an inode, which came with a lease or without, may run side by side. It needs n.mu.
func (n *node) mayPass(inode *fsop.Inode, lease fsclient.Lease) bool {
	now := leaseClock.Now()
	return lease.Until() > now || n.bytesLeased(now) && inode.DataVersion == n.shown
}

// choosePageCache decides how a new handle reads. Writers are always direct: a cached write keeps a page locked while
// its own revocation waits for that page.
func (fs *fileSystem) choosePageCache(r *request, n *node, h *handle, flags uint32) {
	wanted := !h.writes && flags&(unix.O_DIRECT|unix.O_TRUNC) == 0 && r.Op() == fusedev.Open && RulePageCache.Kept() &&
		fs.canWatch(r.Thread())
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

// lockAtOpenGate takes n.mu once the gate is open. It does not hold it after an error.
func (n *node) lockAtOpenGate(ctx context.Context) error {
	n.mu.Lock()
	for n.turn != nil {
		turn := n.turn
		n.mu.Unlock()
		select {
		case <-turn:
		case <-ctx.Done():
			return unix.EINTR
		}
		n.mu.Lock()
	}
	return nil
}

// shutGate takes over from lockAtOpenGate, and lets go of n.mu.
func (n *node) shutGate() {
	n.turn = make(chan struct{})
	n.mu.Unlock()
}

// drain returns once no read is running. It needs the gate shut.
func (fs *fileSystem) drain(n *node) {
	fs.dropAttr(n, hotFor)
	fs.drainLoose(n, drainLimit)
	fs.drainSeen(n)
	n.setSnapshot(nil)
}

// openGate records what the kernel now holds. The caller, if any, goes on inside the kernel after its reply.
func (n *node) openGate(shown ident.Pos, sized bool, caller thread.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.shown, n.sized = shown, sized
	n.enter(caller)
	close(n.turn)
	n.turn = nil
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

func (n *node) setSnapshot(s *snapshot) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.snapshot = s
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

// admit is the gate. It returns the attributes with which the caller may start to read, or seek from the end.
func (fs *fileSystem) admit(r *request, n *node, h *handle) (fsop.Inode, fsclient.Lease, error) {
	defer n.hold(r.Thread())()
	for {
		inode, lease, err := fs.client.Stat(r.Context(), n.ino)
		if err != nil {
			return inode, lease, err
		}
		n.mu.Lock()
		alone := h.cached && !n.mayPass(&inode, lease)
		n.mu.Unlock()
		var admitted bool
		if alone {
			admitted, err = fs.admitAlone(r, n, h, &inode)
		} else {
			admitted, err = fs.admitFreely(r, n, h, &inode, lease)
		}
		if admitted || err != nil {
			return inode, lease, err
		}
		if clock.Sleep(r.Context(), time.Millisecond) != nil {
			return inode, lease, unix.EINTR
		}
	}
}

// admitFreely lets a read run beside others under a lease, or a direct handle seek.
func (fs *fileSystem) admitFreely(r *request, n *node, h *handle, inode *fsop.Inode, lease fsclient.Lease) (bool, error) {
	if err := fs.show(r.Context(), n, inode, lease); err != nil {
		return false, err
	}
	if err := n.lockAtOpenGate(r.Context()); err != nil {
		return false, err
	}
	if n.shown == inode.DataVersion && !n.sized {
		n.shutGate()
		fs.drainSeen(n)
		read, known := fs.callersRead(r, n)
		sized := fs.setSize(r, n, read, known, &inode.Attr)
		n.openGate(inode.DataVersion, sized, 0)
		if !h.cached {
			return sized, nil
		}
		n.mu.Lock()
	}
	defer n.mu.Unlock()
	if n.turn != nil || n.shown != inode.DataVersion || !n.sized || h.cached && !n.mayPass(inode, lease) {
		return false, nil
	}
	if h.cached {
		n.passes++
		delete(n.held, r.Thread())
	}
	return true, nil
}

// admitAlone lets a read run by itself, on a snapshot. It sets the inode's size to suit the snapshot.
func (fs *fileSystem) admitAlone(r *request, n *node, h *handle, inode *fsop.Inode) (admitted bool, err error) {
	read, known := fs.callersRead(r, n)
	if err := n.lockAtOpenGate(r.Context()); err != nil {
		return false, err
	}
	n.shutGate()
	var caller thread.ID
	defer func() { n.openGate(unknownVersion, false, caller) }()
	fs.drain(n)
	if known && read.Length > 0 {
		s, err := takeSnapshot(r.Context(), h, read, inode.Size)
		if err != nil {
			return false, err
		}
		inode.Size = s.size
		n.setSnapshot(s)
	}
	fs.purge(n)
	if admitted = fs.setSize(r, n, read, known, &inode.Attr); admitted {
		caller = r.Thread()
	}
	return admitted, nil
}

func (fs *fileSystem) callersRead(r *request, n *node) (read thread.Read, known bool) {
	call, err := r.Thread().WaitingCall()
	if err != nil {
		return read, false
	}
	return call.ReadOf(fs.conn.Device(), uint64(n.ino))
}

func takeSnapshot(ctx context.Context, h *handle, read thread.Read, lastSize uint64) (*snapshot, error) {
	s := &snapshot{offset: read.Offset &^ (pageSize - 1)}
	length := read.Offset - s.offset + min(read.Length, fsop.MaxIO)
	s.data = make([]byte, min((length+pageSize-1)&^(pageSize-1), fsop.MaxIO))
	count, err := h.Read(ctx, s.data, s.offset)
	switch s.size = s.offset + uint64(count); count {
	case len(s.data):
		s.size = max(s.size, lastSize)
	case 0:
		s.size = min(s.size, lastSize)
	}
	s.data = s.data[:count]
	return s, err
}

// setSize gives the kernel the file's size, and reports whether that worked. The reply to the waiting GETATTR cannot be
// relied on for that: the kernel discards it if anything has happened to the inode since it was sent. No notification
// shrinks a file, so this process has the kernel ask again, through the caller's descriptor. It needs the gate
// shut, and fails while a change from this mount is setting the size.
func (fs *fileSystem) setSize(r *request, n *node, read thread.Read, known bool, attr *fsop.Attr) bool {
	_ = fs.conn.DropAttr(n.id) // voids older replies that are on their way
	if !known {
		fs.grow(r.Context(), n, attr.Size)
		return true
	}
	n.mu.Lock()
	n.leastSize = attr.Size
	n.mu.Unlock()
	path := r.Thread().FDPath(read.FD)
	var kernel unix.Statx_t
	wrong := func() bool {
		err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &kernel)
		return err == nil && kernel.Ino == uint64(n.ino) && kernel.Size != attr.Size
	}
	if !wrong() {
		return true
	}
	n.dictated.Store(attr)
	defer n.dictated.Store(nil)
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &kernel)
	return !wrong()
}

// isOwn reports whether a request comes from this process.
func isOwn(r *request) bool { return r.Thread().Process() == thread.ID(os.Getpid()) }

// fillPages reads for the page cache. The kernel holds the pages locked meanwhile, so this never waits for the gate.
func (fs *fileSystem) fillPages(r *request, n *node, h *handle, buf []byte, offset uint64) (int, error) {
	n.mu.Lock()
	if !n.hasPages() {
		fs.markBusy(n)
	}
	n.fills++
	s, loose, inode, lease := n.snapshot, n.loose(), n.inode, n.lease
	if n.bytesLeased(leaseClock.Now()) {
		lease = n.bytesLease
	}
	n.mu.Unlock()
	if s != nil {
		return s.fill(r.Context(), h, buf, offset)
	}
	leased := func() bool { return lease.Until() > leaseClock.Now() }
	if leased() {
		if count, err := h.Read(r.Context(), buf, offset); err != nil || leased() {
			return count, err
		}
	}
	if loose {
		// The owner is not asked, since it may hold back the answer until these reads have drained.
		if count, err := h.ReadVersion(r.Context(), &inode, buf, offset); !wire.Is(err, wire.Stale) {
			return count, err
		}
	}
	count, err := h.Read(r.Context(), buf, offset)
	if err != nil || !loose {
		return count, err
	}
	current, _, err := fs.client.Stat(r.Context(), n.ino)
	if err == nil && current.DataVersion != inode.DataVersion &&
		fs.readSpans(n, offset, offset+uint64(len(buf)), min(inode.Size, current.Size), inode.Size != current.Size) {
		err = errors.New("the file was overwritten under a read while this mount had no lease")
	}
	return count, err
}

// fill gives the snapshot's bytes where it has them. The rest is read-ahead, which the next read purges unseen. It must
// not be short before the snapshot's size, or the kernel would shrink the file.
func (s *snapshot) fill(ctx context.Context, h *handle, buf []byte, offset uint64) (int, error) {
	if offset >= s.size {
		return 0, nil
	}
	buf = buf[:min(uint64(len(buf)), s.size-offset)]
	end := s.offset + uint64(len(s.data))
	if offset < s.offset || offset+uint64(len(buf)) > end {
		count, err := h.Read(ctx, buf, offset)
		if err != nil {
			return 0, err
		}
		clear(buf[count:])
	}
	if from := max(offset, s.offset); from < min(end, offset+uint64(len(buf))) {
		copy(buf[from-offset:], s.data[from-s.offset:])
	}
	return len(buf), nil
}
