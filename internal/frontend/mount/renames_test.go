package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func (f folder) rename(from, to string) error { return unix.Rename(f.path(from), f.path(to)) }

// tasks are the things that two workers may race to rename. Each is made as queue/task, and goes to done/claimed.
var tasks = map[string]func(a, b folder){
	"a file": func(a, _ folder) { a.write("queue/task", "") },
	"a file over a file": func(a, b folder) {
		a.write("queue/task", "")
		b.write("done/claimed", "")
	},
	"a linked file": func(a, _ folder) {
		a.write("queue/task", "")
		must(a.t, os.Link(a.path("queue/task"), a.path("link")))
	},
	"a folder":        func(a, _ folder) { a.mkdirs("queue/task") },
	"a FIFO":          func(a, _ folder) { must(a.t, unix.Mkfifo(a.path("queue/task"), 0o644)) },
	"a symbolic link": func(a, _ folder) { must(a.t, os.Symlink("nowhere", a.path("queue/task"))) },
}

func (f folder) below(name string) folder {
	f.root = f.path(name)
	return f
}

// loseEachTask has a make b's rename between b's two look-ups.
func loseEachTask(t *testing.T, a, b folder, meanwhile func()) {
	for kind, create := range tasks {
		a, b := a.below(kind), b.below(kind)
		a.mkdirs("queue", "done")
		create(a, b)
		b.stat("queue/task")
		finish := b.heldUp(mount.AtLookup, "claimed", func() error { return b.rename("queue/task", "done/claimed") })
		meanwhile()
		must(t, a.rename("queue/task", "done/claimed"))
		if err := finish(); !errors.Is(err, unix.ENOENT) {
			t.Errorf("the second rename of %s gave %v", kind, err)
		}
		wantEqual(t, "the inode", b.stat("done/claimed").Ino, a.stat("done/claimed").Ino)
	}
}

func TestOnlyOneWorkerClaimsATask(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) { loseEachTask(t, a, b, func() {}) }, mount.RuleNoGates)
}

func TestOnlyOneWorkerClaimsATaskAcrossACrash(t *testing.T) {
	a, b := withKeeper(t, mount.RuleNoGates)
	loseEachTask(t, a, b, b.crash)
}

// The thread has seen the file under a third name, so both look-ups of its rename get a stand-in.
func TestOnlyOneWorkerClaimsATaskThatHasJustMoved(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		a.write("draft", "")
		dir := int(b.open(".", unix.O_PATH).Fd())
		finish := b.heldUp(mount.AtLookup, "claimed", func() error {
			return errors.Join(unix.Fstatat(dir, "draft", new(unix.Stat_t), 0), a.rename("draft", "task"), unix.Renameat(dir, "task", dir, "claimed"))
		})
		must(t, a.rename("task", "claimed"))
		wantError(t, finish(), unix.ENOENT)
	}, mount.RuleNoGates)
}

// New folders go to any shard, so most of these renames span two or three.
func TestRacingRenamesOfALinkedFileHaveOneWinner(t *testing.T) {
	a, b := twoMounts(t)
	for round := range 40 {
		a, b := a.below(fmt.Sprint(round)), b.below(fmt.Sprint(round))
		a.mkdirs("queue", "done")
		tasks["a linked file"](a, b)
		var winners atomic.Int32
		var workers sync.WaitGroup
		b.stat("queue/task")
		for _, f := range []folder{a, b} {
			workers.Go(func() {
				if err := f.rename("queue/task", "done/claimed"); err == nil {
					winners.Add(1)
				} else if !errors.Is(err, unix.ENOENT) {
					t.Error(err)
				}
			})
		}
		workers.Wait()
		wantEqual(t, "the winners", winners.Load(), 1)
	}
}

// mountBelow puts a tmpfs with one file in it on a folder, which may move.
func (f folder) mountBelow(name string) {
	needRoot(f.t)
	dir := f.open(name+"/..", unix.O_PATH)
	must(f.t, unix.Mount("none", f.path(name), "tmpfs", 0, "size=1m"))
	f.t.Cleanup(func() {
		_ = unix.Unmount(fmt.Sprint("/proc/self/fd/", dir.Fd(), "/", filepath.Base(name)), unix.MNT_DETACH)
	})
	f.write(name+"/scratch", "local")
}

