package mount

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

const (
	// unprovenCallSilence is how long a call must send nothing to count as over, where the mount cannot take the inode's lock.
	unprovenCallSilence = 100 * time.Millisecond
	// stalledCallSilence is how long a recall waits for the next piece of a call that has lost the lease by its silence before.
	stalledCallSilence = 100 * time.Millisecond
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
	// stalled is set once it has lost the lease by its silence. It then keeps nobody waiting for as long again.
	stalled bool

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

// givesWay reports whether a long append has kept others waiting for long enough, or another write has had all the pieces
// of one step. It needs n.mu.
func (c *wholeCall) givesWay(n *node) bool {
	if !c.appends && !c.mayGoOn && c.left == 0 {
		return true
	}
	if c.wantedAt == 0 && (c.lease.Recalled() || n.waitingReads > 0) {
		c.wantedAt = leaseClock.Now()
	}
	return c.wantedAt != 0 && leaseClock.Now().Sub(c.wantedAt) > clock.LeaseTerm && c.written >= fusedev.MaxIO
}

func (ops *writeOps) notePunch(n *node, p *punch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lastCall == p.call { // or else nothing would say when it is over
		n.punch = p
	}
	if n.writeLease != p.call.lease { // they may have a later write already
		ops.pages.drop(n)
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
func (ops *writeOps) holdThroughCall(r *request, n *node) (*wholeCall, error) {
	n.lockPassed(r)
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.call == nil {
		if ops.stopping.Load() {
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
		lease, err := ops.handle(handleID(r)).LeaseCall(r.Context(), userOf(r))
		if n.mu.Lock(); err != nil {
			return nil, err
		}
		if ops.takeWriteLease(n, lease); n.writeLease == lease && n.ending == 0 && n.call == nil {
			last := n.lastCall
			stalled := last != nil && last.stalled && last.appends && last.left > 0 && last.caller == r.Thread() && r.Op() == fusedev.Write
			ops.beginCall(n, &wholeCall{caller: r.Thread(), unique: r.Unique, lease: lease, stalled: stalled})
		}
	}
	return n.call, nil
}

// beginCall needs n.mu.
func (files *openFiles) beginCall(n *node, call *wholeCall) {
	n.call, n.lastCall = call, call
	n.calls++
	files.background.Go(func() { files.afterCall(n, call) })
}

// afterCall gives the lease up once the call is over, unless mappings use it.
func (files *openFiles) afterCall(n *node, call *wholeCall) {
	locked := files.awaitInodeLock(n) // whose request ends the call
	n.mu.Lock()
	defer n.mu.Unlock()
	if !locked {
		n.awaitSilence(files, call, unprovenCallSilence)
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
		files.endWriteLease(n, call.lease)
	}
}

// awaitSilence returns once a call is over. It takes one for that which has sent nothing for a while. It needs n.mu.
func (n *node) awaitSilence(files *openFiles, call *wholeCall, while time.Duration) {
	for n.call == call && files.ctx.Err() == nil {
		replies := n.size.Replies()
		if !n.awaitFor(files.ctx, while, func() bool { return n.call != call }) && n.changing == 0 && n.size.Replies() == replies {
			call.stalled = true
			n.endCall()
		}
	}
}

// awaitCall is for the end of a write lease. It needs n.mu.
func (files *openFiles) awaitCall(n *node, lease *fsclient.WriteLease) {
	// A call that sends nothing for so long may be waiting for a page of a file that the other mount holds in the same way.
	for n.call != nil && n.writeLease == lease && lease.Until() != 0 && files.ctx.Err() == nil {
		while := clock.LeaseTerm
		if n.call.stalled {
			while = stalledCallSilence
		}
		n.awaitSilence(files, n.call, while)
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
