package mount_test

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAStatBelowAChangingFolderDoesNotAskItsOwner(t *testing.T) {
	needRoot(t)
	m := newMeterOn(t, 1, func(c *simcluster.Cluster) {
		for _, name := range c.Names(simcluster.AllNodes) { // So a folder that has changed twice never regains its lease.
			c.Clock(string(name)).SetDrift(-1)
		}
		mount.StopCooling()
		mount.AwaitCallers()
	})
	m.mkdirs("show/below")
	const calls = 10
	roundTrips := func(name string, want error) int {
		m.read()
		for range calls {
			wantError(t, unix.Stat(m.caching.path(name), new(unix.Stat_t)), want)
		}
		return m.read().Cost.RoundTrips
	}
	for change := range 3 { // The first recalls a lease, and the next makes the folder hot.
		roundTrips("show/below/absent", unix.ENOENT)
		m.mkdirs(fmt.Sprint("show/", change))
	}
	for first := time.Now(); ; {
		began := time.Now()
		below, itself := roundTrips("show/below/absent", unix.ENOENT), roundTrips("show", nil)
		if below < calls/2 && itself >= calls {
			return
		}
		// A starved mount's other leases may run out. Only that excuses a round.
		if itself < calls || time.Since(began) < clock.LeaseTerm/3 || time.Since(first) > time.Minute {
			t.Fatalf("%d stats below the folder took %d round trips, and as many of the folder took %d", calls, below, itself)
		}
	}
}

func TestEveryStatOfAChangingFolderSeesItsLastChange(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("show/below")
	must(t, os.Symlink(".", a.path("show/self")))
	must(t, os.Symlink("show/below/..", a.path("link")))
	dir := int(b.open("show", unix.O_PATH).Fd())

	ways := map[string]func(*unix.Statx_t) error{}
	for _, name := range []string{"show", "show/", "show/.", "show/./", "show/self", "show/self/", "show/self/self/.", "show/below/..", "link", "link/."} {
		path := b.root + "/" + name
		ways["stat of "+name] = statAsStatx(func(s *unix.Stat_t) error { return unix.Stat(path, s) })
		ways["statx of "+name] = func(s *unix.Statx_t) error { return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS, s) }
	}
	ways["lstat"] = statAsStatx(func(s *unix.Stat_t) error { return unix.Lstat(b.path("show/self")+"/", s) })
	ways["fstat"] = statAsStatx(func(s *unix.Stat_t) error { return unix.Fstat(dir, s) })
	ways["fstatat"] = statAsStatx(func(s *unix.Stat_t) error { return unix.Fstatat(dir, ".", s, 0) })
	ways["/proc"] = statAsStatx(func(s *unix.Stat_t) error { return unix.Stat(fmt.Sprintf("/proc/self/fd/%d/.", dir), s) })
	for _, flags := range []int{unix.AT_STATX_FORCE_SYNC, unix.AT_SYMLINK_NOFOLLOW, unix.AT_NO_AUTOMOUNT} {
		ways[fmt.Sprint("statx with flags ", flags)] = func(s *unix.Statx_t) error {
			return unix.Statx(dir, ".", flags, unix.STATX_NLINK|unix.STATX_MTIME|unix.STATX_BTIME, s)
		}
	}
	ways["statx of no path"] = func(s *unix.Statx_t) error { return unix.Statx(dir, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, s) }
	if statxInRing(dir, new(unix.Statx_t)) == nil { // Some hosts turn io_uring off.
		ways["io_uring"] = func(s *unix.Statx_t) error { return statxInRing(dir, s) }
	}

	var walker sync.WaitGroup
	var stop atomic.Bool
	defer func() { stop.Store(true); walker.Wait() }()
	walker.Go(func() {
		for !stop.Load() {
			_ = unix.Stat(b.path("show/below/absent"), new(unix.Stat_t))
		}
	})
	for round := range 5 {
		for way, stat := range ways {
			a.mkdirs(fmt.Sprintf("show/%d %x", round, way))
			var got, want unix.Statx_t
			must(t, stat(&got))
			must(t, unix.Statx(unix.AT_FDCWD, a.path("show"), 0, unix.STATX_BASIC_STATS, &want))
			if got.Nlink != want.Nlink || got.Mtime != want.Mtime {
				t.Errorf("%s shows %d links at %v in place of %d at %v", way, got.Nlink, got.Mtime, want.Nlink, want.Mtime)
			}
		}
	}
}

// statAsStatx gives only the links and the time of the last modification.
func statAsStatx(stat func(*unix.Stat_t) error) func(*unix.Statx_t) error {
	return func(out *unix.Statx_t) error {
		var got unix.Stat_t
		err := stat(&got)
		out.Nlink, out.Mtime = uint32(got.Nlink), unix.StatxTimestamp{Sec: got.Mtim.Sec, Nsec: uint32(got.Mtim.Nsec)}
		return err
	}
}

// statxInRing asks about "." in a directory.
func statxInRing(dir int, out *unix.Statx_t) error {
	const ringStatx = 21
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(out)
	entry := ringEntry{opcode: ringStatx, fd: uint32(dir), offset: int64(uintptr(unsafe.Pointer(out))), count: unix.STATX_BASIC_STATS}
	await, err := enterRing(entry, asyncCall{buffer: []byte(".\x00")})
	if err != nil {
		return err
	}
	return errorOf(await())
}
