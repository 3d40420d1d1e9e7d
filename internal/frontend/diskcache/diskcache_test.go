package diskcache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func nameOf(number int) chunk.Name { return chunk.Name{Cache: 1, Ino: 7, Version: ident.Pos(number)} }

func contentOf(number, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(data)
	return data
}

// rig runs a cache under virtual time, where synctest.Wait returns once its writer is idle.
type rig struct {
	*Cache
	t *testing.T
}

func withCache(t *testing.T, o Options, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Open(o, nil), t}
		defer func() { r.Close() }()
		test(r)
	})
}

func (r *rig) reopen(size int64) {
	r.Close()
	r.Cache = Open(Options{r.Folder, size}, nil)
	synctest.Wait()
}

func (r *rig) put(number, length int) {
	r.Keep(nameOf(number), 0, contentOf(number, length))
	synctest.Wait()
}

func (r *rig) has(number, length int) bool {
	data, lacking := r.Read(nameOf(number), Range{0, length})
	if lacking.Len() == 0 && !bytes.Equal(data, contentOf(number, length)) {
		r.t.Fatalf("chunk %d has wrong bytes", number)
	}
	return lacking.Len() == 0
}

func (r *rig) path(number int) string {
	return filepath.Join(r.Folder, ownFolder, fileName(nameOf(number)))
}

// space is what the disk says, and not the index.
func (r *rig) space() (space int64) {
	paths, err := filepath.Glob(filepath.Join(r.Folder, ownFolder, "*"))
	must(r.t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		must(r.t, err)
		space += spaceOf(info)
	}
	return space
}

// readThroughDamage reads random ranges as a client does, while files are damaged, cut, swapped and removed.
func readThroughDamage(t *testing.T, seed uint64) (hits, wrong int) {
	const chunks, length = 6, 40*BlockSize + 123
	random := rand.New(rand.NewPCG(seed, 0))
	withCache(t, Options{t.TempDir(), LeastBytes}, func(r *rig) {
		var contents [chunks][]byte
		for number := range contents {
			contents[number] = contentOf(number, length)
		}
		for range 1500 {
			number := random.IntN(chunks)
			stored, err := os.ReadFile(r.path(number))
			switch action := random.IntN(40); {
			case err != nil || len(stored) == 0:
			case action < 4:
				stored[random.IntN(len(stored))] ^= 1 << random.IntN(8)
				must(r.t, os.WriteFile(r.path(number), stored, 0o600))
			case action == 4:
				must(r.t, os.Truncate(r.path(number), random.Int64N(int64(len(stored)))))
			case action == 5:
				must(r.t, os.Rename(r.path(number), r.path(random.IntN(chunks))))
			case action == 6:
				r.reopen(LeastBytes)
			}
			want := Range{From: random.IntN(length) / BlockSize * BlockSize}
			want.To = min(want.From+(1+random.IntN(8))*BlockSize, length)
			data, lacking := r.Read(nameOf(number), want)
			if data == nil {
				data = make([]byte, want.Len())
			}
			if fetched := contents[number][lacking.From:lacking.To]; len(fetched) > 0 {
				copy(data[lacking.From-want.From:], fetched)
				r.Keep(nameOf(number), lacking.From, fetched)
				synctest.Wait()
			} else {
				hits++
			}
			if !bytes.Equal(data, contents[number][want.From:want.To]) {
				wrong++
			}
			if _, lacking := r.Read(nameOf(number), want); lacking.Len() > 0 {
				r.t.Fatalf("%v of chunk %d is lacking just after it was kept", lacking, number)
			}
		}
	})
	return hits, wrong
}

func TestDamageGivesMissesAndNoWrongByte(t *testing.T) {
	for seed := range uint64(4) {
		if hits, wrong := readThroughDamage(t, seed); wrong > 0 || hits < 300 {
			t.Errorf("seed %d has %d hits, and %d wrong reads", seed, hits, wrong)
		}
	}
}

func TestWithoutItsSumsADamagedDiskGivesWrongBytes(t *testing.T) {
	defer RuleCheckBlocks.Omit()()
	if _, wrong := readThroughDamage(t, 0); wrong == 0 {
		t.Error("no read was wrong")
	}
}

func TestTheCacheStaysWithinItsSizeAndKeepsWhatIsUsed(t *testing.T) {
	const length, hot, rounds = 256 << 10, 8, 500
	withCache(t, Options{t.TempDir(), 2 * LeastBytes}, func(r *rig) {
		misses := 0
		for round := range rounds {
			time.Sleep(time.Second)
			if r.put(hot+round, length); !r.has(round%hot, length) {
				r.put(round%hot, length)
				misses++
			}
			if space := r.space(); space > r.Bytes {
				r.t.Fatalf("it takes %d bytes of %d", space, r.Bytes)
			}
		}
		// Blind eviction gives over 30 misses.
		if space := r.space(); misses > 24 || space < r.Bytes*9/10 {
			r.t.Errorf("the hot chunks missed %d times, and it takes %d bytes of %d", misses, space, r.Bytes)
		}
		if r.reopen(LeastBytes); r.space() > LeastBytes || r.space() < LeastBytes*9/10 {
			r.t.Errorf("reopened with a size of %d, it takes %d bytes", LeastBytes, r.space())
		}
	})
}

