package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// reclaimSpotNodes returns the first call that fails, or takes over 4 s, after nine spot nodes have vanished with their disks.
func reclaimSpotNodes(t *testing.T) (broken error) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 12, FirstSpot: 3, Shards: 12, FlushAfter: time.Hour}, func(w world) {
		writer, reader := w.client("writer"), w.client("reader")
		var waits []func() error
		var files []*file
		for i := range 12 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 100<<10))
			if i == 5 { // Half of the files are read from the caches, and half are only in journals.
				w.must(w.Admin().Flush(w.ctx, nil))
			}
		}
		w.Wipe(simcluster.SpotNodes)
		ctx, cancel := context.WithTimeout(w.ctx, 4*time.Second)
		defer cancel()
		for _, f := range files {
			waits = append(waits, background(func() error { return errors.Join(f.check(ctx, reader), f.append(ctx, writer, 100)) }))
		}
		began := time.Now()
		for _, wait := range waits {
			broken = errors.Join(broken, wait())
		}
		if w.Logf("the calls took %v", time.Since(began)); broken != nil {
			return
		}
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); !status.Healthy || len(status.Problems) > 0 {
			w.Errorf("the operator is called: %+v", status)
		}
		_, err = w.Await(w.ctx, func(s *admin.Status) bool { return len(s.Nodes) == 3 })
		w.must(err)
	})
	return broken
}

func TestAllSpotNodesMayVanishAtOnce(t *testing.T) {
	if err := reclaimSpotNodes(t); err != nil {
		t.Error(err)
	}
	defer config.RuleSpotOnlyCaches.Omit()()
	if reclaimSpotNodes(t) == nil {
		t.Error("nothing went wrong although spot nodes held journals")
	}
}

func TestSpotNodesDrainAndStopLikeOthers(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, FirstSpot: 3}, func(w world) {
		f := w.newFile(w.client("writer"), ident.Root, "f", 1000)
		if err := w.Admin().Drain(w.ctx, nil, "n0", "n1"); err == nil || !strings.Contains(err.Error(), "fewer than two zones") {
			w.Errorf("draining two of three steady nodes gave %v", err)
		}
		w.must(w.Scale(w.ctx, 5))
		w.restore()
		w.must(f.check(w.ctx, w.client("reader")))
	})
}
