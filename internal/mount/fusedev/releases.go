package fusedev

import (
	"context"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
)

const lookAgainAfter = 100 * time.Microsecond

// AwaitReleases returns once pending is false for each handle whose RELEASE the kernel queued before the call. close
// queues that request, and does not wait for it. pending may also be asked about handles that are long gone.
func (c *Conn) AwaitReleases(ctx context.Context, pending func(handle uint64) bool) error {
	for c.hasQueued() {
		if err := clock.Sleep(ctx, lookAgainAfter); err != nil {
			return err
		}
	}
	for waiting := c.inbox.releases(pending); len(waiting) > 0; {
		if err := clock.Sleep(ctx, lookAgainAfter); err != nil {
			return err
		}
		now := c.inbox.releases(pending)
		waiting = slices.DeleteFunc(waiting, func(handle uint64) bool { return !slices.Contains(now, handle) })
	}
	return nil
}

// hasQueued reports whether any request has yet to be read.
func (c *Conn) hasQueued() bool {
	device := []unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLIN}}
	_, err := unix.Poll(device, 0)
	return errors.Is(err, unix.EINTR) || device[0].Revents&unix.POLLIN != 0
}

// releases returns the pending handles that a RELEASE in the inbox names. A request is there before its reader has
// woken, and moves only from a buffer to a cell. Both may be written meanwhile, so a handle may be named by mistake.
func (in *Inbox) releases(pending func(handle uint64) bool) (handles []uint64) {
	look := func(request *byte) {
		if r := (*fuse.ReleaseIn)(unsafe.Pointer(request)); Opcode(r.Opcode) == Release && pending(r.Fh) {
			handles = append(handles, r.Fh)
		}
	}
	for i := range in.shared.usedBuffers.Load() {
		look(&in.shared.buffers[i][0])
	}
	for i := range in.shared.usedCells.Load() {
		look(&in.shared.cells[i].request[0])
	}
	return handles
}
