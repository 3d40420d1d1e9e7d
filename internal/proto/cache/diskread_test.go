package cache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// damage changes a byte of a chunk on the disk.
func damage(t *testing.T, l *Local, n, offset int) {
	t.Helper()
	record, _ := l.disk.find(testName(n))
	file := must(os.OpenFile(record.segment.path, os.O_WRONLY, 0))
	must(file.WriteAt([]byte("damage"), int64(record.at.offset)+int64(offset)))
	check(t, file.Close())
}

func TestTilesFromADiskAreRightAtAnyOffsetAndAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := []int{smallChunkBytes + 1, 100, chunk.Size, 5000, 200_001, 3 * smallChunkBytes}
		options := LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 1 << 30}
		l, random := openLocal(t, options), rand.New(rand.NewPCG(1, 1))
		for n, size := range sizes {
			putAll(l, n, n+1, size)
		}
		for range 2 {
			for n, size := range sizes {
				want, large := testChunk(n, size).Data, size > smallChunkBytes
				readAll(t, l, n, n+1, size)
				for i := range 40 {
					from := max(random.IntN(size), size-1-1000*i*i)
					to := from + 1 + random.IntN(40_000)
					part, found := l.lendPart(testName(n), from, to)
					if found != large || found && (!bytes.Equal(part.data, want[from:min(to, size)]) || part.sum != chunk.Sum(part.data)) {
						t.Fatalf("from %d to %d of %d bytes: found is %t, with %d bytes", from, to, size, found, len(part.data))
					}
				}
			}
			l.Close()
			l = openLocal(t, options)
		}
	})
}

func TestADamagedPageIsNotServed(t *testing.T) {
	served := func() (wrong bool) {
		synctest.Test(t, func(t *testing.T) {
			const at = 9 * chunk.PageSize
			l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 1 << 30})
			putAll(l, 0, 1, 1<<20)
			readAll(t, l, 0, 1, 1<<20)
			damage(t, l, 0, at)
			if _, found := l.lendPart(testName(0), at-chunk.PageSize, at); !found {
				t.Error("a tile read more than its own page")
			}
			_, wrong = l.lendPart(testName(0), at-10, at+10)
			if _, found := l.get(testName(0), at/chunk.BlockSize, 1); found || l.has(testName(0)) {
				t.Error("a damaged chunk was served or kept")
			}
		})
		return wrong
	}
	if served() {
		t.Error("a damaged page was served")
	}
	defer RuleVerifyPages.Omit()()
	if !served() {
		t.Error("the damage did not show without the rule")
	}
}

func TestAChunkThatWasDamagedInMemoryGetsNoNewChecksums(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, whole := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 1 << 30}), testChunk(1, 1<<20)
		putAll(l, 0, 1, 1<<20)
		whole.Data[70_000] ^= 1
		l.put(testName(1), whole)
		if synctest.Wait(); l.has(testName(1)) || !l.has(testName(0)) {
			t.Errorf("the damaged chunk is kept: %t, and its neighbour: %t", l.has(testName(1)), l.has(testName(0)))
		}
	})
}

// Release 0.5.0 wrote a large chunk at any offset, which is the start of a page now and then, and with nothing after it.
func TestLargeChunksOfTheLastReleaseAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200_000
		for _, padding := range []int{10, chunk.PageSize - countSize - 2*recordHeadSize} {
			options := LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 1 << 30}
			l := openLocal(t, options)
			s := l.disk.newSegment(probation, 1)
			file := append(appendRecordHead(make([]byte, countSize), blockName(chunk.RunBlockID{Run: 1}), padding), make([]byte, padding)...)
			for n := range 2 {
				file = appendRecordHead(file, testName(n), chunk.StoredSize(size))
				slots := must(l.disk.index.Load().slotsOf(hashName(testName(n))))
				check(t, slots.set(n, place{s.number, uint32(len(file)), uint32(chunk.StoredSize(size))}))
				file = append(file, bytes.Join(testChunk(n, size).Parts(), nil)...)
			}
			l.Close()
			check(t, os.WriteFile(s.path, file, 0o600))
			l = openLocal(t, options)
			for n := range 2 {
				got, _ := l.get(testName(n), 3, 2)
				if _, inPages := l.lendPart(testName(n), 0, 10); inPages || !reflect.DeepEqual(got, testChunk(n, size).Blocks(3, 2)) || readAll(t, l, n, n+1, size) != 1 {
					t.Errorf("chunk %d, after %d bytes, is missing or wrong", n, padding)
				}
			}
		}
	})
}

func TestLargeChunksInUseOutlastAScanWithinTheDisksBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = smallChunkBytes + 1000
		options := LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 100 * size}
		l := openLocal(t, options)
		putAll(l, 0, 10, size)
		readAll(t, l, 0, 10, size)
		putAll(l, 10, 300, size)
		hits := readAll(t, l, 0, 10, size)
		_, inPages := l.lendPart(testName(0), 5, 10)
		if used, _ := folderSize(options.Dir); hits != 10 || !inPages || used > options.DiskBytes || l.Stats().DiskErrors > 0 {
			t.Errorf("%d of 10 are left, in %d bytes; %+v", hits, used, l.Stats())
		}
	})
}

func TestReadersGetRightBytesFromDisksThatKeepBeingDamaged(t *testing.T) {
	withCluster(t, 0, func(t *testing.T, c *cluster, _ *Reader) {
		const chunks, size = 4, 1<<20 - 77
		c.memory, c.disk = 1, 1<<30
		c.grow(3)
		c.flush(0, chunks, size)
		r, random := c.newReader(zoneOf(0)), rand.New(rand.NewPCG(1, 1))
		for i := range 600 {
			n, offset, length := random.IntN(chunks), random.IntN(size), 1+random.IntN(20_000<<(i%2*5))
			if synctest.Wait(); i%10 == 0 {
				for _, s := range c.services {
					if s.local.has(testName(n)) {
						damage(t, s.local, n, offset)
					}
				}
			}
			if got, err := r.Read(t.Context(), testName(n), offset, length); err != nil || !bytes.Equal(got, cut(c.chunk(n).Data, offset, length)) {
				t.Fatalf("read %d, of %d bytes at %d, gave %d others, or the error %v", i, length, offset, len(got), err)
			}
		}
		if hits, noticed := c.sum(func(s Stats) uint64 { return s.Hits }), c.sum(func(s Stats) uint64 { return s.DiskErrors }); hits < 400 || noticed < 30 {
			t.Errorf("there were %d hits, and damage was noticed %d times", hits, noticed)
		}
	})
}

// lendPart waits for startPart.
func (l *Local) lendPart(name chunk.Name, from, to int) (part diskPart, found bool) {
	ended := make(chan struct{})
	if l.startPart(name, from, to, func(read diskPart, sound bool) {
		part, found = read, sound
		close(ended)
	}) {
		<-ended
	}
	return part, found
}
