package fusedev

import (
	"context"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// Most of a brief request's time goes to waking a worker's processor, and then the caller's. So while such requests follow each
// other closely, a worker polls for the next one. That helps only if no other sleeps in a read, since the kernel would wake that
// one all the same. So the poller answers with nobody waiting behind it, and the invariant of the request loop becomes:
//
//	Each connection has an idle worker, or a shift is on. Whoever ends a shift gives each connection an idle worker.
//
// A shift ends before any request that may take long, as soon as a handler begins to wait, and by a watch if no poller moves.
// journal/polling.md has the figures.

// RuleWatchPollers is for a handler that waits for a lock, whose holder may be waiting for a request that is still unread.
var RuleWatchPollers = rule.Declare("a shift in which no poller moves is ended")

const (
	// pollFor covers the waking of a caller and its next call. It is a few times what it costs to sleep and be woken.
	pollFor = 100 * time.Microsecond
	// mostPollers is where a crowd's requests are better left to sleeping workers, since pollers read in turn.
	mostPollers = 4
	// stuckAfter is how often the watch looks, and how long a poller may be kept from its processor.
	stuckAfter = 250 * time.Microsecond
	// watchLingers is how many looks the watch waits for another shift.
	watchLingers = 8

	// A brief request that comes within pollFor earns one credit, and any other loses missCost.
	missCost, pollsFrom, mostCredit = 3, 16, 48
	// Polling rests when the processors are wanted by others, and for four times as long each time unless it has paid meanwhile.
	leastRest, mostRest = 2 * time.Millisecond, time.Second
	// worth is a tenth of what polling saves a request. It has paid if that covers the time for which it lost its processor.
	worth = time.Microsecond

	// roundOf requests tell a poller how busy it is.
	roundOf = 64
	// briefRead takes about as long to copy as a worker to wake.
	briefRead = 128 << 10
)

// poller decides when a connection and its guest are polled. All times are from sinceStart.
type poller struct {
	home, guest *Conn // The guest may be nil.
	// These are the constants of the same names, except in tests.
	pollFor, stuckAfter time.Duration

	shift    atomic.Pointer[shift] // nil while none is on
	credit   atomic.Int32
	lastAt   atomic.Int64 // when a request last came or ended
	watching atomic.Bool

	restsUntil, rest atomic.Int64
	polled           atomic.Int64 // requests since the last rest
}

// shift is one spell of polling.
type shift struct {
	pollers atomic.Int32
	reading atomic.Bool // by one of them, from its poll until it has the request
}

var started = time.Now()

func sinceStart() time.Duration { return time.Since(started) }

// AlsoPoll has the pollers of c take another connection's requests too. It comes before either is served.
func (c *Conn) AlsoPoll(guest *Conn) {
	c.poller.guest, guest.poller = guest, c.poller
}

// ExpectOwnRequests comes before a call that this process itself must answer.
func (c *Conn) ExpectOwnRequests() { c.poller.end(c.poller.shift.Load()) }

// isBrief reports whether a request is likely to be answered from memory.
func (r *Request) isBrief() bool {
	switch r.Op() {
	case Read:
		in, _ := Parse[fuse.ReadIn](r)
		return in.Size <= briefRead
	case Lookup, Getattr, Open, Flush, Release, Opendir, Readdir, Releasedir, Readlink, Getxattr, Forget, batchForget, interrupt:
		return true
	}
	return false
}

// note follows the arrival of each request, and reports whether it is brief and polling pays.
func (p *poller) note(r *Request) bool {
	now, brief := sinceStart(), r.isBrief()
	if gap := now - time.Duration(p.lastAt.Swap(int64(now))); brief && gap < p.pollFor {
		p.earn(1)
	} else {
		p.earn(-missCost)
	}
	return brief && p.credit.Load() >= pollsFrom && int64(now) >= p.restsUntil.Load()
}

// earn may lose another worker's update.
func (p *poller) earn(credit int32) {
	old := p.credit.Load()
	if credit = max(0, min(old+credit, mostCredit)); credit != old {
		p.credit.Store(credit)
	}
}

// begin returns a new shift with one poller, or nil if one is on.
func (p *poller) begin() *shift {
	if p.shift.Load() != nil {
		return nil
	}
	s := new(shift)
	if s.pollers.Store(1); !p.shift.CompareAndSwap(nil, s) {
		return nil
	}
	if p.watching.CompareAndSwap(false, true) {
		p.home.workers.Go(p.watch)
	}
	return s
}

// end does nothing for a shift that is over, or nil.
func (p *poller) end(s *shift) {
	if s == nil || !p.shift.CompareAndSwap(s, nil) {
		return
	}
	for _, c := range [...]*Conn{p.home, p.guest} {
		if c != nil && c.idle.Load() == 0 {
			c.addWorker()
		}
	}
}

// watch ends a shift in which no request comes or ends. Its pollers are blocked, or have lost their processors.
func (p *poller) watch() {
	for again := true; again; again = p.shift.Load() != nil && p.watching.CompareAndSwap(false, true) {
		for unused := 0; unused < watchLingers; unused++ {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(stuckAfter))), nil) // time.Sleep would take a millisecond
			if s := p.shift.Load(); s != nil {
				if unused = 0; sinceStart()-time.Duration(p.lastAt.Load()) > p.stuckAfter && RuleWatchPollers.Kept() {
					p.end(s)
				}
			}
		}
		p.watching.Store(false)
	}
}

