package mount

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// RuleMappingHolds keeps the leases and the locks of a file that is mapped, and its bytes if it is removed.
var RuleMappingHolds = rule.Declare("a handle lasts as long as its backing file")

// These are among the files that the keeper holds. The device is missing if the mount is not root's.
const (
	backingDeviceFile = "backing-device"
	backingInboxFile  = "backing-requests"
)

// fromBacking sets the ids of the hidden connection's requests apart from those of the mount's own.
const fromBacking = 1 << 63

// backedOpens gives each open a backing file, as package backing explains, and implements backing.Mapper. The kernel then
// has two files for each open: the descriptor's, which close releases, and the backing file, which a mapping keeps too. They share one
// handle, so that a mapping keeps all that an open file does.
type backedOpens struct {
	layer *openFiles
	conn  *backing.Conn // nil if opens get no backing files
}

// backed is a node's part of that. The node's lock guards it.
type backed struct {
	// backing is nil until an open has named it. While any open that has is left, the kernel fails those that do not
	// (fuse_file_io_open in fs/fuse/iomode.c). So an inode may go without, but that cannot change while it is open.
	backing *backing.File
	bare    bareOpen
	opening map[thread.ID]opening
	// smallOpens counts the handles that lack O_LARGEFILE.
	smallOpens int
}

// holders says which of the kernel's two files have a handle. The zero value is the descriptor's alone.
type holders struct{ Closed, Backed bool }

// side is one of a mount's two connections.
type side bool

const (
	mountSide   side = false
	backingSide side = true
)

func (b *backedOpens) options() (backing.Options, error) {
	s := b.layer.state
	inbox, err := fusedev.OpenInbox(s.backingInbox)
	return backing.Options{Mount: b.layer.conn, Device: s.backingDevice, Inbox: inbox, Ledger: s.ledger, Mapper: b, Log: b.layer.log}, err
}

