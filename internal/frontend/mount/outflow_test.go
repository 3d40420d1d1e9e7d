package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

func TestTheBoundOnUnsavedBytesIsAboutASecondsWorth(t *testing.T) {
	for _, rate := range []int64{16 << 10, 64 << 10, 1 << 20, 25 << 20} {
		for _, size := range []int64{4 << 10, 128 << 10, 1 << 20} {
			var pace outflow
			now, took := clock.Instant(time.Hour), time.Duration(size*int64(time.Second)/rate)
			for end := now.Add(time.Minute); now < end; now = now.Add(took) {
				pace.note(size, now, now.Add(took))
			}
			if bound := pace.bound(now); bound < rate/2 || bound > max(2*rate, leastOutflow) {
				t.Errorf("%d bytes may be unsaved after writes of %d at %d a second", bound, size, rate)
			}
			if bound := pace.bound(now.Add(time.Minute)); bound > leastOutflow {
				t.Errorf("%d bytes may be unsaved after a minute without a commit", bound)
			}
		}
	}
}

func TestAStopsPatienceCountsFromTheLastProgress(t *testing.T) {
	for movesFor, fails := range map[time.Duration]bool{0: true, time.Minute: true, 110 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			began, published, told := time.Now(), make(chan error, 1), false
			defer time.AfterFunc(2*time.Minute, func() { published <- nil }).Stop()
			movedAt := func() clock.Instant { return clock.Instant(min(time.Since(began), movesFor)) }
			err := awaitPublished(published, movedAt, func() { told = true })
			if took := time.Since(began); (err != nil) != fails || fails && took != movesFor+stopPatience || told != (movesFor > 0) {
				t.Errorf("a stop whose writes moved for %v gave %v after %v, and whether it told the keeper is %v", movesFor, err, took, told)
			}
		})
	}
}

func TestNothingIsPromisedDuringALongRecall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace outflow
		wantAfter := func(pause time.Duration, want int64) {
			t.Helper()
			if time.Sleep(pause); pace.bound(1) != want {
				t.Errorf("the bound is %d, not %d", pace.bound(1), want)
			}
		}
		pace.beginRecall()()
		wantAfter(2*longRecall, leastOutflow)
		end := pace.beginRecall()
		wantAfter(time.Minute, 0)
		end()
		wantAfter(outflowTime/2, 0)
		wantAfter(outflowTime, leastOutflow)
	})
}
