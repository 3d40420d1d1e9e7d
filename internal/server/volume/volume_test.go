package volume

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

var stream1 = StreamID{Shard: 1, Epoch: 1}

func options(disk Disk) Options {
	return Options{Disk: disk, Cluster: 7, Limit: MinLimit, Random: ident.NewRandom(), Log: slog.New(slog.DiscardHandler)}
}

func open(t testing.TB, disk Disk) *Volume {
	t.Helper()
	v, err := Open(options(disk))
	check(t, err)
	t.Cleanup(func() { check(t, v.Close()) })
	return v
}

func reopen(t testing.TB, v *Volume) *Volume {
	t.Helper()
	check(t, v.Close())
	return open(t, v.disk)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inMemory(t *testing.T, seed uint64, test func(t *testing.T, disk *simdisk.Disk)) {
	synctest.Test(t, func(t *testing.T) { test(t, simdisk.New(ident.SeededRandom(seed))) })
}

// recordAt is what every test writes at a position.
func recordAt(id StreamID, pos ident.Pos) Record {
	header := fmt.Appendf(nil, "<%d/%d>", id.Shard, pos)
	random := rand.New(rand.NewPCG(uint64(id.Shard), uint64(pos)))
	return Record{header, bytes.Repeat(fmt.Appendf(nil, "[%d/%d]", id.Shard, pos), 1+random.IntN(1<<random.IntN(13)))}
}

func appendNext(v *Volume, id StreamID) error {
	queued, _ := v.State(id)
	return v.Append(id, queued.Last+1, recordAt(id, queued.Last+1))
}

func write(t testing.TB, v *Volume, id StreamID, count int) {
	t.Helper()
	v.Trim(id, 0)
	for range count {
		check(t, appendNext(v, id))
		check(t, v.Sync())
	}
}

// verify reads a whole stream, and returns its state and how many of its records were refused as damaged.
func verify(t testing.TB, v *Volume, id StreamID) (state State, damaged int) {
	t.Helper()
	_, state = v.State(id)
	for pos := state.Floor + 1; pos <= state.Last; pos++ {
		got, err := v.Read(id, pos, Whole)
		if errors.Is(err, ErrDamaged) {
			damaged++
			continue
		}
		check(t, err)
		if want := recordAt(id, pos); !bytes.Equal(got.Header, want.Header) || !bytes.Equal(got.Payload, want.Payload) {
			t.Fatalf("position %d of %v reads as %q", pos, id, got.Header)
		}
	}
	return state, damaged
}

func expect(t testing.TB, v *Volume, id StreamID, floor, last ident.Pos) {
	t.Helper()
	if state, damaged := verify(t, v, id); state.Floor != floor || state.Last != last || damaged > 0 {
		t.Fatalf("the stream runs from %d to %d with %d damaged, not from %d to %d", state.Floor, state.Last, damaged, floor, last)
	}
}

func TestRealFolderKeepsStreamsAndIdentity(t *testing.T) {
	dir := Dir(filepath.Join(t.TempDir(), "journal"))
	v := open(t, dir)
	v.Trim(stream1, 10)
	for range 1500 {
		check(t, appendNext(v, stream1))
	}
	check(t, v.SetNote(stream1, []byte("note")))
	v.Trim(stream1, 20)
	check(t, v.Sync())
	check(t, appendNext(v, stream1)) // never synced, unless with the trim
	if _, err := Open(options(dir)); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second opener got %v", err)
	}
	id := v.ID()
	v = reopen(t, v)
	if state, damaged := verify(t, v, stream1); state.Floor != 20 || state.Last < 1510 || string(state.Note) != "note" || damaged > 0 || v.ID() != id {
		t.Fatalf("volume %v came back as %v with %+v", id, v.ID(), state)
	}
	if err := v.Append(stream1, 4000, Record{}); !errors.Is(err, ErrGap) {
		t.Fatalf("a gap gave %v", err)
	}
	check(t, v.Close())

	refused := func(o Options, cause string) {
		t.Helper()
		if _, err := Open(o); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), string(dir)) {
			t.Fatalf("got %v, want %q", err, cause)
		}
	}
	foreign := options(dir)
	foreign.Cluster++
	refused(foreign, "another cluster")
	identity := filepath.Join(string(dir), identityFile)
	check(t, os.WriteFile(identity, encodeWords(0, identityMagic, formatVersion+1, 7, 1), 0o600))
	refused(options(dir), "format version 5")
	check(t, os.Remove(identity))
	refused(options(dir), "missing or damaged")
	check(t, os.RemoveAll(string(dir)))
	if open(t, dir).ID() == id {
		t.Fatal("an empty folder kept the old identity")
	}
}

