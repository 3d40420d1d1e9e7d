package mount

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// leastPiece is the fewest bytes after which the kernel splits a call: a request holds so many parts of pages.
	leastPiece  = 256
	rwfNoAppend = 0x20
)

// wholeCalls makes one change of a call that takes several requests, or that the kernel goes on with after the reply.
// The call has the inode's lock, which keeps out this mount's changes, and the write lease keeps out other mounts.
type wholeCalls struct {
	call         *wholeCall    // or nil
	lastCall     *wholeCall    // which may have given way, and still has the lock; or nil
	calls        uint64        // so far
	ahead        *writtenAhead // or nil
	punch        *punch        // or nil
	waitingReads int           // for the end of call; they go before the next
}

type wholeCall struct {
	caller    thread.ID
	unique    uint64 // of its first request
	inherited bool   // from a predecessor, so its caller is whoever writes next
	writeCall
	next   uint64 // the offset of its next piece
	failed bool   // its last piece did

	lease    *fsclient.WriteLease
	written  uint64
	wantedAt clock.Instant // when another was first seen to wait for it, or zero
}

// punch is a hole that has been made, and that the kernel may yet clear in its pages (fuse_file_fallocate in fs/fuse/file.c).
type punch struct {
	span
	unique uint64
	call   *wholeCall
}

// writeCall is what is known of the call behind a write.
type writeCall struct {
	appends bool
	waits   bool   // its thread is known to wait for the reply
	whole   []byte // all its bytes, if it is made at once
	split   bool   // it may have other pieces, and is to be one change with them
	left    uint64 // its bytes from this piece on, or zero if that is not known
	// unaligned is for an unseen call whose request lacks only part of a page, as the first of one unaligned buffer does.
	unaligned bool
}

func (fs *fileSystem) write(r *request, n *node) error {
	in, data := fusedev.Parse[fuse.WriteIn](r)
	var err error
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		err = fs.writeBack(n, data, in.Offset)
	} else if fs.answerAhead(r, n, in) {
		return nil
	} else if err = fs.writeDirect(r, n, in, data); err != nil {
		n.noteFailedWrite()
	}
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: uint32(len(data))}))
	}
	return err
}

func (fs *fileSystem) writeDirect(r *request, n *node, in *fuse.WriteIn, data []byte) error {
	w, err := fs.callBehind(r, n, in, data)
	if err != nil {
		return err
	}
	if w.appends {
		n.mu.Lock()
		n.appended = true
		n.mu.Unlock()
	}
	var ahead *aheadRecord
	if w.whole != nil {
		ahead = &aheadRecord{n.id, in.Offset + uint64(len(data)), in.Offset + w.left, w.left, r.Thread()}
		data, w.split = w.whole, false
	}
	var call *wholeCall
	if w.split {
		if call, err = fs.holdThroughCall(r, n); err != nil {
			return err
		}
		defer call.lease.Working()()
	}
	h, end := fs.handle(in.Fh), in.Offset+uint64(len(data))
	c := fileChange{bytes: true, reach: end, mayNotReach: !w.waits && !w.appends || ahead != nil}
	if w.waits && ahead == nil && w.left == uint64(len(data)) {
		c.caller = r.Thread()
	}
	_, err = fs.changeFile(r, n, c, func() (_ fsop.Attr, err error) {
		var written fsclient.Written
		if w.appends {
			written, err = h.Append(r.Context(), writerOf(r, n), data)
		} else {
			written, err = h.Write(r.Context(), writerOf(r, n), data, in.Offset)
		}
		return written.Attr, err
	})
	if ahead != nil && err == nil {
		n.mu.Lock()
		fs.setAhead(n, ahead)
		n.mu.Unlock()
	}
	if call != nil {
		w.left -= min(w.left, uint64(len(data)))
		n.mu.Lock()
		call.writeCall, call.next, call.failed = w, end, err != nil
		if call.written += uint64(len(data)); n.call == call && call.givesWay(n) {
			n.endCall()
		}
		n.mu.Unlock()
	}
	return err
}

