package volume

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// cachedDisk is Linux's page cache over a device: a write whose sync fails stays readable, and is never written again.
type cachedDisk struct {
	*simdisk.Disk // the cache
	device        *simdisk.Disk
}

type cachedFile struct {
	File
	onDevice File
}

func (d cachedDisk) Open(name string) (File, error) {
	cached, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	onDevice, err := d.device.Open(name)
	return cachedFile{cached, onDevice}, err
}

func (f cachedFile) Write(offset int64, parts ...[]byte) error {
	if err := f.File.Write(offset, slices.Clone(parts)...); err != nil {
		return err
	}
	return f.onDevice.Write(offset, parts...)
}

func TestRestartAfterAFailedSyncCountsOnlyWhatIsDurable(t *testing.T) {
	for name, synced := range map[string]int{"identity": -1, "first write of a file": 0, "later write": 5} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, 1, func(t *testing.T, device *simdisk.Disk) {
				_, err := device.Lock()
				check(t, err)
				disk := cachedDisk{simdisk.New(ident.SeededRandom(2)), device}
				if synced < 0 {
					device.Fail(syscall.EIO)
				}
				if v, err := Open(options(disk)); err == nil {
					if synced > 0 {
						write(t, v, stream1, synced)
					}
					synctest.Wait()
					disk.SetLatency(1) // so that the record shares the janitor's write, or follows it
					device.Fail(syscall.EIO)
					v.Trim(stream1, 0)
					check(t, appendNext(v, stream1))
					if v.Sync() == nil {
						t.Fatal("the sync did not fail")
					}
					check(t, v.Close())
				}
				if v, err := Open(options(disk)); err == nil {
					t.Errorf("the volume opened on a disk that still fails, with streams %v", v.Streams())
					check(t, v.Close())
				}

				device.Fail(nil)
				restarted := open(t, disk)
				_, counted := restarted.State(stream1)
				synctest.Wait()
				device.Crash()
				rebooted := open(t, device)
				if rebooted.ID() != restarted.ID() {
					t.Errorf("volume %v came back as %v", restarted.ID(), rebooted.ID())
				}
				expect(t, rebooted, stream1, 0, counted.Last)
			})
		})
	}
}
