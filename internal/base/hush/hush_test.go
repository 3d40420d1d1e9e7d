package hush

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// running waits until so many goroutines have a processor, the caller among them.
func running(t *testing.T, want uint64) {
	t.Helper()
	load := newLoad()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if load.idle(); load[1].Value.Uint64() == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d goroutines run, not %d", load[1].Value.Uint64(), want)
		}
	}
}

func TestAProcessorIsTakenOnlyWhileJobsComeAndTheCollectorStillRuns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var jobs, pace, looks atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		Run(ctx, func() int64 { looks.Add(1); return jobs.Add(pace.Load()) })
	}()
	for _, want := range []uint64{2, 1, 2} {
		pace.Store(int64(want-1) * leastJobs)
		for from := looks.Load(); looks.Load() < from+2; {
			time.Sleep(nap)
		}
		running(t, want)
		runtime.GC()
	}
	cancel()
	<-ended
}
