package fsck_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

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

	others := slices.DeleteFunc(w.Names(simcluster.AllNodes), func(name ident.NodeName) bool { return name == owner })
	w.Net.Partition([]string{string(owner), "stray"}, []string{string(others[0]), string(others[1])})
	brief, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	if _, err := stray.Create(brief, root, fsop.Create{Dir: ident.Root, Name: "stray", Mode: syscall.S_IFREG | 0o644}); err == nil {
		w.Fatal("an owner without replicas has made a file")
	}
	w.Kill(simcluster.Target(owner))
	frame := w.put(ident.Root, "frame", 1000)

	for _, name := range others {
		w.Wipe(simcluster.Target(name))
	}
	w.Net.HealAll()
	w.HealBucket(simcluster.AllNodes)
	w.Start(simcluster.Target(owner))
	for _, name := range others {
		w.must(w.Destroy(w.ctx, simcluster.Target(name)))
	}
	time.Sleep(5 * time.Second) // for the node to read the configuration
	w.must(w.plan(salvage.Options{Client: w.Admin().Client}).Apply(w.ctx))
	w.Start(simcluster.AllNodes)
	w.expect(kept, contents("kept", 1000))
	if _, _, err := w.c.Stat(w.ctx, frame); err == nil {
		return fmt.Errorf("inode %d was lost, and its number now stands for another file", frame)
	}
	return nil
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
