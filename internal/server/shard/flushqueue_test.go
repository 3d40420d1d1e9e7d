package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// clearBacklog queues 100 flushes of 10 MiB at once beside writers, and returns how many have gone after a time.
func clearBacklog(t *testing.T, writesEachSecond int64, pressure float64, after time.Duration) (gone int) {
	synctest.Test(t, func(t *testing.T) {
		q := &newPace(nil).queue
		write := func(seconds time.Duration) {
			for range seconds {
				q.written.Add(writesEachSecond)
				time.Sleep(time.Second)
			}
		}
		write(60)
		var flushes sync.WaitGroup
		done := make(chan struct{}, 100)
		for range cap(done) {
			flushes.Go(func() {
				if q.await(t.Context(), func() turnRequest { return turnRequest{10 << 20, 100 * time.Second, pressure} }) == nil {
					done <- struct{}{}
				}
			})
		}
		write(after / time.Second)
		gone = len(done)
		flushes.Wait()
	})
	return gone
}

func TestFlushesThatFallDueTogetherGoAtThePaceOfTheWriters(t *testing.T) {
	for name, test := range map[string]struct {
		writes      int64
		pressure    float64
		after       time.Duration
		least, most int
	}{
		"a backlog is cleared evenly":    {after: 50 * time.Second, least: 45, most: 55},
		"it is gone in time":             {after: 102 * time.Second, least: 100, most: 100},
		"writers raise the pace":         {writes: 40 << 20, after: 10 * time.Second, least: 50, most: 60},
		"a filling journal raises it":    {pressure: 0.53, after: 10 * time.Second, least: 35, most: 45},
		"it gives way before high marks": {writes: 40 << 20, pressure: 0.64, after: 4 * time.Second, least: 100, most: 100},
	} {
		if gone := clearBacklog(t, test.writes, test.pressure, test.after); gone < test.least || gone > test.most {
			t.Errorf("%s: %d flushes have gone after %v", name, gone, test.after)
		}
	}
}

func TestAFlushThatCanNoLongerWaitLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := &newPace(nil).queue, time.Now()
		q.charge(t.Context(), 1<<30)
		err := q.await(t.Context(), func() (r turnRequest) {
			if time.Since(began) < time.Second {
				r = turnRequest{bytes: 1, within: time.Minute}
			}
			return r
		})
		if took := time.Since(began); err != nil || took < time.Second || took > time.Second+flushPoll || len(q.waiting) > 0 {
			t.Errorf("it waited %v, with the error %v", took, err)
		}
	})
}
