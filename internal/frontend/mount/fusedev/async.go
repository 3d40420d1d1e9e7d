package fusedev

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// The kernel sends the requests of AIO, io_uring and read-ahead without waiting for each. So they may be handled in any
// order, and it sends no interrupt for them, nor for those of a process that is exiting.

const (
	abandonedEvery = 200 * time.Millisecond
	// A process that exits by itself takes no signal any more. Its requests get the time that a failover takes.
	exitTimeout = 5 * time.Second
)

// directWrite is a write that a program has asked for.
type directWrite struct {
	handle, offset uint64
	owner          uint64 // stands for the caller's table of descriptors
}

// describe needs r.mu.
func (r *Request) describe() serving {
	s := serving{unique: r.Unique, op: r.Op(), caller: r.Thread(), node: r.Node(), since: clock.System{}.Now()}
	switch s.op {
	case Write:
		if in, _ := Parse[fuse.WriteIn](r); in.WriteFlags&fuse.WRITE_CACHE == 0 {
			s.write = directWrite{in.Fh, in.Offset, in.LockOwner}
			r.conn.newest.note(s.caller, s.unique)
		}
	case Read:
		if in, _ := Parse[fuse.ReadIn](r); in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
			s.fills = in.Fh
		}
	}
	return s
}

// sighting is a request as it was when it was looked at.
type sighting struct {
	request *Request
	serving
}

// find returns the requests that are being handled and match.
func (c *Conn) find(matches func(*serving) bool) (found []sighting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.requests {
		r.mu.Lock()
		if r.serving.unique != 0 && matches(&r.serving) {
			found = append(found, sighting{r, r.serving})
		}
		r.mu.Unlock()
	}
	return found
}

// ifServed calls do with the request locked, unless that has ended.
func (s *sighting) ifServed(do func(*Request)) {
	r := s.request
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.serving.unique == s.unique {
		do(r)
	}
}

func (s *sighting) giveUp() { s.ifServed(func(r *Request) { r.cancel() }) }

func (s *sighting) awaitEnd(ctx context.Context) error {
	var ended chan struct{}
	s.ifServed(func(r *Request) {
		if r.serving.ended == nil {
			r.serving.ended = make(chan struct{})
		}
		ended = r.serving.ended
	})
	if ended == nil {
		return nil
	}
	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return unix.EINTR
	}
}

// AwaitAnswer returns once a request that has been handled is over.
func (c *Conn) AwaitAnswer(ctx context.Context, unique uint64) error {
	for _, s := range c.find(func(s *serving) bool { return s.unique == unique }) {
		if err := s.awaitEnd(ctx); err != nil {
			return err
		}
	}
	return nil
}

// giveUpAbandoned gives up the waiting requests that no process is left to want. They would keep it from ending, and a
// write would land long after it had.
func (c *Conn) giveUpAbandoned() {
	for clock.Sleep(c.ctx, abandonedEvery) == nil {
		now, fates := clock.System{}.Now(), map[thread.ID]thread.Fate{}
		for _, s := range c.find(func(s *serving) bool {
			return (s.op == Read || s.op == Write || s.op == Flush) && s.caller != 0 && now.Sub(s.since) >= abandonedEvery
		}) {
			if s.process == 0 { // the thread may end before its process does
				s.process = s.caller.Process()
				s.ifServed(func(r *Request) { r.serving.process = s.process })
			}
			fate, known := fates[s.process]
			if !known {
				fate = s.process.Fate()
				fates[s.process] = fate
			}
			// Whoever else wants the pages of a fill that fails asks for them again. Another mount may have caused it, for its caller.
			unwanted := s.fills != 0 && (s.caller.HasEnded() || s.caller.ServesTheKilled())
			if fate == thread.Killed || fate == thread.Exits && now.Sub(s.since) >= exitTimeout || unwanted {
				s.giveUp()
			}
		}
	}
}

// SeeWritesOut is for the close of a handle. It returns once the writes that the same process has begun through that are
// over. If the close is given up, so are they. A process thus outlasts its writes, even those that it did not wait for.
func (r *Request) SeeWritesOut(handle, owner uint64) {
	writes := r.conn.find(func(s *serving) bool {
		return s.write.handle == handle && s.write.owner == owner && s.unique < r.Unique
	})
	for _, write := range writes {
		if write.awaitEnd(r.ctx) != nil {
			write.giveUp()
		}
	}
	for _, write := range writes {
		_ = write.awaitEnd(r.conn.ctx) // a mount that stops answers nobody
	}
}

// AwaitEarlierPieces is for a write. It returns once the writes of the same caller and handle at lower offsets are over.
func (r *Request) AwaitEarlierPieces() error {
	if err := r.conn.awaitArrivals(r.ctx); err != nil {
		return err
	}
	in, _ := Parse[fuse.WriteIn](r)
	for _, piece := range r.conn.find(func(s *serving) bool {
		return s.write.handle == in.Fh && s.caller == r.Thread() && s.write.offset < in.Offset
	}) {
		if err := piece.awaitEnd(r.ctx); err != nil {
			return err
		}
	}
	return nil
}

