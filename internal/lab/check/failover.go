package check

import (
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const resumeGoal = 4 * time.Second

// failover measures from just before the fault until every client has written to every directory. If some other call
// waits for longer than that, its time counts.
func failover(name, about string, action devcluster.Action, target func(*rig, int) string) scenario {
	return scenario{name: name, about: about + ", and service resumes within 4 s", trials: 20, trial: func(r *rig, number int) {
		began := r.run.Now()
		undo := r.inflict(action, target(r, number))
		r.deposit(1 << 10)
		resumed := r.run.Now() - began
		r.sleep(time.Second + r.upTo(time.Second))
		r.measure("until service resumes", resumeGoal, max(resumed, r.longestStallSince(began)))

		returning := r.run.Now()
		undo()
		r.settle()
		r.measure("longest call during the return", 0, r.longestStallSince(returning))
		r.measure("from the return until balanced", 0, r.run.Now()-returning)
	}}
}
