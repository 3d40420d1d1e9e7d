package mount_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func (f folder) mkdirs(names ...string) {
	f.t.Helper()
	for _, name := range names {
		must(f.t, os.MkdirAll(f.path(name), 0o755))
	}
}

func TestRacingRenamesHaveOneWinner(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("queue", "taken")
	for round := range 120 {
		from := fmt.Sprint("queue/", round)
		to := []string{"taken/", "queue/taken-"}[round/2%2] + fmt.Sprint(round)
		if round%2 == 0 {
			a.write(from, "")
		} else {
			a.mkdirs(from)
		}
		var winners atomic.Int32
		var workers sync.WaitGroup
		for i, f := range []folder{a, b} {
			workers.Go(func() {
				time.Sleep(time.Duration(i*(round%30)) * 100 * time.Microsecond)
				if err := unix.Rename(f.path(from), f.path(to)); err == nil {
					winners.Add(1)
				} else if !errors.Is(err, unix.ENOENT) {
					t.Error(err)
				}
			})
		}
		workers.Wait()
		wantEqual(t, "the winners of "+to, winners.Load(), 1)
	}
}

func TestRenamingOneLinkOverAnotherDoesNothing(t *testing.T) {
	a, b := twoMounts(t)
	a.write("x", "data")
	must(t, os.Link(a.path("x"), a.path("y")))
	for _, f := range []folder{a, b} {
		must(t, unix.Rename(f.path("x"), f.path("y")))
		f.wantContent("x", "data")
		wantEqual(t, "the links", f.stat("y").Nlink, 2)
	}
}

func TestStatSeesGrowthDuringALocalResize(t *testing.T) {
	a, b := twoMounts(t)
	here, there := a.open("file", os.O_RDWR|os.O_CREATE), b.open("file", os.O_RDWR)
	resizes := []func() error{
		func() error { return here.Truncate(3) },
		func() error { return os.Truncate(a.path("file"), 3) },
		func() error { return unix.Fallocate(int(here.Fd()), 0, 0, 3) },
	}
	for round := range 90 {
		must(t, here.Truncate(1))
		must(t, there.Truncate(2))
		resized := make(chan error)
		go func() { resized <- resizes[round%len(resizes)]() }()
		var smallest int64 = 3
		for waiting := true; waiting; {
			var stat unix.Stat_t
			must(t, unix.Fstat(int(here.Fd()), &stat))
			smallest = min(smallest, stat.Size)
			select {
			case err := <-resized:
				must(t, err)
				waiting = false
			default:
			}
		}
		wantEqual(t, "whether stat showed the size from before the other mount's change", smallest == 1, false)
	}
}

// One mount moves a folder to and fro. The other uses it meanwhile, and keeps its kernel's rename lock busy.
func TestAMovingFolderIsNeverStale(t *testing.T) {
	a, b := twoMounts(t)
	needStacks(t) // without them this is the test of a known bug
	keepAFolderMoving(t, a, b)
}

func keepAFolderMoving(t *testing.T, a, b folder) {
	a.mkdirs("0/moving/inner", "1", "2", "x/other", "y")
	b.open("0/moving/inner", os.O_RDONLY) // so that the kernel cannot forget the folder
	allowAbsent := func(err error) error {
		if errors.Is(err, unix.ENOENT) {
			return nil
		}
		return err
	}
	each := func(use func(here, next string) error) func(uint64) error {
		return func(uint64) (err error) {
			for i := range 3 {
				err = errors.Join(err, allowAbsent(use(fmt.Sprint(i, "/moving"), fmt.Sprint((i+1)%3, "/moving"))))
			}
			return err
		}
	}
	move := func(f folder) func(uint64) error {
		return each(func(here, next string) error { return unix.Rename(f.path(here), f.path(next)) })
	}
	stat := each(func(here, _ string) error { return unix.Stat(b.path(here+"/inner"), new(unix.Stat_t)) })
	must(t, race(t, move(a), move(b), stat, stat, func(uint64) error {
		return errors.Join(unix.Rename(b.path("x/other"), b.path("y/other")), unix.Rename(b.path("y/other"), b.path("x/other")))
	}))
}

// The kernel does not repeat the look-up of a name that it is about to create.
func TestCreatingWhereAFolderHasMovedIsNeverStale(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("0/moving", "1", "x/other", "y")
	b.open("0/moving", os.O_RDONLY)
	must(t, race(t, func(version uint64) error {
		from, to := fmt.Sprint((version-1)%2, "/moving"), fmt.Sprint(version%2, "/moving")
		if err := errors.Join(unix.Stat(b.path(from), new(unix.Stat_t)), unix.Rename(a.path(from), a.path(to))); err != nil {
			return err
		}
		return onOwnThread(func() error {
			if err := unix.Mkdir(b.path(to), 0o755); !errors.Is(err, unix.EEXIST) {
				return fmt.Errorf("mkdir gave %w", err)
			}
			return nil
		})
	}, func(uint64) error {
		return errors.Join(unix.Rename(b.path("x/other"), b.path("y/other")), unix.Rename(b.path("y/other"), b.path("x/other")))
	}))
}

// onOwnThread makes a call on a thread that then ends, so that the mount soon meets only threads that it knows nothing of.
func onOwnThread(call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- call()
	}()
	return <-result
}

func TestAFolderKeepsItsPathWhenItIsFoundAgain(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("staging/v7/inner", "pub")
	inside := b.open("staging/v7/inner", os.O_RDONLY)
	for _, move := range [][2]string{{"staging/v7", "pub/v7"}, {"pub/v7", "pub/v8"}, {"pub/v8", "staging/v9"}} {
		must(t, unix.Rename(a.path(move[0]), a.path(move[1])))
		b.stat(move[1])
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", inside.Fd()))
		must(t, err)
		wantEqual(t, "the path", path, b.path(move[1]+"/inner"))
	}
}

func TestAFolderCanSwapPlacesWithItsParent(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("outer/inner")
	inner := b.open("outer/inner", os.O_RDONLY)
	must(t, errors.Join(unix.Rename(a.path("outer/inner"), a.path("inner")), unix.Rename(a.path("outer"), a.path("inner/outer"))))
	must(t, unix.Fstatat(int(inner.Fd()), "outer", new(unix.Stat_t), 0))
}
