package fusedev

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/shm"
)

// The kernel hands a request over once. So each is read straight into shared memory, and stays there until it has been
// answered: if this process dies, its successor finds the request and replays it.
//
// A read needs a buffer for the largest request. Most are small, and move on to their cell, so that thousands can wait.

const (
	inboxVersion = 1
	// backedInboxVersion has the same layout. It is that of a connection whose opens name backing files.
	backedInboxVersion = 2

	// NotesSize is the room that a handler has for notes to a successor.
	NotesSize = 512

	largestPage = 64 << 10
	bufferSize  = MaxIO + largestPage
	cellSize    = 8 << 10
	// Past these, requests wait in the kernel. They are well above maxBackground, so held fills leave room for write-backs.
	maxCells   = 1 << 17
	maxBuffers = 1 << 14
	// spareBuffers is how many keep their memory while unused.
	spareBuffers = 8
)

type inboxLayout struct {
	inboxHeader
	_       [largestPage - unsafe.Sizeof(inboxHeader{})]byte
	cells   [maxCells]cell
	buffers [maxBuffers]buffer
}

type inboxHeader struct {
	version                shm.Version
	flags                  atomic.Uint64 // that INIT agreed
	minor                  atomic.Uint64 // of the kernel's protocol
	device                 atomic.Uint64
	lastDeadline           atomic.Int64  // a clock.Instant: the kernel takes no reply with a timeout after it
	usedCells, usedBuffers atomic.Int64  // no later one has ever held a request
	covered                atomic.Uint64 // the device of the mount that was on the folder before, or zero
}

type buffer [bufferSize]byte

func (b *buffer) header() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(b)) }

type cell struct {
	unique  atomic.Uint64 // of the request that all the rest is about, or zero
	buffer  int64         // that has the request, or inCell
	panics  uint64        // how many processes have failed while the request was theirs
	notes   [NotesSize]byte
	request [cellSize - NotesSize - 24]byte
}

const inCell = -1

// Inbox is the shared memory of one connection.
type Inbox struct {
	shared         *inboxLayout
	cells, buffers pool
	resident       [maxBuffers]bool // each belongs to whoever has taken the buffer
}

// OpenInbox maps a file from shm.New.
func OpenInbox(file *os.File) (*Inbox, error) {
	shared, err := shm.Map[inboxLayout](file, inboxVersion, backedInboxVersion)
	if err != nil {
		return nil, err
	}
	in := &Inbox{shared: shared}
	in.cells.init(&shared.usedCells, maxCells)
	in.buffers.init(&shared.usedBuffers, maxBuffers)
	return in, nil
}

// LastDeadline returns the latest moment at which the kernel has taken, or may take, a reply with a timeout.
func (in *Inbox) LastDeadline() clock.Instant { return clock.Instant(in.shared.lastDeadline.Load()) }

// takeBuffer returns one whose pages are all present. The kernel cannot fault a page in for a process that is being
// killed, and would fail the request.
func (in *Inbox) takeBuffer() (int64, error) {
	in.buffers.awaitShare()
	i := in.buffers.take()
	if !in.resident[i] {
		memory := in.shared.buffers[i][:]
		if err := unix.Madvise(memory, unix.MADV_POPULATE_WRITE); errors.Is(err, unix.EINVAL) {
			return 0, errors.New("the kernel is too old: Linux 5.14 or later is needed")
		} else if err != nil {
			return 0, fmt.Errorf("get memory for a request: %w", err)
		}
		_ = unix.Mlock(memory) // against swapping; a user may be at the limit
		in.resident[i] = true
	}
	return i, nil
}

// trim gives back the memory of the buffers that a burst has left.
func (in *Inbox) trim() {
	for _, i := range in.buffers.takeColdest(spareBuffers) {
		memory := in.shared.buffers[i][:]
		_ = unix.Munlock(memory)
		_ = unix.Madvise(memory, unix.MADV_REMOVE) // the memory is kept at worst
		in.resident[i] = false
		in.buffers.putEmptied(i)
	}
}

// file makes the cell stand for the request in a buffer, and returns the request. A large one keeps the buffer, as does a copy, for its further notes.
func (in *Inbox) file(c *cell, buffer int64) (request []byte, keepsBuffer bool) {
	b := &in.shared.buffers[buffer]
	c.unique.Store(0)
	c.buffer, c.panics, c.notes = buffer, 0, [NotesSize]byte{}
	if length := b.header().Length; int(length) <= len(c.request) && Opcode(b.header().Opcode) != CopyRange {
		c.buffer = inCell
		copy(c.request[:], b[:length])
	}
	c.unique.Store(b.header().Unique)
	return in.requestOf(c), c.buffer != inCell
}

func (in *Inbox) requestOf(c *cell) []byte {
	if c.buffer == inCell {
		return c.request[:]
	}
	return in.shared.buffers[c.buffer][:]
}

// pool hands out the numbers of cells, or of buffers. Those that predecessors used are not in it until they are put.
type pool struct {
	used  *atomic.Int64
	limit int64

	mu      sync.Mutex
	freed   sync.Cond
	warm    []int64 // a stack
	emptied []int64
	share   int64        // unless zero, how many may be in use while they keep coming back
	putAt   time.Time    // when a large request last gave one back
	leftIn  int          // the fewest that warm has had since takeColdest
	parked  atomic.Int64 // those that are in use, and do not count against the share
}

func (p *pool) init(used *atomic.Int64, limit int64) { p.used, p.limit, p.freed.L = used, limit, &p.mu }

func (p *pool) take() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; ; p.freed.Wait() {
		for _, stack := range [...]*[]int64{&p.warm, &p.emptied} {
			if last := len(*stack) - 1; last >= 0 {
				i := (*stack)[last]
				*stack = (*stack)[:last]
				p.leftIn = min(p.leftIn, len(p.warm))
				return i
			}
		}
		if p.used.Load() < p.limit {
			return p.used.Add(1) - 1
		}
	}
}

func (p *pool) put(i int64)        { p.push(&p.warm, i) }
func (p *pool) putEmptied(i int64) { p.push(&p.emptied, i) }

func (p *pool) push(stack *[]int64, i int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*stack = append(*stack, i)
	p.freed.Signal()
}

// takeColdest takes those that have not been needed since its last call, but for a few.
func (p *pool) takeColdest(spare int) (cold []int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := max(p.leftIn-spare, 0)
	cold = append(cold, p.warm[:count]...)
	p.warm = p.warm[count:]
	p.leftIn = len(p.warm)
	return cold
}

// Limit leaves requests in the kernel while large ones take up so many bytes.
func (in *Inbox) Limit(bytes int64) {
	if bytes > 0 {
		in.buffers.share = max(bytes/bufferSize, 2*maxIdleWorkers)
	}
}

// awaitShare waits only while buffers come back. Otherwise their requests may be waiting for one that is yet to be read.
func (p *pool) awaitShare() {
	const stalledAfter = 500 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.share > 0 && p.inUse() >= p.share && time.Since(p.putAt) < stalledAfter {
		stalls := time.AfterFunc(stalledAfter-time.Since(p.putAt), func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.freed.Broadcast()
		})
		p.freed.Wait()
		stalls.Stop()
	}
}

// inUse needs p.mu.
func (p *pool) inUse() int64 {
	return p.used.Load() - p.parked.Load() - int64(len(p.warm)+len(p.emptied))
}

// noteProgress follows the end of a large request, and the start of one that is within the share.
func (p *pool) noteProgress(ended bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ended || p.inUse() <= p.share {
		p.putAt = time.Now()
	}
}
