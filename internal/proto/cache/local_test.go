package cache

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const testCacheID ident.CacheID = 77

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testName(n int) chunk.Name {
	return chunk.Name{Cache: testCacheID, Ino: ident.NewIno(0, ident.Pos(n)), Version: 1}
}

func testChunk(n, size int) chunk.Summed {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(data)
	return chunk.AddSums(testName(n), data)
}

func openLocal(t testing.TB, options LocalOptions) *Local {
	l := must(OpenLocal(options))
	t.Cleanup(l.Close)
	return l
}

// putAll puts chunks, and lets the disk keep up. It needs a synctest bubble.
func putAll(l *Local, from, to, size int) {
	for n := from; n < to; n++ {
		if l.put(testName(n), testChunk(n, size)); n%16 == 0 {
			synctest.Wait()
		}
	}
	synctest.Wait()
}

// readAll reads whole chunks, checks them, and counts the hits.
func readAll(t *testing.T, l *Local, from, to, size int) (hits int) {
	t.Helper()
	for n := from; n < to; n++ {
		if got, found := l.get(testName(n), 0, blocksPerChunk); found {
			if hits++; !reflect.DeepEqual(got, testChunk(n, size)) {
				t.Errorf("chunk %d came back changed", n)
			}
		}
	}
	return hits
}

func folderSize(dir string) (bytes int64, files int) {
	for _, file := range must(os.ReadDir(dir)) {
		bytes, files = bytes+must(file.Info()).Size(), files+1
	}
	return bytes, files
}

func TestMemoryOutlastsAScanAndCopiesNothing(t *testing.T) {
	const size, memory = 4 * chunk.BlockSize, 4 << 20
	l := openLocal(t, LocalOptions{MemoryBytes: memory})
	hot := testChunk(0, size)
	l.put(testName(0), hot)
	for n := 1; n < 30; n++ {
		l.put(testName(n), testChunk(n, size))
	}
	readAll(t, l, 0, 30, size)
	readAll(t, l, 0, 30, size)
	for n := 30; n < 600; n++ {
		l.put(testName(n), testChunk(n, size))
		for block := range 3 { // in order, with the overlap of unaligned reads
			l.get(testName(n), block, 2)
		}
	}
	if hits, used := readAll(t, l, 0, 30, size), l.Stats().MemoryBytes; hits != 30 || used > memory {
		t.Errorf("%d of 30 hot chunks are left, in %d bytes", hits, used)
	}
	if got, _ := l.get(testName(0), 1, 1); &got.Data[0] != &hot.Data[chunk.BlockSize] {
		t.Error("a block was copied")
	}
}

func TestDiskOutlastsAScanAndARestartWithinItsBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2000
		options := LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 4 << 20}
		l := openLocal(t, options)
		putAll(l, 0, 500, size)
		readAll(t, l, 0, 500, size)
		putAll(l, 500, 10_000, size)
		l.PutBlock(tier.BlockID{Run: 1, Offset: 2}, []byte("block"))
		synctest.Wait()
		counted := l.Stats().DiskBytes
		l.Close()
		if used, files := folderSize(options.Dir); used > options.DiskBytes || used != counted || files > 4*segmentsPerDisk {
			t.Errorf("%d bytes in %d files; %+v", used, files, l.Stats())
		}

		l = openLocal(t, options)
		if hot, recent := readAll(t, l, 0, 500, size), readAll(t, l, 9000, 10_000, size); hot != 500 || recent != 1000 {
			t.Errorf("%d of 500 hot and %d of 1,000 recent chunks are left", hot, recent)
		}
		if block := l.Block(tier.BlockID{Run: 1, Offset: 2}); string(block) != "block" {
			t.Errorf("the run block is %q", block)
		}
		l.Close()

		options.DiskBytes /= 4
		openLocal(t, options)
		if used, _ := folderSize(options.Dir); used > options.DiskBytes {
			t.Errorf("%d bytes are left in a cache made smaller", used)
		}
	})
}

func TestDiskFillsWithSmallFilesInLittleMemoryAndFewDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, size = 70_000, 1 << 10
		descriptors := func() int { return len(must(os.ReadDir("/proc/self/fd"))) }
		options := LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: files * size * 11 / 10}
		l, before := openLocal(t, options), descriptors()
		putAll(l, 0, files, size)
		if opened := descriptors() - before; opened > int(queues) {
			t.Errorf("%d more descriptors are open", opened)
		}
		l.Close()
		if hits := readAll(t, openLocal(t, options), 0, files, size); hits < files*99/100 {
			t.Errorf("%d of %d files are there", hits, files)
		}
	})
}

func TestMetadataHasFirstClaimOnHalfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 16 << 10
		l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 256 * size})
		putBlocks := func(from, to uint64) {
			for run := from; run < to; run++ {
				l.PutBlock(tier.BlockID{Run: run}, make([]byte, size))
			}
			synctest.Wait()
		}
		putBlocks(0, 120)
		for n := 0; n < 600; n += 20 {
			putAll(l, n, n+20, size)
			readAll(t, l, n, n+20, size)
		}
		for run := range uint64(120) {
			if l.Block(tier.BlockID{Run: run}) == nil {
				t.Fatalf("file data pushed block %d out", run)
			}
		}
		if putBlocks(120, 1000); readAll(t, l, 0, 600, size) < 80 {
			t.Error("metadata took more than its share from data in use")
		}
	})
}

func TestWhatWasJustWrittenHasAShareOfAFullCache(t *testing.T) {
	const size, room = 16 << 10, 256
	for _, options := range []LocalOptions{{MemoryBytes: room * size}, {MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: room * size}} {
		synctest.Test(t, func(t *testing.T) {
			l := openLocal(t, options)
			for n := 0; n < 2*room; n += 16 {
				putAll(l, n, n+16, size)
				readAll(t, l, n, n+16, size)
				readAll(t, l, n, n+16, size)
			}
			write := func(from, to int) {
				for n := from; n < to; n++ {
					l.putIn(testName(n), testChunk(n, size), expected, expected)
				}
				synctest.Wait()
			}
			write(1000, 1000+room/6)
			putAll(l, 2000, 2000+room, size) // a scan
			if hits := readAll(t, l, 1000, 1000+room/6, size); hits != room/6 {
				t.Errorf("%+v: %d of %d written chunks are left", options, hits, room/6)
			}
			if write(3000, 3000+4*room); readAll(t, l, 0, 2*room, size) < room/3 {
				t.Errorf("%+v: writes pushed out the data in use", options)
			}
		})
	}
}

func TestACacheOfAnotherReleaseIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		for _, name := range []string{"shoal-0-0000000000000001.data", "shoal-1-0000000000000002.keys", "shoal-9-0000000000000003.records"} {
			check(t, os.WriteFile(filepath.Join(dir, name), []byte("shoal cache, version 1\n"), 0o600))
		}
		l := openLocal(t, LocalOptions{Dir: dir, DiskBytes: 1 << 20})
		if _, files := folderSize(dir); files != 1 || l.Stats().DiskErrors > 0 {
			t.Errorf("%d files are left; %+v", files, l.Stats())
		}
	})
}

func TestDiskReadsOnlyTheBlocksAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = chunk.Size - 100
		dir := t.TempDir()
		l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: dir, DiskBytes: 1 << 30})
		putAll(l, 0, 1, size)
		damage(t, l, 0, 100*chunk.BlockSize)
		for _, first := range []int{0, 97, 101, 254} {
			if got, _ := l.get(testName(0), first, 3); !reflect.DeepEqual(got, testChunk(0, size).Blocks(first, 3)) {
				t.Errorf("the blocks from %d are missing or wrong", first)
			}
		}
		if _, found := l.get(testName(0), 99, 2); found || l.has(testName(0)) {
			t.Error("a damaged chunk was served or kept")
		}
	})
}

func TestDiskTroubleOnlyMisses(t *testing.T) {
	eachFile := func(pattern string, change func([]byte) []byte) func(string) {
		return func(dir string) {
			for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
				check(t, os.WriteFile(path, change(must(os.ReadFile(path))), 0o600))
			}
		}
	}
	flip := func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	}
	for name, trouble := range map[string]func(dir string){
		"flipped data": eachFile("*"+segmentExtension, flip),
		"flipped index": eachFile(indexFile, func(content []byte) []byte {
			for i := 0; i < len(content); i += slotSize + 1 {
				content[i] ^= 1
			}
			return content
		}),
		"truncated": eachFile("*", func(content []byte) []byte { return content[:len(content)*2/3] }),
		"no index":  func(dir string) { check(t, os.Remove(filepath.Join(dir, indexFile))) },
		"deleted":   func(dir string) { check(t, os.RemoveAll(dir)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			const size = 5000
			options := LocalOptions{MemoryBytes: 1, Dir: filepath.Join(t.TempDir(), "cache"), DiskBytes: 4 << 20}
			l := openLocal(t, options)
			putAll(l, 0, 200, size)
			trouble(options.Dir)
			readAll(t, l, 0, 200, size)
			l.Close()
			l = openLocal(t, options)
			old := readAll(t, l, 0, 200, size)
			putAll(l, 200, 400, size)
			if fresh := readAll(t, l, 200, 400, size); old == 200 || fresh != 200 {
				t.Errorf("%s: %d old and %d new chunks of 200", name, old, fresh)
			}
		})
	}
}

