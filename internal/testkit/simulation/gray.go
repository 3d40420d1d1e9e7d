package simulation

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// grayFaults leave a machine half working. They last long enough to be judged.
var grayFaults = []fault{
	(*blow).loseLargePackets, (*blow).loseLargePackets, (*blow).hangDisk, (*blow).hangDisk, (*blow).blockClients, (*blow).blockClient,
	(*blow).stutter, (*blow).flap, (*blow).stutterClient, (*blow).slowNode, (*blow).growFaulty,
}

// haunt begins some gray faults within the span, and returns what waits for them to be over.
func (r *run) haunt(span time.Duration, faults int) (wait func()) {
	var haunting sync.WaitGroup
	for range faults {
		b := &blow{run: r, random: ident.SeededRandom(r.shape.gray.Uint64())}
		b.lasts = between(b.random, 3*time.Second, 20*time.Second)
		haunting.Go(func() {
			time.Sleep(between(b.random, 0, span))
			pick(b.random, grayFaults...)(b)
		})
	}
	return haunting.Wait
}

// grayStorm has one gray fault, perhaps in a resize. It excuses no stall.
func (r *run) grayStorm(random *rand.Rand) error {
	r.note("a gray storm begins")
	wait := r.haunt(2*time.Second, 1)
	r.rage(random, 4*time.Second)
	wait()
	return r.settle()
}

func (b *blow) loseLargePackets() { b.loseLargePacketsOf(b.someNode()) }

func (b *blow) loseLargePacketsOf(name ident.NodeName) {
	way := pick(b.random, simcluster.Inbound, simcluster.Outbound, simcluster.Inbound|simcluster.Outbound)
	defer b.LoseLargePackets(name, way)()
	b.harm(name)
	b.endure("%s loses its large packets (%v)", name, way)
}

func (b *blow) hangDisk() {
	name := b.someNode()
	defer b.Disk(name).Hang()()
	b.harm(name)
	b.endure("the disk of %s hangs", name)
}

func (b *blow) blockClients() { b.block(b.someNode(), b.clients...) }
func (b *blow) blockClient()  { b.block(b.someNode(), pick(b.random, b.clients...)) }

func (b *blow) block(name ident.NodeName, clients ...*client) {
	for _, c := range clients {
		b.Net.Cut(c.Name(), string(name))
		defer b.Net.Heal(c.Name(), string(name))
	}
	b.harm(name)
	b.endure("%d clients cannot reach %s", len(clients), name)
}

func (b *blow) stutter() {
	name, period := b.someNode(), pick(b.random, 200*time.Millisecond, time.Second)
	defer simcluster.Alternate(simcluster.Target(name), b.Pause, b.Resume, period*9/10, period/10)()
	b.harm(name)
	b.endure("%s is paused for most of each %v", name, period)
}

func (b *blow) flap() {
	name, each := b.someNode(), between(b.random, time.Second, 5*time.Second)
	defer simcluster.Alternate(simcluster.Target(name), b.Cut, b.Heal, each, each)()
	for range 1 + b.lasts/(2*each) {
		b.harm(name)
	}
	b.endure("the link of %s goes down and up each %v", name, each)
}

func (b *blow) stutterClient() {
	name := pick(b.random, b.clients...).Name()
	defer b.load.Excuse(name, "stuttering")()
	defer simcluster.Alternate(simcluster.Target(name), b.Pause, b.Resume, between(b.random, 500*time.Millisecond, 2600*time.Millisecond), 200*time.Millisecond)()
	b.endure("%s stutters", name)
}

func (b *blow) slowNode() {
	name, longest := b.someNode(), pick(b.random, 100*time.Millisecond, 400*time.Millisecond)
	for _, host := range b.hosts() {
		b.Net.SetLinkDelay(string(name), host, 0, longest)
		defer b.Net.SetLinkDelay(string(name), host, 50*time.Microsecond, 250*time.Microsecond)
	}
	b.harm(name)
	b.endure("what %s sends takes up to %v", name, longest)
}

// growFaulty starts one more node, which has a fault from the first.
func (b *blow) growFaulty() {
	nodes := len(b.Names(simcluster.AllNodes))
	defer time.AfterFunc(time.Millisecond, func() { b.operator.want(nodes + 1) }).Stop()
	if oneIn(b.random, 2) {
		b.loseLargePacketsOf(simcluster.Name(nodes))
	} else {
		b.block(simcluster.Name(nodes), b.clients...)
	}
}
