package backing

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// openerThreads is small, since this process answers their requests at once.
const openerThreads = 4

// openers are the threads that open backing files. Such an open waits for this very process, and SIGKILL does not end that
// wait (request_wait_answer in fs/fuse/dev.c). A killed thread that shared the process's descriptors would keep the hidden
// connection's device open, and so wait for ever. These have descriptors of their own, among which that device is not.
type openers struct {
	root  int
	calls chan func()
}

// startOpeners takes over the descriptor of the hidden root. The threads can use only that, and the mount's own device.
func startOpeners(root, mountDevice int) (*openers, error) {
	kept, err := runtimeDescriptors()
	if err != nil {
		return nil, err
	}
	kept = append(kept, root, mountDevice)
	o, started := &openers{root, make(chan func())}, make(chan error)
	for range openerThreads {
		go o.run(kept, started)
		if err := <-started; err != nil {
			close(o.calls)
			return nil, fmt.Errorf("start a thread with descriptors of its own: %w", err)
		}
	}
	return o, nil
}

// runtimeDescriptors returns those that the Go runtime may use from any thread: its poller's, and standard error.
func runtimeDescriptors() ([]int, error) {
	entries, err := os.ReadDir("/proc/self/fd") // this also starts the poller
	found := []int{unix.Stderr}
	for _, entry := range entries {
		target, _ := os.Readlink("/proc/self/fd/" + entry.Name()) // it may have been closed since
		if fd, _ := strconv.Atoi(entry.Name()); strings.HasPrefix(target, "anon_inode:[event") {
			found = append(found, fd)
		}
	}
	return found, err
}

func (o *openers) run(kept []int, started chan<- error) {
	runtime.LockOSThread() // the thread ends with this goroutine, unless it is unlocked
	if unix.Gettid() == os.Getpid() {
		// /proc/self/fd shows the main thread's descriptors, so that thread is only held until another has been found.
		defer runtime.UnlockOSThread()
		other := make(chan error)
		go o.run(kept, other)
		started <- <-other
		return
	}
	err := keepOnly(kept)
	if started <- err; err != nil {
		return
	}
	for call := range o.calls {
		call()
	}
}

// keepOnly gives the thread a table of its own, with only some descriptors.
func keepOnly(kept []int) error {
	if err := unix.CloseRange(uint(slices.Max(kept))+1, ^uint(0), unix.CLOSE_RANGE_UNSHARE); err != nil {
		return err
	}
	for fd := range slices.Max(kept) {
		if !slices.Contains(kept, fd) {
			_ = unix.Close(fd) // most are not open
		}
	}
	return nil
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
