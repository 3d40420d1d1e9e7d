package autoscale

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	weekdays = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}

	errPeriod = errors.New(`write a period as "19:00-07:00=60", "mon-fri 19:00-07:00=60" or "sat-sun=30"`)
)

const day = 24 * time.Hour

// Period asks for at least so many nodes at certain times of the week.
type Period struct {
	days [7]bool // on which it begins, by time.Weekday
	// These are times on the clock's face. Unless to is after from, it is on the next day.
	from, to time.Duration
	Nodes    int
}

// ParsePeriod reads "[DAY[-DAY]] [HH:MM[:SS]-HH:MM[:SS]]=NODES".
func ParsePeriod(text string) (p Period, err error) {
	when, nodes, _ := strings.Cut(strings.ToLower(text), "=")
	fields := strings.Fields(when)
	if p.Nodes, err = strconv.Atoi(strings.TrimSpace(nodes)); err != nil || p.Nodes < 1 || len(fields) == 0 {
		return p, errPeriod
	}
	days, hours := "sun-sat", "0:00-24:00"
	if !strings.Contains(fields[0], ":") {
		days, fields = fields[0], fields[1:]
	}
	if len(fields) > 0 {
		hours = strings.Join(fields, " ")
	}

	firstName, lastName, isRange := strings.Cut(days, "-")
	if !isRange {
		lastName = firstName
	}
	first, last := slices.Index(weekdays, firstName), slices.Index(weekdays, lastName)
	from, to, _ := strings.Cut(hours, "-")
	var fromErr, toErr error
	p.from, fromErr = parseTime(from)
	p.to, toErr = parseTime(to)
	if first < 0 || last < 0 || fromErr != nil || toErr != nil || p.from == p.to || p.from == day {
		return p, errPeriod
	}
	for after := range (last-first+len(weekdays))%len(weekdays) + 1 {
		p.days[(first+after)%len(weekdays)] = true
	}
	return p, nil
}

func parseTime(text string) (time.Duration, error) {
	if text = strings.TrimSpace(text); text == "24:00" {
		return day, nil
	} else if strings.Count(text, ":") == 1 {
		text += ":00"
	}
	parsed, err := time.Parse(time.TimeOnly, text)
	return onTheFace(parsed), err
}

func onTheFace(t time.Time) time.Duration {
	hour, minute, second := t.Clock()
	return time.Duration(hour)*time.Hour + time.Duration(minute)*time.Minute + time.Duration(second)*time.Second
}

// Covers judges by the time zone of now.
func (p Period) Covers(now time.Time) bool {
	at, today, yesterday := onTheFace(now), p.days[now.Weekday()], p.days[(now.Weekday()+6)%7]
	if p.from < p.to {
		return today && p.from <= at && at < p.to
	}
	return today && p.from <= at || yesterday && at < p.to
}