// givesWay reports whether a long append has kept others waiting for long enough, or another write has had all the pieces
// of one step. It needs n.mu.
func (c *wholeCall) givesWay(n *node) bool {
	if !c.appends && !c.unaligned && c.left == 0 {
		return true
	}
	if c.wantedAt == 0 && (c.lease.Recalled() || n.waitingReads > 0) {
		c.wantedAt = leaseClock.Now()
	}
	return c.wantedAt != 0 && leaseClock.Now().Sub(c.wantedAt) > clock.LeaseTerm && c.written >= fusedev.MaxIO
}

// callBehind finds out what a request does not say of its call. It returns once the earlier pieces of an append are over.
func (fs *fileSystem) callBehind(r *request, n *node, in *fuse.WriteIn, data []byte) (writeCall, error) {
	w, length := writeCall{appends: in.Flags&unix.O_APPEND != 0}, uint64(len(data))
	defer fs.actFor(r)()
	seen := slices.DeleteFunc(transfersOf(r), func(t thread.Transfer) bool { return !t.Writes })
	if in.Flags&unix.O_DIRECT != 0 && !fs.mayExplain(n, seen, data) {
		seen = nil // io_uring makes a linked write as its thread leaves any call
	}
	mayAppend := w.appends || slices.ContainsFunc(seen, func(t thread.Transfer) bool { return t.Flags&unix.RWF_APPEND != 0 })
	n.mu.Lock()
	mayAppend = mayAppend || n.raisedTo > 0 && in.Offset >= n.raisedTo
	if n.mu.Unlock(); mayAppend && (len(seen) == 0 || seen[0].Async) {
		if err := r.AwaitEarlierPieces(); err != nil {
			return w, err
		}
	}
	n.mu.Lock()
	var last wholeCall
	if c := n.lastCall; c != nil && c.caller == r.Thread() && c.next == in.Offset {
		last = *c
	}
	extends, mayBeEnd := in.Offset+length > n.size, in.Offset >= n.leastSize || n.tooSmall
	beforeEnd := !mayBeEnd && r.Unique > n.leastSince
	isRaisedEnd := in.Offset == outOfReach || in.Offset == n.raisedTo && n.raisedTo > 0
	if isRaisedEnd {
		n.raisedTo = in.Offset + length
	}
	n.mu.Unlock()
	if last.failed && last.appends {
		return w, unix.EIO // it would follow a gap
	} else if last.left > 0 {
		return last.writeCall, nil
	}
	for _, t := range seen {
		appends := w.appends && t.Flags&rwfNoAppend == 0 || t.Flags&unix.RWF_APPEND != 0
		if t.Async && !w.appends && !appends && (t.Length() <= length || t.Length() > fusedev.MaxIO) {
			continue // it would make no difference
		}
		// The thread may have gone on to this call from one that was asynchronous. None of those extends the file.
		if t.Async || appends != w.appends {
			start, ok := t.In(fs.conn.Device(), uint64(n.ino))
			if appends {
				ok = ok && (extends && !t.Async || mayBeEnd && t.StartsWith(data) && !fs.isAnothers(r, n, in, &t, seen))
			} else {
				ok = ok && start <= in.Offset && in.Offset+length <= start+t.Length()
			}
			if !ok {
				continue
			}
		}
		w.appends, w.waits = appends, !t.Async
		w.left = t.Length()
		if w.split = w.left > length && (w.appends || w.left <= fusedev.MaxIO); w.split && length >= leastPiece {
			w.whole = fs.wholeOf(r, n, &t, in, data, appends)
		}
		return w, nil
	}
	if w.appends && beforeEnd && fs.endsAfter(n, in.Offset) {
		return w, unix.EOPNOTSUPP // as a kernel does that lacks RWF_NOAPPEND. To write there on a wrong guess would destroy records.
	}
	if len(seen) == 0 && !w.appends && mayBeEnd && fs.ringAppends(r, n, in, data) {
		return writeCall{appends: true}, nil
	}
	w.appends = w.appends || isRaisedEnd && !fs.namesOffset(n, in, seen)
	w.unaligned = !r.Thread().IsVisible() && length > fusedev.MaxIO-pageSize && length < fusedev.MaxIO
	w.split = w.appends && length >= leastPiece || w.unaligned || last.unaligned
	return w, nil
}

