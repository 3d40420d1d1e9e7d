package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/proto/config"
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
		r.rageThroughOutage(random, ownerFaults...)
	}
	defer time.AfterFunc(stormGrace, endExcuse).Stop()
	return r.settle()
}

// rageThroughOutage has the bucket come back to one node after another, among further faults.
func (r *run) rageThroughOutage(random *rand.Rand, firstFaults ...fault) {
	time.Sleep(between(random, time.Second, 5*time.Second))
	r.disks.choose(random)
	var raging sync.WaitGroup
	defer raging.Wait()
	first, strike := &blow{r, ident.SeededRandom(random.Uint64()), between(random, 2*time.Second, 15*time.Second)}, pick(random, firstFaults...)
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

// awkwardOutageStorm takes the bucket from each zone's watcher, or from all nodes in a resize or ahead of a one-way cut.
func (r *run) awkwardOutageStorm(random *rand.Rand) error {
	endExcuse := r.load.Excuse(history.Everyone, "an awkward outage of the bucket")
	defer endExcuse()
	b := &blow{r, random, between(random, 5*time.Second, 15*time.Second)}
	switch random.IntN(4) {
	case 0:
		b.cutWatchersFromBucket()
	case 1:
		r.CutBucket(simcluster.AllNodes)
		r.rageThroughOutage(random, (*blow).closeFirewall)
	default:
		b.scale()
		b.awaitHandoffs()
		r.note("the bucket goes down in a resize")
		r.CutBucket(simcluster.AllNodes)
		r.rageThroughOutage(random, append([]fault{(*blow).closeFirewall}, ownerFaults...)...)
	}
	defer time.AfterFunc(stormGrace, endExcuse).Stop()
	return r.settle()
}

func (b *blow) closeFirewall() {
	name := string(b.someNode())
	b.Net.SetFirewall(name, true)
	defer b.Net.SetFirewall(name, false)
	b.harm(ident.NodeName(name))
	b.endure("nobody can call %s", name)
}

// awaitHandoffs returns once some node knows of one that is not recorded as started, or after a while.
func (b *blow) awaitHandoffs() {
	unrecorded := func(s config.Shard) bool { return s.Newest() != nil && s.Newest().Handoff && !s.Newest().Started }
	for end := time.Now().Add(b.lasts); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if n := b.Joined(b.someNode()); n != nil && slices.ContainsFunc(n.Config().Shards, unrecorded) {
			return
		}
	}
}

// cutWatchersFromBucket leaves younger nodes to plan for a further fault.
func (b *blow) cutWatchersFromBucket() {
	n, zones := b.Joined(b.someNode()), map[ident.Zone]bool{}
	if n == nil {
		return
	}
	for _, senior := range n.Config().BySeniority() {
		if !zones[senior.Zone] {
			zones[senior.Zone] = true
			b.note("the watcher %s loses the bucket", senior.Name)
			b.CutBucket(simcluster.Target(senior.Name))
			defer b.HealBucket(simcluster.Target(senior.Name))
		}
	}
	b.rage(b.random, b.lasts, pick(b.random, ownerFaults...))
}