func TestUnwritableDiskRecoversAndForeignFilesStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "cache")
		check(t, os.WriteFile(dir, nil, 0o600))
		options := LocalOptions{MemoryBytes: 1, Dir: dir, DiskBytes: 1 << 20}
		l := openLocal(t, options)
		if putAll(l, 0, 10, 100); l.Stats().DiskErrors == 0 || l.Stats().DiskEntries > 0 {
			t.Errorf("with a file in the folder's place: %+v", l.Stats())
		}
		check(t, os.Remove(dir))
		if putAll(l, 0, 10, 100); readAll(t, l, 0, 10, 100) != 10 {
			t.Error("the disk stayed out of use")
		}
		l.Close()
		foreign := filepath.Join(dir, "shoal-0-1.data")
		check(t, os.WriteFile(foreign, nil, 0o600))
		openLocal(t, options)
		must(os.Stat(foreign))
	})
}

// Under virtual time no read counts as stalled, however busy the machine is.
func TestLocalUnderConcurrentUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 20_000
		l := openLocal(t, LocalOptions{MemoryBytes: 200_000, Dir: t.TempDir(), DiskBytes: 1 << 20})
		var users sync.WaitGroup
		for seed := range uint64(4) {
			users.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 500 {
					if n := random.IntN(100); readAll(t, l, n, n+1, size) == 0 {
						l.put(testName(n), testChunk(n, size))
					}
				}
			})
		}
		users.Wait()
		if errors := l.Stats().DiskErrors; errors > 0 {
			t.Errorf("%d errors from a sound disk", errors)
		}
	})
}

func TestOnlyChunksThatWouldFitMoveFromDiskToMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks, size, chunks = 16, 16 * chunk.BlockSize, 80
		options := LocalOptions{MemoryBytes: chunks / 10 * size, Dir: t.TempDir(), DiskBytes: 1 << 30}
		l := openLocal(t, options)
		putAll(l, 0, chunks, size)
		l.Close()
		l = openLocal(t, options)
		random := rand.New(rand.NewPCG(1, 1))
		tiles := func(among, each int) {
			for range among * each {
				if _, found := l.get(testName(random.IntN(among)), random.IntN(blocks), 1); !found {
					t.Fatal("a tile missed")
				}
			}
		}
		readAll(t, l, 0, chunks, size)
		if tiles(chunks, 5*blocks); l.Stats().MemoryEntries > 0 {
			t.Errorf("a scan and even tiles of ten times the memory moved %d chunks there", l.Stats().MemoryEntries)
		}
		if tiles(4, 5*blocks); l.Stats().MemoryEntries != 4 {
			t.Errorf("%d of 4 hot chunks moved to memory", l.Stats().MemoryEntries)
		}
	})
}

func TestADiskKeepsNoMoreThanItsShareOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, share = 20_000, 5
		descriptors := func() int { return len(must(os.ReadDir("/proc/self/fd"))) }
		before := descriptors()
		l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 100 * size})
		l.disk.spare.Store(share)
		for n := 0; n < 300; n += 30 {
			putAll(l, n, n+30, size)
			readAll(t, l, n, n+30, size)
			if opened := descriptors() - before; opened <= share || opened > share+1+int(queues) {
				t.Errorf("%d descriptors are open", opened)
			}
		}
		if l.Close(); descriptors() > before {
			t.Errorf("%d descriptors outlast the cache", descriptors()-before)
		}
	})
}

func TestAScanPushesNoMetadataOutOfACacheWithoutADisk(t *testing.T) {
	l, id := openLocal(t, LocalOptions{MemoryBytes: 1 << 20}), tier.BlockID{Run: 1, Offset: 2}
	l.PutBlock(id, []byte("block"))
	for n := range 200 {
		l.put(testName(n), testChunk(n, 20_000))
	}
	if string(l.Block(id)) != "block" {
		t.Error("the block is gone")
	}
}

func (l *Local) get(name chunk.Name, first, count int) (chunk.Summed, bool) {
	blocks, _, found := l.lend(name, first, count)
	return blocks, found
}
