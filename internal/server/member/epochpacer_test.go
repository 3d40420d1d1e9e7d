package member

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

func TestThriftSpacesEpochsOnlyAfterAThrottledOne(t *testing.T) {
	var subject epochPacer
	now := clock.Instant(time.Hour)
	tidyEpochs := func(d time.Duration, throttledPuts uint64) (epochs time.Duration) {
		for end := now.Add(d); now < end; now = now.Add(tick) {
			if !subject.sparing(now, throttledPuts) {
				subject.tidiedAt, epochs = now, epochs+1
			}
		}
		return epochs
	}
	if got := tidyEpochs(time.Minute, 0); got != time.Minute/tick {
		t.Errorf("%d epochs with no throttling", got)
	}
	if got := tidyEpochs(paceEpochsFor, 1); got != paceEpochsFor/pacedEpochEvery {
		t.Errorf("%d epochs after a throttled one", got)
	}
	if got := tidyEpochs(time.Minute, 1); got != time.Minute/tick {
		t.Errorf("%d epochs once the throttling is over", got)
	}
}
