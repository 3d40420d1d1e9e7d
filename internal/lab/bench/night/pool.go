package night

import (
	"slices"
	"time"
)

// Span is the length of the stretches of a window that are also judged by themselves, so that a long window hides nothing.
const Span = 30 * time.Second

const spanStep = 5 * time.Second

// Pool is all the windows of one kind of change, taken together. One window has too few tasks for a p99.
type Pool struct {
	Phase   Phase  `json:"phase"`
	Windows int    `json:"windows"`
	Wait    Spread `json:"wait"`
	// Ratio is Wait.P99 over that of the steady phase, or zero if either has no tasks. WorstRatio is the highest of one window.
	Ratio      float64 `json:"p99_ratio"`
	WorstRatio float64 `json:"worst_p99_ratio"`
	// WorstSpanRatio is the highest WorstSpan of its windows, over the p99 of the whole steady phase.
	WorstSpanRatio float64 `json:"worst_span_ratio"`
}

// pools is given the tasks that are charged to each of the summary's phases.
func (r *run) pools(s *Summary, charged [][]Task) (pools []Pool) {
	for _, phase := range []Phase{Growing, NodeDown, Shrinking} {
		pool := Pool{Phase: phase}
		var tasks []Task
		for i, window := range s.Phases {
			if window.Phase == phase {
				tasks, pool.Windows, pool.WorstRatio = append(tasks, charged[i]...), pool.Windows+1, max(pool.WorstRatio, window.Ratio)
				pool.WorstSpanRatio = max(pool.WorstSpanRatio, s.ratio(window.WorstSpan))
			}
		}
		pool.Wait = spreadOf(tasks, r.wait)
		if pool.Ratio = s.ratio(pool.Wait); pool.Windows > 0 {
			pools = append(pools, pool)
		}
	}
	return pools
}

// worstSpan returns the waits of the Span of a window that has the highest p99. Tasks that ran into the window count in its first.
func (r *run) worstSpan(window Window, charged []Task) (worst Spread) {
	for from := window.From; from == window.From || from+Span < window.To+spanStep; from += spanStep {
		span := slices.DeleteFunc(slices.Clone(charged), func(t Task) bool { return max(t.Due, window.From) < from || t.Due >= from+Span })
		if wait := spreadOf(span, r.wait); wait.P99 > worst.P99 {
			worst = wait
		}
	}
	return worst
}

// ratio compares some waits with those before the first change, on which no change can have left a mark.
func (s *Summary) ratio(wait Spread) float64 {
	if steady := s.Phase(Steady); steady != nil && steady.Wait.P99 > 0 {
		return float64(wait.P99) / float64(steady.Wait.P99)
	}
	return 0
}
