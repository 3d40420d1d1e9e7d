package night

// Pool is all the windows of one kind of change, taken together. One window has too few tasks for a p99.
type Pool struct {
	Phase   Phase  `json:"phase"`
	Windows int    `json:"windows"`
	Wait    Spread `json:"wait"`
	// Ratio is Wait.P99 over that of the steady phase, or zero if either has no tasks. WorstRatio is the highest of one window.
	Ratio      float64 `json:"p99_ratio"`
	WorstRatio float64 `json:"worst_p99_ratio"`
}

// pools is given the tasks that are charged to each of the summary's phases.
func (r *run) pools(s *Summary, charged [][]Task) (pools []Pool) {
	for _, phase := range []Phase{Growing, NodeDown, Shrinking} {
		pool := Pool{Phase: phase}
		var tasks []Task
		for i, window := range s.Phases {
			if window.Phase == phase {
				tasks, pool.Windows, pool.WorstRatio = append(tasks, charged[i]...), pool.Windows+1, max(pool.WorstRatio, window.Ratio)
			}
		}
		pool.Wait = spreadOf(tasks, r.wait)
		if pool.Ratio = s.ratio(pool.Wait); pool.Windows > 0 {
			pools = append(pools, pool)
		}
	}
	return pools
}

// ratio compares some waits with those before the first change, on which no change can have left a mark.
func (s *Summary) ratio(wait Spread) float64 {
	if steady := s.Phase(Steady); steady != nil && steady.Wait.P99 > 0 {
		return float64(wait.P99) / float64(steady.Wait.P99)
	}
	return 0
}