func TestSimulatedDirIsSlowedFromOutside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir()
		v := open(t, SimulatedDir(Dir(path)))
		write(t, v, stream1, 1)
		for _, delay := range []time.Duration{time.Second, 0} {
			check(t, SetSlowness(path, Slowness{Delay: delay}))
			time.Sleep(delayPoll)
			began := time.Now()
			if write(t, v, stream1, 1); time.Since(began) != delay {
				t.Fatalf("a sync took %v, not %v", time.Since(began), delay)
			}
		}
	})
}

func TestConcurrentWritersShareSyncs(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		disk.SetLatency(time.Millisecond)
		var writers sync.WaitGroup
		for shard := range ident.Shard(50) {
			writers.Go(func() { write(t, v, StreamID{Shard: shard}, 10) })
		}
		writers.Wait()
		if syncs := v.Stats().Syncs; syncs > 50 {
			t.Fatalf("500 records took %d syncs", syncs)
		}
	})
}

type countingDisk struct {
	Disk
	read *int
}

type countingFile struct {
	File
	read *int
}

func (d countingDisk) Open(name string) (File, error) {
	file, err := d.Disk.Open(name)
	return countingFile{file, d.read}, err
}

func (f countingFile) ReadAt(p []byte, offset int64) (int, error) {
	*f.read += len(p)
	return f.File.ReadAt(p, offset)
}

func TestRestartReadsIndexesNotPayloads(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		write(t, v, stream1, 1500)
		synctest.Wait()
		written, read := v.Stats().WrittenBytes, 0
		check(t, v.Close())
		v = open(t, countingDisk{disk, &read})
		synctest.Wait()
		if int64(read) > written/10 {
			t.Fatalf("opening read %d bytes of %d", read, written)
		}
		expect(t, v, stream1, 0, 1500)
	})
}

func TestOldRecordsDoNotPinTheVolume(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		idle := StreamID{Shard: 2}
		for round := range ident.Pos(150) {
			write(t, v, idle, 1)
			write(t, v, stream1, 50)
			v.Trim(stream1, 50*round)
			synctest.Wait()
		}
		footprint := disk.Snapshot().Bytes()
		if stats := v.Stats(); stats.WrittenBytes < 2*MinLimit || stats.CopiedBytes == 0 || footprint > MinLimit {
			t.Fatalf("%+v, in %d bytes of files", stats, footprint)
		}
		v = reopen(t, v)
		expect(t, v, idle, 0, 150)
		expect(t, v, stream1, 149*50, 150*50)
		v.Drop(idle)
		v.Drop(stream1)
		synctest.Wait()
		if stats := v.Stats(); stats.LiveBytes != 0 || stats.UsedBytes > v.fileSize {
			t.Fatalf("an empty volume has %+v", stats)
		}
	})
}

func TestFullVolumeStillTrims(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.Trim(stream1, 0)
		var err error
		for err == nil {
			err = errors.Join(appendNext(v, stream1), v.Sync())
		}
		if space := v.Space(); !errors.Is(err, ErrFull) || space.Used <= space.Capacity || space.Used > MinLimit {
			t.Fatalf("%v at %+v", err, space)
		}
		queued, _ := v.State(stream1)
		check(t, v.SetNote(stream1, make([]byte, 4096)))
		v.Trim(stream1, queued.Last)
		synctest.Wait()
		write(t, v, stream1, 100)
		expect(t, v, stream1, queued.Last, queued.Last+100)
	})
}

func TestDiskErrorIsFinal(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		write(t, v, stream1, 3)
		disk.Fill()
		check(t, appendNext(v, stream1))
		if err := v.Sync(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a sync on a full disk gave %v", err)
		}
		disk.Fail(nil)
		if <-v.Failed(); v.Sync() == nil || appendNext(v, stream1) == nil {
			t.Fatal("the volume went on after a disk error")
		}
		expect(t, reopen(t, v), stream1, 0, 3)
	})
}

func TestDamageIsReportedAndATornTailIsNot(t *testing.T) {
	for _, c := range []struct {
		name           string
		records        int
		hit, last      ident.Pos
		atOpen, atRead int
	}{
		{name: "last write", records: 5, hit: 5, last: 4},
		{name: "earlier write", records: 5, hit: 3, last: 5, atOpen: 1, atRead: 1},
		{name: "indexed file", records: 200, hit: 3, last: 200, atRead: 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
				v := open(t, disk)
				write(t, v, stream1, c.records)
				synctest.Wait()
				disk.Damage(fmt.Appendf(nil, "[1/%d]", c.hit))
				v = reopen(t, v)
				atOpen := int(v.Stats().Damaged)
				if state, atRead := verify(t, v, stream1); state.Last != c.last || atOpen != c.atOpen || atRead != c.atRead {
					t.Fatalf("the stream ends at %d, with %d damaged at opening and %d at reading", state.Last, atOpen, atRead)
				}
			})
		})
	}
}

