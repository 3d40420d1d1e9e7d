package volume

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// crowdedDisk counts blocks as a file system does. Once it is full, another program takes every block that is given back.
type crowdedDisk struct {
	*simdisk.Disk
	mu     sync.Mutex
	full   bool
	size   int64 // Zero is ample.
	blocks map[string]int64
}

func (d *crowdedDisk) fillUp(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

func (d *crowdedDisk) allocate(name string, bytes int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes = (bytes + pageSize - 1) &^ (pageSize - 1); bytes-d.blocks[name] > d.free() {
		return syscall.ENOSPC
	}
	d.blocks[name] = max(d.blocks[name], bytes)
	return nil
}

func (d *crowdedDisk) cut(name string, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.blocks[name] = bytes
}

func (d *crowdedDisk) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free(), nil
}

func (d *crowdedDisk) free() int64 {
	if d.full {
		return 0
	}
	free := cmp.Or(d.size, 1<<40)
	for _, bytes := range d.blocks {
		free -= bytes
	}
	return free
}

func (d *crowdedDisk) Held(name string) (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.blocks[name], nil
}

func (d *crowdedDisk) Reserve(name string, bytes int64) error {
	if _, err := d.Disk.Open(name); err != nil {
		return err
	}
	return d.allocate(name, bytes)
}

func (d *crowdedDisk) Remove(name string) error {
	d.cut(name, 0)
	return d.Disk.Remove(name)
}

func (d *crowdedDisk) Open(name string) (File, error) {
	file, err := d.Disk.Open(name)
	return crowdedFile{file, d, name}, err
}

type crowdedFile struct {
	File
	disk *crowdedDisk
	name string
}

func (f crowdedFile) Write(offset int64, parts ...[]byte) error {
	end := offset
	for _, part := range parts {
		end += int64(len(part))
	}
	if err := f.disk.allocate(f.name, end); err != nil {
		return err
	}
	return f.File.Write(offset, parts...)
}

func (f crowdedFile) Resize(size int64) error {
	if before, _ := f.Size(); size < before {
		f.disk.cut(f.name, size)
	} else if err := f.disk.allocate(f.name, size); err != nil {
		return err
	}
	return f.File.Resize(size)
}

func (f crowdedFile) Fill(from, to int64, sector []byte) error {
	if err := f.disk.allocate(f.name, to); err != nil {
		return err
	}
	return f.File.Fill(from, to, sector)
}

// lap fills the volume with records of every size, and trims them. It returns how much the volume has taken.
func lap(v *Volume, lap int) (taken int64, err error) {
	return lapOf(v, lap, func(i int) int { return MaxPayload >> (i % 5 * 2) })
}

func lapOf(v *Volume, lap int, size func(i int) int) (taken int64, err error) {
	zeros := make([]byte, MaxPayload)
	v.Trim(stream1, 0)
	for i := lap; err == nil; i++ {
		queued, _ := v.State(stream1)
		record := Record{Payload: zeros[:size(i)]}
		if err = errors.Join(v.Append(stream1, queued.Last+1, record), v.Sync()); err == nil {
			taken += record.Size()
		}
		synctest.Wait()
	}
	queued, _ := v.State(stream1)
	v.Trim(stream1, queued.Last)
	synctest.Wait()
	return taken, v.Err()
}

func TestAVolumeGoesOnWhileAnotherProgramHoldsItsDiskFull(t *testing.T) {
	for _, limit := range []int64{MinLimit, 64 << 20} {
		t.Run(fmt.Sprint(limit>>20, "MiB"), func(t *testing.T) {
			inMemory(t, 1, func(t *testing.T, simulated *simdisk.Disk) {
				disk := &crowdedDisk{Disk: simulated, blocks: map[string]int64{}}
				o := options(disk)
				o.Limit = limit
				v, err := Open(o)
				check(t, err)
				kept := StreamID{Shard: 2}
				v.KeepStamps()
				write(t, v, kept, 20)
				disk.fillUp(true)
				for i := range 6 {
					if i == 3 {
						check(t, v.Close())
						v, err = Open(o)
						check(t, err)
					}
					if taken, err := lap(v, i); err != nil || taken < limit/3 {
						t.Errorf("lap %d took %d bytes, and ended with %v", i, taken, err)
					}
				}
				expect(t, v, kept, 0, 20)
				disk.fillUp(false)
				if time.Sleep(2 * remeasureEvery); v.Stats().Limit != limit || v.MayHaveLost(kept) {
					t.Errorf("once there is room, the volume has %+v", v.Stats())
				}
				check(t, v.Close())
			})
		})
	}
}

