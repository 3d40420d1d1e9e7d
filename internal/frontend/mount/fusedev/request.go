package fusedev

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// Request is one request of the kernel. It and its slices are reused once the handler returns. The handler must not
// change its bytes, since a successor may need them.
type Request struct {
	*fuse.InHeader
	conn     *Conn
	cell     *cell
	cellAt   int64
	buf      []byte // in the inbox
	space    *[MaxIO]byte
	out      reply
	replayed bool
	retire   func() // of one that is replayed

	// arriving is not zero from before a request is read until serving has it. Its lower half is the thread that reads.
	arriving atomic.Uint64
	expected uint32

	mu      sync.Mutex // guards what follows
	serving serving
	ctx     context.Context // serves request after request, until one is given up
	cancel  context.CancelFunc
}

// reply has room for a small body right after the header. The kernel pins a page for each separate part of a message.
type reply struct {
	fuse.OutHeader
	body [smallBody]byte
}

const smallBody = 240

// serving describes the request that a worker is handling.
type serving struct {
	unique uint64 // zero between requests
	op     Opcode
	caller thread.ID
	node   NodeID
	since  clock.Instant

	interrupted bool // so its caller waits for it
	made        bool // it is a write whose bytes have their place

	write   directWrite   // or zero
	fills   uint64        // the handle of a read into the page cache, or zero
	process thread.ID     // the caller's, or zero until that is needed
	ended   chan struct{} // or nil until that is awaited
}

var spaces = sync.Pool{New: func() any { return new([MaxIO]byte) }}

func (c *Conn) newRequest(cell int64) *Request {
	return &Request{conn: c, cell: &c.inbox.shared.cells[cell], cellAt: cell}
}

func (r *Request) point(at []byte) { r.buf, r.InHeader = at, (*fuse.InHeader)(unsafe.Pointer(&at[0])) }

// receive is followed by releaseBuffer, unless it fails.
func (r *Request) receive() error {
	inbox := r.conn.inbox
	buffer, err := inbox.takeBuffer()
	if err != nil {
		return err
	}
	if err := r.readRequest(inbox.shared.buffers[buffer][:furtherAt]); err != nil {
		inbox.buffers.put(buffer)
		return err
	}
	request, kept := inbox.file(r.cell, buffer)
	if r.point(request); !kept {
		inbox.buffers.put(buffer)
	} else {
		inbox.buffers.noteProgress(false)
	}
	return nil
}

func (r *Request) releaseBuffer() {
	if r.cell.buffer != inCell {
		r.conn.inbox.buffers.put(r.cell.buffer)
		r.conn.inbox.buffers.noteProgress(true)
	}
}

// Replayed reports whether a predecessor may have begun on the request.
func (r *Request) Replayed() bool { return r.replayed }

// Notes returns memory that is zero for a new request, and as the predecessor left it for a replayed one.
func (r *Request) Notes() *[NotesSize]byte { return &r.cell.notes }

// Op returns the kind of the request.
func (r *Request) Op() Opcode { return Opcode(r.Opcode) }

// Node returns the inode that the request is about.
func (r *Request) Node() NodeID { return r.Inward(NodeID(r.NodeId)) }

// Thread returns the caller.
func (r *Request) Thread() thread.ID { return thread.ID(r.Pid) }

// Context ends when the caller gives up, or the mount stops.
func (r *Request) Context() context.Context { return r.ctx }

// GiveUpAfter ends the request's context after a while, unless stop has been called.
func (r *Request) GiveUpAfter(limit time.Duration) (stop func() bool) {
	return time.AfterFunc(limit, (&sighting{request: r, serving: serving{unique: r.Unique}}).giveUp).Stop
}

// Delay holds the request back, unless its context ends. Its buffer keeps no other caller's request in the kernel meanwhile.
func (r *Request) Delay(by time.Duration) {
	if by <= 0 {
		return
	}
	if buffers := &r.conn.inbox.buffers; r.cell.buffer != inCell {
		buffers.parked.Add(1)
		defer buffers.parked.Add(-1)
		buffers.freed.Broadcast()
	}
	_ = clock.Sleep(r.ctx, by) // the handler will find that the context has ended
}

// Parse returns the request as T, which starts with the header, and the bytes that follow it.
func Parse[T any](r *Request) (*T, []byte) {
	in := (*T)(unsafe.Pointer(&r.buf[0]))
	return in, r.buf[unsafe.Sizeof(*in):r.Length]
}

// CutName splits off a name that ends with a zero byte.
func CutName(data []byte) (string, []byte) {
	name, rest, _ := bytes.Cut(data, []byte{0})
	return string(name), rest
}

// Space returns room for the data of a reply.
func (r *Request) Space(size uint32) []byte {
	if r.space == nil {
		r.space, _ = spaces.Get().(*[MaxIO]byte)
	}
	return r.space[:min(size, MaxIO)]
}

// Reply answers with success.
func (r *Request) Reply(body []byte) {
	if len(body) <= smallBody {
		r.ReplySmall(body)
		return
	}
	r.setHeader(0, body)
	r.checkTaken(r.conn.write(Bytes(&r.out.OutHeader), body))
}

// ReplySmall is Reply for one of the protocol's structures, which can then stay on the caller's stack.
func (r *Request) ReplySmall(body []byte) { r.answer(0, body) }

// Fail answers with an error.
func (r *Request) Fail(errno syscall.Errno) {
	if r.replayed {
		r.discardNotes()
	}
	r.answer(-int32(errno), nil)
}

func (r *Request) answer(status int32, body []byte) {
	r.setHeader(status, body)
	copy(r.out.body[:len(body)], body)
	r.checkTaken(r.conn.write(Bytes(&r.out)[:r.out.Length]))
}

func (r *Request) setHeader(status int32, body []byte) {
	if r.conn.confined && len(body) > 0 {
		r.confine(body)
	}
	r.out.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(r.out.OutHeader)) + uint32(len(body)), Status: status, Unique: r.Unique}
}

// checkTaken follows a reply. ENOENT means that nobody waits for it any more.
func (r *Request) checkTaken(err error) {
	if err != nil && !Gone(err) {
		r.conn.log.Error("the kernel refused a reply", "opcode", r.Opcode, "error", err)
	}
}

// Gone reports whether the kernel no longer has what a message was about.
func Gone(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENODEV) || errors.Is(err, unix.ECONNABORTED)
}
