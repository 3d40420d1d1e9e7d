package mount_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// wantCutOnceBothReturn repeats a race until the truncation did not have to wait longer than a mount lets it.
func wantCutOnceBothReturn(t *testing.T, race func() (size int64, waited time.Duration)) {
	t.Helper()
	eventually(t, "a race is over in time", func() bool {
		size, waited := race()
		if waited < mount.OvertakenLimit {
			wantEqual(t, "the kernel's size", size, 5)
		}
		return waited < mount.OvertakenLimit
	})
}

// A third mount is slow to confirm the growth, so the grower hears of the truncation before it has its own answer.
func TestATruncationWaitsForAnUnansweredChangeThatItOvertakes(t *testing.T) {
	t.Parallel()
	const length = 100_000
	for name, grow := range map[string]func(to, from *os.File) error{
		"write":     func(to, _ *os.File) error { return errorOf(to.WriteAt(make([]byte, length), 0)) },
		"fallocate": func(to, _ *os.File) error { return unix.Fallocate(int(to.Fd()), 0, 0, length) },
		"copy": func(to, from *os.File) error {
			return errorOf(unix.CopyFileRange(int(from.Fd()), new(int64), int(to.Fd()), new(int64), length, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t)
			if name == "copy" && allowsStores(t) {
				t.Skip("the kernel copies by itself where mappings can be written")
			}
			slow := folder{mounted: startMount(t, mount.RulePromptHearing), t: t}
			slow.root = filepath.Join(slow.dir, filepath.Base(a.root))
			a.write("from", randomText(1, length))
			a.write("frame", "")
			f, from, rival := b.open("frame", os.O_RDWR), b.open("from", os.O_RDONLY), a.open("frame", os.O_WRONLY)
			slow.open("frame", os.O_RDONLY)
			wantCutOnceBothReturn(t, func() (int64, time.Duration) {
				must(t, rival.Truncate(0))
				var grower errgroup.Group
				grower.Go(func() error { return grow(f, from) })
				eventually(t, "the file has grown", func() bool { return kernelsSize(t, rival) == length })
				began := time.Now()
				must(t, rival.Truncate(5))
				must(t, grower.Wait())
				return kernelsSize(t, f), time.Since(began)
			})
		})
	}
}

// The gate stands for a writer that is starved between the requests of a call whose pieces are all made.
func TestATruncationWaitsForASlowCallerThatItOvertakes(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	f, parts := b.open("frame", os.O_RDWR|os.O_CREATE), slices.Repeat([][]byte{{'w'}}, 300) // The kernel splits them after 256.
	rival := a.open("frame", os.O_WRONLY)
	wantCutOnceBothReturn(t, func() (int64, time.Duration) {
		must(t, f.Truncate(0))
		finish := b.heldUp(mount.AtWrite, "256", func() error { return errorOf(unix.Pwritev(int(f.Fd()), parts, 0)) })
		wantEqual(t, "the size between the requests", a.stat("frame").Size, int64(len(parts)))
		var truncater errgroup.Group
		began := time.Now()
		truncater.Go(func() error { return rival.Truncate(5) })
		time.Sleep(mount.OvertakenLimit * 3 / 4)
		must(t, finish())
		must(t, truncater.Wait())
		return kernelsSize(t, f), time.Since(began)
	})
}

func TestATruncationWaitsForAMountThatIsSlowToLowerItsKernelsSize(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptPushes)
	f, rival := b.open("frame", os.O_RDWR|os.O_CREATE), a.open("frame", os.O_WRONLY)
	wantCutOnceBothReturn(t, func() (int64, time.Duration) {
		must(t, rival.Truncate(100_000))
		began := time.Now()
		must(t, rival.Truncate(5))
		return kernelsSize(t, f), time.Since(began)
	})
}
