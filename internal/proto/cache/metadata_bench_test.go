package cache

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

type countedBlocks struct {
	*Local
	reads, bytes atomic.Int64
}

func (c *countedBlocks) Block(id tier.BlockID) []byte {
	stored := c.Local.Block(id)
	c.reads.Add(1)
	c.bytes.Add(int64(len(stored)))
	return stored
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLookUpsInALargeShard reads the entry, the inode and the chunk of files drawn at random from 5 million, whose
// runs are on a cache disk. The shard has the memory that each of 171 gets on a node of 8 GiB.
func BenchmarkLookUpsInALargeShard(b *testing.B) {
	const files, inFolder, memory = 5_000_000, 1000, 1490 << 20 / 171
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	values := [][]byte{make([]byte, 12), make([]byte, 80), make([]byte, 36)}
	keysOf := func(file uint64) [3]string {
		number := func(prefix []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(prefix, n) }
		entry := fmt.Append(number(number([]byte{'e'}, file/inFolder), file*0x9e3779b97f4a7c15), "frame.", file)
		return [3]string{string(entry), string(number([]byte{'i'}, file)), string(number(number([]byte{'c'}, file), 0))}
	}
	local, err := OpenLocal(LocalOptions{Dir: b.TempDir(), DiskBytes: 3 << 30})
	check(err)
	defer local.Close()
	objects := bucket.NewMemory(bucket.MemoryOptions{})
	writer := tier.New(tier.Options{Bucket: objects, Random: ident.NewRandom()})
	store, err := writer.Open(b.Context(), 0, 1, nil)
	check(err)
	var manifest []byte
	for file := range uint64(files) {
		for i, key := range keysOf(file) {
			store.Put(key, values[i])
		}
		if file%20_000 == 19_999 {
			written, obsolete, err := store.Freeze().Write(b.Context())
			check(err)
			check(writer.Delete(b.Context(), 0, obsolete))
			manifest = written
		}
	}

	disk := &countedBlocks{Local: local}
	reader := tier.New(tier.Options{Bucket: objects, Blocks: disk, Random: ident.NewRandom(), MemoryBytes: memory})
	store, err = reader.Open(b.Context(), 0, 2, manifest)
	check(err)
	lookUp := func() {
		keys := keysOf(rand.Uint64N(files))
		check(tier.RetryWhileCold(b.Context(), func() error {
			for _, key := range keys {
				if value, err := store.Get(key); err != nil {
					return err
				} else if value == nil {
					return fmt.Errorf("key %x is missing", key)
				}
			}
			return nil
		}))
	}
	for range 200_000 {
		lookUp()
	}
	reads, bytes, gets, cpu := disk.reads.Load(), disk.bytes.Load(), reader.Stats().Gets, processTime()
	for b.Loop() {
		lookUp()
	}
	b.ReportMetric(float64((processTime()-cpu).Microseconds())/float64(b.N), "CPU-µs/op")
	b.ReportMetric(float64(disk.reads.Load()-reads)/float64(b.N), "disk-reads/op")
	b.ReportMetric(float64(disk.bytes.Load()-bytes)/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(reader.Stats().Gets-gets)/float64(b.N), "GETs/op")
	b.ReportMetric(float64(objects.Stats().Bytes)/1e6, "MB-of-runs")
}
