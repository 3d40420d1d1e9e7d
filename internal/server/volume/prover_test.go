package volume

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

var testFileSize = sizesFor(MinLimit).fileSize

// fillFiles starts a stream, and writes to it until the log has begun so many more files. No later record of the stream can
// give away that its end is gone.
func fillFiles(t *testing.T, v *Volume, id StreamID, files uint64) {
	t.Helper()
	v.Trim(id, 0)
	for pos := range ident.Pos(2 * files) {
		check(t, v.Append(id, pos+1, Record{Payload: make([]byte, testFileSize/2)}))
		check(t, v.Sync())
		settle()
	}
}

// settle waits until the janitor and the prover have nothing to do.
func settle() {
	time.Sleep(2 * proofTime)
	synctest.Wait()
}

// filesLostUnseen removes, empties, cuts short and puts back each file of a log that is longer than the proof's list. It
// returns the ways in which a record that was synced is then gone, with no word of that.
func filesLostUnseen(t *testing.T, seed uint64) (silent []string) {
	inMemory(t, seed, func(t *testing.T, disk *simdisk.Disk) {
		o := options(disk)
		o.Random = ident.SeededRandom(seed)
		v, err := Open(o)
		check(t, err)
		v.KeepProof()
		fillFiles(t, v, stream1, 4)
		earlierUse := disk.Snapshot()
		v.Drop(stream1)
		settle()
		free, halfFull := disk.Snapshot(), map[string][]byte{}
		synced := map[StreamID]ident.Pos{}
		for shard := range ident.Shard(recentFiles + 3) {
			id := StreamID{Shard: shard, Epoch: 2}
			v.Trim(id, 0)
			for synced[id] < 2 {
				synced[id]++
				check(t, v.Append(id, synced[id], Record{Payload: slices.Repeat([]byte{1}, int(testFileSize/2))}))
				check(t, v.Sync())
				if settle(); v.active != nil {
					name := slotName(v.active.number)
					halfFull[name] = disk.Snapshot().File(name)
				}
			}
		}
		write(t, v, StreamID{Epoch: 3}, 3)
		synced[StreamID{Epoch: 3}] = 3
		settle()
		disk.Crash()
		check(t, v.Close())
		sound := disk.Snapshot()

		putBack := func(from func(name string) []byte) func(*logFile, string) {
			return func(_ *logFile, name string) {
				if old := from(name); old != nil {
					disk.Put(name, old)
				}
			}
		}
		for how, harm := range map[string]func(file *logFile, name string){
			"missing": func(_ *logFile, name string) { disk.Put(name, nil) },
			"empty":   func(_ *logFile, name string) { disk.Put(name, []byte{}) },
			"cut short": func(file *logFile, name string) {
				disk.Put(name, sound.File(name)[:ident.SeededRandom(seed+file.sequence).Int64N(file.end)])
			},
			"in an earlier use": putBack(earlierUse.File),
			"free":              putBack(free.File),
			"half full":         putBack(func(name string) []byte { return halfFull[name] }),
		} {
			for _, number := range slices.Sorted(maps.Keys(v.files)) {
				disk.Rollback(sound)
				harm(v.files[number], slotName(number))
				for restart := range 2 { // The first writes another proof.
					after := open(t, disk)
					settle()
					for id, last := range synced {
						if _, state := after.State(id); state.Last < last && !after.MayHaveLost(id) {
							silent = append(silent, fmt.Sprintf("%s is %s (restart %d)", slotName(number), how, restart))
						}
					}
					check(t, after.Close())
				}
			}
		}
		disk.Rollback(sound)
		if open(t, disk).MayHaveLost(stream1) {
			t.Error("the sound folder reports a loss")
		}
	})
	return silent
}

