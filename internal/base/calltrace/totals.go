package calltrace

import (
	"iter"
	"sync/atomic"
	"time"
)

// Totals adds up the stages of many calls. The zero Totals is ready for use, by any number of goroutines.
type Totals [stages]atomic.Int64

// Add counts a call that has ended, unless it was excused.
func (s *Totals) Add(t *Trace) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for stage, spent := range t.spent {
		if spent > 0 && !t.excused {
			s[stage].Add(int64(spent))
		}
	}
}

// All yields the stages that any call has spent time on.
func (s *Totals) All() iter.Seq2[Stage, time.Duration] {
	return func(yield func(Stage, time.Duration) bool) {
		for stage := range stages {
			if spent := time.Duration(s[stage].Load()); spent > 0 && !yield(stage, spent) {
				return
			}
		}
	}
}
