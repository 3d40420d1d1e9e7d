package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// disks keeps the faults of disks within the fault model, under which no record loses two copies. A segment has one
// replica in each zone, so it is enough that all losses are in one zone, until everything has been flushed.
type disks struct {
	mu      sync.Mutex
	fragile ident.Zone
	// rotten is set once the zone has damage that nobody may have noticed yet. It then stays the fragile one.
	rotten bool
	// old has a copy of each disk from some earlier time, since its last wipe.
	old map[ident.NodeName]simdisk.Snapshot
	// restoring is a turn, so that one stop wipes no disk under a node that another has started.
	restoring chan struct{}
}

func (d *disks) choose(random *rand.Rand) {
	zone := pick(random, simcluster.Zones...)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fragile == "" {
		d.fragile = zone
	}
}

// renewDisks lets another zone lose data. The cluster has settled.
func (r *run) renewDisks() error {
	if err := r.flush(); err != nil {
		return err
	}
	r.disks.mu.Lock()
	defer r.disks.mu.Unlock()
	if !r.disks.rotten {
		r.disks.fragile = ""
	}
	return nil
}

func (r *run) copyDisks(target simcluster.Target) {
	r.disks.mu.Lock()
	defer r.disks.mu.Unlock()
	for _, name := range r.Names(target) {
		r.disks.old[name] = r.Disk(name).Snapshot()
	}
}

// wipe empties the disk of a node that is down.
func (r *run) wipe(name ident.NodeName) {
	r.disks.mu.Lock()
	defer r.disks.mu.Unlock()
	delete(r.disks.old, name)
	r.Disk(name).Rollback(simdisk.Snapshot{})
}

func (b *blow) fragileTarget() simcluster.Target {
	b.disks.mu.Lock()
	zone := zoneTarget(b.disks.fragile)
	b.disks.mu.Unlock()
	if oneIn(b.random, 3) {
		return zone
	}
	return simcluster.Target(pick(b.random, b.Names(zone)...))
}

// wipeDisk declares the volumes lost at once, or leaves that to the operator once the nodes are back.
func (b *blow) wipeDisk() {
	target := b.fragileTarget()
	names, release := b.crashed(target)
	defer release()
	for _, name := range names {
		b.wipe(name)
		b.operator.noteWiped(name)
	}
	b.endure("%s has crashed and lost its disks", target)
	if oneIn(b.random, 2) {
		for _, name := range names {
			volumes, err := admin.Lost(b.ctx, b.Bucket, name)
			b.note("%s is declared lost: volumes %v, error %v", name, volumes, err)
		}
	}
}

func (b *blow) rollDiskBack() {
	target := b.fragileTarget()
	if oneIn(b.random, 3) {
		b.copyDisks(target)
	}
	names, release := b.crashed(target)
	defer release()
	b.disks.mu.Lock()
	for _, name := range names {
		if old, copied := b.disks.old[name]; copied {
			b.Disk(name).Rollback(old)
		}
	}
	b.disks.mu.Unlock()
	b.endure("%s has crashed, and has old copies of its disks", target)
}

func (b *blow) corruptDisk() {
	target := b.fragileTarget()
	b.disks.mu.Lock()
	b.disks.rotten = true
	b.disks.mu.Unlock()
	for _, name := range b.Names(target) {
		for range pick(b.random, 1, 10, 100) {
			b.Disk(name).FlipBit()
		}
	}
	b.note("bits have flipped on %s", target)
	if oneIn(b.random, 2) {
		_, release := b.crashed(target)
		defer release()
		b.endure("%s has crashed", target)
	}
}

func (b *blow) fillDisk() {
	name := b.someNode()
	b.Disk(name).Fill()
	defer b.Disk(name).Fail(nil)
	b.harm(name)
	b.endure("the disk of %s is full", name)
}

func (b *blow) slowDisk() {
	name, latency := b.someNode(), pick(b.random, 50*time.Millisecond, 500*time.Millisecond, 4*time.Second)
	b.Disk(name).SetLatency(latency)
	defer b.Disk(name).SetLatency(b.shape.cluster.DiskLatency)
	b.harm(name)
	b.endure("a write to the disk of %s takes %v", name, latency)
}

// stopAndRestore stops the cluster cleanly, and lets it start again without some or all of its disks.
func (r *run) stopAndRestore(timeout time.Duration, random *rand.Rand) error {
	defer r.operator.standBack()()
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	r.note("stopping cleanly")
	undisturbed := !r.operator.mayStillLift()
	if err := r.Admin().Stop(ctx, nil); err != nil {
		return err
	}
	r.disks.restoring <- struct{}{}
	defer func() { <-r.disks.restoring }()
	time.Sleep(pick(random, 0, time.Second))
	r.Kill(simcluster.AllNodes)
	r.note("every machine comes back unasked")
	for _, name := range r.Names(simcluster.AllNodes) {
		r.Start(simcluster.Target(name))
	}
	time.Sleep(time.Second)
	r.Kill(simcluster.AllNodes)
	if now, err := admin.Config(r.ctx, r.Bucket); err != nil || now.Run != config.Stopped {
		if err == nil && undisturbed && !r.operator.mayStillLift() {
			r.load.Fail("nobody has lifted the stop, and the cluster is %v", now.Run)
		}
		return err
	}
	var wiped []ident.NodeName
	all := oneIn(random, 2)
	for _, name := range r.Names(simcluster.AllNodes) {
		if all || oneIn(random, 2) {
			r.wipe(name)
			wiped = append(wiped, name)
		}
	}
	r.note("stopped, and restoring without the disks of %v", wiped)
	return nil
}
