package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// mostDrift keeps any two clocks' rates within the 3% that clock.DriftMargin covers.
const mostDrift = 0.015

// latestWrite is how long after it has failed a write to the bucket may land.
const latestWrite = 8 * time.Second

// A fault does its harm, waits, and undoes what can be undone.
type fault func(*blow)

// blow is one occurrence of a fault.
type blow struct {
	*run
	random *rand.Rand
	lasts  time.Duration
}

var (
	mildFaults = []fault{
		(*blow).crash, (*blow).crash, (*blow).pause, (*blow).cutOff, (*blow).wipeDisk, (*blow).rollDiskBack, (*blow).corruptDisk,
		(*blow).fillDisk, (*blow).obstructClient, (*blow).killClient, (*blow).skewClocks, (*blow).resetConnections,
	}
	wildFaults = []fault{
		(*blow).cutPower, (*blow).cutLinks, (*blow).cutLinks, (*blow).partition, (*blow).delayLinks, (*blow).slowDisk,
		(*blow).troubleBucket, (*blow).troubleBucket, (*blow).cutBucket, (*blow).planWrongly, (*blow).planWrongly,
		(*blow).suspend, (*blow).suspend, (*blow).stopCleanly, (*blow).flushNow, (*blow).flood, (*blow).makeZombie, (*blow).makeZombie,
	}
	// logFaults leave replicas that disagree, and takeovers that cut into each other.
	logFaults = []fault{
		(*blow).strandRecords, (*blow).strandRecords, (*blow).crash, (*blow).rollDiskBack, (*blow).planWrongly, (*blow).cutLinks, (*blow).makeZombie,
	}
)

// endure notes a fault that has begun, and returns when it is to end.
func (b *blow) endure(format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	b.note("%s, for %v", what, b.lasts.Round(time.Millisecond))
	time.Sleep(b.lasts)
	b.log.Info("== over: " + what)
}

// someNode is more often than not an owner.
func (b *blow) someNode() ident.NodeName {
	names := b.Names(simcluster.AllNodes)
	b.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	owner := slices.IndexFunc(names, func(name ident.NodeName) bool {
		n := b.Joined(name)
		return n != nil && len(n.Stats().Member.Report.Shards) > 0
	})
	if oneIn(b.random, 3) || owner < 0 {
		return names[0]
	}
	return names[owner]
}

func (b *blow) someNodeOrZone() simcluster.Target {
	if oneIn(b.random, 4) {
		return b.someZone()
	}
	return simcluster.Target(b.someNode())
}

func zoneTarget(zone ident.Zone) simcluster.Target { return simcluster.Target("zone-" + zone) }

func (b *blow) hosts() []string {
	hosts := b.nodeHosts()
	for _, c := range b.clients {
		hosts = append(hosts, c.Name())
	}
	return hosts
}

// someLinks returns each direction between two hosts with one chance, which differs from call to call.
func (b *blow) someLinks() (links [][2]string) {
	hosts, rarity := b.hosts(), pick(b.random, 3, 6, 12)
	for _, from := range hosts {
		for _, to := range hosts {
			if from != to && oneIn(b.random, rarity) {
				links = append(links, [2]string{from, to})
			}
		}
	}
	return links
}

// crashed kills the target, and keeps the nodes that it has now down until release is called.
func (b *blow) crashed(target simcluster.Target) (names []ident.NodeName, release func()) {
	names = b.Names(target)
	release = b.operator.keepDown(names)
	resets := oneIn(b.random, 3)
	var gone func()
	b.atSomeStep(target, func() { gone = b.Crash(target, resets) })
	gone()
	return names, release
}

func (b *blow) crash() {
	target := b.someNodeOrZone()
	_, release := b.crashed(target)
	defer release()
	b.endure("%s has crashed", target)
}

func (b *blow) cutPower() {
	_, release := b.crashed(simcluster.AllNodes)
	defer release()
	b.endure("every node has crashed")
}

func (b *blow) obstruct(how string, begin, end func(simcluster.Target)) {
	target := b.someNodeOrZone()
	b.atSomeStep(target, func() { begin(target) })
	defer end(target)
	b.harm(b.Names(target)...)
	b.endure("%s is %s", target, how)
}

