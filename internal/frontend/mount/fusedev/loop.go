package fusedev

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

const (
	// A worker that finds enough others waiting for requests retires. The kernel wakes waiting workers in turn, so
	// spare ones cost a lone caller cold caches.
	minIdleWorkers, maxIdleWorkers = 2, 5
	// Each time that none was left waiting, one more may wait until the requests' ids have risen by spareFor.
	spareFor = 256
	// Go's monitor preempts a goroutine that has not yielded for 10 ms, even if it has spent them in reads (retake in runtime/proc.go).
	// It then wakes sixty times before it calms down. So a worker yields a little sooner by itself: see journal/cost-of-an-open.md.
	yieldEvery = 7 * time.Millisecond

	trimEvery = 5 * time.Second

	signalCheckEvery = 50 * time.Millisecond
	// A read is given up for a signal that the program handles only once it has been stuck this long, since programs
	// do not expect EINTR from a disk.
	cancelAfter = time.Second
)

// ReserveProcessors makes up for the idle workers of some connections. Each keeps one of Go's processors while it waits in its
// read, until the runtime notices. If they kept all of them, an answer from the network would wait for 10 to 20 ms.
func ReserveProcessors(connections int) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), connections*maxIdleWorkers+2))
}

// Handler is a file system.
type Handler interface {
	// Handle answers a request. It may block.
	Handle(*Request)
	// Forget says that the kernel has dropped count of the references that replies gave it.
	Forget(node NodeID, count uint64)
	// Context returns the values of the context of each request that has these notes. It never ends.
	Context(notes *[NotesSize]byte) context.Context
	// Discard returns once nothing that predecessors began for a replayed request can still take effect. It may be repeated.
	Discard(notes *[NotesSize]byte)
}

// Conn is a mounted connection to the kernel.
type Conn struct {
	// ShunsDir has OpenRoot look for another way in than the mount's folder.
	ShunsDir atomic.Bool

	fd      int
	file    *os.File // owns fd
	rootIno uint64
	top     Top
	dir     string
	log     *slog.Logger
	inbox   *Inbox
	guard   *guard // nil where the kernel has no AIO
	left    inheritance
	// These are as in Options.
	confined, noExec bool
	// mayExpire is set below autofs.
	mayExpire bool
	way       struct { // in, once dir is none
		sync.Mutex
		path     string
		missedAt time.Time
	}

	handler            Handler
	ctx                context.Context
	idle               atomic.Int32 // workers that wait for a request, or are about to
	spareUntil         atomic.Int64 // an id of a request
	replying           atomic.Int32
	retiring, silenced atomic.Bool
	workers            sync.WaitGroup
	newest             newestWrites
	late               lateCloses
	// No request with an id below inOrderUntil has overtaken one that is still unread. The request lookedAt last renewed that.
	inOrderUntil, lookedAt atomic.Uint64

	mu       sync.Mutex
	requests map[*Request]struct{} // one for each worker
	err      error
}

func newConn(device *os.File, opts Options) *Conn {
	return &Conn{
		fd: int(device.Fd()), file: device, dir: opts.Dir, mayExpire: mayExpire(opts.Dir), rootIno: opts.RootIno, top: opts.Top,
		confined: opts.Confined, noExec: opts.NoExec, log: opts.Log, inbox: opts.Inbox, requests: map[*Request]struct{}{},
	}
}

// Serve handles requests until the kernel ends the connection. Each is read, handled and answered by one goroutine,
// and one more always waits for the next. So workers are bounded by the threads that are inside the file system.
func (c *Conn) Serve(ctx context.Context, handler Handler) error {
	c.ctx, c.handler = ctx, handler
	if c.left.Alone != nil {
		c.workers.Go(c.replayAll)
	}
	go func() {
		for clock.Sleep(ctx, trimEvery) == nil {
			c.inbox.trim()
		}
	}()
	go c.giveUpAbandoned()
	c.addWorker()
	c.workers.Wait()
	return c.err
}

func (c *Conn) addWorker() {
	c.idle.Add(1)
	c.workers.Go(func() {
		r := c.newRequest(c.inbox.cells.take())
		defer c.enlist(r)()
		if err := c.work(r); Gone(err) {
			c.CancelAll() // an abort has let the callers go
		} else if err != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.err = fmt.Errorf("read from /dev/fuse: %w", err)
		}
	})
}

// enlist lets interrupts find a worker's requests. Its result frees all that the worker has.
func (c *Conn) enlist(r *Request) (retire func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests[r] = struct{}{}
	return func() {
		c.mu.Lock()
		delete(c.requests, r)
		c.mu.Unlock()
		if r.space != nil {
			spaces.Put(r.space)
		}
		c.inbox.cells.put(r.cellAt)
	}
}

