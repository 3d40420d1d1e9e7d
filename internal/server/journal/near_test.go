package journal

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/stall"
)

func TestACrowdAtASlowDiskBorrowsFewBuffersAndIsSentElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, answers := &Service{ownReadTurn: make(chan struct{}, ownReadsAtOnce)}, make(chan struct{})
		var borrowed atomic.Int64
		var readers sync.WaitGroup
		began := time.Now()
		for range 200 {
			readers.Go(func() {
				err := s.ReadOwn(func(OwnReader) error {
					borrowed.Add(ownReadRoom)
					<-answers
					return nil
				})
				if !errors.Is(err, stall.ErrStalled) {
					t.Errorf("a read gave %v", err)
				}
			})
		}
		if readers.Wait(); borrowed.Load() > 64<<20 || time.Since(began) > stall.Timeout {
			t.Errorf("the readers borrowed %d bytes, and waited for %v", borrowed.Load(), time.Since(began))
		}
		close(answers)
	})
}
