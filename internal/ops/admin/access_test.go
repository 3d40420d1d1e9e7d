package admin_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// byBucket is an operator who has given only --bucket.
func (s *site) byBucket() *admin.Cluster {
	return &admin.Cluster{Client: s.Admin().Client, Bucket: s.Bucket}
}

// writePastTheNodes changes the configuration as a command does that can reach no node.
func (s *site) writePastTheNodes(change func(*config.Config)) {
	_, err := config.NewStore(s.Bucket, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
		change(draft)
		return true, nil
	})
	s.ok(err)
}

func TestAClusterThatIsBehindTheBucketDoesNotLookDead(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1}, func(s *site) {
		for range 5 {
			s.writePastTheNodes(func(*config.Config) {})
			status, err := s.byBucket().Status(s.ctx)
			if s.ok(err); !status.Healthy {
				s.Fatalf("the status says %q", status.Problems)
			}
		}
	})
}

func TestUndoingAnEvictionLetsTheClientInOrFails(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 2}, func(s *site) {
		s.writePastTheNodes(func(c *config.Config) { c.Evicted = []string{"farm1", "farm2:7"} })
		if err := s.byBucket().Admit(s.ctx, "farm1:5"); err == nil {
			s.Error("a client of an evicted host is said to be back")
		}
		s.ok(s.byBucket().Admit(s.ctx, "farm2"))
		time.Sleep(100 * time.Millisecond)
		if evicted := s.Joined("n0").Config().Evicted; len(evicted) != 1 {
			s.Errorf("the nodes still refuse %v", evicted)
		}
	})
}

func TestRevokeCountsNodesThatItCannotReach(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3}, func(s *site) {
		serial := s.Credential(creds.Node).Identity().Serial
		s.Net.Partition([]string{"operator"}, []string{"n0", "n1", "n2"})
		if err := s.byBucket().Revoke(s.ctx, serial); err == nil || !strings.Contains(err.Error(), "seem to run") {
			s.Errorf("revoking the credential of every running node gives %v", err)
		}
		s.Kill(simcluster.AllNodes)
		time.Sleep(time.Second)
		s.ok(s.byBucket().Revoke(s.ctx, serial))
	})
}

func TestAMachineThatComesUpDuringAStopDoesNotEndIt(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 4}, func(s *site) {
		s.ok(s.Admin().Expect(s.ctx, "n3"))
		stopped := make(chan error, 1)
		ctx, interrupt := context.WithCancel(s.ctx)
		go func() { stopped <- s.Admin().Stop(ctx, nil) }()
		for s.stored().Run == config.Running {
		}
		interrupt()
		if err := <-stopped; err == nil {
			s.Fatal("the stop has ended too soon")
		}
		s.Grow(4)
		if time.Sleep(30 * time.Second); s.stored().Run != config.Stopped {
			s.Errorf("the cluster is %v", s.stored().Run)
		}
	})
}

func TestAClusterWhoseRootHangsIsNotHealthy(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 5, Shards: 1}, func(s *site) {
		s.ok(s.saveFrame("frame"))
		s.ok(s.Stop(s.ctx))
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		s.CutBucket(simcluster.AllNodes)
		defer s.HealBucket(simcluster.AllNodes)
		failure := s.Admin().TryRoot(s.ctx)
		if failure == nil {
			s.Fatal("the root is cached")
		}
		status, err := s.Admin().Status(s.ctx)
		s.ok(err)
		if status.NoteRootFailure(failure); status.Healthy || len(status.Problems) == 0 {
			s.Errorf("healthy is %v, with the problems %q", status.Healthy, status.Problems)
		}
	})
}

func TestARevokedAdminCommandsNothingThroughTheBucket(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 6}, func(s *site) {
		s.ok(s.Admin().Revoke(s.ctx, s.Credential(creds.Admin).Identity().Serial))
		time.Sleep(time.Second)
		_, looking := s.byBucket().Status(s.ctx)
		if asking := s.byBucket().Expect(s.ctx, "n3"); !wire.Is(looking, wire.Denied) || !wire.Is(asking, wire.Denied) {
			s.Errorf("a status gives %v, and a change %v", looking, asking)
		}
	})
}

func TestAnExpiredAdminCommandsNothingThroughTheBucket(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 9}, func(s *site) {
		credential, err := s.Issue(creds.Identity{Name: "temp", Role: creds.Admin, Expires: time.Now().Add(time.Minute).Unix()})
		s.ok(err)
		client := wire.NewClient(wire.ClientOptions{Network: s.Net.Host("temp"), Credential: credential, Clock: clock.Virtual{}})
		defer client.Close()
		time.Sleep(2 * time.Minute)
		expired := &admin.Cluster{Client: client, Bucket: s.Bucket}
		_, looking := expired.Status(s.ctx)
		if asking := expired.Expect(s.ctx, "n3"); !wire.Is(looking, wire.Denied) || !wire.Is(asking, wire.Denied) {
			s.Errorf("a status gives %v, and a change %v", looking, asking)
		}
	})
}

func TestANodeWithARevokedCredentialPushesOutNoNamesake(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 8, Shards: 1}, func(s *site) {
		old, err := s.Issue(creds.Identity{Name: "node", Role: creds.Node})
		s.ok(err)
		s.ok(s.Admin().Revoke(s.ctx, old.Identity().Serial))
		time.Sleep(5 * time.Second)
		before, random := s.stored().NodeByName("n1").Volume, ident.SeededRandom(100)
		stray, err := node.Start(s.ctx, node.Options{
			Name: "n1", Zone: "b", Credential: old, Bucket: s.Bucket, Listen: "old:7000", Journal: simdisk.New(random), JournalBytes: volume.MinLimit,
			Network: s.Net.Host("old"), Clock: clock.Virtual{}, Random: random, Log: slog.New(slog.DiscardHandler),
		})
		if err == nil {
			stray.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "revoked") || s.stored().NodeByName("n1").Volume != before {
			s.Errorf("its start gives %v", err)
		}
	})
}

func TestANodeThatWaitsRefusesWhatIsRevokedMeanwhile(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 7, Nodes: 4, Shards: 1}, func(s *site) {
		s.ok(s.Admin().Drain(s.ctx, nil, "n3"))
		time.Sleep(5 * time.Second)
		s.Start("n3")
		time.Sleep(5 * time.Second)
		s.ok(s.Admin().Revoke(s.ctx, s.Credential(creds.Admin).Identity().Serial))
		time.Sleep(5 * time.Second)
		_, _, err := control.Ask.Call(s.ctx, s.Admin().Client, "n3:7000", &planner.Request{Stop: true})
		if !wire.Is(err, wire.Denied) {
			s.Errorf("a revoked admin's stop gives %v", err)
		}
	})
}
