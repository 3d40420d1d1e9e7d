package mount_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// beginLate begins a call that a mount without RulePromptForAll is slow to answer.
func beginLate(threadName string, call func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- onOwnThread(func() error {
			return errors.Join(os.WriteFile("/proc/thread-self/comm", []byte(threadName), 0), call())
		})
	}()
	return result
}

// overtakenNames has a rename overtake the reply to one of b's look-ups, and a then move the new name away. It counts the
// rounds in which b still finds that name. The look-up is the one that makes a folder busy.
func overtakenNames(t *testing.T, a, b, renamer folder, create func(name string)) (stale int) {
	const rounds = 6
	for round := range rounds {
		a.mkdirs(fmt.Sprint(round))
		create(fmt.Sprint(round, "/first"))
	}
	coolDown()
	for round := range rounds {
		b.open(fmt.Sprint(round, "/first"), unix.O_PATH)
	}
	coolDown()
	time.Sleep(mount.HeldFor) // Until then those look-ups would count, and a name would last before the late one.
	for round := range rounds {
		in := func(f folder) int { return int(f.open(fmt.Sprint(round), unix.O_PATH).Fd()) }
		onA, onB, onRenamer := in(a), in(b), in(renamer)
		stat := func(name string) error { return unix.Fstatat(onB, name, new(unix.Stat_t), 0) }
		for range mount.WalksToBusy {
			must(t, stat("first"))
		}
		late := beginLate(mount.LateLookups, func() error { return stat("first") })
		time.Sleep(50 * time.Millisecond)
		must(t, unix.Renameat(onRenamer, "first", onRenamer, "second"))
		if renamer.mounted != b.mounted {
			must(t, stat("second"))
		}
		if err := <-late; !errors.Is(err, unix.ENOENT) {
			must(t, err)
		}
		must(t, unix.Renameat(onA, "second", onA, "third"))
		if err := stat("second"); err == nil {
			stale++
		} else {
			wantError(t, err, unix.ENOENT)
		}
	}
	return stale
}

func TestALateTimeoutDoesNotFollowARename(t *testing.T) {
	forEachOvertaking(t, wantNoStaleName, nil)
}

// A mount that follows the last rename drops the old name anyway, which could hide a stale one.
var unawaited = []*rule.Rule{mount.RuleAwaitFollowers}

func TestALateTimeoutDoesNotFollowARenameThatAwaitsNobody(t *testing.T) {
	forEachOvertaking(t, wantNoStaleName, unawaited)
}

func wantNoStaleName(t *testing.T, stale int) { wantEqual(t, "the stale names", stale, 0) }

func TestWithoutAwaitingItsStartATimeoutFollowsARename(t *testing.T) {
	judge := func(t *testing.T, stale int) { wantEqual(t, "whether a name was stale", stale > 0, true) }
	forEachOvertaking(t, judge, unawaited, mount.RuleAwaitName, mount.RuleUntimedFiles)
}

func forEachOvertaking(t *testing.T, judge func(t *testing.T, stale int), omittedThere []*rule.Rule, omitted ...*rule.Rule) {
	busyAndLasting(t, func(t *testing.T, mode ...*rule.Rule) { overtake(t, judge, omittedThere, slices.Concat(mode, omitted)) })
}

func overtake(t *testing.T, judge func(t *testing.T, stale int), omittedThere, omitted []*rule.Rule) {
	t.Parallel()
	omitted = slices.Clip(append(omitted, mount.RulePromptForAll, mount.RuleShortFolderTimeout))
	mounts := func(t *testing.T) (a, b folder) {
		t.Parallel()
		return inNewFolder(t, startMount(t, omittedThere...), startMount(t, omitted...))
	}
	t.Run("of a file here", func(t *testing.T) {
		a, b := mounts(t)
		judge(t, overtakenNames(t, a, b, b, func(name string) { a.write(name, "") }))
	})
	t.Run("of a folder here", func(t *testing.T) {
		a, b := mounts(t)
		judge(t, overtakenNames(t, a, b, b, func(name string) { a.mkdirs(name) }))
	})
	t.Run("of a folder elsewhere", func(t *testing.T) {
		a, b := twoMounts(t, append(omitted, mount.RuleFollow)...) // the follower would mostly hide a stale name
		judge(t, overtakenNames(t, a, b, a, func(name string) { a.mkdirs(name) }))
	})
}