func TestAMountsOwnRenameOfAFolderDisturbsNothingInIt(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, _, b folder) {
		needRoot(t)
		b.mkdirs("shot/tmp", "done")
		b.mountBelow("shot/tmp")
		inside := b.open("shot", os.O_RDONLY)
		must(t, unix.Flock(int(inside.Fd()), unix.LOCK_EX))
		coolDown()
		for _, move := range [][2]string{{"shot", "shot_v2"}, {"shot_v2", "done/shot"}} {
			must(t, onOwnThread(func() error {
				for range 50 { // it is busy, and this thread knows the old name
					b.stat(move[0])
				}
				return errors.Join(b.rename(move[0], move[1]), unix.Stat(b.path(move[1]), new(unix.Stat_t)))
			}))
			b.stat(move[1])
			wantEqual(t, "the path", pathOf(t, inside), b.path(move[1]))
			wantError(t, unix.Flock(int(b.open(move[1], os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
			b.wantContent(move[1]+"/tmp/scratch", "local")
		}
	})
}

func TestAMountsOwnRenameOfAFileLeavesTheNewNameUsable(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, _, b folder) {
		ways := []func(from, to string) error{
			b.rename,
			func(from, to string) error { return onOwnThread(func() error { return b.rename(from, to) }) },
			func(from, to string) error {
				return errors.Join(os.Link(b.path(from), b.path(to)), unix.Unlink(b.path(from)))
			},
		}
		for i := range ways {
			b.mkdirs(fmt.Sprint(i))
			b.write(fmt.Sprint(i, "/draft"), "pixels")
		}
		coolDown()
		for i, publish := range ways {
			dir := int(b.open(fmt.Sprint(i), unix.O_PATH).Fd())
			var held int
			must(t, onOwnThread(func() (err error) {
				if err = errors.Join(unix.Fstatat(dir, "draft", new(unix.Stat_t), 0), publish(fmt.Sprint(i, "/draft"), fmt.Sprint(i, "/frame"))); err == nil {
					held, err = unix.Openat(dir, "frame", unix.O_PATH|unix.O_CLOEXEC, 0)
				}
				return err
			}))
			byDescriptor := fmt.Sprint("/proc/self/fd/", held)
			data, err := os.ReadFile(byDescriptor)
			must(t, errors.Join(err, os.Chmod(byDescriptor, 0o600), unix.Close(held)))
			wantEqual(t, "the file", string(data), "pixels")
		}
	})
}

// The kernel takes the folder that it has looked up for dead, whichever the cluster has removed.
func TestAFolderThatIsExchangedBeforeItsRemovalStaysAlive(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		for first, remove := range map[string]func(b folder) error{
			"out":    func(b folder) error { return unix.Rmdir(b.path("out")) },
			"second": func(b folder) error { return b.rename("second", "out") },
		} {
			a, b := a.below(first), b.below(first)
			a.mkdirs("out", "done", "second")
			a.write("out/frame", "pixels")
			b.open("out/frame", os.O_RDONLY)
			finish := b.heldUp(mount.AtChange, first, func() error { return remove(b) })
			must(t, unix.Renameat2(unix.AT_FDCWD, a.path("done"), unix.AT_FDCWD, a.path("out"), unix.RENAME_EXCHANGE))
			must(t, finish())
			b.write("done/next", "")
			wantEqual(t, "the names", fmt.Sprint(b.names("done")), "[frame next]")
		}
	}, mount.RuleNoGates)
}

func TestARenameJustAfterACrashLeavesNoStaleName(t *testing.T) {
	a, b := withKeeper(t)
	for round := range 2 {
		a, b := a.below(fmt.Sprint(round)), b.below(fmt.Sprint(round))
		publish := func(data string) {
			a.write("next", data)
			must(t, a.rename("next", "latest"))
		}
		b.mkdirs(".")
		b.write("mine", "ours")
		publish("first")
		b.wantContent("latest", "first")
		for range 10 { // that name then gets no lease
			publish("theirs")
			time.Sleep(250 * time.Millisecond)
		}
		b.stat("mine")
		b.crash()
		must(t, b.rename("mine", "latest"))
		publish("newest")
		b.wantContent("latest", "newest")
	}
}

// The kernel repeats a call once after ESTALE, so a mount that sends a plain rename back has no second chance, and one
// that waits for its own kernel does so under a lock that all renames between folders need.
func TestARenameOfAFileNeedsOneRequest(t *testing.T) {
	a, b := withKeeper(t, mount.RuleNoGates)
	a.mkdirs("wip", "done")
	a.write("wip/first", "pixels")
	a.write("wip/second", "pixels")
	coolDown()
	for _, name := range []string{"first", "second"} {
		b.stat("wip/" + name)
		b.wantAbsent("done/" + name)
		finish := b.heldUp(mount.AtChange, name, func() error { return b.rename("wip/"+name, "done/"+name) })
		if name == "second" {
			b.crash()
		}
		must(t, finish())
		b.wantContent("done/"+name, "pixels")
		wantEqual(t, "the requests", b.changesOf(name), 1)
	}
}