func (b *blow) pause()     { b.obstruct("paused", b.Pause, b.Resume) }
func (b *blow) cutOff()    { b.obstruct("cut off", b.Cut, b.Heal) }
func (b *blow) cutBucket() { b.obstruct("cut off from the bucket", b.CutBucket, b.HealBucket) }

func (b *blow) obstructClient() {
	name := pick(b.random, b.clients...).Name()
	defer b.load.Excuse(name, "obstructed")()
	begin, end := b.Pause, b.Resume
	if oneIn(b.random, 2) {
		begin, end = b.Cut, b.Heal
	}
	begin(simcluster.Target(name))
	defer end(simcluster.Target(name))
	b.endure("%s is paused or cut off", name)
}

// killClient spares the first two, so that there is always a reader beside a writer.
func (b *blow) killClient() {
	for _, c := range b.clients[2:] {
		b.note("%s is killed", c.Name())
		b.kill(c)
	}
}

func (b *blow) cutLinks() {
	links := b.someLinks()
	for _, link := range links {
		b.Net.Cut(link[0], link[1])
		defer b.Net.Heal(link[0], link[1])
	}
	b.harmLinks(links)
	b.endure("the one-way links %v are cut", links)
}

// partition leaves both sides their clients and the bucket.
func (b *blow) partition() {
	var sides [2][]string
	for _, host := range b.hosts() {
		side := &sides[b.random.IntN(len(sides))]
		*side = append(*side, host)
	}
	b.split(sides[0], sides[1])
}

func (b *blow) split(side, otherSide []string) {
	b.Net.Partition(side, otherSide)
	var links [][2]string
	for _, one := range side {
		for _, other := range otherSide {
			links = append(links, [2]string{one, other}, [2]string{other, one})
		}
	}
	b.harmLinks(links)
	b.endure("the network is split into %v and %v", side, otherSide)
	for _, link := range links {
		b.Net.Heal(link[0], link[1])
	}
}

// makeZombie leaves a node with one client and the bucket's data, but no way to learn that it has been replaced.
func (b *blow) makeZombie() {
	zombie := b.someNode()
	side := []string{string(zombie), pick(b.random, b.clients...).Name()}
	others := slices.DeleteFunc(b.hosts(), func(host string) bool { return slices.Contains(side, host) })
	if oneIn(b.random, 2) { // the client can reach the others too, so its calls to them do not hold it up
		side = side[:1]
	}
	b.lasts += clock.LeaseTerm
	b.HideConfiguration(simcluster.Target(zombie))
	defer b.ShowConfiguration(simcluster.Target(zombie))
	b.split(side, others)
}

// strandRecords has an owner's records miss one zone or both others, and then loses the owner and perhaps a disk.
func (b *blow) strandRecords() {
	owner := b.someNode()
	missed := pick(b.random, simcluster.AllNodes, zoneTarget(pick(b.random, simcluster.Zones...)))
	for _, name := range b.Names(missed) {
		if name != owner {
			b.Net.Cut(string(owner), string(name))
			defer b.Net.Heal(string(owner), string(name))
		}
	}
	b.note("%s cannot send to %s", owner, missed)
	var rolling sync.WaitGroup
	defer rolling.Wait()
	b.copyDisks(simcluster.AllNodes)
	time.Sleep(between(b.random, 100*time.Millisecond, time.Second))
	if oneIn(b.random, 2) {
		rolling.Go((&blow{b.run, b.random, between(b.random, 0, time.Second)}).rollDiskBack)
	}
	_, release := b.crashed(simcluster.Target(owner))
	defer release()
	b.endure("%s has crashed", owner)
}

