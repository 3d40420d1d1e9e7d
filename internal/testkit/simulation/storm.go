package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// trapTimeout is how long a fault waits for the step that is to set it off.
const trapTimeout = 2 * time.Second

// storm makes faults, and then waits for the cluster to recover. A mild storm has one fault, which the cluster must
// ride out within the stall limit. A wild one has any faults at once, and excuses stalls. Either may come with scaling.
func (r *run) storm(random *rand.Rand) error {
	if oneIn(r.shape.gray, 5) {
		if err := r.grayStorm(r.shape.gray); err != nil {
			return err
		}
	}
	if oneIn(random, 4) {
		r.note("a mild storm begins")
		r.rage(random, 2*time.Second, pick(random, mildFaults...))
		return r.settle()
	}
	// A few kinds at a time meet each other more often than all kinds would.
	var kinds, chosen []fault
	for range 2 + random.IntN(4) {
		kinds = append(kinds, pick(random, slices.Concat(mildFaults, wildFaults)...))
	}
	if oneIn(random, 3) {
		kinds = logFaults
	}
	for range 3 + random.IntN(8) {
		chosen = append(chosen, pick(random, kinds...))
	}
	r.note("a wild storm begins")
	endExcuse := r.load.Excuse(history.Everyone, "a wild storm")
	defer endExcuse()
	span := between(random, time.Second, 10*time.Second)
	wait := r.haunt(span, pick(r.shape.gray, 0, 0, 0, 1, 1, 3))
	r.rage(random, span, chosen...)
	wait()
	defer time.AfterFunc(stormGrace, endExcuse).Stop()
	return r.settle()
}

// rage begins each fault at some time in the span, and returns when all are over.
func (r *run) rage(random *rand.Rand, span time.Duration, faults ...fault) {
	for range pick(random, 0, 0, 1, 1, 2, 3) {
		faults = append(faults, (*blow).scale)
	}
	r.disks.choose(random)
	var raging sync.WaitGroup
	for _, strike := range faults {
		b := &blow{run: r, random: ident.SeededRandom(random.Uint64())}
		b.lasts = pick(random, between(random, 0, time.Second), between(random, time.Second, 5*time.Second), between(random, 3*time.Second, 12*time.Second))
		b.lasts *= time.Duration(r.shape.stretch)
		after := between(random, 0, span)
		raging.Go(func() {
			time.Sleep(after)
			strike(b)
		})
	}
	raging.Wait()
	r.note("the storm is over")
}

// traps set faults off at the very steps of nodes, where a fault at a random time would seldom fall.
type traps struct {
	mu  sync.Mutex
	set []*trap
}

type trap struct {
	nodes  []ident.NodeName
	kind   simcluster.StepKind
	spare  int // steps that are let pass
	spring func()
}

func (t *traps) step(s simcluster.Step) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.set = slices.DeleteFunc(t.set, func(waiting *trap) bool {
		if waiting.kind != s.Kind || !slices.Contains(waiting.nodes, s.Node) {
			return false
		}
		if waiting.spare--; waiting.spare < 0 {
			waiting.spring()
		}
		return waiting.spare < 0
	})
}

// atSomeStep runs strike, which must not wait, at one of the target's next steps, or at once if it takes none.
func (b *blow) atSomeStep(target simcluster.Target, strike func()) {
	sprung := make(chan struct{})
	once := sync.OnceFunc(func() {
		strike()
		close(sprung)
	})
	kind := pick(b.random, simcluster.Send, simcluster.DiskWrite, simcluster.DiskSynced, simcluster.BucketRequest, simcluster.BucketReply)
	waiting := &trap{nodes: b.Names(target), kind: kind, spare: b.random.IntN(4), spring: once}
	b.traps.mu.Lock()
	b.traps.set = append(b.traps.set, waiting)
	b.traps.mu.Unlock()
	select {
	case <-sprung:
	case <-time.After(trapTimeout):
		once()
	}
}
