package volume

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// openStamped returns a volume whose next write goes to a stamped file that the proof names.
func openStamped(t *testing.T, disk Disk) *Volume {
	t.Helper()
	v := open(t, disk)
	v.KeepStamps()
	settle()
	v.Trim(stream1, 0)
	check(t, v.Sync())
	settle()
	return v
}

func TestAStampedWriteIsAnsweredAfterOneSyncAndItsProofFollows(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := openStamped(t, disk)
		disk.SetLatency(time.Millisecond)
		began := time.Now()
		check(t, v.Append(stream1, 1, Record{Header: []byte{1}}))
		check(t, v.Sync())
		if _, durable := v.State(stream1); time.Since(began) != time.Millisecond || durable.Last != 1 {
			t.Errorf("with writes of a millisecond, record %d was durable after %v", durable.Last, time.Since(began))
		}
		time.Sleep(followWithin + 2*time.Millisecond)
		if stored, _ := decodeProof(disk.Snapshot().File(proofFile)); stored.end(v.active) != v.active.end {
			t.Errorf("the proof reaches %d of %d", stored.end(v.active), v.active.end)
		}
	})
}

func TestAFolderWithoutStampsGetsThemWithVersion4(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.KeepProof()
		fillFiles(t, v, StreamID{Shard: 2}, 3)
		write(t, v, stream1, 5)
		v.Drop(StreamID{Shard: 2})
		if settle(); v.version != proofVersion || v.active.hasStamps {
			t.Fatalf("the folder has version %d, and stamps: %v", v.version, v.active.hasStamps)
		}
		v.KeepStamps()
		settle()
		write(t, v, stream1, 3)
		if settle(); v.version != stampVersion || v.active.stamped < testFileSize/2 {
			t.Fatalf("the folder has version %d, and its file is stamped up to %d", v.version, v.active.stamped)
		}
		expect(t, reopen(t, v), stream1, 0, 8)
	})
}

func TestAShortFreeFileIsFilledBeforeItsNextUse(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := openStamped(t, disk)
		v.mu.Lock()
		check(t, v.addSpare(0))
		v.wakeJanitor()
		v.mu.Unlock()
		if settle(); v.free[len(v.free)-1].stamped != testFileSize {
			t.Errorf("the spares are %+v", v.free)
		}
	})
}

func TestLargeWritesGetStampedFilesOnlyWhileTheDiskKeepsUp(t *testing.T) {
	const size, latency = 400 << 10, time.Millisecond
	for gap, wantStamped := range map[time.Duration]bool{3 * latency: true, latency * 2 / 3: false} {
		inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
			o := options(disk)
			o.Limit = DefaultLimit
			v, err := Open(o)
			check(t, err)
			defer v.Close()
			v.KeepStamps()
			v.Trim(stream1, 0)
			settle()
			disk.SetLatency(latency)
			for pos := range ident.Pos(30 << 20 / size) {
				check(t, v.Append(stream1, pos+1, Record{Payload: make([]byte, size)}))
				v.SyncThen(func(error) {})
				time.Sleep(gap)
			}
			check(t, v.Sync())
			if settle(); len(v.free) != 1 || v.free[0].stamped > 0 != wantStamped {
				t.Fatalf("a write every %v left the spares %+v", gap, v.free)
			}
		})
	}
}

// lostJustAfterAnAnswer cuts the power as a write is answered, at each stage of several files' lives, and harms what was last
// written. It returns the ways in which the record is then gone, with no word of that.
func lostJustAfterAnAnswer(t *testing.T, seed uint64) (silent []string) {
	inMemory(t, seed, func(t *testing.T, disk *simdisk.Disk) {
		random := ident.SeededRandom(seed)
		v := openStamped(t, disk)
		disk.SetLatency(time.Millisecond)
		for pos := ident.Pos(1); pos <= 60; pos++ {
			if pos%8 == 0 { // Files are then reused.
				v.Trim(stream1, pos-1)
				settle()
			}
			record := Record{Header: []byte{1}, Payload: bytes.Repeat([]byte{byte(pos % 3)}, random.IntN(1<<(6+pos%12)))}
			check(t, v.Append(stream1, pos, record))
			check(t, v.Sync())
			answered := disk.Snapshot()
			v.mu.Lock()
			at := *v.streams[stream1].placeOf(pos)
			name, layout := slotName(at.file), v.files[at.file].layout
			v.mu.Unlock()
			first, last := layout.address(int64(at.offset)), layout.address(int64(at.offset)+at.size()-1)
			stored, hit := answered.File(name), first+random.Int64N(last-first+1)
			for how, harm := range map[string]func(*simdisk.Disk){
				"a flipped bit":   func(d *simdisk.Disk) { d.Overwrite(name, hit, []byte{stored[hit] ^ 1}) },
				"a first sector":  func(d *simdisk.Disk) { d.Overwrite(name, first/sector*sector, make([]byte, sector)) },
				"a page of zeros": func(d *simdisk.Disk) { d.Overwrite(name, hit/pageSize*pageSize, make([]byte, pageSize)) },
				"a stray sector": func(d *simdisk.Disk) {
					d.Overwrite(name, hit/sector*sector, stored[hit/sector*sector-sector:][:sector])
				},
				"a file cut short": func(d *simdisk.Disk) { d.Put(name, stored[:hit]) },
				"a cut before it":  func(d *simdisk.Disk) { d.Put(name, stored[:first]) },
				"a missing file":   func(d *simdisk.Disk) { d.Put(name, nil) },
			} {
				harmed := simdisk.New(random)
				harmed.Rollback(answered)
				harm(harmed)
				for restart := range 2 { // The first writes an index and another proof.
					after := open(t, harmed)
					settle()
					if _, state := after.State(stream1); state.Last < pos && !after.MayHaveLost(stream1) {
						silent = append(silent, fmt.Sprintf("%s at record %d (restart %d)", how, pos, restart))
					}
					check(t, after.Close())
				}
			}
		}
	})
	return silent
}

