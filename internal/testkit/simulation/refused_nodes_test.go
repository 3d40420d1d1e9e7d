package simulation_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestColdReadsEndWhileAThirdOfTheNodesGetOnlySlowDown(t *testing.T) {
	t.Parallel()
	readBesideRefusedNodes(t, 4)
}

func TestColdReadsEndWhileMostOfTheNodesGetOnlySlowDown(t *testing.T) {
	t.Parallel()
	readBesideRefusedNodes(t, 9)
}

func readBesideRefusedNodes(t *testing.T, refused int) {
	const nodes = 12
	inWorld(t, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 24}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for i := range 40 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 100<<10))
		}
		w.restore()
		for i := nodes - refused; i < nodes; i++ {
			w.SetProxy(simcluster.Name(i), func(int) error { return bucket.ErrThrottled })
		}
		reader := w.client("reader")
		readAll := func() error {
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Minute)
			defer cancel()
			var reading errgroup.Group
			for _, f := range files {
				reading.Go(func() error { return f.check(ctx, reader) })
			}
			return reading.Wait()
		}
		began := time.Now()
		defer func() { t.Log("the reads took", time.Since(began)) }()
		if err := readAll(); err != nil {
			w.Errorf("a cold read still waits after two minutes: %v", err)
		}
	})
}