// ringAppends reports whether a request is the whole of an append that its caller's io_uring still shows, and of no other write
// there. It needs actFor.
func (fs *fileSystem) ringAppends(r *request, n *node, in *fuse.WriteIn, data []byte) bool {
	seen := r.Thread().RingWrites(in.Flags&unix.O_DIRECT != 0)
	mayBeIt := func(t thread.Transfer) bool { // a write that is over may have had the same offset in another file
		return fs.namesOffset(n, in, []thread.Transfer{t}) && (t.Buffers == nil || t.StartsWith(data))
	}
	return slices.ContainsFunc(seen, func(t thread.Transfer) bool {
		if t.Flags&unix.RWF_APPEND == 0 || t.Length() != uint64(len(data)) {
			return false
		}
		_, ok := t.In(fs.conn.Device(), uint64(n.ino))
		return ok && t.StartsWith(data) && !slices.ContainsFunc(seen, mayBeIt)
	})
}

// mayExplain reports whether one of some transfers is of a file, or has a request's bytes, as one through overlayfs does. It needs actFor.
func (fs *fileSystem) mayExplain(n *node, seen []thread.Transfer, data []byte) bool {
	return slices.ContainsFunc(seen, func(t thread.Transfer) bool {
		_, ok := t.In(fs.conn.Device(), uint64(n.ino))
		return ok || t.StartsWith(data)
	})
}

// endsAfter reports whether the kernel's size is known to be greater than an offset.
func (fs *fileSystem) endsAfter(n *node, offset uint64) bool {
	kernel, err := fs.kernelStat(n)
	return err == nil && kernel.Size > offset
}

// isAnothers reports whether a request that fits an append is that of another write of the same thread.
func (fs *fileSystem) isAnothers(r *request, n *node, in *fuse.WriteIn, fitting *thread.Transfer, seen []thread.Transfer) bool {
	if !fitting.Async {
		return isFollowed(r)
	}
	return fs.namesOffset(n, in, seen)
}

// namesOffset reports whether one of the writes that does not append was given a request's offset.
func (fs *fileSystem) namesOffset(n *node, in *fuse.WriteIn, seen []thread.Transfer) bool {
	return in.Flags&unix.O_APPEND == 0 && slices.ContainsFunc(seen, func(t thread.Transfer) bool {
		if t.Flags&unix.RWF_APPEND != 0 {
			return false
		}
		start, ok := t.In(fs.conn.Device(), uint64(n.ino))
		return ok && start == in.Offset
	})
}

// isFollowed lets a test make that look late.
var isFollowed = (*request).IsFollowed

// transfersOf returns the reads and writes of the call in which a request's thread sleeps. It needs actFor.
func transfersOf(r *request) []thread.Transfer {
	call, err := r.Thread().Call(r.Context())
	if err != nil || r.Op() == fusedev.Read && call.SubmitsAIO() {
		return nil
	}
	return r.Thread().Transfers(call)
}

func (fs *fileSystem) fallocate(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.FallocateIn](r)
	const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return unix.EOPNOTSUPP
	}
	op := fsop.Allocate{Offset: in.Offset, Length: in.Length, Zero: in.Mode&zeroing != 0, KeepSize: in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0}
	var reach uint64
	if !op.KeepSize {
		reach = op.Offset + op.Length
	}
	n.noteAllocation(r)
	var (
		call *wholeCall
		err  error
	)
	if op.Zero { // the kernel clears parts of pages after the reply, so no later write may be in them by then
		if call, err = fs.holdThroughCall(r, n); err != nil {
			return err
		}
		defer call.lease.Working()()
	}
	_, err = fs.changeFile(r, n, fileChange{bytes: true, resizes: !op.KeepSize, reach: reach}, func() (fsop.Attr, error) {
		attr, err := fs.handle(in.Fh).Allocate(r.Context(), userOf(r), op)
		if err == nil && op.Zero {
			fs.notePunch(n, &punch{span{op.Offset, op.Offset + op.Length}, r.Unique, call})
		}
		return attr, err
	})
	return acknowledge(r, err)
}

func (fs *fileSystem) notePunch(n *node, p *punch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lastCall == p.call { // or else nothing would say when it is over
		n.punch = p
	}
	if n.writeLease != p.call.lease { // they may have a later write already
		fs.dropPages(n)
	}
}

