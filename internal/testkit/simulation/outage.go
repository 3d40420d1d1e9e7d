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

const (
	// OutageNoticed is how long every owner takes to notice that the bucket does not answer, and to consent to its successor.
	OutageNoticed = 3500 * time.Millisecond
	// succeededWithin is how soon after a crash the dormant successors must then have their logs.
	succeededWithin = 5 * time.Second
)

var (
	// ownerFaults make a successor wake, also beside an owner that lives.
	ownerFaults = []fault{
		(*blow).crash, (*blow).pause, (*blow).cutOff, (*blow).makeZombie, (*blow).strandRecords, (*blow).partition,
		(*blow).wipeDisk, (*blow).rollDiskBack,
	}
	// aftershocks meet successors that the configuration does not list yet.
	aftershocks = append([]fault{
		(*blow).cutPower, (*blow).planWrongly, (*blow).planWrongly, (*blow).stopCleanly, (*blow).flushNow, (*blow).cutLinks,
	}, ownerFaults...)
)

// outageStorm fails nodes while the bucket is down. Cold reads must wait then, so stalls are excused.
func (r *run) outageStorm(random *rand.Rand) error {
	r.note("the bucket goes down for a storm")
	endExcuse := r.load.Excuse(history.Everyone, "an outage of the bucket")
	defer endExcuse()
	r.CutBucket(simcluster.AllNodes)
	if oneIn(random, 4) {
		time.Sleep(OutageNoticed)
		(&blow{r, random, succeededWithin}).crashAndAwaitSuccessors()
		r.HealBucket(simcluster.AllNodes)
	} else {
		r.rageThroughOutage(random)
	}
	defer time.AfterFunc(stormGrace, endExcuse).Stop()
	return r.settle()
}

// rageThroughOutage has the bucket come back to one node after another, among further faults.
func (r *run) rageThroughOutage(random *rand.Rand) {
	time.Sleep(between(random, time.Second, 5*time.Second))
	r.disks.choose(random)
	var raging sync.WaitGroup
	defer raging.Wait()
	first, strike := &blow{r, ident.SeededRandom(random.Uint64()), between(random, 2*time.Second, 15*time.Second)}, pick(random, ownerFaults...)
	raging.Go(func() { strike(first) })
	time.Sleep(between(random, 2*time.Second, 6*time.Second))
	const span = 4 * time.Second
	for _, name := range r.Names(simcluster.AllNodes) {
		after := between(random, 0, span)
		raging.Go(func() {
			time.Sleep(after)
			r.HealBucket(simcluster.Target(name))
		})
	}
	var faults []fault
	for range random.IntN(4) {
		faults = append(faults, pick(random, aftershocks...))
	}
	r.rage(random, span, faults...)
}

// crashAndAwaitSuccessors demands that some node has each shard's log, though that may lack metadata which the caches have lost.
func (b *blow) crashAndAwaitSuccessors() {
	target := b.someNodeOrZone()
	crashed, release := b.crashed(target)
	defer release()
	b.endure("%s has crashed", target)
	owned := make([]bool, b.shape.cluster.Shards)
	for _, name := range b.Names(simcluster.AllNodes) {
		if n := b.Joined(name); n != nil && !slices.Contains(crashed, name) {
			for _, status := range n.Stats().Member.Report.Shards {
				owned[status.Shard] = owned[status.Shard] || !status.Failed && !status.Lapsed && status.Waiting == ""
			}
		}
	}
	if shard := slices.Index(owned, false); shard >= 0 {
		b.load.Fail("shard %d waits for the bucket to get a new owner", shard)
	}
}
