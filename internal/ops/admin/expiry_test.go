package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestStatusWarnsOfACredentialInUseThatExpiresSoon(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		const day = 24 * time.Hour
		use := func(name string, lasts time.Duration) (leave func()) {
			credential, err := s.Issue(creds.Identity{Name: name, Role: creds.Client, Expires: time.Now().Add(lasts).Unix()})
			s.ok(err)
			dial := func(host string) *fsclient.Client {
				client, err := fsclient.Dial(s.ctx, fsclient.Options{
					Addrs: s.Addrs(), Credential: credential, Network: s.Net.Host(host), Clock: clock.Virtual{}, Random: ident.SeededRandom(1),
				})
				s.ok(err)
				return client
			}
			first, second := dial(name+"1"), dial(name+"2")
			return func() { first.Close(); second.Close() }
		}
		problems := func() []string {
			time.Sleep(30 * time.Second)
			status, err := s.Admin().Status(s.ctx)
			if s.ok(err); !status.Healthy {
				s.Errorf("the cluster is not healthy: %v", status.Problems)
			}
			return status.Problems
		}
		defer use("later", 15*day)()
		leave := use("soon", 13*day)
		if said := problems(); len(said) != 1 || !strings.Contains(said[0], `"soon"`) || !strings.Contains(said[0], "2 clients, expires") {
			s.Errorf("the problems are %q", said)
		}
		leave()
		if said := problems(); len(said) > 0 {
			s.Errorf("with the credential out of use, the problems are %q", said)
		}
	})
}
