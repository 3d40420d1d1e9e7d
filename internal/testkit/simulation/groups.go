package simulation

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// groupFaults strike several machines in the same way, which is what caps and majorities get wrong.
var groupFaults = []fault{
	(*blow).growCutOff, (*blow).cutOffGroup, (*blow).hangZone, (*blow).failZone, (*blow).loseZonesLargePackets,
}

// groupStorm has one such fault, on a cluster that has settled.
func (r *run) groupStorm(random *rand.Rand) error {
	r.note("a storm on a group begins")
	pick(random, groupFaults...)(&blow{r, random, between(random, 3*time.Second, 15*time.Second)})
	return r.settle()
}

func (b *blow) nodeHosts() (hosts []string) {
	for _, name := range b.Names(simcluster.AllNodes) {
		hosts = append(hosts, string(name))
	}
	return hosts
}

// growCutOff starts two nodes that reach only each other, the clients and the bucket.
func (b *blow) growCutOff() {
	others := b.nodeHosts()
	joiners := []string{string(simcluster.Name(len(others))), string(simcluster.Name(len(others) + 1))}
	defer time.AfterFunc(time.Millisecond, func() { b.operator.want(len(others) + len(joiners)) }).Stop()
	b.split(joiners, others)
}

// cutOffGroup leaves a few nodes each other, the clients and the bucket. A shard with two copies among them may wait.
func (b *blow) cutOffGroup() {
	nodes := b.nodeHosts()
	b.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	size := 2 + b.random.IntN(max(1, len(nodes)/2-1))
	endExcuse := b.load.Excuse(history.Everyone, "a group is cut off")
	b.split(slices.Clip(nodes[:size]), nodes[size:])
	time.Sleep(stormGrace)
	endExcuse()
}

func (b *blow) someZone() simcluster.Target { return zoneTarget(pick(b.random, simcluster.Zones...)) }

func (b *blow) hangZone() {
	zone := b.someZone()
	for _, name := range b.Names(zone) {
		defer b.Disk(name).Hang()()
	}
	b.harm(b.Names(zone)...)
	b.endure("the disks of %s hang", zone)
}

func (b *blow) failZone() {
	zone, reads := b.someZone(), oneIn(b.random, 2)
	for _, name := range b.Names(zone) {
		fail := b.Disk(name).Fail
		if reads {
			fail = b.Disk(name).FailReads
		}
		defer b.operator.noteFailingDisk(name)()
		fail(syscall.EIO)
		defer fail(nil)
	}
	b.endure("the disks of %s fail (their reads: %v)", zone, reads)
}

func (b *blow) loseZonesLargePackets() {
	zone, way := b.someZone(), pick(b.random, simcluster.Inbound, simcluster.Outbound, simcluster.Inbound|simcluster.Outbound)
	for _, name := range b.Names(zone) {
		defer b.LoseLargePackets(name, way)()
	}
	b.harm(b.Names(zone)...)
	b.endure("%s loses its large packets (%v)", zone, way)
}
