package fsclient_test

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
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

func TestStreamsThatShareACacheFetchEachByteOnce(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		const streams, size, piece = 4, 12 << 20, 1 << 20
		ctx, want := t.Context(), make([]byte, size)
		pattern.Stream(1).Fill(want, 0)
		writer, _ := f.reader()
		reader, err := f.cluster.ClientWith(ctx, "player", fsclient.Options{Zone: "a", CacheBytes: 24 << 20})
		f.check(err)
		defer reader.Close()
		var files []*fsclient.File
		for i := range streams {
			attr, err := writer.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFREG | 0o644})
			f.check(err)
			_, err = writer.Open(attr.Ino).Write(ctx, fsop.User{}, want, 0)
			f.check(err)
			files = append(files, reader.Open(attr.Ino))
		}
		time.Sleep(5 * time.Second) // The files get leases again.
		got := make([]byte, piece)
		for at := 0; at < size; at += piece {
			for _, file := range files {
				if _, err := file.Read(ctx, got, uint64(at)); err != nil || !bytes.Equal(got, want[at:][:piece]) {
					t.Fatalf("the read at %d is wrong: %v", at, err)
				}
			}
		}
		if fetched := reader.Stats().FetchedBytes; fetched < streams*size || fetched > streams*size*105/100 {
			t.Errorf("%d bytes were fetched for %d", fetched, streams*size)
		}
	})
}

func TestReadAheadLearnsWhereRunsStopAndStillServesOneThatGoesOn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const piece, part, size = 256 << 10, 1 << 20, 4 << 20
		for i, run := range []struct{ read, fetched uint64 }{{part, size - part}, {part, size - part}, {part, part}, {part, part}, {2 * part, size - part}} {
			ino := p.create(ctx, fmt.Sprint(i), make([]byte, size)).Ino()
			time.Sleep(10 * time.Second) // until the file is leased again
			before, f := p.b.Stats().FetchedBytes, p.b.Open(ino)
			for at := uint64(0); at < run.read; at += piece {
				must(f.Read(ctx, make([]byte, piece), part+at))
			}
			f.Close()
			time.Sleep(time.Second)
			if fetched := p.b.Stats().FetchedBytes - before; fetched != run.fetched {
				p.Errorf("run %d read %d bytes, and %d were fetched", i, run.read, fetched)
			}
		}
	})
}
