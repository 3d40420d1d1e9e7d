package shard_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Six of nine nodes are told to end, with more unflushed than the other three would flush at their pace in five minutes.
func TestADrainBySignalKeepsToItsNotice(t *testing.T) {
	for name, test := range map[string]struct {
		notice, least, most time.Duration
		fault               func(w world) (undo func())
	}{
		"the default notice lifts the pace at once": {most: 10 * time.Second},
		"a long notice leaves the pace as it is":    {notice: time.Hour, least: 30 * time.Second, most: time.Minute},
		"what the bucket does not take is copied in time": {notice: 9 * time.Second, most: 9 * time.Second, fault: func(w world) func() {
			for _, name := range w.Names(simcluster.AllNodes) {
				w.SetProxy(name, func(bodyBytes int) error {
					if bodyBytes >= 20<<10 {
						return errors.New("no pack gets through")
					}
					return nil
				})
			}
			return func() {}
		}},
		"a late drain goes on": {notice: 10 * time.Second, least: 20 * time.Second, most: time.Minute, fault: func(w world) func() {
			w.CutBucket(simcluster.AllNodes)
			return func() { time.Sleep(20 * time.Second); w.HealBucket(simcluster.AllNodes) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			shard.PaceFlushes(t, 1<<10)
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 9, Nodes: 9, Shards: 32, Notice: test.notice})
				if err != nil {
					t.Fatal(err)
				}
				defer cluster.Close()
				w := world{T: t, Cluster: cluster, ctx: ctx}
				check, undo := w.scatter(), func() {}
				if test.fault != nil {
					undo = test.fault(w)
				}
				began, leavers := time.Now(), []ident.NodeName{"n3", "n4", "n5", "n6", "n7", "n8"}
				var quits errgroup.Group
				for _, name := range leavers {
					leaver := w.Joined(name)
					quits.Go(func() error { return leaver.Quit(ctx) })
				}
				undo()
				w.must(quits.Wait())
				took := time.Since(began)
				if t.Logf("the drain took %v", took); took < test.least || took > test.most {
					t.Errorf("the drain should take from %v to %v", test.least, test.most)
				}
				for _, name := range leavers {
					w.Wipe(simcluster.Target(name))
				}
				check()
			})
		})
	}
}