func TestARenameIntoTheMountsOwnFolderIsRefused(t *testing.T) {
	a, b := twoMounts(t)
	a.write("file", "long enough")
	held := b.open("file", os.O_RDONLY)
	must(t, errors.Join(os.Truncate(a.path("file"), 1), unix.Fstat(int(held.Fd()), new(unix.Stat_t)))) // b now looks its folder up
	wantError(t, unix.Rename(b.path("file"), b.dir+"/"+strings.Repeat("-", 256)+"/file"), unix.ENAMETOOLONG)
	b.wantContent("file", "l")
}

// The kernel takes a link off its own count when an unlink or a rename returns, even if a reply has already done so.
func TestALinkFindsAFileThatHasJustLostAnotherName(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		a.write("log", "")
		held, log := b.open("log", os.O_RDONLY), a.open("log", os.O_WRONLY|os.O_APPEND)
		stat := func(uint64) error { return unix.Fstat(int(held.Fd()), new(unix.Stat_t)) }
		must(t, race(t, func(version uint64) error {
			if err := os.Link(b.path("log"), b.path("alias")); err != nil || version%2 == 0 {
				return errors.Join(err, unix.Unlink(b.path("alias")))
			}
			return errors.Join(b.create("other", 0), b.rename("other", "alias"), unix.Unlink(b.path("alias")))
		}, stat, stat, func(uint64) error {
			_, err := log.WriteString("line")
			return err
		}))
	})
}

func TestCallersThatCannotBeSeenGetNoErrorsFromEachOther(t *testing.T) {
	knownbug.OnRequest(t, "N7")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	a.mkdirs("0", "1", "2")
	use := func(f folder) func(uint64) error {
		return func(uint64) error {
			name := func() string { return fmt.Sprint(rand.N(3), "/", rand.N(3)) }
			var err error
			switch rand.N(4) {
			case 0:
				err = f.create(name(), 0)
			case 1:
				err = unix.Link(f.path(name()), f.path(name()))
			case 2:
				err = unix.Unlink(f.path(name()))
			default:
				_, err = os.ReadFile(f.path(name()))
			}
			if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EEXIST) {
				return nil
			}
			return err
		}
	}
	must(t, race(t, use(a), use(a), use(a), use(b), use(b), use(b), use(b)))
}

// The kernel reports the end of a file only if its own count of links is 0 as it lets go of the name.
func TestAWatchHearsOfEachRemoval(t *testing.T) {
	a, _ := twoMounts(t)
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	must(t, err)
	defer func() { must(t, unix.Close(events)) }()
	for round := range 300 {
		a.write("marker", "")
		_, err := unix.InotifyAddWatch(events, a.path("marker"), unix.IN_DELETE_SELF)
		must(t, err)
		if round%2 == 0 {
			must(t, unix.Unlink(a.path("marker")))
		} else {
			must(t, errors.Join(a.create("next", 0), a.rename("next", "marker"), unix.Unlink(a.path("marker"))))
		}
		eventually(t, "the watch has ended", func() bool {
			queued, err := unix.IoctlGetInt(events, unix.TIOCINQ)
			return err == nil && queued == (round+1)*2*unix.SizeofInotifyEvent
		})
	}
}

// The kernel repeats a call only once, and this one can lose the race again.
func TestRemovingAFolderThatKeepsBeingExchangedIsNeverStale(t *testing.T) {
	a, b := twoMounts(t)
	removeWhileExchanged(t, a, b)
}

func removeWhileExchanged(t *testing.T, a, b folder) {
	a.mkdirs("out/frame", "done/frame")
	held := b.open("out", os.O_RDONLY)
	must(t, race(t, func(uint64) error {
		return unix.Renameat2(unix.AT_FDCWD, a.path("done"), unix.AT_FDCWD, a.path("out"), unix.RENAME_EXCHANGE)
	}, func(uint64) error {
		if err := unix.Rmdir(b.path("out")); !errors.Is(err, unix.ENOTEMPTY) {
			return fmt.Errorf("rmdir gave %w", err)
		}
		return nil
	}))
	must(t, unix.Mkdirat(int(held.Fd()), "next", 0o755))
}

// Go's runtime handles SIGURG, as a job does its timer.
func TestAHarmlessSignalFailsNoCallThatTheMountCannotSee(t *testing.T) {
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates))
	a.write("draft", "")
	caller := make(chan int, 1)
	finish := b.heldUp(mount.AtChange, "draft", func() error {
		caller <- unix.Gettid()
		return b.rename("draft", "frame")
	})
	must(t, unix.Tgkill(os.Getpid(), <-caller, unix.SIGURG))
	time.Sleep(25 * time.Second)
	must(t, finish())
	a.stat("frame")
}
