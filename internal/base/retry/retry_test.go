package retry_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
)

func take(b *retry.Backoff, count int) (pauses []time.Duration) {
	for range count {
		pauses = append(pauses, b.Next())
	}
	return pauses
}

func TestPausesDoubleUpToTheLongestAndStartAgainAfterAReset(t *testing.T) {
	for eager, want := range map[bool][]time.Duration{false: {10, 20, 40, 80, 100, 100}, true: {0, 10, 30, 70, 100, 100}} {
		b := retry.Backoff{First: 10, Longest: 100, Eager: eager}
		for range 2 {
			if got := take(&b, len(want)); !slices.Equal(got, want) {
				t.Errorf("the pauses are %d, not %d", got, want)
			}
			b.Skip(1000)
			if got := b.Next(); got != b.Longest {
				t.Errorf("after many tries the pause is %d", got)
			}
			b.Reset()
		}
		if b.Skip(2); b.Next() != want[2] {
			t.Errorf("after skipping two pauses, the next is not %d", want[2])
		}
	}
}

func TestRandomPausesFollowTheSeedAndStayInTheUpperHalf(t *testing.T) {
	series := func(seed uint64) []time.Duration {
		return take(&retry.Backoff{First: 1, Longest: time.Second, Random: ident.SeededRandom(seed)}, 100)
	}
	if !slices.Equal(series(1), series(1)) || slices.Equal(series(1), series(2)) {
		t.Error("the pauses are not decided by the seed")
	}
	plain := retry.Backoff{First: 1, Longest: time.Second}
	for i, pause := range series(1) {
		if whole := plain.Next(); pause <= whole/2 || pause > whole {
			t.Errorf("pause %d is %v, of %v", i, pause, whole)
		}
	}
}

func TestAWaitTakesItsPauseOrEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		b, began := retry.Backoff{First: time.Second, Longest: time.Hour}, time.Now()
		if err := b.Wait(ctx); err != nil || time.Since(began) != time.Second {
			t.Errorf("the first wait gave %v after %v", err, time.Since(began))
		}
		if err := b.Wait(ctx); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != 2*time.Second {
			t.Errorf("the second wait gave %v after %v", err, time.Since(began))
		}
	})
}
