package fsck_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w *world) nodesBut(names ...ident.NodeName) []ident.NodeName {
	return slices.DeleteFunc(w.Names(simcluster.AllNodes), func(name ident.NodeName) bool { return slices.Contains(names, name) })
}

// strandACreate cuts the owner off with the client "stray", and kills it with a create that only its own disk has.
func (w *world) strandACreate(owner ident.NodeName, stray *fsclient.Client) (awaitFailure func()) {
	var others []string
	for _, name := range w.nodesBut(owner) {
		others = append(others, string(name))
	}
	w.Net.Partition([]string{string(owner), "stray"}, others)
	var creating sync.WaitGroup
	creating.Go(func() {
		brief, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		if _, err := stray.Create(brief, root, fsop.Create{Dir: ident.Root, Name: "stray", Mode: syscall.S_IFREG | 0o644}); err == nil {
			w.Error("an owner without replicas has made a file")
		}
	})
	time.Sleep(200 * time.Millisecond) // for the owner's sync
	w.Kill(simcluster.Target(owner))
	return creating.Wait
}

// salvageFrom destroys every other node, mends the network and the bucket, and salvages.
func (w *world) salvageFrom(left ...ident.NodeName) {
	lost := w.nodesBut(left...)
	for _, name := range lost {
		w.Wipe(simcluster.Target(name))
	}
	w.Net.HealAll()
	w.HealBucket(simcluster.AllNodes)
	for _, name := range left {
		w.Start(simcluster.Target(name))
	}
	for _, name := range lost {
		w.must(w.Destroy(w.ctx, simcluster.Target(name)))
	}
	time.Sleep(5 * time.Second) // for the nodes to read the configuration
	w.must(w.plan(salvage.Options{Client: w.Admin().Client}).Apply(w.ctx))
	w.Start(simcluster.AllNodes)
}

func (w *world) checkUnused(lost ident.Ino) error {
	if _, _, err := w.c.Stat(w.ctx, lost); err == nil {
		return fmt.Errorf("inode %d was lost, and its number now stands for another file", lost)
	}
	return nil
}

// loseAWokenSuccessor leaves only the old owner's disk, whose last record has a position that the successor used too.
func (w *world) loseAWokenSuccessor() error {
	c := w.config()
	owner := c.NodeByBoot(c.Shards[0].Newest().Owner).Name
	stray, err := w.Client(w.ctx, "stray", "a")
	w.must(err)
	w.CutBucket(simcluster.AllNodes)
	time.Sleep(10 * time.Second)
	kept := w.put(ident.Root, "kept", 1000)
	time.Sleep(10 * time.Second)
	w.strandACreate(owner, stray)()
	frame := w.put(ident.Root, "frame", 1000)
	w.salvageFrom(owner)
	w.expect(kept, contents("kept", 1000))
	return w.checkUnused(frame)
}

func TestASalvageGivesNoLostFilesNumberToAnother(t *testing.T) {
	options := simcluster.Options{Seed: 31, Nodes: 3, Shards: 1}
	simulateAlone(t, options, func(w *world) { w.must(w.loseAWokenSuccessor()) })
	defer salvage.RuleDropUncertain.Omit()()
	simulateAlone(t, options, func(w *world) {
		if w.loseAWokenSuccessor() == nil {
			w.Error("nothing went wrong without the rule")
		}
	})
}

// settleWithAStray starts the client "stray", and lets the watermarks note a first file.
func (w *world) settleWithAStray() *fsclient.Client {
	stray, err := w.Client(w.ctx, "stray", "a")
	w.must(err)
	w.put(ident.Root, "kept", 1000)
	time.Sleep(20 * time.Second)
	return stray
}

// awaitTakeover returns as soon as one is declared, and has the bucket refuse the epoch that would record its start.
func (w *world) awaitTakeover(before *config.Config) {
	for w.config().Shards[0].Newest().Epoch == before.Shards[0].Newest().Epoch {
		time.Sleep(time.Millisecond)
	}
	w.Bucket.SetOptions(bucket.MemoryOptions{LockedPrefix: config.Key})
}

// The watermarks name the new segment, so nothing says how far the old one was committed.
func TestNoNumberIsReusedThoughATakeoverHadJustBegunToServe(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 30, Nodes: 6, Shards: 1}, func(w *world) {
		c := w.config()
		owner := c.NodeByBoot(c.Shards[0].Newest().Owner).Name
		awaitFailure := w.strandACreate(owner, w.settleWithAStray())
		w.awaitTakeover(c)
		frame := w.put(ident.Root, "frame", 1000)
		time.Sleep(10 * time.Second)
		w.Kill(simcluster.AllNodes)
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		awaitFailure()
		w.salvageFrom(owner)
		w.must(w.checkUnused(frame))
	})
}

// One replica of the takeover dies before it hears of the start, and its disk is left.
func TestNoNumberIsReusedThoughAReplicaMissedTheTakeover(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 30, Nodes: 6, Shards: 1}, func(w *world) {
		c := w.config()
		old := c.NodeByBoot(c.Shards[0].Newest().Owner)
		unaware := c.Nodes[slices.IndexFunc(c.Nodes, func(n config.Node) bool { return n.Zone == old.Zone && n.Name != old.Name })].Name
		stray := w.settleWithAStray()
		awaitFailure := w.strandACreate(old.Name, stray)
		release := w.Disk(unaware).Hang()
		w.awaitTakeover(c)
		w.Kill(simcluster.Target(unaware))
		release()
		time.Sleep(300 * time.Millisecond) // for the others to learn of the epoch
		w.CutBucket(simcluster.AllNodes)
		frame := w.put(ident.Root, "frame", 1000)
		w.Kill(simcluster.AllNodes)
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		awaitFailure()
		w.salvageFrom(old.Name, unaware)
		w.must(w.checkUnused(frame))
	})
}
