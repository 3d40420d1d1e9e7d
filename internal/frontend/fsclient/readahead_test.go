package fsclient_test

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAStreamLargerThanTheCacheFetchesEachByteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, stream = 80 << 20, pattern.Stream(1)
		ctx := t.Context()
		fatal := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Shards: 1, CacheBytes: 32 << 20})
		fatal(err)
		defer cluster.Close()
		c, err := cluster.Client(ctx, "user", "a")
		fatal(err)
		attr, err := c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "large", Mode: syscall.S_IFREG | 0o644})
		fatal(err)
		want := make([]byte, size)
		stream.Fill(want, 0)
		_, err = c.Open(attr.Ino).Write(ctx, fsop.User{}, want, 0)
		fatal(err)
		fatal(cluster.Admin().Flush(ctx, nil))
		time.Sleep(10 * time.Second) // until the file is leased again

		c, err = cluster.Client(ctx, "reader", "a")
		fatal(err)
		got := make([]byte, size)
		_, err = c.Open(attr.Ino).Read(ctx, got, 0)
		fatal(err)
		if fetched := c.Stats().FetchedBytes; !bytes.Equal(got, want) || fetched != size {
			t.Errorf("%d bytes were fetched for %d, or wrong ones", fetched, size)
		}
	})
}