func TestNoLogFileIsLostUnseen(t *testing.T) {
	for seed := range uint64(2) {
		if silent := filesLostUnseen(t, seed); len(silent) > 0 {
			t.Errorf("seed %d: records are lost unseen if %q", seed, silent)
		}
	}
	defer RuleProveFiles.Omit()()
	if len(filesLostUnseen(t, 0)) == 0 {
		t.Error("nothing went wrong without the rule")
	}
}

// falseLosses cuts the power again and again while files of every age are created, freed and reused. It returns how often
// the volume then reported damage.
func falseLosses(t *testing.T, seed uint64, opened func(*Volume)) (reported int) {
	inMemory(t, seed, func(t *testing.T, disk *simdisk.Disk) {
		random := ident.SeededRandom(seed)
		disk.SetLatency(time.Millisecond)
		sawOlder := false
		for range 150 {
			v := open(t, disk)
			if opened(v); v.Stats().Damaged > 0 {
				reported++
			}
			cut := time.AfterFunc(time.Duration(random.IntN(20000))*time.Microsecond, disk.Crash)
			for v.Err() == nil {
				id := StreamID{Shard: ident.Shard(random.IntN(1 << random.IntN(5)))}
				queued, _ := v.State(id)
				switch v.Trim(id, 0); random.IntN(8) {
				case 0, 1:
					v.Trim(id, queued.Last)
				case 2:
					v.Probe(func(error) {})
				default:
					_ = v.Append(id, queued.Last+1, Record{Payload: make([]byte, random.Int64N(testFileSize))})
				}
				_ = v.Sync()
			}
			if cut.Stop() {
				t.Fatalf("the volume stopped before the power was cut: %v", v.Err())
			}
			check(t, v.Close())
			sawOlder = sawOlder || proof{next: v.nextSequence}.counting(v.files).older != 0
		}
		if !sawOlder {
			t.Error("no file outlived the proof's list of recent ones")
		}
	})
	return reported
}

func TestNoCrashWhileFilesComeAndGoIsALoss(t *testing.T) {
	for seed := range uint64(4) {
		if reported := falseLosses(t, seed, (*Volume).KeepProof); reported > 0 {
			t.Errorf("seed %d: %d power cuts were reported as damage", seed, reported)
		}
	}
	defer RuleProveBeforeFreeing.Omit()()
	if falseLosses(t, 0, (*Volume).KeepProof) == 0 {
		t.Error("nothing went wrong without the rule")
	}
}

func TestANewFileDoesNotPassForAnOldOneAfterTheNewestWereFreed(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.KeepProof()
		for range recentFiles + 1 {
			fillFiles(t, v, stream1, 1)
			v.Drop(stream1)
			settle()
		}
		before := disk.Snapshot().File(proofFile)
		v = reopen(t, v)
		write(t, v, stream1, 1)
		check(t, v.Close())
		disk.Put(proofFile, before) // The power was cut before the next proof.
		if open(t, disk).MayHaveLost(stream1) {
			t.Error("the volume reports a loss")
		}
	})
}

// unlabelledFile is a file on a full disk that copies what it overwrites.
type unlabelledFile struct{ File }

func (f unlabelledFile) Write(offset int64, parts ...[]byte) error {
	if offset == 0 && hasMagic(parts[0], freeMagic) {
		return syscall.ENOSPC
	}
	return f.File.Write(offset, parts...)
}

func TestAFileThatCannotBeLabelledFreeIsNoLoss(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.KeepProof()
		other := StreamID{Shard: 2}
		fillFiles(t, v, stream1, 2)
		v.mu.Lock()
		for _, file := range v.files {
			file.File = unlabelledFile{file.File}
		}
		v.mu.Unlock()
		fillFiles(t, v, other, recentFiles)
		v.Drop(stream1)
		settle()
		v.Drop(other)
		if settle(); reopen(t, v).MayHaveLost(stream1) {
			t.Error("the volume reports a loss")
		}
	})
}

// KeepProof gives the folder a proof file and no stamps, as release 0.5.0 left it. It does not wait.
func (v *Volume) KeepProof() { v.raise(proofVersion) }
