package shard_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const deafFor = 200 * time.Millisecond

// nodesOf returns the names of a shard's owner, and of the other nodes that have its log.
func (w world) nodesOf(id ident.Shard) (owner string, replicas map[string]bool) {
	cfg, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	segment := cfg.Shards[id].Newest()
	owner, replicas = string(cfg.NodeByBoot(segment.Owner).Name), map[string]bool{}
	for _, replica := range segment.Replicas {
		replicas[string(cfg.NodeByVolume(replica.Volume).Name)] = true
	}
	delete(replicas, owner)
	return owner, replicas
}

// shardAloofFrom returns one whose owner has nothing to do with another's log.
func (w world) shardAloofFrom(id ident.Shard) ident.Shard {
	owner, replicas := w.nodesOf(id)
	for other := ident.Shard(0); ; other++ {
		if name, _ := w.nodesOf(other); name != owner && !replicas[name] {
			return other
		}
	}
}

// decideUnheard makes a change whose client hears of the decision long before the coordinator does.
func (w world) decideUnheard(c *fsclient.Client, coordinator ident.Shard, change func() error) {
	w.Helper()
	time.Sleep(time.Second)
	owner, replicas := w.nodesOf(coordinator)
	for replica := range replicas {
		w.Net.SetLinkDelay(replica, owner, deafFor, deafFor)
	}
	w.within(deafFor/2, "a change across shards", func() { w.must(change()) })
}

func TestARenameAcrossShardsIsWholeOnceItIsAnsweredEarly(t *testing.T) {
	for _, dies := range []string{"nobody", "coordinator", "participant"} {
		t.Run(dies, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 31, Nodes: 6, Shards: 6}, func(w world) {
				c, reader := w.client("mover"), w.client("reader")
				from, to := w.folderBornOn(c, ident.Root, "from", 1), w.folderBornOn(c, ident.Root, "to", w.shardAloofFrom(1))
				file := w.create(c, from, "frame", syscall.S_IFREG)
				w.decideUnheard(c, 1, func() error {
					return c.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: "frame", NewDir: to, NewName: "frame"})
				})
				if dir := map[string]ident.Ino{"coordinator": from, "participant": to}[dies]; dir != 0 {
					owner, _ := w.nodesOf(dir.Shard())
					w.Kill(simcluster.Target(owner))
				}
				for _, place := range [][2]ident.Ino{{to, file}, {from, 0}} {
					found, err := reader.Lookup(w.ctx, place[0], "frame")
					if w.must(err); found.Ino != place[1] {
						w.Errorf("the name in folder %d stands for %d, not %d", place[0], found.Ino, place[1])
					}
				}
			})
		})
	}
}

func TestTheRoomThatAnEarlyRemovalMakesCanBeUsedAtOnce(t *testing.T) {
	createAfterRemoval := func() (err error) {
		simulateAlone(t, simcluster.Options{Seed: 32, Nodes: 6, Shards: 6}, func(w world) {
			c, aloof := w.client("artist"), w.shardAloofFrom(1)
			show := w.folderBornOn(c, ident.Root, "show", aloof)
			shot := w.folderBornOn(c, show, "shot", 1)
			w.folderBornOn(c, shot, "frames", aloof)
			w.setQuota("show", project.Unlimited, w.adopt("show").Files)
			create := func() error {
				_, err := c.Create(w.ctx, root, fsop.Create{Dir: show, Name: "notes", Mode: syscall.S_IFREG})
				return err
			}
			if err := create(); !errors.Is(err, syscall.EDQUOT) {
				w.Fatalf("a create in the full project gives %v", err)
			}
			w.decideUnheard(c, 1, func() error { return c.Remove(w.ctx, root, fsop.Remove{Dir: shot, Name: "frames", IsDir: true}) })
			err = create()
		})
		return err
	}
	if err := createAfterRemoval(); err != nil {
		t.Errorf("the create gives %v", err)
	}
	defer shard.RuleEarlyDecision.Omit()()
	if createAfterRemoval() == nil {
		t.Error("nothing went wrong without the rule")
	}
}

// A mount takes that lease before it answers a create, and so under the kernel's lock on the folder.
func TestTheSizeOfANewFileIsLeasedBeforeItsShardHasTheOutcome(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 33, Nodes: 6, Shards: 6}, func(w world) {
		c, other, aloof := w.client("renderer"), w.client("compositor"), w.shardAloofFrom(0)
		from, _ := w.nodesOf(0)
		to, _ := w.nodesOf(aloof)
		w.Net.SetLinkDelay(from, to, deafFor, deafFor)
		var frame ident.Ino
		for i := 0; frame.Shard() != aloof; i++ {
			frame = w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
		}
		var lease fsclient.Lease
		w.within(deafFor/4, "the lease", func() {
			attr, held, err := c.LeaseSize(w.ctx, frame)
			w.must(err)
			if lease = held; attr.Ino != frame || attr.Size != 0 || lease.Until() == 0 {
				w.Errorf("the lease ends at %v, on %+v", lease.Until(), attr)
			}
		})
		if w.write(other, frame, 0, []byte("x")); lease.Until() != 0 {
			w.Error("the lease has outlasted another client's write")
		}
	})
}
