package night

import (
	"cmp"
	"slices"
	"time"
)

// Tail says who was last in one window.
type Tail struct {
	// Ended has, for each share that had a task in the window, when its last one ended.
	Ended map[int]time.Duration
	// Slowest are the tasks from the 99th percentile up.
	Slowest []SlowTask
}

// SlowTask is a task, with where it ran and what it was charged.
type SlowTask struct {
	Task
	Share int
	Wait  time.Duration
}

// MeanTask says what some tasks waited for, on average.
type MeanTask struct {
	Wait    time.Duration             `json:"wait_ns"`
	Late    time.Duration             `json:"late_ns"`
	Parts   [len(Parts)]time.Duration `json:"parts_ns"`
	Stalled time.Duration             `json:"stalled_ns"`
}

// meanTask describes those of the tasks that waited for at least so long.
func (r *run) meanTask(tasks []Task, least time.Duration) (mean MeanTask) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t Task) bool { return r.wait(t) < least })
	mean.Wait = spreadOf(tasks, r.wait).Mean
	mean.Late = spreadOf(tasks, func(t Task) time.Duration { return t.Late }).Mean
	mean.Stalled = spreadOf(tasks, func(t Task) time.Duration { return t.Stalled }).Mean
	for i := range Parts {
		mean.Parts[i] = spreadOf(tasks, func(t Task) time.Duration { return t.Parts[i] }).Mean
	}
	return mean
}

// Tails returns one for each of the phases in the shares' summary.
func Tails(shares []*Share, s *Summary) []Tail {
	r, tails := &run{plan: s.Plan}, make([]Tail, len(s.Phases))
	windows := make([]Window, len(s.Phases))
	for i, phase := range s.Phases {
		windows[i], tails[i].Ended = phase.Window, map[int]time.Duration{}
	}
	for _, share := range shares {
		for _, record := range share.Records {
			for _, task := range record.Tasks {
				i := windowOf(windows, task)
				if i < 0 {
					continue
				}
				tail, number := &tails[i], record.Lane.Share
				tail.Ended[number] = max(tail.Ended[number], task.Ended)
				if wait := r.wait(task); wait >= s.Phases[i].Wait.P99 {
					tail.Slowest = append(tail.Slowest, SlowTask{task, number, wait})
				}
			}
		}
	}
	for _, tail := range tails {
		slices.SortFunc(tail.Slowest, func(a, b SlowTask) int { return cmp.Compare(b.Wait, a.Wait) })
	}
	return tails
}
