package admin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/admin"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/simcluster"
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