func TestAFolderThatIsLostOrUnusableIsTriedAgain(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "scratch")
	must(t, os.WriteFile(parent, nil, 0o600))
	withCache(t, Options{parent, LeastBytes}, func(r *rig) {
		if r.put(1, 100); r.has(1, 100) || r.Stats().Errors == 0 || r.Stats().DroppedBytes != 100 {
			r.t.Errorf("without a folder, the counts are %+v", r.Stats())
		}
		for range 2 {
			must(r.t, os.RemoveAll(parent))
			r.put(1, 100)
			time.Sleep(retryEvery)
			if r.put(2, 100); !r.has(2, 100) {
				r.t.Error("nothing is kept once the folder can be made")
			}
		}
	})
}

func TestASecondUserOfAFolderOnlyReadsUntilTheFirstHasEnded(t *testing.T) {
	withCache(t, Options{t.TempDir(), LeastBytes}, func(first *rig) {
		first.put(1, 100)
		second := &rig{Open(first.Options, nil), first.t}
		defer second.Close()
		if second.put(2, 100); !second.has(1, 100) || second.has(2, 100) {
			first.t.Error("the second does not read, or writes")
		}
		first.Close()
		time.Sleep(retryEvery)
		if second.put(2, 100); !second.has(2, 100) || second.Stats().StoredBytes != second.space() {
			first.t.Errorf("the second has not taken over: %+v", second.Stats())
		}
	})
}

func TestTheFolderIsPrivateAndOthersFilesStay(t *testing.T) {
	for cause, prepare := range map[string]func(own string) error{
		"":                      func(own string) error { return os.Chmod(own, 0o755) },
		"other users can write": func(own string) error { return os.Chmod(own, 0o777) },
		"another user":          func(own string) error { return os.Chown(own, 1234, 1234) },
		"symbolic link":         func(own string) error { os.Remove(own); return os.Symlink(t.TempDir(), own) },
	} {
		o := Options{t.TempDir(), LeastBytes}
		own := filepath.Join(o.Folder, ownFolder)
		must(t, os.Mkdir(own, 0o700))
		if err := prepare(own); os.IsPermission(err) {
			continue
		}
		if err := o.Try(); (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, and wanted %q", err, cause)
		} else if err != nil {
			continue
		}
		notes := filepath.Join(own, "notes"+extension)
		must(t, os.WriteFile(notes, nil, 0o600))
		withCache(t, o, func(r *rig) {
			for number := range 12 {
				r.put(number, chunk.Size)
			}
		})
		_, err := os.Stat(notes)
		must(t, err)
		if info, err := os.Stat(own); err != nil || info.Mode().Perm() != 0o700 {
			t.Errorf("the folder is open to others (error: %v)", err)
		}
	}
}

func smallDisk(t *testing.T, options string) string {
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, options); err != nil {
		t.Skip("a small disk needs root:", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	return disk
}

func TestTheCacheLeavesInodesForJobs(t *testing.T) {
	for _, inodes := range []string{"200", "0"} { // Zero is no limit.
		disk := smallDisk(t, "size=40m,nr_inodes="+inodes)
		withCache(t, Options{disk, 1 << 30}, func(r *rig) {
			for number := range 300 {
				if r.put(number, 100); !r.has(number, 100) {
					r.t.Fatalf("chunk %d is not kept on a disk with %s inodes", number, inodes)
				}
			}
			for range 200 / spareShare {
				_, err := os.MkdirTemp(disk, "job")
				must(r.t, err)
			}
		})
	}
}

func TestTheCacheGivesWayOnADiskThatFills(t *testing.T) {
	const diskBytes, length = 40 << 20, 512 << 10
	disk := smallDisk(t, "size=40m")
	withCache(t, Options{disk, 1 << 30}, func(r *rig) {
		for number := range 100 {
			r.put(number, length)
		}
		if space := r.space(); space > diskBytes-diskBytes/spareShare || !r.has(99, length) {
			r.t.Errorf("it takes %d bytes of a disk of %d, or lacks its newest chunk", space, diskBytes)
		}
		job, err := os.Create(filepath.Join(disk, "job"))
		must(r.t, err)
		defer job.Close()
		for number := 100; r.space() > 0; number++ {
			_, _ = job.Write(make([]byte, 4<<20)) // It takes what is free.
			if r.put(number, length); number == 200 {
				r.t.Fatalf("it still takes %d bytes", r.space())
			}
		}
		must(r.t, job.Truncate(0))
		if r.put(1, length); !r.has(1, length) {
			r.t.Error("nothing is kept once there is room again")
		}
	})
}

func TestAHungDiskHoldsUpOneAdderOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, p, began, queued := newQueue(), piece{data: make([]byte, 1<<20)}, time.Now(), 0
		for range 100 {
			if q.add(p) {
				queued += len(p.data)
			}
		}
		if queued != queueBytes || time.Since(began) != stall.Timeout {
			t.Errorf("%d bytes were queued in %v", queued, time.Since(began))
		}
	})
}

func BenchmarkTile(b *testing.B) {
	c := Open(Options{b.TempDir(), LeastBytes}, nil)
	c.Keep(nameOf(1), 0, contentOf(1, chunk.Size))
	c.Close()
	c = Open(c.Options, nil)
	defer c.Close()
	for i := 0; b.Loop(); i++ {
		from := i * 37 % 1000 * BlockSize
		if _, lacking := c.Read(nameOf(1), Range{from, from + 3*BlockSize}); lacking.Len() > 0 {
			b.Fatal("a miss")
		}
	}
}
