package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// stagePoll is shorter than any stage of a shrink, since each takes an epoch.
const stagePoll = 20 * time.Millisecond

// shrinkStorm grows the cluster, shrinks it, and has faults strike in one stage of that. One mild fault excuses no stall.
// A shrink has stages only if the seed has made the load that is worth them small.
func (r *run) shrinkStorm(random *rand.Rand) error {
	r.note("a storm in a shrink begins")
	r.operator.want(r.shape.mostNodes)
	if err := r.settle(); err != nil {
		return err
	}
	r.operator.want(fewestNodes)
	stage := pick(random, config.Preparing, config.Moving, config.Lending)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(stagePoll) {
		if c := r.knownConfig(); c.Shrink.Stage >= stage || len(c.Nodes) <= fewestNodes {
			r.note("the stage of the shrink is %q", c.Shrink.Stage)
			break
		}
	}
	if oneIn(random, 2) {
		r.rage(random, stagePoll, pick(random, mildFaults...))
		return r.settle()
	}
	endExcuse := r.load.Excuse(history.Everyone, "a wild storm")
	defer endExcuse()
	faults := slices.Concat(mildFaults, wildFaults)
	r.rage(random, pick(random, stagePoll, time.Second), pick(random, faults...), pick(random, faults...), pick(random, faults...))
	defer time.AfterFunc(stormGrace, endExcuse).Stop()
	return r.settle()
}