// b's kernel moves the folder that it has looked up, and the cluster the one that has replaced it since.
func TestAFolderThatIsRenamedInPlaceOfAnotherIsNeverStale(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptForAll)
	a.mkdirs("from", "to", "x/other", "y")
	b.mkdirs("from/replaced", "from/replacing", "to/recent") // b caches no name beside its own changes
	b.open("from/replacing", unix.O_PATH)
	renamed := beginLate(mount.LateRenames, func() error { return unix.Rename(b.path("from/replaced"), b.path("to/moved")) })
	time.Sleep(150 * time.Millisecond)
	must(t, unix.Rename(a.path("from/replacing"), a.path("from/replaced")))
	_ = unix.Stat(b.path("from/replaced"), new(unix.Stat_t)) // it waits for the rename's lock
	must(t, <-renamed)

	renamed = beginLate(mount.LateRenames, func() error { return unix.Rename(b.path("x/other"), b.path("y/other")) })
	time.Sleep(150 * time.Millisecond)
	wantEqual(t, "the inode", b.stat("to/moved").Ino, a.stat("to/moved").Ino)
	must(t, <-renamed)
}

// a makes b's rename between b's two look-ups, and undoes it while b checks whether the first name still stands.
func TestARenameIsNotLostToAMoveThereAndBack(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptForAll)
	for kind, create := range map[string]func(name string){
		"folder": func(name string) { b.mkdirs(name) },
		"linked": func(name string) { b.write(name, ""); must(t, os.Link(b.path(name), b.path("link"))) },
	} {
		a.mkdirs(kind)
		onA, onB := int(a.open(kind, unix.O_PATH).Fd()), int(b.open(kind, unix.O_PATH).Fd())
		moves := func(err error) int {
			if errors.Is(err, unix.ENOENT) {
				return 0
			}
			must(t, err)
			return 1
		}
		create(kind + "/here")
		late := beginLate(mount.LateLookups, func() error { return unix.Renameat(onB, "here", onB, "there") })
		time.Sleep(200 * time.Millisecond)
		ahead := moves(unix.Renameat(onA, "here", onA, "there"))
		time.Sleep(400 * time.Millisecond)
		ahead -= moves(unix.Renameat(onA, "there", onA, "here"))
		ahead += moves(<-late)
		wantEqual(t, "where the "+kind+" name is", a.names(kind)[0], []string{"here", "there"}[ahead])
	}
}

// The caller wakes after its timeout should have ended, and starts it then.
func TestACallerThatWakesLateKeepsNoOldAttributes(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		a, b := twoMounts(t, kind.without(mount.RuleNoGates)...)
		wantEqual(t, "the mode", modeAfterWaking(a, b, kind, false, outsleepTheTimeout), 0o600)
	})
}

// As if the kernel had just let the file go. The change can wait only for as long as b's lease lasts, which may be too short.
func TestAChangeWaitsForALateCallerThatBringsItsFile(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		a, b := twoMounts(t, kind.without(mount.RuleNoGates, mount.RuleUntimedFirst)...)
		for try := range 10 {
			a, b := a.below(fmt.Sprint(try)), b.below(fmt.Sprint(try))
			if a.mkdirs("."); modeAfterWaking(a, b, kind, false, outsleepTheTimeout) == 0o600 {
				return
			}
		}
		t.Fatal("the caller always kept the old mode")
	})
}

func outsleepTheTimeout(<-chan struct{}) { time.Sleep(1300 * time.Millisecond) }

func TestACallerThatOutsleepsTheLeaseKeepsNoOldAttributes(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		t.Parallel()
		for name, known := range map[string]bool{"of a new file": false, "of a known file": true} {
			t.Run(name, func(t *testing.T) {
				a, b := twoMounts(t, kind.without(mount.RuleNoGates, mount.RuleDropAttr)...) // as if it were cut off
				wantEqual(t, "the mode", modeAfterWaking(a, b, kind, known, outsleepTheLease), 0o600)
			})
		}
	})
}

func outsleepTheLease(changed <-chan struct{}) {
	<-changed
	time.Sleep(2 * clock.LeaseTerm)
}

// modeAfterWaking has a change a file's mode, while the reply to b's look-up is yet to be acted on.
func modeAfterWaking(a, b folder, kind inodeKind, known bool, sleep func(changed <-chan struct{})) uint32 {
	if kind.make(a, "frame"); known {
		b.open("frame", unix.O_PATH)
	}
	return frameModeAfterWaking(a, b, sleep)
}

// frameModeAfterWaking is modeAfterWaking for an inode that has been made.
func frameModeAfterWaking(a, b folder, sleep func(changed <-chan struct{})) uint32 {
	coolDown()
	var held int
	wake := b.heldUp(mount.AtReply, "frame", func() (err error) {
		held, err = unix.Open(b.path("frame"), unix.O_PATH|unix.O_CLOEXEC, 0)
		return err
	})
	var refusal error
	changed := make(chan struct{})
	go func() { refusal = os.Chmod(a.path("frame"), 0o600); close(changed) }()
	sleep(changed)
	must(a.t, wake())
	<-changed
	var stat unix.Stat_t
	must(a.t, errors.Join(refusal, unix.Fstat(held, &stat), unix.Close(held)))
	return stat.Mode & 0o777
}
