package clock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

type wrong struct {
	clock.Virtual
	by time.Duration
}

func (w *wrong) Wall() time.Time { return time.Now().Add(w.by) }

func TestACalendarBelievesAJumpOnlyAfterADay(t *testing.T) {
	const year = 365 * 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		machine := &wrong{}
		calendar := clock.NewCalendar(machine, clock.Setting{})
		for i, step := range []struct{ after, by, earliest, distance time.Duration }{
			{time.Hour, time.Second, time.Second, time.Second},
			{time.Hour, 0, 0, 0},
			{time.Hour, year, 0, 0},
			{time.Hour, -year, -year, 0},
			{23 * time.Hour, 0, 0, 0},
			{23 * time.Hour, year, 0, 0},
			{23 * time.Hour, year, 0, 0},
			{time.Hour, year, year, year},
			{time.Hour, 0, 0, 0},
		} {
			time.Sleep(step.after)
			machine.by = step.by
			if earliest, distance := time.Until(calendar.Earliest()), calendar.Distance(time.Now()); earliest != step.earliest || distance != step.distance {
				t.Errorf("at step %d the earliest time is off by %v, and the true time is at least %v away", i, earliest, distance)
			}
		}
	})
}

func TestAWitnessThatDisagreesOnlyPutsStepsOffForADay(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, c := range []struct{ witness, jump, after, earliest time.Duration }{
		{witness: -clock.Skew / 2},
		{witness: -year, after: 23 * time.Hour, earliest: -year},
		{witness: -year, after: 24 * time.Hour},
		{witness: year},
		{witness: year, jump: year},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine := &wrong{}
			calendar := clock.NewCalendar(machine, clock.SettingOf(machine, time.Now().Add(c.witness)))
			time.Sleep(c.after)
			machine.by = c.jump
			if earliest := time.Until(calendar.Earliest()); earliest != c.earliest {
				t.Errorf("with %+v the earliest time is off by %v", c, earliest)
			}
		})
	}
}
