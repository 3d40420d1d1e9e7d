package fusedev

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleReplay is what keeps a program from waiting for ever on a process that has died.
var RuleReplay = rule.Declare("a successor replays the requests that were not answered")

const (
	rescanEvery = 5 * time.Millisecond
	// maxPanics ends a loop of crashes that one request causes.
	maxPanics = 3
)

// Succession says how the last process to serve a connection ended.
type Succession struct {
	Panicked bool // it was not killed, but failed by itself
	// Alone is closed once every predecessor has exited. Until then one may be finishing a read from the device. It cannot
	// be awaited: a thread in a notification lasts until the requests that hold it up are answered.
	Alone <-chan struct{}
}

// inheritance is what predecessors left in the inbox.
type inheritance struct {
	Succession
	requests []*Request
	buffers  []int64         // that may have a request which has no cell
	seen     map[uint64]bool // the ids of all that were found
}

// Resume takes over a connection from a process that has been killed, or has exited.
func Resume(device *os.File, from Succession, opts Options) (*Conn, error) {
	c, err := resume(device, from, opts)
	if err == nil {
		c.startGuard()
	}
	return c, err
}

func resume(device *os.File, from Succession, opts Options) (*Conn, error) {
	c := newConn(device, opts)
	if c.inbox.shared.device.Load() == 0 {
		return nil, fmt.Errorf("%s was never mounted", opts.Dir)
	}
	c.left = inheritance{Succession: from, seen: map[uint64]bool{}}
	for i := range c.inbox.shared.usedBuffers.Load() {
		c.left.buffers = append(c.left.buffers, i)
	}
	for i := range c.inbox.shared.usedCells.Load() {
		cell := &c.inbox.shared.cells[i]
		if unique := cell.unique.Load(); c.left.seen[unique] || !c.awaitsReply(unique) {
			c.inbox.cells.put(i)
			continue
		}
		c.left.buffers = slices.DeleteFunc(c.left.buffers, func(b int64) bool { return b == cell.buffer })
		if from.Panicked {
			cell.panics++
		}
		c.left.requests = append(c.left.requests, c.inherit(i))
	}
	return c, nil
}

// Inherited returns the notes of the requests that Serve will replay.
func (c *Conn) Inherited() (notes []*[NotesSize]byte) {
	for _, r := range c.left.requests {
		notes = append(append(notes, r.Notes()), r.FurtherNotes()...)
	}
	return notes
}

const interruptBit = 1

// awaitsReply asks the kernel whether it has handed over all of a request, and has had no reply. The question is an answer
// to an interrupt: "try again". If there was one, the kernel thus repeats it for this process.
func (c *Conn) awaitsReply(unique uint64) bool {
	if unique == 0 || unique&interruptBit != 0 {
		return false
	}
	err := c.askForInterrupt(unique)
	return err == nil || errors.Is(err, unix.EINVAL)
}

// askForInterrupt has the kernel repeat its notice of a signal. It fails with EINVAL if the request has had none (queue_interrupt in
// fs/fuse/dev.c), and with ENOENT if that is over.
func (c *Conn) askForInterrupt(unique uint64) error {
	question := fuse.OutHeader{Status: -int32(unix.EAGAIN), Unique: unique | interruptBit}
	question.Length = uint32(len(Bytes(&question)))
	_, err := unix.Write(c.fd, Bytes(&question))
	return err
}

func (c *Conn) inherit(cell int64) *Request {
	r := c.newRequest(cell)
	r.point(c.inbox.requestOf(r.cell))
	r.replayed = true
	r.expect(0)
	r.retire = c.enlist(r)
	c.left.seen[r.Unique] = true
	return r
}

// replayAll also finds the requests that were read, but had not reached a cell.
func (c *Conn) replayAll() {
	if !RuleReplay.Kept() {
		for _, r := range c.left.requests {
			r.arriving.Store(0)
		}
		return
	}
	for _, r := range c.left.requests {
		c.workers.Go(func() { c.replay(r) })
	}
	for alone := false; !alone; {
		select {
		case <-c.left.Alone:
			alone = true
		case <-c.ctx.Done():
			alone = true
		case <-time.After(rescanEvery):
		}
		c.left.buffers = slices.DeleteFunc(c.left.buffers, func(buffer int64) bool {
			unique := c.inbox.shared.buffers[buffer].header().Unique
			if c.left.seen[unique] || !c.awaitsReply(unique) {
				return false
			}
			cell := c.inbox.cells.take()
			_, kept := c.inbox.file(&c.inbox.shared.cells[cell], buffer)
			r := c.inherit(cell)
			c.workers.Go(func() { c.replay(r) })
			return kept
		})
	}
	for _, buffer := range c.left.buffers {
		c.inbox.buffers.put(buffer)
	}
	c.left = inheritance{}
}

func (c *Conn) replay(r *Request) {
	defer r.retire()
	if r.cell.panics >= maxPanics {
		c.log.Error("a request has been under way in each of several crashes, so the program gets EIO", "request", r.Op(), "inode", r.Node())
		r.arriving.Store(0)
		r.Fail(unix.EIO)
	} else {
		c.dispatch(r)
		r.discardNotes()
	}
	r.releaseBuffer()
}

// Retire prepares for a successor, which then need not wait for the kernel's caches: from now on no reply has a timeout.
func (c *Conn) Retire() { c.retiring.Store(true) }

// Silence returns once no reply is being written, and lets no more out. The process must then end.
func (c *Conn) Silence() {
	c.silenced.Store(true)
	for c.replying.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// write sends a reply. The kernel fails a request whose reply it cannot read from a process that is exiting.
func (c *Conn) write(parts ...[]byte) error {
	c.replying.Add(1)
	if c.silenced.Load() {
		c.replying.Add(-1)
		select {}
	}
	defer c.replying.Add(-1)
	_, err := unix.Writev(c.fd, parts)
	return err
}
