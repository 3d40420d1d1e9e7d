package admin_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The crashed node cannot start without the configuration, and its shards cannot be taken over or flushed.
func TestTheConfigurationIsPutBackThoughANodeHasCrashedSince(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 3}, func(s *site) {
		s.ok(s.saveFrame("frame"))
		c := s.stored()
		owner := simcluster.Target(c.NodeByBoot(c.Shards[0].Newest().Owner).Name)
		other := simcluster.Target(c.NodeByBoot(c.Shards[1].Newest().Owner).Name)
		s.ok(s.Bucket.Delete(s.ctx, []string{config.Key}))
		s.Kill(owner)
		s.Cut(other)
		time.Sleep(20 * time.Second)
		if s.Admin().ReplaceConfigurationWithoutAZone(s.ctx) == nil {
			s.Fatal("it was put back on the word of one zone")
		}
		s.Heal(other)
		time.Sleep(10 * time.Second)
		if err := s.Admin().ReplaceConfiguration(s.ctx); !errors.Is(err, admin.ErrZoneSilent) {
			s.Fatalf("without consent it gives %v", err)
		}
		s.ok(s.Admin().ReplaceConfigurationWithoutAZone(s.ctx))
		s.remount()
		s.ok(s.checkFrame("frame"))
		s.Start(owner)
		s.ok(s.settles())
		s.ok(s.checkFrame("frame"))
	})
}

// The planner is cut off, and only it reads the last epochs before the configuration is deleted.
func TestANodeWithALaterConfigurationFollowsTheOneThatIsPutBack(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 2, Shards: 3}, func(s *site) {
		s.ok(s.saveFrame("before"))
		before := s.stored()
		alone, others := before.BySeniority()[0], []string{"worker", "operator"}
		for _, n := range before.BySeniority()[1:] {
			s.HideConfiguration(simcluster.Target(n.Name))
			others = append(others, string(n.Name))
		}
		s.Net.Partition([]string{string(alone.Name)}, others)
		s.writePastTheNodes(func(draft *config.Config) { draft.Evicted = []string{"somebody"} })
		time.Sleep(20 * time.Second)
		if s.Joined(alone.Name).Config().Epoch <= before.Epoch {
			s.Fatal("it has no later epoch")
		}
		s.ok(s.Bucket.Delete(s.ctx, []string{config.Key}))
		s.ShowConfiguration(simcluster.AllNodes)
		time.Sleep(10 * time.Second)
		s.ok(s.Admin().ReplaceConfigurationWithoutAZone(s.ctx))
		s.ok(s.saveFrame("after"))
		s.Net.HealAll()
		s.ok(s.settles())
		s.remount()
		s.ok(errors.Join(s.checkFrame("before"), s.checkFrame("after")))
		if evicted := s.Joined(alone.Name).Config().Evicted; len(evicted) > 0 {
			s.Errorf("it has kept its own configuration, which evicts %v", evicted)
		}
	})
}

// The commands have gone to the bucket, and no node has read their epochs before the configuration is deleted.
func TestTheConfigurationThatIsPutBackHasWhatOnlyTheBucketKnew(t *testing.T) {
	for name, withWatermarks := range map[string]bool{"with the watermarks": true, "with only the history": false} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
				s.ok(s.saveFrame("frame"))
				s.HideConfiguration(simcluster.AllNodes)
				s.writePastTheNodes(func(draft *config.Config) { draft.Revoked, draft.Evicted = []uint64{77}, []string{"somebody"} })
				s.ok(watermark.CopyAccess(s.ctx, s.Bucket, s.stored()))
				deleted := []string{config.Key}
				if !withWatermarks {
					deleted = append(deleted, watermark.Key(s.stored().Cluster))
				}
				s.ok(s.Bucket.Delete(s.ctx, deleted))
				s.ShowConfiguration(simcluster.AllNodes)
				time.Sleep(10 * time.Second)
				s.ok(s.Admin().ReplaceConfiguration(s.ctx))
				time.Sleep(time.Minute) // for the nodes to read it
				s.ok(s.settles())
				s.ok(s.checkFrame("frame"))
				for _, name := range s.Names(simcluster.AllNodes) {
					if c := s.Joined(name).Config(); !slices.Contains(c.Revoked, 77) || withWatermarks && len(c.Evicted) == 0 {
						s.Errorf("node %s revokes %v, and evicts %v", name, c.Revoked, c.Evicted)
					}
				}
			})
		})
	}
}

func TestNodesPutNoConfigurationIntoACopyOfTheirBucket(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 4, Shards: 1}, func(s *site) {
		operator := s.Admin()
		operator.Bucket, operator.Seeds = s.backUp(), []string{s.stored().Nodes[0].Addr}
		s.ok(operator.Bucket.Delete(s.ctx, []string{config.Key}))
		if err := operator.ReplaceConfiguration(s.ctx); !errors.Is(err, admin.ErrNoNode) {
			s.Errorf("it gives %v", err)
		}
		if _, err := admin.Config(s.ctx, operator.Bucket); !errors.Is(err, config.ErrMissing) {
			s.Errorf("the copy has a configuration, or %v", err)
		}
	})
}
