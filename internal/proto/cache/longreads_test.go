package cache

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/stall"
)

func TestALongReadMissesIfTheDiskHasNoTurnForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 1 << 30})
		putAll(l, 0, 1, 1<<20)
		for range mostLongReads {
			time.AfterFunc(time.Minute, l.disk.longReads.enter())
		}
		began := time.Now()
		if hits := readAll(t, l, 0, 1, 1<<20); hits > 0 || time.Since(began) > stall.Timeout {
			t.Errorf("there were %d hits after %v", hits, time.Since(began))
		}
		if _, found := l.get(testName(0), 0, 1); !found {
			t.Error("a tile missed")
		}
		l.disk.longReads.onlySource.Store(new(func() bool { return true }))
		if readAll(t, l, 0, 1, 1<<20) != 1 {
			t.Error("a read that had no other source missed")
		}
	})
}

func TestASlowDiskStaysBusyAndRefusesTheRestAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, takes = 3000, 25 * time.Millisecond
		q, drive := &longReads{places: make(chan struct{}, mostLongReads)}, make(chan struct{}, 1)
		var served, refusedLate atomic.Int64
		var readers sync.WaitGroup
		for range reads {
			time.Sleep(takes / 3)
			readers.Go(func() {
				began := time.Now()
				leave := q.enter()
				if waited := time.Since(began); waited > stall.Timeout {
					t.Errorf("a read waited for %v", waited)
				} else if leave == nil && waited > 0 {
					refusedLate.Add(1)
				}
				if leave != nil {
					drive <- struct{}{}
					time.Sleep(takes)
					<-drive
					leave()
					served.Add(1)
				}
			})
		}
		if readers.Wait(); served.Load() < reads/3 || refusedLate.Load() > reads/20 {
			t.Errorf("of %d reads, %d were served and %d waited for nothing", reads, served.Load(), refusedLate.Load())
		}
	})
}
