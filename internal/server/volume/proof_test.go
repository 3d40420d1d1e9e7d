package volume

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// proofTime is ample time for the first proof, for which nobody waits.
const proofTime = 10 * time.Millisecond

// silentLosses ruins every sector of a small log and its proof, alone and with each other one. It returns the ways in which
// a record that was synced is then gone, with no word of that.
func silentLosses(t *testing.T, ruin byte) (silent []string) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		const records = 4
		v := open(t, disk)
		v.KeepProof()
		v.Trim(stream1, 0)
		for pos := range ident.Pos(records) {
			check(t, v.Append(stream1, pos+1, Record{Header: []byte{byte(pos)}, Payload: slices.Repeat([]byte{1}, 400)}))
			check(t, v.Sync())
		}
		time.Sleep(proofTime)
		synctest.Wait()
		type place struct {
			file   string
			offset int64
		}
		places := []place{{proofFile, 0}}
		for offset := int64(0); offset < v.active.end; offset += sector {
			places = append(places, place{slotName(v.active.number), offset})
		}
		check(t, v.Close())
		sound := disk.Snapshot()
		for i, one := range places {
			for _, other := range places[i:] {
				disk.Rollback(sound)
				for _, p := range []place{one, other} {
					disk.Overwrite(p.file, p.offset, slices.Repeat([]byte{ruin}, sector))
				}
				for restart := range 2 { // the first writes another proof
					v = open(t, disk)
					time.Sleep(proofTime)
					_, state := v.State(stream1)
					if state.Last < records && !v.MayHaveLost(stream1) {
						silent = append(silent, fmt.Sprint(one, other, restart))
					}
					check(t, v.Close())
				}
			}
		}
	})
	return silent
}

func TestNoPairOfBadSectorsLosesARecordUnseen(t *testing.T) {
	for _, ruin := range []byte{0, 0xA5} {
		if silent := silentLosses(t, ruin); len(silent) > 0 {
			t.Errorf("sectors of %#x lose records unseen: %v", ruin, silent)
		}
	}
	defer RuleProveSyncs.Omit()()
	if len(silentLosses(t, 0)) == 0 {
		t.Error("nothing went wrong without the rule")
	}
}

func TestALogFileThatIsCutShortIsALoss(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.KeepProof()
		write(t, v, stream1, 2)
		end := v.active.end
		write(t, v, stream1, 1)
		time.Sleep(2 * proofTime)
		check(t, v.active.Resize(end))
		if !reopen(t, v).MayHaveLost(stream1) {
			t.Error("the last record is gone unseen")
		}
	})
}

func TestASyncWaitsForItsProofAndTheNextWriteDoesNot(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.KeepProof()
		write(t, v, stream1, 1)
		disk.SetLatency(time.Millisecond)
		began, took := time.Now(), make(chan time.Duration, 2)
		for pos := ident.Pos(2); pos <= 3; pos++ {
			check(t, v.Append(stream1, pos, Record{Header: []byte{1}}))
			v.SyncThen(func(error) { took <- time.Since(began) })
			time.Sleep(3 * time.Millisecond / 4)
		}
		if _, durable := v.State(stream1); durable.Last != 1 {
			t.Errorf("record %d counts as durable without a proof", durable.Last)
		}
		if first, second := <-took, <-took; first != 2*time.Millisecond || second != 3*time.Millisecond {
			t.Errorf("with writes of a millisecond, the answers came after %v and %v", first, second)
		}
	})
}

func TestAFolderGetsVersion3OnlyWithItsProof(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		expectFolder := func(version uint64, hasProof bool) *Volume {
			t.Helper()
			v := open(t, disk)
			write(t, v, stream1, 1)
			time.Sleep(2 * proofTime)
			names, err := disk.List()
			if check(t, err); v.version != version || slices.Contains(names, proofFile) != hasProof || v.MayHaveLost(stream1) {
				t.Fatalf("the folder has version %d and the files %v, and may have lost records: %v", v.version, names, v.MayHaveLost(stream1))
			}
			return v
		}
		check(t, expectFolder(2, false).Close())

		// A crash between the two writes leaves a proof that is not yet kept up to date.
		v := expectFolder(2, false)
		disk.SetLatency(time.Millisecond)
		v.KeepProof()
		time.Sleep(time.Millisecond / 2)
		disk.Crash()
		check(t, v.Close())

		v = expectFolder(2, true)
		v.KeepProof()
		time.Sleep(proofTime)
		check(t, v.Close())
		v = expectFolder(3, true)
		check(t, disk.Remove(proofFile))
		if !reopen(t, v).MayHaveLost(stream1) {
			t.Error("the proof is gone, and the volume does not say that it may have lost records")
		}
	})
}
