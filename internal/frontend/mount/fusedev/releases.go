package fusedev

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const lookAgainAfter = 100 * time.Microsecond

// AwaitReleases returns once pending is false for each handle that was closed before the call. close queues RELEASE, and
// does not wait for it. If the handle has read-ahead under way, the last reply to that queues it (fuse_readpages_end in
// fs/fuse/file.c). pending may also be asked about handles that are long gone. It waits for reads only so long, and returns
// the handles of those that are left, by request.
func (c *Conn) AwaitReleases(ctx context.Context, readsWithin time.Duration, pending func(handle uint64) bool) (left map[uint64]uint64, _ error) {
	if err := cmp.Or(c.awaitEmptyQueue(ctx), c.awaitArrivals(ctx)); err != nil {
		return nil, err
	}
	reading, cancel := context.WithTimeout(ctx, readsWithin)
	defer cancel()
	left = map[uint64]uint64{}
	for _, read := range c.find(func(s *serving) bool { return s.fills != 0 }) {
		if pending(read.fills) && read.awaitEnd(reading) != nil {
			left[read.unique] = read.fills
		}
	}
	if err := c.awaitEmptyQueue(ctx); err != nil {
		return nil, err
	}
	for waiting := c.inbox.releases(pending); len(waiting) > 0; {
		if err := clock.Sleep(ctx, lookAgainAfter); err != nil {
			return nil, err
		}
		now := c.inbox.releases(pending)
		waiting = slices.DeleteFunc(waiting, func(handle uint64) bool { return !slices.Contains(now, handle) })
	}
	return left, nil
}

func (c *Conn) awaitEmptyQueue(ctx context.Context) error {
	for c.hasQueued() {
		if err := clock.Sleep(ctx, lookAgainAfter); err != nil {
			return err
		}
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
