package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/stall"
)

func TestAHungDiskOnlyMissesUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 4 << 20})
		putAll(l, 0, 10, 2000)
		answer, began := make(chan struct{}), time.Now()
		_, err := stall.Read(&l.disk.reads, func() (int, error) { <-answer; return 0, nil })
		if hits := readAll(t, l, 0, 10, 2000); err == nil || hits > 0 || time.Since(began) != stall.Timeout || l.DiskLatency() < time.Hour {
			t.Errorf("after %v, with the error %v, there were %d hits", time.Since(began), err, hits)
		}
		close(answer)
		synctest.Wait()
		if hits := readAll(t, l, 0, 10, 2000); hits != 10 || l.DiskLatency() > 0 {
			t.Errorf("once the disk had answered there were %d hits", hits)
		}
	})
}
