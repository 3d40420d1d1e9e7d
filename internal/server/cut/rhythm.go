package cut

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// rhythm holds each series to one snapshot in a period of real time while the calendar jumps. Each snapshot expires an
// older one, so a calendar that flapped would otherwise wipe out the series in a minute. Its keys are the periods.
type rhythm map[time.Duration]beat

// beat is the latest snapshot of a series.
type beat struct {
	last int64
	// seen is when this node saw it come, or zero if it was there before.
	seen time.Time
}

// watch notes the snapshots that have come since its last call.
func (r rhythm) watch(schedule []config.Series) {
	for _, series := range schedule {
		if was, known := r[series.Every]; !known || series.Last == 0 {
			r[series.Every] = beat{last: series.Last}
		} else if was.last != series.Last {
			r[series.Every] = beat{series.Last, time.Now()}
		}
	}
}

// allows reports whether the calendar has kept time since the latest snapshot, or a whole period has passed in any case.
// A node that has seen no snapshot come cannot tell, so the series must be due whatever the time may be.
func (r rhythm) allows(series config.Series, now time.Time, calendar *clock.Calendar) bool {
	seen := r[series.Every].seen
	if seen.IsZero() {
		return calendar.Surely(series.IsDue)
	}
	passed := time.Since(seen)
	return passed >= series.Every || now.Sub(time.Unix(0, series.Last).Add(passed)).Abs() < series.Slack()
}
