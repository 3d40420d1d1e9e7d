package admin_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

func TestACommandFindsTheNodesThoughLookUpsAreSlow(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 2}, func(s *site) {
		s.ok(s.settles())
		for _, operator := range []*admin.Cluster{{Seeds: s.Addrs()[:1]}, {Bucket: s.Bucket}} {
			operator.Client = wire.NewClient(wire.ClientOptions{Network: wiretest.WithSlowNames(s.Net.Host("desk")), Credential: s.Credential(creds.Admin)})
			status, err := operator.Status(s.ctx)
			if s.ok(err); !status.Healthy {
				s.Errorf("the status says %q", status.Problems)
			}
			began := time.Now()
			for _, addr := range s.Addrs() {
				if _, err := operator.Client.Resolve(s.ctx, addr); err != nil || time.Since(began) > time.Second {
					s.Errorf("a call to %s would spend %v on its name: %v", addr, time.Since(began), err)
				}
			}
			operator.Client.Close()
		}
		time.Sleep(wiretest.SlowLookUp)
	})
}
