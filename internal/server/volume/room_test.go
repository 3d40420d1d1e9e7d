package volume

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

func openLarge(t *testing.T, disk Disk) (*Volume, error) {
	o := options(disk)
	o.Limit = 128 << 20
	v, err := Open(o)
	if err == nil {
		t.Cleanup(func() { check(t, v.Close()) })
	}
	return v, err
}

// fill appends until the volume pushes back, which it must do before its disk does.
func fill(t *testing.T, v *Volume) {
	t.Helper()
	v.Trim(stream1, 0)
	var err error
	for err == nil {
		queued, _ := v.State(stream1)
		err = errors.Join(v.Append(stream1, queued.Last+1, Record{Payload: make([]byte, 64<<10)}), v.Sync())
		synctest.Wait()
	}
	if !errors.Is(err, ErrFull) || v.Err() != nil {
		t.Fatal(err)
	}
}

func TestLimitFollowsTheDisk(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		disk.SetSize(32 << 20)
		v, err := openLarge(t, disk)
		check(t, err)
		for _, size := range []int64{32 << 20, 64 << 20, 24 << 20} {
			queued, _ := v.State(stream1)
			v.Trim(stream1, queued.Last)
			synctest.Wait()
			disk.SetSize(size)
			time.Sleep(2 * remeasureEvery)
			if fill(t, v); v.Space().Used < size/2 {
				t.Errorf("a disk of %d bytes holds only %+v", size, v.Space())
			}
		}
		disk.SetSize(1 << 30)
		if time.Sleep(2 * remeasureEvery); v.Stats().Limit != 128<<20 {
			t.Errorf("on a large disk the limit is %d", v.Stats().Limit)
		}
	})
}

func TestFullDiskLosesNothingAndSaysSo(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		explained := func(err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), noSpaceCure) {
				t.Fatalf("a full disk gave %v", err)
			}
		}
		disk.SetSize(MinLimit)
		_, err := openLarge(t, disk)
		explained(err)

		disk.SetSize(1 << 30)
		v := open(t, disk)
		write(t, v, stream1, 10)
		disk.SetSize(0)
		for err = nil; err == nil; {
			err = errors.Join(appendNext(v, stream1), v.Sync())
		}
		explained(err)
		_, durable := v.State(stream1)
		check(t, v.Close())
		_, err = Open(options(disk))
		explained(err)
		disk.SetSize(1 << 30)
		expect(t, open(t, disk), stream1, 0, durable.Last)
	})
}

func TestAVolumeThatIsOpenedWithALowerLimitTakesTheRecordsThatEmptyIt(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		disk.SetSize(1 << 30)
		o := options(disk)
		o.Limit = 4 * MinLimit
		v, err := Open(o)
		check(t, err)
		fill(t, v)
		check(t, v.Close())
		o.Limit = MinLimit
		v, err = Open(o)
		check(t, err)
		defer v.Close()
		queued, _ := v.State(stream1)
		if err := v.Append(stream1, queued.Last+1, Record{Header: []byte("new")}); !errors.Is(err, ErrFull) {
			t.Errorf("a record that was not admitted gives %v", err)
		}
		check(t, v.Overdraw(v.Space().Reserve, stream1, queued.Last+1, Record{Header: []byte("flushed")}))
	})
}

// A replica that lags fills a file with every write, and by then most of its records are no longer needed.
func TestASlowDiskFreesFilesAsFastAsItFillsThem(t *testing.T) {
	inMemory(t, 1, func(t *testing.T, disk *simdisk.Disk) {
		v := open(t, disk)
		v.Trim(stream1, 0)
		disk.SetLatency(500 * time.Millisecond)
		record := Record{Payload: make([]byte, sizesFor(MinLimit).fileSize)}
		for pos := ident.Pos(1); pos <= 100; pos++ {
			v.Trim(stream1, pos-1)
			check(t, v.Append(stream1, pos, record))
			check(t, v.Sync())
			if stats := v.Stats(); stats.UsedBytes > stats.Limit/4 {
				t.Fatalf("after %d writes it has %+v", pos, stats)
			}
		}
		disk.SetLatency(0)
	})
}
