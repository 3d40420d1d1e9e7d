package fusedev

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleRefuseLateReplies keeps a process that was frozen just before a reply from starting a timeout after its lease.
var RuleRefuseLateReplies = rule.Declare("the kernel refuses a reply with a timeout that is written after its deadline")

// Lateness is the furthest that the deadline of a reply lies ahead.
const Lateness = 100 * time.Millisecond

// guard makes the kernel refuse replies after a deadline, even if this process is frozen. An AIO poll waits on a timer,
// and on completion the kernel writes the poll's user data, 1, into the AIO ring. A guarded reply takes its error field
// straight from that place, and a positive error is invalid: the write fails and the request stays pending.
type guard struct {
	timer int
	ring  *aioRing
	last  *atomic.Int64 // the latest deadline, for a successor

	mu       sync.RWMutex // held shared from reading deadline until the reply is written, so that it cannot move
	deadline clock.Instant
	fired    *atomic.Uint32 // in the ring, where the pending poll will complete
}

// aioRing is the kernel's struct aio_ring, which its events follow.
type aioRing struct {
	_, _, head, tail, _, _, _, _ uint32
}

type aioEvent struct {
	data atomic.Uint32 // the low half
	_    [7]uint32
}

// aioRequest is struct iocb on a little-endian machine.
type aioRequest struct {
	data   uint64
	_      uint64
	opcode uint16
	_      uint16
	fd     uint32
	events uint64
	_      [4]uint64
}

const aioPoll = 5

func newGuard(last *atomic.Int64) (*guard, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	g := &guard{timer: timer, last: last}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&g.ring)), 0); errno != 0 {
		_ = unix.Close(timer)
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	return g, nil
}

func (g *guard) close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(g.ring)), 0, 0)
	_ = unix.Close(g.timer)
}

// usable needs mu.
func (g *guard) usable() bool {
	return g.fired != nil && g.fired.Load() == 0 && g.deadline.Sub(clock.System{}.Now()) > Lateness/2
}

// advance moves the deadline on, and submits a new poll if the last one has completed.
func (g *guard) advance() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.usable() {
		return nil
	}
	deadline := clock.System{}.Now().Add(Lateness)
	g.last.Store(int64(deadline))
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
	if err := unix.TimerfdSettime(g.timer, unix.TFD_TIMER_ABSTIME, &expiry, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	g.deadline = deadline
	if g.fired != nil {
		if g.fired.Load() == 0 {
			return nil
		}
		var event aioEvent
		_, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, uintptr(unsafe.Pointer(g.ring)), 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		if errno != 0 {
			return fmt.Errorf("io_getevents: %w", errno)
		}
		g.fired = nil
	}
	offset := unsafe.Sizeof(aioRing{}) + uintptr(atomic.LoadUint32(&g.ring.tail))*unsafe.Sizeof(aioEvent{})
	next := &(*aioEvent)(unsafe.Add(unsafe.Pointer(g.ring), offset)).data
	next.Store(0)
	poll := &aioRequest{data: 1, opcode: aioPoll, fd: uint32(g.timer), events: unix.POLLIN}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(g.ring)), 1, uintptr(unsafe.Pointer(&poll))); errno != 0 {
		return fmt.Errorf("io_submit: %w", errno)
	}
	g.fired = next
	return nil
}

// GivesTimeouts reports whether ReplyCached may set any.
func (c *Conn) GivesTimeouts() bool { return c.guard != nil && !c.retiring.Load() }

// ReplyCached answers with a body that the kernel may cache. setTimeouts puts timeouts in the body, counting on the
// kernel to have it by the deadline, and reports whether it set any. It must not block. If the deadline is missed, it
// is called again with a zero deadline, and must then clear them.
func (r *Request) ReplyCached(body []byte, setTimeouts func(deadline clock.Instant) bool) {
	if r.conn.GivesTimeouts() && r.conn.guard.reply(r, body, setTimeouts) {
		return
	}
	setTimeouts(0)
	r.Reply(body)
}

func (g *guard) reply(r *Request, body []byte, setTimeouts func(clock.Instant) bool) (answered bool) {
	g.mu.RLock()
	if !g.usable() {
		g.mu.RUnlock()
		if err := g.advance(); err != nil {
			r.conn.log.Warn("cannot set a deadline for replies", "error", err)
			return false
		}
		g.mu.RLock()
	}
	defer g.mu.RUnlock()
	if g.fired == nil {
		return false
	}
	if !setTimeouts(g.deadline) || !RuleRefuseLateReplies.Kept() {
		r.Reply(body)
		return true
	}
	r.setHeader(0, body)
	err := r.conn.write(Bytes(&r.out.Length), Bytes(g.fired), Bytes(&r.out.Unique), body)
	return !errors.Is(err, unix.EINVAL)
}