// awaitPunch is for a fill after a punch has lost its lease. It reports false if the kernel may yet clear some of the fill's bytes,
// which are then another mount's. The punch may be waiting for that very page.
func (n *node) awaitPunch(ctx context.Context, data []byte, offset uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	p, end := n.punch, offset+uint64(len(data))
	if p == nil || p.call.lease == n.writeLease || p.to <= offset || end <= p.from {
		return true
	}
	inHole := data[max(p.from, offset)-offset : min(p.to, end)-offset]
	return bytes.Count(inHole, []byte{0}) == len(inHole) || n.awaitFor(ctx, landingLimit, func() bool { return n.punch != p })
}

// holdThroughCall keeps the write lease until the caller lets go of the inode's lock.
func (fs *fileSystem) holdThroughCall(r *request, n *node) (*wholeCall, error) {
	n.lockPassed(r)
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.call == nil {
		if fs.stopping.Load() {
			return nil, unix.ENOTCONN
		}
		if n.ending > 0 || n.waitingReads > 0 {
			if err := n.await(r.Context()); err != nil {
				return nil, err
			}
			continue
		}
		n.askedAt = leaseClock.Now()
		n.mu.Unlock()
		lease, err := fs.handle(handleID(r)).LeaseCall(r.Context(), userOf(r))
		if n.mu.Lock(); err != nil {
			return nil, err
		}
		if fs.takeWriteLease(n, lease); n.writeLease == lease && n.ending == 0 && n.call == nil {
			fs.beginCall(n, &wholeCall{caller: r.Thread(), unique: r.Unique, lease: lease})
		}
	}
	return n.call, nil
}

// beginCall needs n.mu.
func (fs *fileSystem) beginCall(n *node, call *wholeCall) {
	n.call, n.lastCall = call, call
	n.calls++
	fs.background.Go(func() { fs.afterCall(n, call) })
}

// afterCall gives the lease up once the call is over, unless mappings use it.
func (fs *fileSystem) afterCall(n *node, call *wholeCall) {
	locked := fs.awaitInodeLock(n) // whose request ends the call
	n.mu.Lock()
	defer n.mu.Unlock()
	if !locked {
		n.awaitSilence(fs, call, fillGrace)
	} else if n.call == call {
		n.endCall()
	}
	if n.lastCall == call {
		n.lastCall = nil
	}
	if n.punch != nil && n.punch.call == call {
		n.punch = nil
		n.wake()
	}
	if n.call == nil && (len(n.storing) == 0 || n.clear && len(n.fills) == 0 || n.isFenced()) {
		fs.endWriteLease(n, call.lease)
	}
}

// awaitSilence returns once a call is over. It takes one for that which has sent nothing for a while. It needs n.mu.
func (n *node) awaitSilence(fs *fileSystem, call *wholeCall, while time.Duration) {
	for n.call == call && fs.ctx.Err() == nil {
		replies := n.replies
		if !n.awaitFor(fs.ctx, while, func() bool { return n.call != call }) && n.changing == 0 && n.replies == replies {
			n.endCall()
		}
	}
}

// awaitCall is for the end of a write lease. It needs n.mu.
func (fs *fileSystem) awaitCall(n *node, lease *fsclient.WriteLease) {
	// A call that sends nothing for so long may be waiting for a page of a file that the other mount holds in the same way.
	for n.call != nil && n.writeLease == lease && lease.Until() != 0 && fs.ctx.Err() == nil {
		n.awaitSilence(fs, n.call, clock.LeaseTerm)
	}
}

// endCall needs n.mu.
func (n *node) endCall() {
	n.call = nil
	n.wake()
}

// betweenCalls runs read, again if need be, until no call's pieces have come between its start and its end.
func (n *node) betweenCalls(r *request, read func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if calls := n.calls; n.call == nil {
		n.mu.Unlock()
		err := read()
		if n.mu.Lock(); err != nil || n.calls == calls {
			return err
		}
	}
	n.waitingReads++
	defer func() { n.waitingReads--; n.wake() }()
	for {
		for n.call != nil {
			if err := n.await(r.Context()); err != nil {
				return err
			}
		}
		calls := n.calls
		n.mu.Unlock()
		err := read()
		if n.mu.Lock(); err != nil || n.calls == calls {
			return err
		}
	}
}
