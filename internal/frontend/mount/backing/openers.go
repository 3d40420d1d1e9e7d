package backing

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// openerThreads is small, since this process answers their requests at once.
const openerThreads = 4

// openers are the threads that open backing files. Such an open waits for this very process, so they run apart from the hidden
// connection's device.
type openers struct {
	root  int
	calls chan func()
	// needsOpens is set once a descriptor of a path alone has been refused where an open one has not.
	needsOpens atomic.Bool
}

// startOpeners takes over the descriptor of the hidden root. The threads can use only that, and the mount's own device.
func startOpeners(root, mountDevice int) (*openers, error) {
	o := &openers{root: root, calls: make(chan func())}
	for range openerThreads {
		if err := thread.RunApart(o.calls, root, mountDevice); err != nil {
			close(o.calls)
			return nil, err
		}
	}
	return o, nil
}

// do runs a call on one of the threads.
func (o *openers) do(call func()) {
	done := make(chan struct{})
	o.calls <- func() {
		defer close(done)
		call()
	}
	<-done
}

// with opens a backing file, and calls use on the thread that has the descriptor.
func (o *openers) with(name string, flags int, use func(fd int) error) (err error) {
	o.do(func() { err = o.open(name, flags, use) })
	return err
}

// withCheapest is with for a descriptor that takes no OPEN and no RELEASE, which fuse_backing_open in fs/fuse/passthrough.c accepts
// from Linux 6.12 on. If use fails with that, it gets one that is write-only, and so needs no handle.
func (o *openers) withCheapest(name string, use func(fd int) error) error {
	if !o.needsOpens.Load() && o.with(name, unix.O_PATH, use) == nil {
		return nil
	}
	err := o.with(name, unix.O_WRONLY, use)
	if err == nil {
		o.needsOpens.Store(true)
	}
	return err
}

// open is with for a caller that is on one of the threads.
func (o *openers) open(name string, flags int, use func(fd int) error) error {
	fd, err := unix.Openat(o.root, name, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a backing file: %w", err)
	}
	defer unix.Close(fd)
	return use(fd)
}

// sizeOf looks a backing file up, and returns the size that the kernel then has. Its caller is on one of the threads.
func (o *openers) sizeOf(name string) (uint64, error) {
	var stat unix.Statx_t
	err := o.open(name, unix.O_PATH, func(fd int) error {
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	})
	return stat.Size, err
}

// stop ends the threads, and closes the root.
func (o *openers) stop() {
	close(o.calls)
	_ = unix.Close(o.root)
}