func TestNoDamageJustAfterAStampedWriteLosesItUnseen(t *testing.T) {
	for seed := range uint64(2) {
		if silent := lostJustAfterAnAnswer(t, seed); len(silent) > 0 {
			t.Errorf("seed %d: records are lost unseen after %q", seed, silent)
		}
	}
	for _, omit := range []func() func(){RuleProveSyncs.Omit, RuleProveUnstamped.Omit} {
		restore := omit()
		if len(lostJustAfterAnAnswer(t, 0)) == 0 {
			t.Error("nothing went wrong without the rule")
		}
		restore()
	}
}

func TestAnOldCopyOfAStampedFileIsNoticedOnceTheProofHasFollowed(t *testing.T) {
	noticed := func() (is bool) {
		inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
			v := openStamped(t, disk)
			name := slotName(v.active.number)
			old := disk.Snapshot().File(name)
			write(t, v, stream1, 1)
			time.Sleep(followWithin + time.Millisecond)
			check(t, v.Close())
			disk.Put(name, old)
			is = open(t, disk).MayHaveLost(stream1)
		})
		return is
	}
	if !noticed() {
		t.Error("the last record is gone unseen")
	}
	defer RuleProofFollows.Omit()()
	if noticed() {
		t.Error("nothing went wrong without the rule")
	}
}

func TestNoCrashMakesStampsClaimALoss(t *testing.T) { crashAgainAndAgain(t, (*Volume).KeepStamps) }

func TestNoCrashWhileStampedFilesComeAndGoIsALoss(t *testing.T) {
	for seed := range uint64(4) {
		if reported := falseLosses(t, seed, (*Volume).KeepStamps); reported > 0 {
			t.Errorf("seed %d: %d power cuts were reported as damage", seed, reported)
		}
	}
}

func TestARealFolderKeepsStampedStreams(t *testing.T) {
	v := open(t, GuardedDir(t.TempDir(), slog.New(slog.DiscardHandler)))
	v.KeepStamps()
	write(t, v, stream1, 300)
	if v = reopen(t, v); v.MayHaveLost(stream1) || v.Stats().Damaged > 0 {
		t.Errorf("a sound folder has %+v", v.Stats())
	}
	expect(t, v, stream1, 0, 300)
}

func TestStampsComeOffAsTheyWentOn(t *testing.T) {
	l, random := layout{true, 7}, ident.SeededRandom(1)
	plain, stored := make([]byte, firstRecord), make([]byte, firstRecord)
	for i := range 300 {
		part := bytes.Repeat([]byte{byte(i)}, random.IntN(3)*sectorRoom+random.IntN(2)*random.IntN(sector))
		plain, stored = append(append(plain, part...), part...), l.stamp(stored, int64(len(stored)), sector, part, part)
		plain = append(plain, padding[:l.after(int64(len(plain)))-int64(len(plain))]...)
		if end := int64(len(plain)); l.address(end) != int64(len(stored)) || l.offset(l.address(end)) != end {
			t.Fatalf("offset %d is at %d, not %d", end, len(stored), l.address(end))
		}
		from := random.Int64N(int64(len(plain)))
		if from >= firstRecord && !bytes.Equal(l.strip(slices.Clone(stored[l.address(from):]), l.address(from)), plain[from:]) {
			t.Fatalf("the bytes from %d have changed", from)
		}
	}
	if !l.sound(stored, firstRecord, int64(len(plain)-firstRecord), unbounded) || (layout{true, 8}).sound(stored, firstRecord, 1, unbounded) {
		t.Error("the stamps are not of just this file")
	}
}
