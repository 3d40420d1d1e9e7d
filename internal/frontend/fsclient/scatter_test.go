package fsclient_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const coldChunks, coldBytes = 12, coldChunks * chunk.Size

// readCold reads pieces of a file that only the bucket has. It returns how many chunks the nodes have not fetched by then.
func readCold(t *testing.T, paged bool, length int, offsets ...int) (stillCold int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, f := t.Context(), &freshFile{t: t, zone: "a", data: make([]byte, coldBytes)}
		var err error
		f.cluster, err = simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1, CacheBytes: 128 << 20})
		f.check(err)
		defer f.cluster.Close()
		c := f.newClient()
		attr, err := c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "cache", Mode: syscall.S_IFREG | 0o644})
		f.check(err)
		pattern.Stream(1).Fill(f.data, 0)
		_, err = c.Open(attr.Ino).Write(ctx, fsop.User{}, f.data, 0)
		f.check(err)
		f.check(f.cluster.Stop(ctx))
		f.cluster.Wipe(simcluster.AllNodes)
		f.cluster.Start(simcluster.AllNodes)
		f.check(f.cluster.AwaitSettled(ctx))

		c = f.newClient()
		file := c.Open(attr.Ino)
		view := func(ctx context.Context, buf []byte, offset uint64) ([]byte, error) {
			return file.View(ctx, buf, offset, nil)
		}
		if paged {
			view = file.Fill
		}
		for _, offset := range offsets {
			got, err := view(ctx, make([]byte, length), uint64(offset))
			if f.check(err); !bytes.Equal(got, f.data[offset:][:length]) {
				t.Fatalf("the bytes at %d are wrong", offset)
			}
		}
		time.Sleep(2 * time.Second)
		if fetched := int(c.Stats().FetchedBytes); fetched > len(offsets)*length {
			t.Errorf("the client fetched %d bytes to read %d", fetched, len(offsets)*length)
		}
		c = f.newClient()
		for index := range coldChunks {
			gets := f.cluster.Bucket.Stats().Gets
			began := time.Now()
			f.readLatest(c.Open(attr.Ino), (index+1)*chunk.Size-1, 1)
			// The nodes also read the bucket for their own ends, but no read waits for that.
			if f.cluster.Bucket.Stats().Gets > gets && time.Since(began) >= 50*time.Millisecond {
				stillCold++
			}
			time.Sleep(time.Second)
		}
	})
	return stillCold
}

func stepping(from, step, count int) (offsets []int) {
	for i := range count {
		offsets = append(offsets, from+i*step)
	}
	return offsets
}

func TestAColdFileIsLoadedAheadOfAReaderInAnyOrder(t *testing.T) {
	const mib = 1 << 20
	for name, stillCold := range map[string]int{
		"backwards": readCold(t, false, 32<<10, stepping(coldBytes-32<<10, -mib/2, 24)...),
		"strided":   readCold(t, false, 32<<10, stepping(0, mib, 16)...),
		"mapped":    readCold(t, true, mib, 20*mib, 21*mib, 2*mib, 3*mib, 36*mib, 37*mib, 12*mib, 13*mib),
	} {
		if stillCold > 1 {
			t.Errorf("%s: %d of %d chunks are still cold", name, stillCold, coldChunks)
		}
	}
}

func TestTilesHaveNoOtherChunkLoaded(t *testing.T) {
	const touched = coldChunks / 2
	random := rand.New(rand.NewPCG(1, 2))
	var tiles, faults []int
	for range 50 {
		tiles = append(tiles, random.IntN(touched*chunk.Size/4096-4)*4096)
	}
	for _, index := range []int{3, 0, 5, 1, 2, 4} {
		faults = append(faults, index*chunk.Size)
	}
	for name, stillCold := range map[string]int{"read": readCold(t, false, 16<<10, tiles...), "mapped": readCold(t, true, 1<<20, faults...)} {
		if stillCold != coldChunks-touched {
			t.Errorf("%s: %d chunks are still cold, not %d", name, stillCold, coldChunks-touched)
		}
	}
}
