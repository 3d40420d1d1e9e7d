package clock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const ms = time.Millisecond

func TestASleepEndsAtTheNearestMomentOfTheGrid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, phase := range []time.Duration{-time.Hour - 70*ms, 0, 125 * ms, time.Hour + ms} {
			moment := time.Now().Add(phase)
			for work := time.Duration(0); work < time.Second; work += 25 * ms {
				time.Sleep(work)
				began, asked := time.Now(), clock.GridStep+work
				if err := clock.GridThrough(moment).Sleep(t.Context(), asked); err != nil {
					t.Fatal(err)
				}
				if off := time.Since(moment) % clock.GridStep; off != 0 || (time.Since(began)-asked).Abs() > clock.GridStep/2 {
					t.Fatalf("a sleep of %v took %v, and ended %v off the grid", asked, time.Since(began), off)
				}
			}
		}
	})
}

// Watchers count silence in ticks, so none may come sooner than a time.Ticker's would, also after the receiver has stalled.
func TestTicksOnTheGridAreThoseOfATickerThatStartedOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, period := range []time.Duration{clock.GridStep, time.Second} {
			ticker := clock.GridThrough(time.Now().Add(-180 * ms)).NewTicker(period)
			time.Sleep(70 * ms)
			plain := time.NewTicker(period)
			for _, work := range []time.Duration{0, ms, 124 * ms, 249 * ms, 260 * ms, 0, 3100 * ms, 0, 0} {
				due := <-ticker.C
				ticker.Next()
				select {
				case want := <-plain.C:
					if !due.Equal(want) {
						t.Fatalf("a tick of every %v was due %v after the plain one", period, due.Sub(want))
					}
				case <-time.After(1):
					t.Fatalf("a tick of every %v came early", period)
				}
				time.Sleep(work)
			}
			ticker.Stop()
			plain.Stop()
		}
	})
}
