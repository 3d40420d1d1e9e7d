package client_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// vendorOf makes a project of a folder, and returns a holder who is confined to it.
func vendorOf(t *testing.T, cluster *simcluster.Cluster, folder string) creds.Identity {
	projects := must(cluster.Admin().Projects(t.Context()))
	defer projects.Close()
	return creds.Identity{Name: "vendor", Role: creds.Client, Project: must(projects.Create(t.Context(), folder, func(project.Usage) {})).ID}
}

// dialAs returns a client with a new credential, which acts as root.
func dialAs(t *testing.T, cluster *simcluster.Cluster, holder creds.Identity) *client.FS {
	return dialWithCache(t, cluster, holder, 0)
}

func dialWithCache(t *testing.T, cluster *simcluster.Cluster, holder creds.Identity, bytes int64) *client.FS {
	inner := must(fsclient.Dial(t.Context(), fsclient.Options{
		Addrs: cluster.Addrs(), Credential: must(cluster.Issue(holder)), Network: cluster.Net.Host(holder.Name), Clock: cluster.Clock(holder.Name),
		CacheBytes: bytes,
	}))
	return must(client.Dial(fsclient.Provide(t.Context(), inner), client.Options{})).WithUser(client.User{})
}

func TestALinkOutOfAProjectLeadsNowhere(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		expect(t, errors.Join(a.MkdirAll("reef/lib", 0o755), a.WriteFile("reef/lib/wood", []byte("the show's"), 0o644)), nil)
		vendor := dialAs(t, cluster, vendorOf(t, cluster, "reef"))
		defer vendor.Close()
		expect(t, errors.Join(a.Symlink("../lib/wood", "reef/up"), a.Symlink("/lib/wood", "reef/absolute"), a.Symlink("..", "reef/above"),
			a.Symlink("../lib/wood", "reef/lib/inside")), nil)
		for _, out := range []string{"up", "absolute", "above/lib/wood"} {
			expect(t, errOf(vendor.ReadFile(out)), syscall.ENOENT)
			expect(t, vendor.WriteFile(out, nil, 0o644), syscall.ENOENT)
		}
		for _, in := range []string{"lib/inside", "../lib/inside"} {
			if data := must(vendor.ReadFile(in)); string(data) != "the show's" {
				t.Errorf("%s has %q", in, data)
			}
		}
	})
}