// takeRest keeps any shift from beginning for a while.
func (p *poller) takeRest(now, lost time.Duration) {
	if int64(now) < p.restsUntil.Load() {
		return
	}
	rest := max(leastRest, min(4*time.Duration(p.rest.Load()), mostRest))
	if time.Duration(p.polled.Swap(0))*worth >= lost {
		rest = leastRest
	}
	p.rest.Store(int64(rest))
	p.restsUntil.Store(int64(now + rest))
}

// poll answers requests until the shift should end, or needs this helper no more. The first poller must then end it.
func (p *poller) poll(s *shift, own *Request, helps bool) {
	requests := [...]*Request{own, nil}
	if p.guest != nil {
		requests[1] = p.guest.newRequest(p.guest.inbox.cells.take())
		defer p.guest.enlist(requests[1])()
	}
	defer s.pollers.Add(-1)
	for waited, count, began := time.Duration(0), 1, sinceStart(); ; count++ {
		r, wait := p.next(s, &requests)
		if r == nil {
			return
		} else if !p.note(r) {
			p.end(s)
		}
		r.serve(s)
		p.polled.Add(1)
		if waited += wait; count%roundOf != 0 {
			continue
		}
		now := sinceStart()
		if took := now - began; helps && waited > took*3/5 {
			return
		} else if !helps && waited < took/5 {
			p.addHelper(s, now)
		}
		waited, began = 0, now
	}
}

// addHelper is for the first poller, when it has hardly had to wait.
func (p *poller) addHelper(s *shift, now time.Duration) {
	if s.pollers.Load() >= mostPollers {
		p.takeRest(now, mostRest)
		return
	}
	s.pollers.Add(1)
	p.home.workers.Go(func() {
		r := p.home.newRequest(p.home.inbox.cells.take())
		defer p.home.enlist(r)()
		p.poll(s, r, true)
	})
}

// next returns the one of the requests that it has received into, and how long it waited. It returns nil if the shift should end.
func (p *poller) next(s *shift, requests *[2]*Request) (*Request, time.Duration) {
	began := sinceStart()
	for now := began; p.shift.Load() == s; {
		if s.reading.CompareAndSwap(false, true) {
			r := firstQueued(requests)
			if r != nil && p.receive(r) != nil { // An idle worker meets the error again.
				break
			} else if s.reading.Store(false); r != nil {
				return r, now - began
			}
		}
		if now-time.Duration(p.lastAt.Load()) > p.pollFor {
			break
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // This takes long only if another thread wants the processor.
		before := now
		if now = sinceStart(); now-before > p.stuckAfter {
			p.takeRest(now, now-before)
			break
		}
	}
	return nil, 0
}

// receive blocks if the request has been withdrawn, or a new worker has taken it. The guest may never have another, and
// that must not keep the home connection from ending.
func (p *poller) receive(r *Request) error {
	if r.conn != p.home {
		p.home.workers.add(-1)
		defer p.home.workers.add(1)
	}
	return r.receive()
}

// firstQueued returns the request of a connection that has one to read. One with an idle worker is left to that worker, which then retires.
func firstQueued(requests *[2]*Request) *Request {
	var devices [len(requests)]unix.PollFd
	for i, r := range requests {
		if devices[i].Fd = -1; r != nil && r.conn.idle.Load() == 0 {
			devices[i] = unix.PollFd{Fd: int32(r.conn.fd), Events: unix.POLLIN}
		}
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&devices)), uintptr(len(devices)), uintptr(unsafe.Pointer(new(unix.Timespec))), 0, 0, 0)
	for i := len(devices) - 1; i >= 0; i-- {
		if devices[i].Revents != 0 {
			return requests[i]
		}
	}
	return nil
}

// requestContext ends the shift in which its request is served as soon as the handler begins to wait.
type requestContext struct {
	context.Context
	request *Request
}

// Done implements context.Context.
func (c requestContext) Done() <-chan struct{} {
	c.request.conn.poller.end(c.request.shift.Load())
	return c.Context.Done()
}
