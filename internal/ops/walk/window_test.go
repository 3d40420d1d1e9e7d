package walk

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// sizeBeside returns the size of a window after many calls to a node with two cores. Each listing first waits for the bucket.
func sizeBeside(t *testing.T, bucket, work time.Duration) (size int) {
	synctest.Test(t, func(*testing.T) {
		w, cores, end := newWindow(), make(chan struct{}, 2), time.Now().Add(time.Second+20*bucket)
		serve := func(work time.Duration) {
			cores <- struct{}{}
			time.Sleep(work)
			<-cores
		}
		probe := func() error {
			serve(10 * time.Microsecond)
			return nil
		}
		w.probe(probe)
		var callers sync.WaitGroup
		for range mostCalls {
			callers.Go(func() {
				for time.Now().Before(end) {
					w.enter()
					time.Sleep(bucket)
					serve(work)
					w.leave()
					w.probe(probe)
				}
			})
		}
		time.Sleep(time.Until(end))
		w.mu.Lock()
		size = w.size
		w.mu.Unlock()
		callers.Wait()
	})
	return size
}

func TestTheWindowClosesAtAQueueAndOpensForASlowBucket(t *testing.T) {
	if size := sizeBeside(t, 0, 3*time.Millisecond); size > 2*leastCalls {
		t.Errorf("%d calls wait for a busy node", size)
	}
	if size := sizeBeside(t, 100*time.Millisecond, 10*time.Microsecond); size < mostCalls/2 {
		t.Errorf("only %d calls wait for a slow bucket", size)
	}
}