// mount makes the hidden connection, if the kernel has agreed to backing files. The mount can do without.
func (b *backedOpens) mount() {
	if !b.layer.conn.PassesThrough() {
		return
	}
	opts, err := b.options()
	if err == nil {
		b.conn, err = backing.Mount(b.layer.ctx, opts)
	}
	if err != nil {
		b.layer.log.Warn("opens get no backing files, which take CAP_SYS_ADMIN outside any user namespace", "error", err)
		return
	}
	b.layer.state.inbox.MarkBacked()
	b.layer.log.Info("mappings are served by a hidden connection", "abort", fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", unix.Minor(b.conn.Device())))
}

// resume takes the hidden connection over, if the mount has one.
func (b *backedOpens) resume(from fusedev.Succession) error {
	if !b.layer.state.inbox.IsBacked() {
		return nil
	}
	opts, err := b.options()
	if err == nil {
		b.conn, err = backing.Resume(from, opts)
	}
	return err
}

// restore gives the nodes their backing files. It needs names.mu, and comes before any other use of the nodes.
func (b *backedOpens) restore() {
	if b.conn == nil {
		return
	}
	b.restoreBareOpens()
	for _, id := range b.conn.Nodes() {
		if n := b.layer.nodes[id]; n != nil {
			n.backing = b.conn.File(id)
		} else {
			b.conn.Forget(id)
		}
	}
}

// back names a backing file in the reply to an open. The file's size must be under a lease.
func (b *backedOpens) back(r *request, h *handle, out *fuse.OpenOut) (err error) {
	if bare, err := b.goesBare(r, h); bare || err != nil {
		return err
	}
	n := h.node
	n.mu.Lock()
	if n.backing == nil {
		n.backing = b.conn.File(n.id)
	}
	small := backing.IsSmall(h.flags) && n.size.Newest() <= backing.SmallSize
	if n.handles == 1 && (h.reads() || small) && n.isCovered() {
		n.backing.Tighten(n.size.Newest())
	} else if small {
		n.backing.Narrow() // if the lease has just lapsed, the watch would do no more
	}
	file := n.backing
	n.mu.Unlock()
	if out.BackingID, err = file.Prepare(); err == nil && small {
		err = file.Shrink()
	}
	if err != nil {
		return err
	}
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PASSTHROUGH // the kernel refuses FOPEN_KEEP_CACHE with these
	if h.reads() {
		return b.expectBacking(r, h)
	}
	return nil
}

// Open implements backing.Mapper. If an earlier release has answered the open, its handle is not known, and the backing file gets one of its own.
func (b *backedOpens) Open(r *request) uint64 {
	fs := b.layer
	n, id := fs.node(r.Node()), (*uint64)(unsafe.Pointer(r.Notes())) // a successor finds the choice there
	if *id == 0 {
		*id = cmp.Or(n.handleOpenedBy(r.Thread()), r.Unique|fromBacking)
	}
	h := fs.handle(*id)
	if h == nil {
		saved := handleRecord{Holding: fsclient.Holding{Ino: n.ino, ID: *id}, Flags: unix.O_RDONLY | backing.LargeFile, UID: r.Uid, GID: r.Gid}
		saved.Closed, saved.Backed = true, true
		h = fs.newHandle(n, handleRecords.Add(fs.state.ledger, saved), saved)
		h.RelyOn(n.newestVersion())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.Backed = true
	h.saveHolders()
	n.dropOpening(h)
	return *id
}

// Fill implements backing.Mapper. It needs no size in the kernel, so it waits only for the lease on the pages, and for unsaved writes.
func (b *backedOpens) Fill(r *request) {
	in, _ := fusedev.Parse[fuse.ReadIn](r)
	h, buf := b.layer.handle(in.Fh), r.Space(in.Size)
	if h == nil { // this is read-ahead, and a predecessor has seen the kernel forget the file
		r.Fail(unix.EIO)
		return
	}
	ctx, done := b.layer.fillContext(r)
	defer done()
	var data []byte
	err := b.layer.pages.underLease(ctx, h.node, &fill{from: in.Offset, to: in.Offset + uint64(len(buf)), side: backingSide}, func() (err error) {
		if data, err = readPages(ctx, r, b.layer, h, buf, in.Offset); err == nil && padsPages(len(buf), len(data)) {
			if uint64(len(buf)) == pageSize { // a fault asks for its page alone once read-ahead has been refused
				h.node.trimBacking()
			}
			return unix.EIO
		}
		return err
	}, func() {
		if h.node.noteGiven(data, in.Offset); len(data) < len(buf) {
			clear(buf[copy(buf, data):])
			data = buf
		}
		r.Reply(data)
	})
	failIf(err, r, b.layer.log)
}

// trimBacking lowers the backing file's size to the file's, if that is under a lease.
func (n *node) trimBacking() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isCovered() {
		n.backing.Trim(n.size.Newest())
	}
}

// truncate follows this mount's own truncation, whose caller has the inode's lock until the reply. So the file cannot
// grow again from here before the kernel has discarded what private mappings had copied of the part that is gone.
func (b *backedOpens) truncate(r *request, n *node) {
	n.mu.Lock()
	truncated := n.truncateBacking()
	if n.mu.Unlock(); truncated == nil {
		return
	}
	select {
	case <-truncated:
	case <-r.Context().Done():
	}
}

// truncateBacking has the kernel discard the private pages past the file's end. It returns nil if there can be none. It needs n.mu.
func (n *node) truncateBacking() <-chan struct{} {
	if n.shrank = false; n.backing == nil || !n.used && !n.usedBefore || n.readable == 0 {
		return nil
	}
	return n.backing.Truncate(n.size.Newest())
}

// awaitTruncated holds another mount's truncation up until the backing file has followed it. That waits for fills, which can wait for the
// holder of a write lease, and that for this very truncation. So the wait ends before it can cost the mount its leases.
func (n *node) awaitTruncated(ctx context.Context) {
	n.mu.Lock()
	truncated := n.truncated
	if n.mu.Unlock(); truncated == nil {
		return
	}
	select {
	case <-truncated:
	case <-ctx.Done():
	case <-time.After(settleLimit):
	}
}

// Release implements backing.Mapper.
func (b *backedOpens) Release(r *request) { failIf(b.release(r, backingSide), r, b.layer.log) }

// release answers the RELEASE of either side. The later one closes the handle.
func (b *backedOpens) release(r *request, from side) (err error) {
	in, _ := fusedev.Parse[fuse.ReleaseIn](r)
	if h := b.layer.handle(in.Fh); h != nil && !h.outlasts(from) {
		err = h.UnlockAll(r.Context()) // while awaitCloses can still find the handle
		err = cmp.Or(err, b.layer.immutables.released(r, h))
		defer b.layer.closeHandle(b.layer.takeHandle(in.Fh))
		h.record.Delete() // nothing is replayed after the reply
	}
	return acknowledge(r, err)
}

// outlasts reports whether the other side still has a handle that one releases. If not, that one counts as having it
// until it is closed.
func (h *handle) outlasts(released side) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	switch {
	case released == backingSide && !h.Closed:
		h.Backed = false
	case released == mountSide && h.Backed && RuleMappingHolds.Kept():
		h.Closed = true
	default:
		h.node.dropOpening(h)
		return false
	}
	h.saveHolders()
	return true
}

// saveHolders needs the node's lock.
func (h *handle) saveHolders() { h.record.Update(func(r *handleRecord) { r.holders = h.holders }) }

func (h *handle) isHeldBy(holder side) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return holder == mountSide && !h.Closed || holder == backingSide && h.Backed
}

// awaitReleases is fusedev.Conn.AwaitReleases for both sides, and for the handles that matter.
func (b *backedOpens) awaitReleases(ctx context.Context, readsWithin time.Duration, matters func(*handle) bool) (left map[uint64]uint64, _ error) {
	heldBy := func(holder side) func(uint64) bool {
		return func(id uint64) bool {
			h := b.layer.handle(id)
			return h != nil && matters(h) && h.isHeldBy(holder)
		}
	}
	left, err := b.layer.conn.AwaitReleases(ctx, readsWithin, heldBy(mountSide))
	if err != nil || b.conn == nil {
		return left, err
	}
	fills, err := b.conn.AwaitReleases(ctx, readsWithin, heldBy(backingSide))
	for id, handle := range fills {
		left[id|fromBacking] = handle
	}
	return left, err
}

// waiting is fusedev.Conn.Waiting for both sides.
func (b *backedOpens) waiting(atLeast time.Duration) []fusedev.Wait {
	waits := b.layer.conn.Waiting(atLeast)
	if b.conn != nil {
		waits = append(waits, b.conn.Waiting(atLeast)...)
		slices.SortFunc(waits, func(x, y fusedev.Wait) int { return cmp.Compare(y.For, x.For) })
	}
	return waits
}
