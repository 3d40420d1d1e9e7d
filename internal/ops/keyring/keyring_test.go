package keyring_test

import (
	"context"
	"sync"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
)

// together holds every listing back until each command has made its own, and so has found the bucket empty.
type together struct {
	bucket.Bucket
	arrived *sync.WaitGroup
	once    sync.Once
}

func (b *together) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	defer b.once.Do(func() {
		b.arrived.Done()
		b.arrived.Wait()
	})
	return b.Bucket.List(ctx, prefix, after)
}

func TestFormatsAtOnceKeepTheTreesAuthority(t *testing.T) {
	const commands = 8
	for range 5 {
		ring, b := keyring.Dir(t.TempDir()), bucket.NewMemory(bucket.MemoryOptions{})
		var arrived, ended sync.WaitGroup
		arrived.Add(commands)
		for range commands {
			ended.Go(func() { _, _ = ring.Format(t.Context(), &together{Bucket: b, arrived: &arrived}, 1) }) // a latecomer may fail
		}
		ended.Wait()
		tree, err := admin.Config(t.Context(), b)
		if err != nil {
			t.Fatal(err)
		}
		authority, err := creds.LoadAuthority(ring.Authority())
		if err != nil {
			t.Fatal(err)
		}
		if authority.Cluster() != tree.Cluster {
			t.Fatalf("the bucket holds cluster %v, and the authority is that of %v", tree.Cluster, authority.Cluster())
		}
	}
}
