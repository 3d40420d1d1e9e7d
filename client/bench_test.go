package client_test

import (
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// BenchmarkWarm times calls that the cache answers. Run it with -cpu to see how they scale.
func BenchmarkWarm(b *testing.B) {
	const path = "show/seq/shot/wood.tx"
	cluster := must(simcluster.Up(b.Context(), simcluster.Options{Nodes: 3, Shards: 4}))
	defer cluster.Close()
	// This client reads the machine's own lease clock, which is part of the cost.
	inner := must(fsclient.Dial(b.Context(), fsclient.Options{
		Addrs: cluster.Addrs(), Credential: cluster.Credential(creds.Client), Network: cluster.Net.Host("a"),
	}))
	defer inner.Close()
	fsys := must(client.Dial(fsclient.Provide(b.Context(), inner), client.Options{})).WithUser(client.User{})
	if fsys.MkdirAll("show/seq/shot", 0o755) != nil || fsys.WriteFile(path, make([]byte, 1<<20), 0o644) != nil {
		b.Fatal("cannot write the file")
	}
	b.Run("stat", func(b *testing.B) {
		b.RunParallel(func(pb *testing.PB) {
			for pb.Next() {
				must(fsys.Stat(path))
			}
		})
	})
	b.Run("tile", func(b *testing.B) {
		b.RunParallel(func(pb *testing.PB) {
			f, tile := must(fsys.Open(path)), make([]byte, 8<<10)
			for offset := int64(0); pb.Next(); offset = (offset + 333_333) % 1e6 {
				must(f.ReadAt(tile, offset))
			}
		})
	})
}
