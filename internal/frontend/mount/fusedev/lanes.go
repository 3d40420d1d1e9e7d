package fusedev

import (
	"bytes"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Most of a request's time goes on waking two sleeping processors. A lane is a worker that is pinned to a busy caller's processor
// at SCHED_IDLE. It runs when the caller sleeps, and the scheduler takes that processor for idle, so it wakes the caller there again.
// While lanes run, the ordinary workers stay away from the device. A steward ends the lanes as soon as any request waits.

var tryLanes = Trial("lanes")

const (
	stewardTick = time.Millisecond
	// A caller's score rises with each request, and loses a quarter at each tick.
	busyScore = 8
	// Lanes that served fewer requests than this were not worth it, and the next try waits twice as long.
	worthwhile               = 64
	leastPause, longestPause = time.Millisecond, 250 * time.Millisecond
)

type lanes struct {
	mu    sync.Mutex
	conns []*Conn

	closed  atomic.Pointer[chan struct{}] // ordinary workers wait for this, unless it is nil
	stir    chan struct{}
	served  atomic.Uint64
	callers [256]struct {
		thread, score atomic.Uint32
		_             [56]byte
	}
}

type lane struct {
	thread  int
	ended   atomic.Bool
	left    chan struct{} // closed once the steward is done with the thread
	holding atomic.Uint64 // the id of a request that has no reply yet
	served  atomic.Uint64

	// These are the steward's.
	heldBefore, servedBefore uint64
	stillFor                 int
}

// ShareLanes has a mount's lanes serve this hidden connection too. It comes before Serve.
func (c *Conn) ShareLanes(mount *Conn) { c.lanes, c.hidden = mount.lanes, true }

func (all *lanes) join(c *Conn) (leave func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.conns = append(slices.Clip(all.conns), c); tryLanes && !c.hidden {
		go all.steward(c)
	}
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.conns = slices.DeleteFunc(slices.Clone(all.conns), func(other *Conn) bool { return other == c })
	}
}

func (all *lanes) devices() (conns []*Conn, polls []unix.PollFd) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, c := range all.conns {
		polls = append(polls, unix.PollFd{Fd: int32(c.fd), Events: unix.POLLIN})
	}
	return all.conns, polls
}

func (all *lanes) note(caller uint32) {
	if !tryLanes || caller == 0 {
		return
	}
	one := &all.callers[caller%uint32(len(all.callers))]
	if one.thread.Swap(caller) != caller {
		one.score.Store(0)
	}
	if one.score.Add(1)%busyScore == 0 && len(all.stir) == 0 {
		select {
		case all.stir <- struct{}{}:
		default:
		}
	}
}

func (all *lanes) awaitEnd() {
	if closed := all.closed.Load(); closed != nil {
		<-*closed
	}
}

// Help has one more request read while a lane waits for a call of the mount's own.
func (c *Conn) Help() {
	if c.lanes.closed.Load() == nil {
		return
	}
	c.workers.Go(func() {
		r := c.newRequest(c.inbox.cells.take())
		defer c.enlist(r)()
		if r.receive() == nil {
			c.dispatch(r)
			r.releaseBuffer()
		}
	})
}

func processorOf(thread uint32) int {
	id := strconv.Itoa(int(thread))
	stat, _ := os.ReadFile("/proc/" + id + "/task/" + id + "/stat")
	if words := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(words) > 36 {
		if cpu, err := strconv.Atoi(string(words[36])); err == nil {
			return cpu
		}
	}
	return -1
}

func (all *lanes) steward(c *Conn) {
	runtime.LockOSThread()
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	running, pause := map[int]*lane{}, leastPause
	retire := func(cpu int) {
		l := running[cpu]
		l.ended.Store(true)
		_ = unix.SchedSetAttr(l.thread, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0)
		_ = unix.SchedSetaffinity(l.thread, &allowed)
		close(l.left)
		delete(running, cpu)
	}
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-all.stir:
		}
		for i := range all.callers { // Scores do not fall during a pause.
			all.callers[i].score.Store(min(all.callers[i].score.Load(), 1))
		}
		_, polls := all.devices()
		first, tried := all.served.Load(), false
		for tick, before, queued := 0, first, false; c.ctx.Err() == nil; tick++ {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(stewardTick))), nil)
			served, stuck := all.served.Load(), false
			wasQueued := queued
			if queued = false; served == before && len(running) > 0 {
				ready, _ := unix.Poll(polls, 0)
				queued = ready > 0
			}
			before, stuck = served, queued && wasQueued
			for cpu, l := range running {
				held, served := l.holding.Load(), l.served.Load()
				stuck = stuck || held != 0 && held == l.heldBefore
				if l.stillFor++; served != l.servedBefore {
					l.stillFor = 0
				}
				if l.heldBefore, l.servedBefore = held, served; l.stillFor > 2 {
					retire(cpu)
				}
			}
			var busy []uint32
			for i := range all.callers {
				if one := &all.callers[i]; one.score.Load() > 0 {
					if one.score.Store(one.score.Load() * 3 / 4); one.score.Load() >= busyScore/2 {
						busy = append(busy, one.thread.Load())
					}
				}
			}
			if tried = tried || len(running) > 0 || len(busy) >= allowed.Count(); stuck || len(busy) == 0 && (tried || tick > 2) || len(busy) >= allowed.Count() {
				break
			} else if tick%4 != 0 && len(running) >= len(busy) {
				continue
			}
			wanted := map[int]bool{}
			for _, caller := range busy {
				if cpu := processorOf(caller); cpu >= 0 && allowed.IsSet(cpu) {
					if wanted[cpu] = true; running[cpu] == nil {
						running[cpu] = all.start(cpu)
					}
				}
			}
			for cpu := range running {
				if !wanted[cpu] {
					retire(cpu)
				}
			}
			if len(running) == 0 && tried {
				break
			} else if len(running) > 0 && all.closed.Load() == nil {
				all.closed.Store(new(make(chan struct{})))
			}
		}
		if closed := all.closed.Swap(nil); closed != nil {
			close(*closed)
		}
		for cpu := range running {
			retire(cpu)
		}
		if all.served.Load()-first >= worthwhile {
			pause = leastPause
		} else if tried {
			time.Sleep(pause)
			pause = min(2*pause, longestPause)
		}
	}
}

func (all *lanes) start(cpu int) *lane {
	l, started := &lane{left: make(chan struct{})}, make(chan int)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		started <- unix.Gettid()
		all.serve(l)
		<-l.left
	}()
	l.thread = <-started
	var one unix.CPUSet
	one.Set(cpu)
	_ = unix.SchedSetaffinity(l.thread, &one)
	_ = unix.SchedSetAttr(l.thread, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	return l
}

func (all *lanes) serve(l *lane) {
	conns, polls := all.devices()
	requests := make([]*Request, len(conns))
	for i, c := range conns {
		requests[i] = c.newRequest(c.inbox.cells.take())
		requests[i].lane = l
		defer c.enlist(requests[i])()
	}
	for !l.ended.Load() {
		if ready, _ := unix.Poll(polls, 2); ready <= 0 {
			continue
		}
		for i := len(conns) - 1; i >= 0; i-- { // The hidden connection's releases go first, while the caller sleeps.
			if r := requests[i]; polls[i].Revents != 0 {
				if r.receive() != nil {
					return
				}
				l.holding.Store(r.Unique)
				conns[i].watchBacklog(r.Unique)
				conns[i].dispatch(r)
				l.holding.Store(0)
				r.releaseBuffer()
				l.served.Add(1)
				all.served.Add(1)
				break
			}
		}
	}
}
