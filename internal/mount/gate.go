package mount

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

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
	fs.drainLoose(n)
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

// mayPass reports whether reads of an inode, which came with a lease or without, may run side by side. It needs n.mu.
func (n *node) mayPass(inode *fsop.Inode, lease fsclient.Lease) bool {
	now := leaseClock.Now()
	return lease.Until() > now || n.bytesLeased(now) && inode.DataVersion == n.shown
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
