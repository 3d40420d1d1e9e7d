package tether

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	segmentBytes     = 64 << 10
	segmentsInFlight = 64
	farTimes         = 3
	// linkQueue is how far a connection may book its link ahead. It covers the lateness of Go's timers.
	linkQueue = 2 * time.Millisecond
)

// Link is a process's place in the network. The zero Link is plain loopback.
type Link struct {
	// Zone is a number from 1. A caller that is not tethered is in none of them.
	Zone uint8
	// Within and Between are the round trips to a process in the same zone and in another.
	Within, Between time.Duration
	// BytesPerSecond, unless it is zero, bounds each direction of all the process's connections together.
	BytesPerSecond int64
	// Far makes each of the process's round trips farTimes as long as Between.
	Far bool
}

// SetLink applies to the process's next run.
func (t *Tether) SetLink(link Link) { t.shared.link = link }

// source is the address that a process calls from, which tells the other end its zone.
func (l Link) source() net.IP {
	if l.Far {
		return farSource
	}
	return net.IPv4(127, 0, 0, 1+l.Zone)
}

var farSource = net.IPv4(127, 0, 1, 1)

// delayFrom returns the time each way of an accepted connection.
func (l Link) delayFrom(caller net.Addr) time.Duration {
	if l.Far || caller.(*net.TCPAddr).IP.Equal(farSource) {
		return farTimes * l.Between / 2
	}
	if caller.(*net.TCPAddr).IP.Equal(l.source()) {
		return l.Within / 2
	}
	return l.Between / 2
}

// direction is one way of a link.
type direction struct {
	freeAt atomic.Int64 // in Unix nanoseconds, so that processes can share it
}

// book returns when so many bytes will have crossed.
func (d *direction) book(bytes int, perSecond int64) time.Time {
	now := time.Now()
	if perSecond == 0 {
		return now
	}
	for {
		freeAt := d.freeAt.Load()
		crossed := max(freeAt, now.UnixNano()) + int64(bytes)*int64(time.Second)/perSecond
		if d.freeAt.CompareAndSwap(freeAt, crossed) {
			return now.Add(time.Duration(crossed - now.UnixNano()))
		}
	}
}

// way is what one connection's bytes meet in one direction.
type way struct {
	*direction
	speed    int64
	delay    time.Duration
	segments int           // in flight at most
	carried  *atomic.Int64 // may be nil
}

// shape returns a connection whose bytes cross the process's link and a delay on their way to and from outer.
func (t *Tether) shape(outer net.Conn, delay time.Duration) (net.Conn, error) {
	speed := t.shared.link.BytesPerSecond
	if delay == 0 && speed == 0 {
		return outer, nil
	}
	return interpose(outer, way{&t.in, speed, delay, segmentsInFlight, nil}, way{&t.out, speed, delay, segmentsInFlight, nil})
}

func interpose(outer net.Conn, in, out way) (net.Conn, error) {
	near, far, err := socketPair()
	if err != nil {
		return nil, errors.Join(err, outer.Close())
	}
	go relay(far, outer, in)
	go relay(outer, far, out)
	return shapedConn{near, outer}, nil
}

// shapedConn keeps the addresses of the connection that it stands for.
type shapedConn struct {
	*net.UnixConn
	outer net.Conn
}

func (c shapedConn) LocalAddr() net.Addr  { return c.outer.LocalAddr() }
func (c shapedConn) RemoteAddr() net.Addr { return c.outer.RemoteAddr() }

func socketPair() (a, b *net.UnixConn, _ error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	var ends [2]*net.UnixConn
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "link")
		conn, failure := net.FileConn(file)
		ends[i], _ = conn.(*net.UnixConn)
		err = errors.Join(err, failure, file.Close())
	}
	return ends[0], ends[1], err
}

// relay copies until either end fails, and closes to once all that was read has been delivered.
func relay(to, from net.Conn, way way) {
	type segment struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan segment, way.segments)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, segmentBytes)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			if way.carried != nil {
				way.carried.Add(int64(n))
			}
			crossed := way.book(n, way.speed)
			inFlight <- segment{append([]byte(nil), buffer[:n]...), crossed.Add(way.delay)}
			time.Sleep(time.Until(crossed) - linkQueue)
		}
	}()
	timer, err := newFineTimer()
	for s := range inFlight {
		if err == nil {
			err = timer.sleepUntil(s.due)
		}
		if err == nil {
			_, err = to.Write(s.data)
		}
		if err != nil {
			from.Close()
		}
	}
	timer.file.Close()
	to.Close()
}

// fineTimer is a timerfd. Go's own timers fire up to a millisecond late, which is more than a round trip in a zone.
type fineTimer struct {
	file *os.File
	fd   int
}

func newFineTimer() (fineTimer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return fineTimer{os.NewFile(uintptr(fd), "timer"), fd}, err
}

func (t fineTimer) sleepUntil(due time.Time) error {
	left := time.Until(due)
	if left <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil); err != nil {
		return err
	}
	var expirations [8]byte
	_, err := t.file.Read(expirations[:])
	return err
}
