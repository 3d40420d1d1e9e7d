package fusedev

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func env(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var (
	xYield, xLone, xSpin, xHidden, xMin = env("Y"), env("L"), env("S"), env("H"), env("M")
	Trial                               = os.Getenv("T")
)

//go:linkname goyield runtime.goyield
func goyield()

func (r *Request) yield() {
	if xYield == 0 {
		return
	}
	if now := time.Since(epoch); now-r.yielded > 7*time.Millisecond {
		if r.yielded = now; xYield == 1 {
			runtime.Gosched()
		} else {
			goyield()
		}
	}
}

func Is(w string) bool { return strings.Contains(Trial, w) }

var spareFor = int64(max(256, env("P")))

var epoch = time.Now()

type lone struct {
	caller, streak atomic.Uint32
	ep             int
	armed          atomic.Bool
	credit         atomic.Int32
}

func (c *Conn) startStandby() {
	if xLone == 0 {
		return
	}
	c.lone.ep, _ = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	c.workers.Go(func() {
		for {
			var ev [1]unix.EpollEvent
			if n, _ := unix.EpollWait(c.lone.ep, ev[:], -1); n == 1 {
				if c.idle.Load() == 0 && ev[0].Events&unix.EPOLLERR == 0 {
					c.addWorker()
				}
				if ev[0].Events&unix.EPOLLERR != 0 {
					return
				}
			}
		}
	})
}

func (c *Conn) arm(events uint32) {
	if events == 0 {
		_ = unix.EpollCtl(c.lone.ep, unix.EPOLL_CTL_DEL, c.fd, nil)
	} else if unix.EpollCtl(c.lone.ep, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: events | unix.EPOLLONESHOT}) != nil {
		_ = unix.EpollCtl(c.lone.ep, unix.EPOLL_CTL_MOD, c.fd, &unix.EpollEvent{Events: events | unix.EPOLLONESHOT})
	}
}

func (c *Conn) isLone(r *Request) bool {
	if xLone == 0 || c.dir == "" && xHidden == 0 {
		return false
	}
	if r.Pid == 0 {
		return c.lone.streak.Load() >= 16
	}
	if c.lone.caller.Swap(r.Pid) != r.Pid {
		c.lone.streak.Store(0)
		return false
	}
	return c.lone.streak.Add(1) >= 16
}

func (c *Conn) spin() {
	if xSpin == 0 || c.dir == "" {
		return
	}
	fds := [1]unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLIN}}
	var zero unix.Timespec
	for began := time.Now(); time.Since(began) < time.Duration(xSpin)*time.Microsecond; {
		if n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds)), 1, uintptr(unsafe.Pointer(&zero)), 0, 0, 0); n != 0 {
			return
		}
		if xLone == 2 {
			unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}
