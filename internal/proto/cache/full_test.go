package cache

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

func TestFullDiskCostsOnlyHits(t *testing.T) {
	const room, size = 4 << 20, 20_000
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=4m"); err != nil {
		t.Skipf("a small file system cannot be mounted: %v", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, 0)) })
	synctest.Test(t, func(t *testing.T) {
		options := LocalOptions{MemoryBytes: 1, Dir: filepath.Join(dir, "cache"), DiskBytes: 4 * room}
		hog := filepath.Join(dir, "hog")
		check(t, os.WriteFile(hog, make([]byte, room), 0o600))
		l := openLocal(t, options)
		if putAll(l, 0, 50, size); readAll(t, l, 0, 50, size) > 0 || l.Stats().DiskErrors == 0 {
			t.Errorf("with no room at all: %+v", l.Stats())
		}

		check(t, os.Remove(hog))
		putAll(l, 0, 1000, size)
		if hits := readAll(t, l, 900, 1000, size); hits < 90 {
			t.Errorf("with a quarter of the room that it was promised, it has %d of the newest 100 chunks", hits)
		}
		l.Close()
		if hits := readAll(t, openLocal(t, options), 0, 1000, size); hits < 90 {
			t.Errorf("after a restart it has %d chunks", hits)
		}
	})
}

func TestWhatIsToBeKeptWaitsForADiskThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, size = 100, 10_000
		l := openLocal(t, LocalOptions{MemoryBytes: 1, Dir: t.TempDir(), DiskBytes: 16 << 20})
		l.disk.backlog.limit = size * 3 / 2
		for n := range chunks {
			go func() {
				if err := l.keep(t.Context(), testName(n), testChunk(n, size), probation); err != nil {
					t.Error(err)
				}
			}()
		}
		synctest.Wait()
		if hits := readAll(t, l, 0, chunks, size); hits != chunks {
			t.Errorf("%d of %d chunks were kept", hits, chunks)
		}
	})
}

func TestABurstReachesTheDiskFromMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, size = 12, 10_000
		l := openLocal(t, LocalOptions{Dir: t.TempDir(), DiskBytes: 1 << 30})
		l.disk.backlog.limit = size // Names fit, and no chunk does.
		putAll(l, 0, chunks, size)
		for n := range chunks {
			l.memory.drop(testName(n))
		}
		if hits := readAll(t, l, 0, chunks, size); hits != chunks {
			t.Errorf("the disk has %d of %d chunks", hits, chunks)
		}
	})
}
