package mount

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// programs keeps a file from being run on one mount and written on another, as one kernel does (deny_write_access in
// fs/exec.c). Each side takes a lease, and has the other side's revoked to see who takes it again.
type programs struct {
	*services
	backed *backedOpens
}

// program is a node's part of that. The node's lock guards it.
type program struct {
	runners, writers party
	// unwritten is set while no other mount can have the file open for writing. The runners' lease outlasts the program, so
	// the next start then needs no message.
	unwritten bool
	runLeases uint64 // It counts the runners' leases that have begun or ended.
	// ownWriters counts this mount's opens for writing and truncations so far. It may be read without the lock.
	ownWriters atomic.Uint64
}

// party is the handles on one side that are not being released. One that is bound to be refused never joins, so it refuses nobody.
type party struct {
	members []*handle
	lease   *fsclient.Tenure // or nil
}

func (p *party) lacksLease() bool { return len(p.members) > 0 && p.lease.Until() == 0 }

func (h *handle) runs() bool { return h.flags&fusedev.OpenedToRun != 0 }

// party returns nil for a handle that is on neither side.
func (h *handle) party() *party {
	switch {
	case h.isFinal():
	case h.runs():
		return &h.node.runners
	case h.writes():
		return &h.node.writers
	}
	return nil
}

func (h *handle) joinParty() {
	if p := h.party(); p != nil {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		p.members = append(p.members, h)
	}
}

// leaveParty comes before a handle is taken away, since a roll call waits for no more than that.
func (h *handle) leaveParty() {
	if p := h.party(); p != nil {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		p.members = slices.DeleteFunc(p.members, func(other *handle) bool { return other == h })
	}
}

// setLease needs n.mu.
func (n *node) setLease(of *party, lease *fsclient.Tenure) {
	if of.lease = lease; of == &n.runners {
		n.unwritten = false
		n.runLeases++
	}
}

// lackLease needs n.mu.
func (p *programs) lackLease(n *node) bool {
	return n.runners.lacksLease() || n.writers.lacksLease()
}

// cover returns once the owner knows whether the file is run or written here.
func (p *programs) cover(ctx context.Context, n *node) error {
	if err := p.lease(ctx, n, &n.runners, p.client.LeaseRun); err != nil {
		return err
	}
	return p.lease(ctx, n, &n.writers, p.client.LeaseWriting)
}

func (p *programs) lease(ctx context.Context, n *node, side *party, ask func(context.Context, ident.Ino) (fsclient.Lease, error)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for pause := newBackoff(); side.lacksLease(); {
		n.mu.Unlock()
		lease, err := fsclient.Lease{}, pause(ctx)
		if err == nil {
			lease, err = ask(ctx, n.ino)
		}
		if n.mu.Lock(); err != nil {
			return err
		}
		if tenure := lease.Standing(); tenure != nil {
			n.setLease(side, tenure)
		}
	}
	return nil
}

// admit fails with ETXTBSY if another mount is on the other side of a new handle.
func (p *programs) admit(r *request, h *handle) error {
	ctx, n := r.Context(), h.node
	if !h.runs() && accessFor(h.flags)&unix.W_OK == 0 {
		return nil
	}
	switch {
	case h.runs():
		if err := p.admitRunner(ctx, h); err != nil {
			return err
		}
		defer afterStart(r)
		return p.noteStart(ctx, h)
	case r.Op() != fusedev.Open && h.flags&openedByMaker != 0:
		if h.joinParty(); n.lastAttr().Mode&0o111 == 0 { // The watch takes the lease if the file stays open, and so does a chmod.
			return nil
		}
		return p.cover(ctx, n)
	case !h.writes():
		h.joinParty()
		return p.client.CheckNotRun(ctx, new(n.lastAttr()))
	}
	return p.admitWriter(ctx, h)
}

func (p *programs) admitWriter(ctx context.Context, h *handle) error {
	n := h.node
	lease, err := p.client.BeginWriting(ctx, n.ino)
	if err != nil {
		return err
	}
	if h.joinParty(); lease.Standing() == nil { // a starter's roll call may have missed the handle
		if lease, err = p.client.BeginWriting(ctx, n.ino); err != nil {
			return err
		}
	}
	n.mu.Lock()
	n.setLease(&n.writers, lease.Standing())
	n.mu.Unlock()
	return p.cover(ctx, n)
}

func (p *programs) admitRunner(ctx context.Context, h *handle) error {
	n := h.node
	n.mu.Lock()
	unwritten := n.unwritten
	if n.mu.Unlock(); !unwritten {
		if err := p.client.CheckNotWritten(ctx, n.ino); err != nil {
			return err
		}
	}
	h.joinParty()
	if err := p.cover(ctx, n); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.unwritten {
		return nil
	}
	before := n.runLeases
	n.mu.Unlock()
	err := p.client.CheckNotWritten(ctx, n.ino)
	n.mu.Lock()
	n.unwritten = err == nil && n.runLeases == before
	return err
}

// afterStart lets a test make the reply to a start late.
var afterStart = func(*request) {}

// start is a file as it was when it was opened to be run.
type start struct {
	fsop.Inode
	ownWriters uint64
}

// noteStart records the version that an admitted handle runs. The kernel keeps its own writers out only after the reply, so one of
// them may still finish first. The version is unknown then.
func (p *programs) noteStart(ctx context.Context, h *handle) error {
	n := h.node
	n.mu.Lock()
	ownWriters, written := n.ownWriters.Load(), n.writable > 0 || n.truncating > 0 || n.writeLease != nil
	if n.mu.Unlock(); written {
		return nil
	}
	inode, _, err := p.client.Contents(ctx, n.ino)
	if err == nil {
		h.started.Store(&start{inode, ownWriters})
	}
	return err
}

// checkNotOverwritten follows each fill's read. A writer gets past a mount that it cannot reach, and a program must then fail
// rather than run parts of two versions. This goes by the chunks, since a salvage raises each DataVersion.
func (p *programs) checkNotOverwritten(ctx context.Context, h *handle) error {
	started := h.started.Load()
	if started == nil || started.ownWriters != h.node.ownWriters.Load() {
		return nil
	}
	now, _, err := p.client.Contents(ctx, h.node.ino)
	same := func(a, b fsop.ChunkRef) bool { return a.Index == b.Index && a.Version == b.Version }
	if err != nil || now.DataVersion == started.DataVersion || now.Size == started.Size && slices.EqualFunc(now.Chunks, started.Chunks, same) {
		return err
	}
	p.log.Error("a running program has been overwritten, so it gets SIGBUS: run its job again", "inode", h.node.ino)
	return unix.EIO
}

// revoke answers a roll call.
func (p *programs) revoke(n *node, key fsop.Key) {
	side := &n.runners
	if key == fsop.WritingKey(n.ino) {
		side = &n.writers
	}
	n.mu.Lock()
	present := len(side.members) > 0
	if n.mu.Unlock(); present {
		ended, cancel := context.WithTimeout(p.ctx, clock.LeaseTerm/3) // after that they count as open
		defer cancel()
		_, _ = p.backed.awaitReleases(ended, clock.LeaseTerm, func(h *handle) bool { return h.party() == side })
	}
	n.mu.Lock()
	n.setLease(side, nil) // only now, or the watch would lease it for a handle that has been closed
	n.mu.Unlock()
	ctx, cancel := context.WithTimeout(p.ctx, clock.LeaseTerm)
	defer cancel()
	_ = p.cover(ctx, n) // the watch tries again
}
