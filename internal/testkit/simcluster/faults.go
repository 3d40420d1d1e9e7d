package simcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// A Target is a node ("n3"), a zone ("zone-b"), AllNodes or SpotNodes. Pause, Resume, Cut and Heal also take a client's name.
// Any other is a mistake in the test, and panics.
type Target string

// AllNodes is every node.
const AllNodes Target = "nodes"

// SpotNodes is every spot node, of which there may be none.
const SpotNodes Target = "spot"

func (c *Cluster) find(target Target) []*machine {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
		return target != AllNodes && target != Target(m.name) && target != Target("zone-"+m.zone) && (target != SpotNodes || !m.spot)
	})
	if len(found) == 0 && target != AllNodes && target != SpotNodes {
		panic(fmt.Sprintf("simcluster: there is no %s", target))
	}
	return found
}

func (c *Cluster) one(name ident.NodeName) *machine { return c.find(Target(name))[0] }

// Kill cuts the power of the nodes, all at one instant: they lose unsynced writes, and their peers hear nothing.
func (c *Cluster) Kill(target Target) { c.Crash(target, false)() }

// Crash is Kill, but returns at once with a function that waits for the nodes to be gone. With resets only the
// processes die, so their peers' connections break, and their machines keep their receipts.
func (c *Cluster) Crash(target Target, resets bool) (wait func()) {
	var dying []*process
	machines := c.find(target)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range machines {
		if !resets {
			m.receipts = nil
		}
		if m.process.running() {
			c.Net.Crash(string(m.name), resets)
			m.disk.Crash()
			m.process.kill()
			m.process.killed = true
			dying = append(dying, m.process)
		}
	}
	return func() {
		for _, p := range dying {
			<-p.exited
		}
	}
}

// Start starts the nodes that are not running, on whatever their disks now hold. It does not wait for them to join.
// A start of AllNodes is the operator's, who first lifts a stop. Any other is a machine that comes up by itself.
func (c *Cluster) Start(target Target) {
	if target == AllNodes {
		if stored, err := admin.Config(context.Background(), c.Bucket); err == nil && stored.Run == config.Stopped && stored.Held {
			_ = admin.ResumeFromBucket(context.Background(), c.Bucket) // if it fails, the nodes wait, and the test sees that
		}
	}
	machines := c.find(target)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range machines {
		c.start(m)
	}
}

// Wipe kills the nodes and empties their disks, without declaring anything lost.
func (c *Cluster) Wipe(target Target) {
	c.Kill(target)
	for _, m := range c.find(target) {
		m.disk.Rollback(simdisk.Snapshot{})
	}
}

// Destroy wipes the nodes, and declares their volumes lost.
func (c *Cluster) Destroy(ctx context.Context, target Target) error {
	c.Wipe(target)
	for _, m := range c.find(target) {
		for more := true; more; { // the name's older volumes go first
			volumes, err := admin.Lost(ctx, c.Bucket, m.name)
			if err != nil {
				return err
			}
			more = len(volumes) > 0
		}
	}
	return nil
}

// Pause blocks all that the target sends and receives, the bucket's requests included, until Resume. Unlike those of
// a stopped process, its timers go on firing.
func (c *Cluster) Pause(target Target) { c.obstruct(target, c.Net.Pause, paused, true) }

// Resume undoes Pause.
func (c *Cluster) Resume(target Target) { c.obstruct(target, c.Net.Resume, paused, false) }

// Cut silently holds back all of the target's traffic, until Heal.
func (c *Cluster) Cut(target Target) { c.obstruct(target, c.Net.Isolate, cut, true) }

// Heal undoes Cut.
func (c *Cluster) Heal(target Target) { c.obstruct(target, c.Net.Rejoin, cut, false) }

// CutBucket holds back only the nodes' requests to the bucket, and the replies, until HealBucket.
func (c *Cluster) CutBucket(target Target) { c.obstruct(target, func(string) {}, bucketCut, true) }

// SlowBucket adds a delay to each of the node's requests to the bucket.
func (c *Cluster) SlowBucket(name ident.NodeName, delay time.Duration) {
	c.one(name).gate.delay.Store(int64(delay))
}

// SetProxy has each of the node's requests to the bucket fail with the error that refuse returns, if any.
func (c *Cluster) SetProxy(name ident.NodeName, refuse func(bodyBytes int) error) {
	c.one(name).gate.proxy.Store(&refuse)
}

// RefuseKeys has the bucket deny every request of the target's nodes, for good.
func (c *Cluster) RefuseKeys(target Target) { c.obstruct(target, func(string) {}, keysRefused, true) }

// HealBucket undoes CutBucket.
func (c *Cluster) HealBucket(target Target) { c.obstruct(target, func(string) {}, bucketCut, false) }

// HideConfiguration is CutBucket for the configuration alone, until ShowConfiguration. A node that is also cut off
// from its peers cannot learn that it has been replaced, but can still write and delete objects.
func (c *Cluster) HideConfiguration(target Target) {
	c.obstruct(target, func(string) {}, configurationHidden, true)
}

// ShowConfiguration undoes HideConfiguration.
func (c *Cluster) ShowConfiguration(target Target) {
	c.obstruct(target, func(string) {}, configurationHidden, false)
}

func (c *Cluster) obstruct(target Target, onHost func(name string), why obstacle, blocked bool) {
	c.mu.Lock()
	_, isClient := c.clients[string(target)]
	c.mu.Unlock()
	if isClient {
		onHost(string(target))
		return
	}
	for _, m := range c.find(target) {
		onHost(string(m.name))
		m.gate.set(why, blocked)
	}
}