func (b *blow) delayLinks() {
	links, longest := b.someLinks(), pick(b.random, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	for _, link := range links {
		b.Net.SetLinkDelay(link[0], link[1], 0, longest)
		defer b.Net.SetLinkDelay(link[0], link[1], 50*time.Microsecond, 250*time.Microsecond)
	}
	b.harmLinks(links)
	b.endure("the one-way links %v take up to %v", links, longest)
}

func (b *blow) resetConnections() {
	for range 1 + b.random.IntN(4) {
		node := b.someNode()
		b.atSomeStep(simcluster.Target(node), func() {
			for _, host := range b.hosts() {
				b.Net.Reset(string(node), host)
			}
		})
		b.note("the connections of %s are reset", node)
	}
}

// skewClocks lasts for good.
func (b *blow) skewClocks() {
	for _, host := range b.hosts() {
		drift, jump := pick(b.random, -mostDrift, 0, mostDrift), between(b.random, -48*time.Hour, 48*time.Hour)
		b.Clock(host).SetDrift(drift)
		b.Clock(host).Jump(jump)
		b.note("the clock of %s drifts by %v, and its calendar jumps by %v", host, drift, jump)
	}
}

func (b *blow) suspend() {
	frozen := between(b.random, time.Second, 50*time.Second)
	b.note("every machine has been frozen for %v", frozen)
	b.Suspend(frozen)
}

func (b *blow) troubleBucket() {
	troubled := b.shape.bucket
	chance := func() float64 { return pick(b.random, 0, 0.1, 0.4) }
	switch b.random.IntN(5) {
	case 0:
		troubled.Down = true
	case 1:
		troubled.RequestsPerSecond = pick(b.random, 1.0, 5.0)
	case 2:
		troubled.MaxLatency = 4 * time.Second
	default:
		troubled.LostRequests, troubled.LostReplies, troubled.CorruptBodies = chance(), chance(), chance()/4
		troubled.LateWrites, troubled.LateBy, troubled.Stalls = chance(), latestWrite, chance()/4
	}
	b.Bucket.SetOptions(troubled)
	defer b.Bucket.SetOptions(b.shape.bucket)
	b.endure("the bucket is %+v", troubled)
}

// planWrongly is a second planner, which acts on old reports and takes a living node for dead.
func (b *blow) planWrongly() {
	accused := b.someNode()
	age := pick(b.random, 0, 4*time.Second, 40*time.Second)
	seen := planner.View{Age: func(ident.Epoch) time.Duration { return age }}
	for _, name := range b.Names(simcluster.AllNodes) {
		if n := b.Joined(name); n != nil {
			if report := n.Stats().Member.Report; name == accused {
				seen.Dead = append(seen.Dead, report.Boot)
			} else {
				seen.Alive = append(seen.Alive, &report)
			}
		}
	}
	time.Sleep(pick(b.random, 0, b.lasts/4))
	store := config.NewStore(b.Bucket, b.random)
	base, err := store.Load(b.ctx)
	if err != nil {
		return
	}
	if next := planner.Plan(base.Config, seen); next != nil {
		next.DeclareSuccessorsOfHandoffs()
		_, err = store.Commit(b.ctx, base, next)
		b.harm(accused)
		b.note("a second planner takes %s for dead in epoch %d, with the error %v", accused, next.Epoch, err)
	}
}

func (b *blow) scale() {
	nodes := fewestNodes + b.random.IntN(b.shape.mostNodes-fewestNodes+1)
	b.note("scaling to %d nodes", nodes)
	b.operator.want(nodes)
}

// flood writes more than a journal holds, while nothing can be flushed.
func (b *blow) flood() {
	if b.flooded.Swap(true) { // it is costly
		return
	}
	b.CutBucket(simcluster.AllNodes)
	defer b.HealBucket(simcluster.AllNodes)
	b.deposits.Go(func() { b.clients[0].Deposit(b.shape.cluster.JournalBytes / int64(b.shape.load.LedgerDirs)) })
	b.endure("there is a flood, and no bucket")
}

func (b *blow) flushNow() {
	ctx, cancel := context.WithTimeout(b.ctx, b.lasts)
	defer cancel()
	b.note("flushing")
	b.note("the flush has ended with the error %v", b.Admin().Flush(ctx, nil))
}

// stopCleanly may well be given up, since other faults are under way.
func (b *blow) stopCleanly() {
	if err := b.stopAndRestore(2*b.lasts, b.random); err != nil {
		b.note("the stop is given up: %v", err)
	}
}