func TestCrashKeepsWhatWasSynced(t *testing.T) { crashAgainAndAgain(t, func(*Volume) {}) }

func TestNoCrashMakesTheProofClaimALoss(t *testing.T) { crashAgainAndAgain(t, (*Volume).KeepProof) }

func crashAgainAndAgain(t *testing.T, opened func(*Volume)) {
	for seed := range uint64(4) {
		inMemory(t, seed, func(t *testing.T, disk *simdisk.Disk) {
			random := ident.SeededRandom(seed)
			disk.SetLatency(time.Millisecond)
			var synced [4]State
			for range 40 {
				v := open(t, disk)
				opened(v)
				var writers sync.WaitGroup
				for shard := range synced {
					id, was := StreamID{Shard: ident.Shard(shard)}, &synced[shard]
					if state, damaged := verify(t, v, id); state.Floor < was.Floor || state.Last < was.Last ||
						bytes.Compare(state.Note, was.Note) < 0 || damaged > 0 || v.Stats().Damaged > 0 || v.MayHaveLost(id) {
						t.Fatalf("seed %d: %+v was synced, and came back as %+v with %d damaged", seed, *was, state, v.Stats().Damaged)
					}
					writers.Go(func() {
						for v.Trim(id, 0); appendNext(v, id) == nil; {
							queued, _ := v.State(id)
							if random.IntN(5+40*shard) == 0 {
								v.Trim(id, queued.Last-1)
								check(t, v.SetNote(id, fmt.Appendf(nil, "%09d", queued.Last)))
							}
							if queued, _ = v.State(id); random.IntN(3) == 0 && v.Sync() == nil {
								*was = queued
							}
						}
					})
				}
				time.Sleep(time.Duration(random.IntN(30000)) * time.Microsecond)
				disk.Crash()
				writers.Wait()
				check(t, v.Close())
			}
			if synced[0].Floor == 0 {
				t.Fatal("nothing was trimmed")
			}
		})
	}
}

func TestFlippedBitsAreNeverServed(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		write(t, v, stream1, 150)
		synctest.Wait()
		intact, noticed := disk.Snapshot(), 0
		for range 40 {
			disk.Rollback(intact)
			for range 5 {
				disk.FlipBit()
			}
			v = reopen(t, v)
			if state, damaged := verify(t, v, stream1); damaged > 0 || state.Last < 150 {
				noticed++
			}
		}
		if noticed == 0 {
			t.Fatal("no flip hit a record")
		}
	})
}

// FuzzOpen overwrites a stretch of a log file, and cuts the file short. Whatever is then read must be what was written.
func FuzzOpen(f *testing.F) {
	source := simdisk.New(ident.SeededRandom(1))
	v := open(f, source)
	write(f, v, stream1, 40)
	v = reopen(f, v)
	write(f, v, stream1, 5)
	check(f, v.Close())
	intact := source.Snapshot()
	f.Add(uint8(0), uint32(0), []byte{1}, uint32(1<<20))
	f.Add(uint8(0), uint32(sector), encodeWords(0, 1<<63, 1<<63, 0), uint32(1<<20))
	f.Add(uint8(1), uint32(firstRecord+24), []byte{255, 255, 255, 255}, uint32(1<<20))
	f.Add(uint8(0), uint32(5000), make([]byte, 3000), uint32(9000))
	f.Fuzz(func(t *testing.T, number uint8, offset uint32, junk []byte, size uint32) {
		disk := simdisk.New(ident.SeededRandom(1))
		disk.Rollback(intact)
		name := slotName(uint32(number % 3))
		if data := intact.File(name); data != nil {
			disk.Overwrite(name, int64(offset)%int64(len(data)+1), junk)
			data = disk.Snapshot().File(name)
			disk.Put(name, data[:min(len(data), int(size))])
		}
		verify(t, open(t, disk), stream1)
	})
}

// FuzzParse gives the parsers checksummed nonsense, which FuzzOpen's changes cannot make.
func FuzzParse(f *testing.F) {
	valid := make([]byte, entrySize)
	entry{kindState, stream1, 0, extent{offset: firstRecord}}.put(valid)
	f.Add(valid, []byte("body"), false)
	f.Add(valid, []byte{}, true)
	f.Fuzz(func(t *testing.T, index, body []byte, indexed bool) {
		const salt = 5
		whole := append(encodeWords(0, 1, salt), make([]byte, sector)...)
		for e := range (listing{index: index}).entries {
			e.offset = uint32(len(whole))
			whole = append(whole, make([]byte, frameSize)...)
			frame{entry: e}.put(salt, whole[e.offset:])
		}
		whole = append(whole, body...)
		if indexed {
			copy(whole[sector:], encodeWords(salt, uint64(len(whole)), uint64(len(index)), uint64(checksum(salt, index))))
			whole = append(whole, index...)
		}
		disk := simdisk.New(ident.SeededRandom(1))
		check(t, open(t, disk).Close())
		disk.Put(slotName(9), whole)
		v := open(t, disk)
		for _, id := range v.Streams() {
			if _, state := v.State(id); state.Last < state.Floor {
				t.Fatalf("stream %v is %+v", id, state)
			} else if record, err := v.Read(id, state.Last, Whole); err == nil && checksum(0, record.Payload) != 0 {
				t.Fatal("a payload passed a checksum that is not its own")
			}
		}
	})
}