// A volume gives up a spare now and then, and a full disk does not give its blocks back.
func TestAVolumeThatHasGivenUpSomeFilesOpensOnAFullDisk(t *testing.T) {
	for _, lacking := range []uint32{1, 10, 20} {
		inMemory(t, 1, func(t *testing.T, simulated *simdisk.Disk) {
			disk := &crowdedDisk{Disk: simulated, blocks: map[string]int64{}}
			o := options(disk)
			o.Limit = MinLimit
			v, err := Open(o)
			check(t, err)
			check(t, v.Close())
			disk.fillUp(true)
			lock, err := disk.Lock()
			check(t, err)
			for i := range lacking {
				check(t, disk.Remove(slotName(v.reservation.end-1-i)))
			}
			check(t, lock.Close())
			v, err = Open(o)
			check(t, err)
			if taken, err := lap(v, 0); err != nil || taken < MinLimit/3 {
				t.Errorf("without %d files it took %d bytes, and ended with %v", lacking, taken, err)
			}
			check(t, v.Close())
		})
	}
}

// A lower limit cuts or removes files, and a full disk does not give their blocks back.
func TestAVolumeWhoseLimitIsLoweredAndPutBackGoesOnOnAFullDisk(t *testing.T) {
	knownbug.Open(t, "V226", "with the limit put back")
	inMemory(t, 1, func(t *testing.T, simulated *simdisk.Disk) {
		disk := &crowdedDisk{Disk: simulated, size: 500 << 20, blocks: map[string]int64{}}
		o := options(disk)
		for _, o.Limit = range []int64{DefaultLimit, 128 << 20} {
			v, err := Open(o)
			check(t, err)
			disk.fillUp(true)
			v.Trim(stream1, 0)
			for range 60 {
				queued, _ := v.State(stream1)
				check(t, errors.Join(v.Append(stream1, queued.Last+1, Record{Payload: make([]byte, MaxPayload)}), v.Sync()))
				v.Trim(stream1, queued.Last+1)
				synctest.Wait()
			}
			check(t, v.Close())
		}
		o.Limit = DefaultLimit
		v, err := Open(o)
		if err == nil {
			_, err = lap(v, 0)
			err = errors.Join(err, v.Close())
		}
		if err != nil {
			t.Errorf("with the limit put back the volume ended with %v", err)
		}
	})
}

// Small records leave the overhangs unused, so the files hold least.
func TestAVolumeOnASmallDiskGoesOnInWhatItHasReserved(t *testing.T) {
	for _, c := range []struct{ limit, size int64 }{
		{DefaultLimit, 50 << 20}, {DefaultLimit, 160 << 20}, {MinLimit, 50 << 20}, {MinLimit, 160 << 20}, {32 << 20, 100 << 20},
	} {
		t.Run(fmt.Sprint(c.limit>>20, "MiB on ", c.size>>20), func(t *testing.T) {
			inMemory(t, 1, func(t *testing.T, simulated *simdisk.Disk) {
				disk := &crowdedDisk{Disk: simulated, size: c.size, blocks: map[string]int64{}}
				o := options(disk)
				o.Limit = c.limit
				v, err := Open(o)
				check(t, err)
				v.KeepStamps()
				disk.fillUp(true)
				for i := range 4 {
					if i == 2 {
						check(t, v.Close())
						v, err = Open(o)
						check(t, err)
					}
					if taken, err := lapOf(v, 0, func(int) int { return 48 << 10 }); err != nil || taken < min(c.limit/3, c.size/16) {
						t.Errorf("lap %d took %d bytes, and ended with %v", i, taken, err)
					}
					time.Sleep(10 * remeasureEvery)
				}
				check(t, v.Close())
			})
		})
	}
}

func TestWithoutItsReservationAVolumeStopsOnAFullDisk(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, simulated *simdisk.Disk) {
		disk := &crowdedDisk{Disk: simulated, blocks: map[string]int64{}}
		v := open(t, struct{ Disk }{disk})
		disk.fillUp(true)
		if _, err := lap(v, 0); err == nil || !strings.Contains(err.Error(), noSpaceCure) {
			t.Errorf("the volume has ended with %v", err)
		}
	})
}

// An earlier release reserves nothing, and takes the empty files for ones that a crash has cut short.
func TestReservedFilesAreNoLossToAVolumeThatKnowsOfNone(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, simulated *simdisk.Disk) {
		disk := &crowdedDisk{Disk: simulated, blocks: map[string]int64{}}
		for i, as := range []Disk{disk, simulated, disk} {
			v := open(t, as)
			v.KeepProof()
			write(t, v, stream1, 100)
			if expect(t, v, stream1, 0, ident.Pos(100*(i+1))); v.MayHaveLost(stream1) {
				t.Error("the volume reports a loss")
			}
			check(t, v.Close())
		}
	})
}
