package cache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// The reads never meet the damage. The copy to memory does, once they have made the chunk popular.
func TestDamageBesideAPopularTileDropsTheRecord(t *testing.T) {
	const size = 4 * smallChunkBytes
	for way, read := range map[string]func(*Local){
		"blocks": func(l *Local) { l.get(testName(0), 0, 1) },
		"pages":  func(l *Local) { l.lendPart(testName(0), 0, 100) },
	} {
		synctest.Test(t, func(t *testing.T) {
			options := LocalOptions{MemoryBytes: 16 * size, Dir: t.TempDir(), DiskBytes: 1 << 30}
			l := openLocal(t, options)
			putAll(l, 0, 1, size)
			damage(t, l, 0, size-100)
			l.Close()
			l = openLocal(t, options)
			l.get(testName(0), 0, 1)
			for range 3 * size / chunk.BlockSize {
				read(l)
				synctest.Wait()
			}
			if l.has(testName(0)) || l.disk.guides.find(testName(0)) != nil || l.Stats().DiskErrors != 1 {
				t.Errorf("read by %s, the damaged chunk or its guide is kept: %+v", way, l.Stats())
			}
		})
	}
}

func TestAFailedReadOfAnOldRecordSparesItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, id := openLocal(t, LocalOptions{Dir: t.TempDir(), DiskBytes: 1 << 30}), chunk.RunBlockID{Run: 1}
		l.PutBlock(id, []byte("old"))
		synctest.Wait()
		old, _ := l.disk.find(blockName(id))
		l.PutBlock(id, []byte("new"))
		synctest.Wait()
		if old.discard(os.ErrInvalid); string(l.Block(id)) != "new" {
			t.Error("the new record is gone")
		}
	})
}

// damageSomething spoils one part of a record, which may be any, or else a whole file of the folder.
func damageSomething(t *testing.T, l *Local, random *rand.Rand, name chunk.Name) {
	record, found := l.disk.find(name)
	if !found {
		return
	}
	path, start, end := record.segment.path, int64(record.at.offset), int64(record.at.offset)+int64(record.length())
	data := int64(max(dataLength(record.length()), 1))
	var at int64
	switch random.IntN(12) {
	case 0: // the count
		at = random.Int64N(countSize)
	case 1: // the name
		at = start - 1 - 4 - random.Int64N(nameSize)
	case 2: // the length
		at = start - 1 - random.Int64N(4)
	case 3: // the blocks' checksums
		at = start + data + random.Int64N(max(end-start-data, 1))
	case 4: // the head of the pages' checksums, or of the next record
		at = end + random.Int64N(recordHeadSize)
	case 5: // the pages' checksums
		at = end + recordHeadSize + random.Int64N(int64(chunk.PageSumsSize(int(data))))
	case 6: // the slot
		slots := must(l.disk.index.Load().slotsOf(hashName(name)))
		path, at = filepath.Join(l.disk.dir, indexFile), slots.offset+int64(slots.own()*slotSize+random.IntN(slotSize))
	case 7:
		_ = os.Truncate(path, start+random.Int64N(end-start)) // It may be gone already.
		return
	case 8:
		_ = os.Remove(path)
		return
	default:
		at = start + random.Int64N(data)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	one := make([]byte, 1)
	if _, err := file.ReadAt(one, at); err == nil {
		one[0] ^= 1 << random.IntN(8)
		must(file.WriteAt(one, at))
	}
}

// Most reads go to the first bytes of a few chunks, so that damage is met by whatever else reads a record: a copy to memory,
// a copy forward, or a drain. The run blocks carry checksums that only the tier knows, so their bytes are not judged here.
func TestEveryKindOfRecordMayBeDamagedUnderUnevenReads(t *testing.T) {
	sizes := []int{100, 5000, smallChunkBytes, smallChunkBytes + 1, 200_001, 3 * smallChunkBytes}
	chunks := make([]chunk.Summed, 36)
	for n := range chunks {
		chunks[n] = testChunk(n, sizes[n%len(sizes)])
	}
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			options := LocalOptions{MemoryBytes: 1 << 20, Dir: t.TempDir(), DiskBytes: 3 << 20 << (seed % 3 * 2)}
			l, random := openLocal(t, options), rand.New(rand.NewPCG(seed, 0))
			uneven := func(below int) int { return random.IntN(1 + random.IntN(1+random.IntN(below))) }
			var hits, noticed uint64
			for step := 1; step <= 2000; step++ {
				n := (uneven(len(chunks)) + step/100) % len(chunks)
				name, want, id := testName(n), chunks[n].Data, chunk.RunBlockID{Run: uint64(n)}
				from := uneven(len(want)) * (random.IntN(20) / 19)
				first, count := from/chunk.BlockSize, 1+uneven(12)
				part, inPages := l.lendPart(name, from, from+4000)
				if inPages && !bytes.Equal(part.data, cut(want, from, 4000)) {
					t.Fatalf("seed %d, step %d: a tile is wrong", seed, step)
				}
				if got, found := l.get(name, first, count); !found {
					l.disk.put(named{name: name, whole: chunks[n]})
				} else if hits++; !bytes.Equal(got.Data, cut(want, first*chunk.BlockSize, count*chunk.BlockSize)) {
					t.Fatalf("seed %d, step %d: blocks are wrong", seed, step)
				}
				if l.Block(id) == nil {
					l.PutBlock(id, chunks[1].Data)
				}
				switch synctest.Wait(); {
				case step%500 == 0:
					for name, whole := range l.hottest {
						check(t, whole.Check(name))
					}
					noticed += l.Stats().DiskErrors
					l.Close()
					l = openLocal(t, options)
				case step%50 == 0:
					damageSomething(t, l, random, blockName(id))
				case step%10 == 0:
					l.memory.drop(name)
					damageSomething(t, l, random, name)
				}
			}
			if hits < 1000 || noticed < 20 {
				t.Errorf("seed %d: there were %d hits, and damage was noticed %d times", seed, hits, noticed)
			}
		})
	}
}