func TestMendedRecordSurvivesARestart(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		write(t, v, stream1, 200)
		disk.Damage([]byte("[1/2]"))
		verify(t, v, stream1)
		<-v.DamageFound()
		if _, refused := verify(t, v, stream1); refused != 1 || fmt.Sprint(v.Damaged(stream1)) != "[2]" || v.Stats().Damaged != 1 {
			t.Fatalf("%d records were refused, and %v are known to be damaged: %+v", refused, v.Damaged(stream1), v.Stats())
		}
		v.Mend(stream1, 2, recordAt(stream1, 2))
		check(t, v.Sync())
		if len(v.Damaged(stream1)) > 0 {
			t.Fatalf("%v are still damaged", v.Damaged(stream1))
		}
		expect(t, reopen(t, v), stream1, 0, 200)
	})
}

func TestUnreadableDiskStopsTheVolume(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		write(t, v, stream1, maxReadErrors)
		synctest.Wait()
		disk.FailReads(syscall.EIO)
		for pos := ident.Pos(1); pos <= maxReadErrors; pos++ {
			check(t, v.Err())
			if _, err := v.Read(stream1, pos, Whole); !errors.Is(err, syscall.EIO) {
				t.Fatalf("reading gave %v", err)
			}
		}
		if <-v.Failed(); !strings.Contains(v.Err().Error(), "replace it") {
			t.Fatal(v.Err())
		}
	})
}

func TestMiddlingWritesGetZeroedFilesOnlyWhileTheDiskKeepsUp(t *testing.T) {
	const size, latency = 100 << 10, time.Millisecond
	for gap, wantZeroed := range map[time.Duration]bool{2 * latency: true, latency * 2 / 3: false} {
		inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
			o := options(disk)
			o.Limit = DefaultLimit
			v, err := Open(o)
			check(t, err)
			defer v.Close()
			v.Trim(stream1, 0)
			synctest.Wait()
			disk.SetLatency(latency)
			for pos := range ident.Pos(6 << 20 / size) {
				check(t, v.Append(stream1, pos+1, Record{Payload: make([]byte, size)}))
				v.SyncThen(func(error) {})
				time.Sleep(gap)
			}
			check(t, v.Sync())
			if synctest.Wait(); len(v.free) != 1 || v.free[0].size > 0 != wantZeroed {
				t.Fatalf("a write every %v left the spares %+v", gap, v.free)
			}
		})
	}
}

func TestOnlySmallWritesGetZeroedFiles(t *testing.T) {
	for size, wantZeroed := range map[int]bool{8 << 10: true, MaxPayload: false} {
		inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
			o := options(disk)
			o.Limit = DefaultLimit
			v, err := Open(o)
			check(t, err)
			defer v.Close()
			v.Trim(stream1, 0)
			for pos := range ident.Pos(6 << 20 / size) {
				synctest.Wait()
				check(t, errors.Join(v.Append(stream1, pos+1, Record{Payload: make([]byte, size)}), v.Sync()))
			}
			if synctest.Wait(); len(v.free) != 1 || v.free[0].size > 0 != wantZeroed {
				t.Fatalf("writes of %d bytes left the spares %+v", size, v.free)
			}
		})
	}
}

// Releases that read only version 1 cannot tell that a volume is from a run which a restore has undone.
func TestAVolumeOfVersion1IsNoLongerOneOnceItHasBeenOpened(t *testing.T) {
	dir := Dir(t.TempDir())
	identity := filepath.Join(string(dir), identityFile)
	check(t, os.WriteFile(identity, encodeWords(0, identityMagic, 1, uint64(options(dir).Cluster), 9), 0o600))
	id := open(t, dir).ID()
	stored, err := os.ReadFile(identity)
	check(t, err)
	var magic, version, cluster, storedID uint64
	if !decodeWords(0, stored, &magic, &version, &cluster, &storedID) || version != 2 || id != 9 || storedID != 9 {
		t.Errorf("volume %v is stored as %d, in version %d", id, storedID, version)
	}
}