func (c *Conn) work(r *Request) error {
	for yielded := time.Now(); ; {
		if err := r.receive(); err != nil {
			return err
		}
		id := int64(r.Unique)
		if c.idle.Add(-1) == 0 {
			c.addWorker()
			c.spareUntil.Store(min(max(c.spareUntil.Load(), id)+spareFor, id+(maxIdleWorkers-minIdleWorkers)*spareFor))
		}
		c.watchBacklog(r.Unique)
		c.dispatch(r)
		r.releaseBuffer()
		if time.Since(yielded) >= yieldEvery { // It does not count as idle yet, so no request waits for this.
			runtime.Gosched()
			yielded = time.Now()
		}
		if spare := max(0, c.spareUntil.Load()-id+spareFor-1) / spareFor; int64(c.idle.Load()) >= min(minIdleWorkers+spare, maxIdleWorkers) {
			return nil
		}
		c.idle.Add(1)
	}
}

func (c *Conn) dispatch(r *Request) {
	if r.Op() != Write {
		r.arriving.Store(0)
	}
	switch r.Op() {
	case Forget:
		in, _ := Parse[fuse.ForgetIn](r)
		c.handler.Forget(r.Node(), in.Nlookup)
	case batchForget:
		in, rest := Parse[struct {
			fuse.InHeader
			count, _ uint32
		}](r)
		for _, one := range unsafe.Slice((*[2]uint64)(unsafe.Pointer(unsafe.SliceData(rest))), in.count) {
			c.handler.Forget(NodeID(one[0]), one[1])
		}
	case interrupt:
		in, _ := Parse[fuse.InterruptIn](r)
		c.interrupt(r, in.Unique)
	default:
		r.mu.Lock()
		if r.ctx == nil || r.ctx.Err() != nil {
			r.ctx, r.cancel = context.WithCancel(c.handler.Context(r.Notes()))
		}
		r.serving = r.describe()
		r.mu.Unlock()
		r.arriving.Store(0)
		if c.ctx.Err() != nil {
			c.late.note(r)
			r.Fail(unix.ENOTCONN)
		} else if r.runsForbidden() {
			r.Fail(unix.EACCES)
		} else if !c.answerOuter(r) {
			c.handler.Handle(r)
		}
		r.mu.Lock()
		if r.serving.unique = 0; r.serving.ended != nil {
			close(r.serving.ended)
		}
		r.mu.Unlock()
	}
}

// CancelAll gives up every request that is being handled. Call it after the context of Serve has ended.
func (c *Conn) CancelAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.requests {
		r.mu.Lock()
		if r.cancel != nil {
			r.cancel()
		}
		r.mu.Unlock()
	}
}

// interrupt handles the kernel's notice that some signal reached the caller of a request. It sends only one, so the
// caller is watched for as long as the request lasts.
func (c *Conn) interrupt(notice *Request, unique uint64) {
	if found := c.find(func(s *serving) bool { return s.unique == unique }); found != nil {
		found[0].ifServed(func(r *Request) { r.serving.interrupted = true })
		c.workers.Go(func() { found[0].request.watch(found[0].serving) })
		return
	}
	notice.Fail(unix.EAGAIN) // the kernel asks again, unless the request has been answered
}

func (r *Request) watch(s serving) {
	for waited := time.Duration(0); ; waited += signalCheckEvery {
		// The kernel restarts an interrupted wait for a lock by itself, and no other call.
		giveUp := s.op == Setlkw || waited > 0 && shouldGiveUp(s, s.caller.Signals(), waited)
		r.mu.Lock()
		running := r.serving.unique == s.unique
		if running && giveUp {
			r.cancel()
		}
		r.mu.Unlock()
		if !running || giveUp {
			return
		}
		time.Sleep(signalCheckEvery)
	}
}

// shouldGiveUp never abandons a change whose caller is known to live on: it could not tell whether to repeat it.
// Nor does it give up a call whose signals cannot be seen: the kernel sends one INTERRUPT for a timer and for SIGKILL alike.
// A fill counts as a change, since the kernel makes EFAULT of its error.
func shouldGiveUp(s serving, signals thread.Signals, waited time.Duration) bool {
	switch signals {
	case thread.Fatal:
		return true
	case thread.Cancel:
		return !s.op.Changes() && s.fills == 0 && waited >= cancelAfter
	default:
		return false
	}
}

// GaveUp returns the error for a request whose context has ended. A change fails with EIO, because programs repeat a
// call that fails with EINTR.
func (r *Request) GaveUp() unix.Errno {
	switch {
	case r.conn.ctx.Err() != nil:
		return unix.ENOTCONN
	case r.Op().Changes() && r.Op() != Setlkw:
		return unix.EIO
	}
	return unix.EINTR
}
