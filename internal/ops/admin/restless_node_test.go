package admin_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// One node dies 2 s after each start, and the packaged service starts it again 2 s later. It holds nothing.
func TestAStopFinishesThoughOneNodeKeepsCrashingAndRestarting(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 9, Nodes: 4}, func(s *site) {
		ctx, cancel := context.WithTimeout(s.ctx, 4*time.Minute)
		supervised := make(chan struct{})
		go func() {
			defer close(supervised)
			for s.Kill("n3"); clock.Sleep(ctx, 2*time.Second) == nil; s.Kill("n3") {
				s.Start("n3")
				time.Sleep(2 * time.Second)
			}
		}()
		time.Sleep(time.Minute)
		err := s.Admin().Stop(ctx, nil)
		cancel()
		if <-supervised; err != nil {
			t.Errorf("after three minutes the stop has not finished: %v", err)
		}
	})
}

// A machine in zone a is given --zone A. A write that it and another node of zone a have synced is then in one zone only.
func TestAFourthZoneIsRefusedOrReported(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 10}, func(s *site) {
		random := ident.SeededRandom(100)
		mistyped, err := node.Start(s.ctx, node.Options{
			Name: "n3", Zone: "A", Credential: s.Credential(creds.Node), Bucket: s.Bucket, Listen: "n3:7000",
			Journal: simdisk.New(random), JournalBytes: 64 << 20,
			Network: s.Net.Host("n3"), Clock: clock.Virtual{}, Random: random, Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			return
		}
		defer mistyped.Close()
		time.Sleep(time.Minute)
		twice := 0
		for _, shard := range s.stored().Shards {
			inA := 0
			for _, replica := range shard.Newest().Replicas {
				if replica.Zone == "a" || replica.Zone == "A" {
					inA++
				}
			}
			twice += inA / 2
		}
		status, err := s.Admin().Status(s.ctx)
		if s.ok(err); twice > 0 && len(status.Problems) == 0 {
			t.Errorf("%d of %d shards can commit within zone a, and the status has no problem (healthy: %v)", twice, status.Shards, status.Healthy)
		}
	})
}
