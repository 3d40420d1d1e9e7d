package calltrace

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// ForClient is how long a call takes before its client finds it slow. A node's limit is lower, so that it has the
	// other end of each call that it was the main cause of.
	ForClient, ForNode = 100 * time.Millisecond, 50 * time.Millisecond
	// Memory of a Log: the perPeriod slowest calls of each period, for KeptFor.
	KeptFor   = 5 * time.Minute
	period    = 10 * time.Second
	perPeriod = 16

	longestAddr = 256
)

// Log keeps slow calls in bounded memory. The zero Log is ready for use, by any number of goroutines.
type Log struct {
	mu      sync.Mutex
	periods [][]entry // the oldest first; none is empty
	opened  time.Time // the last period
}

type entry struct {
	Call
	ended time.Time
}

func byTime(a, b entry) int { return cmp.Compare(a.Took, b.Took) }

// Add takes a call, which may come from a client that is not to be trusted.
func (l *Log) Add(call Call) {
	if len(call.Request.Addr) > longestAddr || len(call.Spent) > int(stages) || call.Age < 0 || call.Age > KeptFor {
		return
	}
	now := time.Now()
	added := entry{call, now.Add(-call.Age)}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.periods) == 0 || now.Sub(l.opened) >= period {
		l.periods, l.opened = append(l.periods[max(0, len(l.periods)-int(KeptFor/period)):], nil), now
	}
	last := &l.periods[len(l.periods)-1]
	if *last = append(*last, added); len(*last) > perPeriod {
		slices.SortFunc(*last, byTime)
		*last = slices.Delete(*last, 0, 1)
	}
}

// Within returns the calls that ended in the last while, or the last KeptFor.
func (l *Log) Within(while time.Duration) []Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.within(while)
}

func (l *Log) within(while time.Duration) (calls []Call) {
	for _, e := range slices.Concat(l.periods...) {
		if e.Age = time.Since(e.ended); e.Age <= min(while, KeptFor) {
			calls = append(calls, e.Call)
		}
	}
	return calls
}

// Take empties the log, and returns its few slowest calls.
func (l *Log) Take() []Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	calls := l.within(KeptFor)
	l.periods = nil
	slices.SortFunc(calls, func(a, b Call) int { return cmp.Compare(b.Took, a.Took) })
	return calls[:min(len(calls), perPeriod)]
}
