package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// cloudFaults are what a cloud does in the ordinary way of things.
var cloudFaults = []fault{(*blow).slowDownAtAnyRate, (*blow).killProcess, (*blow).failTwice}

// cloudStorm has one such fault, on a cluster that has settled. If that may have spot nodes, they vanish first.
func (r *run) cloudStorm(random *rand.Rand) error {
	r.note("a cloud's storm begins")
	b := &blow{r, random, between(random, 3*time.Second, 15*time.Second)}
	if r.shape.cluster.FirstSpot > 0 {
		r.operator.want(r.shape.mostNodes)
		if err := r.settle(); err != nil {
			return err
		}
		b.reclaimSpot()
	}
	pick(random, cloudFaults...)(b)
	return r.settle()
}

// reclaimSpot takes every spot node away with its disks. No stall is excused.
func (b *blow) reclaimSpot() {
	time.Sleep(between(b.random, 0, 10*time.Second)) // Readers turn to the new caches meanwhile.
	names := b.Names(simcluster.SpotNodes)
	defer b.operator.keepDown(names)()
	b.Kill(simcluster.SpotNodes)
	for _, name := range names {
		b.wipe(name)
	}
	b.endure("the spot nodes %v have vanished", names)
}

// slowDownAtAnyRate excuses no stall either.
func (b *blow) slowDownAtAnyRate() {
	grudging := b.shape.bucket
	grudging.SlowDowns = pick(b.random, 0.1, 0.3, 0.5)
	b.Bucket.SetOptions(grudging)
	defer b.Bucket.SetOptions(b.shape.bucket)
	b.endure("the bucket answers SlowDown to a share of %v", grudging.SlowDowns)
}

// killProcess leaves a machine that refuses connections.
func (b *blow) killProcess() {
	name := b.someNode()
	defer b.operator.keepDown([]ident.NodeName{name})()
	var gone func()
	b.atSomeStep(simcluster.Target(name), func() { gone = b.Crash(simcluster.Target(name), true) })
	gone()
	b.endure("the process of %s has been killed", name)
}

// failTwice has a second node or a zone crash while the first is being taken over.
func (b *blow) failTwice() {
	endExcuse := b.load.Excuse(history.Everyone, "two faults at once")
	first := simcluster.Target(b.someNode())
	_, release := b.crashed(first)
	b.note("%s has crashed", first)
	time.Sleep(between(b.random, 0, 4*time.Second))
	b.crash()
	release()
	time.Sleep(stormGrace)
	endExcuse()
}
