package thread

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// RunApart starts a thread that makes calls until their channel is closed. It has a table of descriptors of its own, with only the
// kept ones. That is for calls which wait for this very process, since SIGKILL does not end such a wait (request_wait_answer in
// fs/fuse/dev.c). A killed thread that shared the process's descriptors would keep the FUSE device open, and so wait for ever.
func RunApart(calls <-chan func(), kept ...int) error {
	runtimes, err := runtimeDescriptors()
	if err == nil {
		started := make(chan error)
		go runApart(calls, append(runtimes, kept...), started)
		err = <-started
	}
	if err != nil {
		return fmt.Errorf("start a thread with descriptors of its own: %w", err)
	}
	return nil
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

func runApart(calls <-chan func(), kept []int, started chan<- error) {
	runtime.LockOSThread() // the thread ends with this goroutine, unless it is unlocked
	if unix.Gettid() == os.Getpid() {
		// /proc/self/fd shows the main thread's descriptors, so that thread is only held until another has been found.
		defer runtime.UnlockOSThread()
		other := make(chan error)
		go runApart(calls, kept, other)
		started <- <-other
		return
	}
	err := keepOnly(kept)
	if started <- err; err != nil {
		return
	}
	for call := range calls {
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
