package clock

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// System is the clock of a real machine. Its instants are CLOCK_BOOTTIME, which also counts through a suspend.
//
// Reading that clock from Go takes a system call, and a cache hit checks a lease. So Now reads CLOCK_MONOTONIC, which
// takes none, and adds the difference. Only a suspend changes the difference, and a suspend also moves the wall clock
// against CLOCK_MONOTONIC, which is the signal to measure it again.
type System struct{}

// tolerance bounds the error of a calibration, and the suspend that can go unnoticed.
const tolerance = 100 * time.Microsecond

type calibration struct {
	at     time.Time
	offset Instant // CLOCK_BOOTTIME then
}

var calibrated atomic.Pointer[calibration]

// Now implements Clock.
func (System) Now() Instant {
	for {
		last, now := calibrated.Load(), time.Now()
		if last == nil {
			calibrated.CompareAndSwap(nil, calibrate(0))
			continue
		}
		elapsed := now.Sub(last.at)
		if (time.Duration(now.UnixNano()-last.at.UnixNano()) - elapsed).Abs() < tolerance {
			return last.offset.Add(elapsed)
		}
		calibrated.CompareAndSwap(last, calibrate(last.offset.Add(elapsed)))
	}
}

// calibrate reads both clocks at nearly one moment. The result is not before floor, so Now never goes back.
func calibrate(floor Instant) *calibration {
	for {
		var boot unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot); err != nil {
			panic(err)
		}
		if time.Since(before) < tolerance {
			return &calibration{at: before, offset: max(floor, Instant(boot.Nano()))}
		}
	}
}

// Wall implements Clock.
func (System) Wall() time.Time { return time.Now() }

var processGrid = GridThrough(time.Now().Add(-rand.N(GridStep)))

// Grid implements Clock.
func (System) Grid() Grid { return processGrid }
