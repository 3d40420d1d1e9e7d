package volume

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// firstInUse returns the first file that has records. That is not always number 0, which may have been made as a spare.
func firstInUse(t *testing.T, disk *simdisk.Disk) File {
	for number := uint32(0); ; number++ {
		file, err := disk.Open(slotName(number))
		check(t, err)
		label, err := readSector(file, 0)
		if check(t, err); !hasMagic(label, freeMagic) {
			return file
		}
	}
}

func TestDamageThatHidesWhatWasThereIsRemembered(t *testing.T) {
	for name, c := range map[string]struct {
		damage  func(t *testing.T, disk *simdisk.Disk)
		damaged string
	}{
		"frame": {func(_ *testing.T, disk *simdisk.Disk) {
			disk.Damage(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(stream1.Epoch)), 3))
		}, "[3]"},
		"note": {func(_ *testing.T, disk *simdisk.Disk) { disk.Damage([]byte("the note")) }, "[]"},
		"label of zeros": {func(t *testing.T, disk *simdisk.Disk) {
			check(t, firstInUse(t, disk).Write(0, make([]byte, firstRecord+frameSize)))
		}, "[]"},
		"label": {func(t *testing.T, disk *simdisk.Disk) {
			check(t, firstInUse(t, disk).Write(0, []byte{0xFF}))
		}, "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
				v := open(t, disk)
				write(t, v, stream1, 4)
				check(t, v.SetNote(stream1, []byte("the note")))
				check(t, v.Sync())
				write(t, v, stream1, 1)
				synctest.Wait()
				c.damage(t, disk)
				other := StreamID{Shard: 7, Epoch: 7}
				for range 3 {
					v = reopen(t, v)
					synctest.Wait()
					if damaged := fmt.Sprint(v.Damaged(stream1)); !v.MayHaveLost(other) || damaged != c.damaged {
						t.Fatalf("the loss is remembered: %v, and %s are damaged", v.MayHaveLost(other), damaged)
					}
				}
				if state, _ := verify(t, v, stream1); !strings.HasPrefix(name, "label") && state.Last != 5 {
					t.Errorf("the stream ends at %d", state.Last)
				}
				v.Trim(stream1, 5)
				v.ForgetLoss()
				check(t, v.Sync())
				if reopen(t, v).MayHaveLost(other) {
					t.Error("the loss is not forgotten")
				}
			})
		})
	}
}

func TestFilesThatAnEarlierReleaseHasFreedAreNoLoss(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		write(t, v, stream1, 4)
		synctest.Wait()
		for name, offset := range map[string]int64{slotName(0): 0, identityFile: sector} {
			file, err := disk.Open(name)
			check(t, err)
			check(t, file.Write(offset, make([]byte, sector)))
		}
		for range 2 {
			if v = reopen(t, v); v.MayHaveLost(stream1) {
				t.Error("the volume says that it may have lost something")
			}
		}
	})
}
