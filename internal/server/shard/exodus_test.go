package shard_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestMostOfAClusterFlushesItsOwnShardsAsItLeaves(t *testing.T) {
	const shards, size, notice = 12, 1<<20 + 1, 15 * time.Second
	for name, refusing := range map[string]bool{"with a bucket": false, "or leaves in time all the same": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 9, Nodes: shards, Shards: shards, Notice: notice}, func(w world) {
				leavers := slices.DeleteFunc(w.Names(simcluster.AllNodes), func(n ident.NodeName) bool { return n == "n0" || n == "n1" || n == "n2" })
				var packs atomic.Int64 // that the leavers have stored
				for _, name := range w.Names(simcluster.AllNodes) {
					w.SetProxy(name, func(bodyBytes int) error {
						if bodyBytes >= size && refusing {
							return errors.New("no pack gets through")
						} else if bodyBytes >= size && slices.Contains(leavers, name) {
							packs.Add(1)
						}
						return nil
					})
				}
				c := w.client("writer")
				files := w.folderPerShard(c, shards)
				for i, dir := range files {
					files[i] = w.create(c, dir, "frame", syscall.S_IFREG)
					w.write(c, files[i], 0, noise(uint64(i), size))
				}
				w.within(notice, "the drain", func() {
					var quits errgroup.Group
					for _, name := range leavers {
						leaver := w.Joined(name)
						quits.Go(func() error { return leaver.Quit(w.ctx) })
					}
					w.must(quits.Wait())
				})
				if !refusing && packs.Load() < int64(len(leavers))*2/3 {
					t.Errorf("%d nodes have left, each with a frame, and they have stored %d packs", len(leavers), packs.Load())
				}
				for _, name := range leavers {
					w.Wipe(simcluster.Target(name))
				}
				reader := w.client("reader")
				for i, ino := range files {
					w.expect(reader.Open(ino), noise(uint64(i), size))
				}
			})
		})
	}
}