// AwaitEarlierWrites is for a request that has the inode's lock. It returns once each other write to its node at a matching offset has
// been made or is over. One that the kernel has held back can have a later id. If ctx ends first, it fails.
func (r *Request) AwaitEarlierWrites(ctx context.Context, matches func(offset uint64) bool) error {
	for !r.isInOrder() {
		if clock.Sleep(ctx, lookAgainAfter) != nil {
			return unix.EINTR
		}
	}
	if err := r.conn.awaitArrivals(r.ctx); err != nil {
		return err
	}
	for r.conn.find(func(s *serving) bool {
		return s.write != directWrite{} && s.node == r.Node() && s.unique != r.Unique && !s.made && matches(s.write.offset)
	}) != nil {
		if clock.Sleep(ctx, lookAgainAfter) != nil {
			return unix.EINTR
		}
	}
	return nil
}

// NoteMade says that a write has been made, though its reply may have to wait.
func (r *Request) NoteMade() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serving.made = true
}

// newestWrites has the last direct write of each recent thread, since that may be over before an earlier one is looked at.
type newestWrites struct {
	mu    sync.Mutex
	slots [1024]struct {
		caller thread.ID
		unique uint64
	}
}

// note returns the newest write that is known of the thread.
func (w *newestWrites) note(caller thread.ID, unique uint64) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	slot := &w.slots[int(caller)%len(w.slots)]
	if slot.caller != caller || slot.unique < unique {
		slot.caller, slot.unique = caller, unique
	}
	return slot.unique
}

// IsFollowed is for a write whose thread has been seen in a call that writes. It reports whether that has sent a later one,
// and so has not waited for this.
func (r *Request) IsFollowed() bool {
	const mostLooks = 200 // at the queue, which other callers may keep full
	followed := func() bool { return r.conn.newest.note(r.Thread(), r.Unique) > r.Unique }
	for looks, deep := 0, 0; !followed() && r.ctx.Err() == nil; time.Sleep(lookAgainAfter) {
		// A thread that has yet to send its write is running, or is deep asleep on the inode's lock. So is one that waits for
		// this and has had a signal, but then the kernel says so, if perhaps to a predecessor.
		if r.wasInterrupted() {
			return false
		} else if r.Thread().SleepsLightly() {
			if looks++; looks > mostLooks || !r.conn.hasQueued() {
				break
			}
		} else if _, err := r.Thread().Call(r.ctx); err != nil {
			return true // it has left its call
		} else if deep++; deep > mostLooks {
			// Without a signal, it has yet to send its write, or its call is over and it makes a linked one of io_uring.
			return r.conn.askForInterrupt(r.Unique) != nil
		}
	}
	_ = r.conn.awaitArrivals(r.ctx) // the write then fails too
	return followed()
}

func (r *Request) wasInterrupted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.serving.interrupted
}

// awaitArrivals returns once find sees each request that the kernel handed over before the call. A worker may have lost its
// processor with one in hand, unless it is asleep in its read.
func (c *Conn) awaitArrivals(ctx context.Context) error {
	const unseenFor = 20 * time.Millisecond // without /proc, only time tells
	type arrival struct {
		request *Request
		state   uint64
	}
	var arrivals []arrival
	c.mu.Lock()
	for r := range c.requests {
		if state := r.arriving.Load(); state != 0 {
			arrivals = append(arrivals, arrival{r, state})
		}
	}
	c.mu.Unlock()
	began := time.Now()
	for _, a := range arrivals {
		for worker := thread.ID(a.state); a.request.arriving.Load() == a.state; {
			if worker != 0 && worker.IsVisible() && worker.SleepsInRead() || worker != 0 && !worker.IsVisible() && time.Since(began) > unseenFor {
				break
			}
			if clock.Sleep(ctx, lookAgainAfter) != nil {
				return unix.EINTR
			}
		}
	}
	return nil
}

// expect has awaitArrivals wait for a worker's next request. A thread of zero is one that does not read.
func (r *Request) expect(reader int) {
	r.expected++
	r.arriving.Store(uint64(r.expected|1<<31)<<32 | uint64(reader))
}

// readRequest is followed by dispatch, unless it fails.
func (r *Request) readRequest(buffer []byte) (err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r.expect(unix.Gettid())
	for err = unix.EINTR; errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT); {
		var length int
		if length, err = unix.Read(r.conn.fd, buffer); length == 0 && err == nil {
			err = io.ErrUnexpectedEOF // or else the buffer's last request would be served again
		}
	}
	if err != nil {
		r.arriving.Store(0)
	}
	return err
}
