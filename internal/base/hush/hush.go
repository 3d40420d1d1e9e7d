// Package hush keeps the Go runtime's monitor from polling on a process that is idle between small jobs.
//
// The monitor sleeps while all processors are idle. The next system call wakes it, and it then polls every 20 µs until they are all
// idle again, which they are not during a sync. That takes a quarter of a node's CPU for a lone write. While one processor is always
// taken, the monitor instead backs off to 10 ms, and stays there. See journal/loaded-commits.md.
package hush

import (
	"context"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	lookEvery = 100 * time.Millisecond
	// leastJobs between two looks save more than the naps cost.
	leastJobs = 4
	// A nap ends sooner if the runtime preempts it, as it does to collect garbage.
	nap = 10 * time.Millisecond
	// spare is how many processors must be left idle. A monitor that has backed off is slow to replace one that a system call blocks.
	spare = 2
)

// Run takes a processor while jobs, which counts them, keeps rising, and others are idle. It returns when ctx ends.
func Run(ctx context.Context, jobs func() int64) {
	load := newLoad()
	for before := jobs(); ctx.Err() == nil; {
		now, next := jobs(), time.Now().Add(lookEvery)
		for now-before >= leastJobs && time.Now().Before(next) && load.idle() >= spare {
			pause := unix.NsecToTimespec(int64(nap))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0) //nolint:gosec // An ordinary call would give the processor up.
		}
		pause := time.Until(next)
		if now-before < leastJobs {
			pause = clock.System{}.Grid().Round(clock.GridStep)
		}
		before, _ = now, clock.Sleep(ctx, pause)
	}
}

// load is the number of processors, and then of the goroutines that have or want one.
type load []metrics.Sample

func newLoad() load {
	return load{
		{Name: "/sched/gomaxprocs:threads"},
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"},
	}
}

func (l load) idle() int {
	metrics.Read(l)
	idle := int(l[0].Value.Uint64())
	for _, taken := range l[1:] {
		idle -= int(taken.Value.Uint64())
	}
	return idle
}
