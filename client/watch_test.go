package client_test

import (
	"errors"
	"iter"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAVendorsWatchIsOfItsProjectAndEndsWithIt(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		expect(t, errors.Join(a.Mkdir("reef", 0o755), a.Mkdir("other", 0o755)), nil)
		holder := vendorOf(t, cluster, "reef")
		inner := must(fsclient.Dial(t.Context(), fsclient.Options{
			Addrs: cluster.Addrs(), Credential: must(cluster.Issue(holder)), Network: cluster.Net.Host(holder.Name), Clock: cluster.Clock(holder.Name),
		}))
		defer inner.Close()

		notes := inner.NewNotes()
		reply := must(notes.Take(t.Context(), fsop.WatchRequest{WatchCursor: fsop.WatchCursor{Shard: ident.Root.Shard()}, Follow: []ident.Ino{ident.Root}}))
		expect(t, a.Mkdir("secret", 0o755), nil)
		later := must(notes.Take(t.Context(), fsop.WatchRequest{WatchCursor: fsop.WatchCursor{Shard: ident.Root.Shard(), Token: reply.Token}}))
		if later.Token == 0 || len(reply.Inodes)+len(later.Inodes)+len(later.Names) > 0 {
			t.Errorf("of the tree's root a vendor hears %+v, and then %+v", reply, later)
		}

		vendor := must(client.Dial(fsclient.Provide(t.Context(), inner), client.Options{})).WithUser(client.User{})
		next, stop := iter.Pull2(vendor.Watch("/", client.WatchOptions{Recursive: true}))
		defer stop()
		hears := func(op client.Op, path string) {
			t.Helper()
			if e, err, _ := next(); e.Op != op || e.Path != path || err != nil {
				t.Fatalf("got %v and %v, want %s %s", e, err, op, path)
			}
		}
		hears(client.Ready, "/")
		expect(t, errors.Join(a.Mkdir("other/plot", 0o755), a.Mkdir("reef/shot", 0o755)), nil)
		hears(client.Create, "/shot")
		expect(t, a.Remove("reef/shot"), nil)
		hears(client.Remove, "/shot")
		expect(t, a.Remove("reef"), nil)
		_, err, _ := next()
		expect(t, err, syscall.ESTALE)
	})
}
