package mount_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestALockOnAFolderBindsOtherMounts(t *testing.T) {
	knownbug.Open(t, "U5", "<nil>, want resource temporarily unavailable")
	a, b := inNewFolder(t, startMount(t), startMount(t))
	lock := func(f folder) error { return unix.Flock(int(f.open(".", os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	must(t, lock(a))
	wantError(t, lock(b), unix.EWOULDBLOCK)
}

// The walk gets its answer either before the kernel has moved the folder's entry, or after. The first order detaches the
// mounts on every kernel, since d_invalidate does so for any name that is found to be gone. Some builds of Linux 7.3 survive the second.
func TestAWalkThroughAFoldersOldNameLeavesItsMounts(t *testing.T) {
	knownbug.Open(t, "U7", "scratch: no such file or directory")
	needRoot(t)
	renamer, walker := startMount(t), startMount(t, mount.RuleNoGates)
	t.Run("before the move", func(t *testing.T) {
		a, b := inNewFolder(t, renamer, walker)
		stageSubmount(a, b)
		finishWalk := b.heldUp(mount.AtLookup, "old", func() error { return unix.Unlink(b.path("old")) }) // with a lock that the move needs
		must(t, a.rename("old", "new"))
		wantError(t, finishWalk(), unix.ENOENT)
		b.wantContent("new/tmp/scratch", "local")
	})
	t.Run("after the move", func(t *testing.T) {
		a, b := inNewFolder(t, renamer, walker)
		must(t, walkAfterTheMove(t, a, b))
		b.wantContent("new/tmp/scratch", "local")
	})
}

// FUSE has no request for F_SETLEASE, so the kernel grants the lease by what it knows of its own mount.
func TestAKernelLeaseIsBrokenByAnotherMountsWrite(t *testing.T) {
	knownbug.Open(t, "U12", "the lease is 0, want 2")
	a, b := inNewFolder(t, startMount(t), startMount(t))
	a.write("texture", "old")
	fd := b.open("texture", os.O_RDONLY).Fd()
	if _, err := unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		t.Skip("this kernel refuses the lease, which is right:", err)
	}
	a.write("texture", "new")
	held, err := unix.FcntlInt(fd, unix.F_GETLEASE, 0)
	must(t, err)
	wantEqual(t, "the lease", held, unix.F_UNLCK)
}

// The request is the same as that of an open through /proc or a bind mount, which must succeed.
func TestAReplacedFilesHandleIsStaleForAnUnseenCaller(t *testing.T) {
	knownbug.Open(t, "N40", "<nil>, want stale file handle")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	wantError(t, openReplacedByHandle(a, b), unix.ESTALE)
}

func TestAJobBehindAStuckRenameCanBeKilled(t *testing.T) {
	knownbug.Open(t, "U8", "the killed job stayed is true")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates))
	a.mkdirs("x/first", "y", "p/second", "q")
	finish := b.heldUp(mount.AtChange, "first", func() error { return b.rename("x/first", "y/first") })
	job := exec.Command("mv", b.path("p/second"), b.path("q/second"))
	must(t, job.Start())
	eventually(t, "the job waits for the rename's lock", func() bool {
		waitsIn, _ := os.ReadFile(fmt.Sprint("/proc/", job.Process.Pid, "/wchan"))
		return bytes.Contains(waitsIn, []byte("renam")) // lock_rename, or __start_renaming
	})
	must(t, job.Process.Kill())
	gone := make(chan error, 1)
	go func() { gone <- job.Wait() }()
	time.Sleep(7 * time.Second)
	stays := len(gone) == 0
	must(t, finish())
	wantEqual(t, "whether the killed job stayed", stays, false)
}

// The kernel cannot move the folder that it has while a rename between folders runs, so the second job gets a copy.
func TestAFolderThatIsEnteredJustAfterItsMoveKeepsItsLock(t *testing.T) {
	knownbug.Open(t, "N18", "<nil>, want resource temporarily unavailable")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates))
	for round := range untilItShows / 10 { // a starved test opens the folder only after the rename
		a, b := a.below(fmt.Sprint(round)), b.below(fmt.Sprint(round))
		a.mkdirs("old/job", "new", "x/other", "y")
		must(t, unix.Flock(int(b.open("old/job", os.O_RDONLY).Fd()), unix.LOCK_EX))
		finish := b.heldUp(mount.AtChange, "other", func() error { return b.rename("x/other", "y/other") })
		must(t, a.rename("old/job", "new/job"))
		finished := make(chan error, 1)
		time.AfterFunc(5*time.Second, func() { finished <- finish() })
		err := unix.Flock(int(b.open("new/job", os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB)
		must(t, <-finished)
		wantError(t, err, unix.EWOULDBLOCK)
	}
}

// No request tells the mount of such a descriptor.
func TestTheNewOwnerOfAFolderIsNotRefusedByAMountThatHasMissedTheChown(t *testing.T) {
	knownbug.Open(t, "S13", "operation not permitted")
	needRoot(t)
	a, b := inNewFolder(t, startMount(t), startMount(t))
	for round := range untilItShows / 10 {
		name := fmt.Sprint(round)
		a.mkdirs(name)
		held := b.open(name, unix.O_PATH)
		b.freeze(t)
		thaw := time.AfterFunc(30*time.Second, func() { _ = b.process.Process.Signal(unix.SIGCONT) })
		must(t, chmodAsNewOwner(a, name, held))
		thaw.Stop()
		b.signal(t, unix.SIGCONT)
	}
}

func TestTheNewOwnerOfAFolderThatHasLongBeenIdleCanChmodItAtOnce(t *testing.T) {
	knownbug.Open(t, "S13", "operation not permitted")
	needRoot(t)
	a, b := twoMounts(t)
	for round := range 200 {
		name := fmt.Sprint(round)
		must(t, chmodAsNewOwner(a, name, holdAndLeaveIdle(a, b, name)))
	}
}

func chmodAsNewOwner(a folder, name string, held *os.File) error {
	must(a.t, os.Chown(a.path(name), present, present))
	return as(present, present, nil, func() error { return unix.Chmod(fmt.Sprint("/proc/self/fd/", held.Fd()), 0o700) })
}

// holdAndLeaveIdle has b hold a new folder, and then use more others than it keeps track of.
func holdAndLeaveIdle(a, b folder, name string) *os.File {
	a.mkdirs(name)
	held := b.open(name, unix.O_PATH)
	for i := range 200 {
		other := fmt.Sprint("other", i)
		a.mkdirs(other)
		b.stat(other)
	}
	return held
}

// The kernel sends the same INTERRUPT for a timer, whose call must go on waiting.
func TestAStuckJobThatTheMountCannotSeeCanBeKilled(t *testing.T) {
	knownbug.Open(t, "N19", "the killed job stayed is true")
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates))
	a.write("frame", "")
	job, started := exec.Command("rm", b.path("frame")), make(chan struct{})
	finish := b.heldUp(mount.AtChange, "frame", func() error {
		err := job.Start()
		close(started)
		return cmp.Or(err, job.Wait())
	})
	<-started
	must(t, job.Process.Kill())
	time.Sleep(7 * time.Second)
	stays := job.Process.Signal(unix.Signal(0)) == nil
	_ = finish() // the job has been killed
	wantEqual(t, "whether the killed job stayed", stays, false)
}

func TestARemovalThatLosesTwoRacesIsNeverStale(t *testing.T) {
	knownbug.Open(t, "N22", "rmdir gave stale file handle")
	a, b := inNewFolder(t, startMount(t, mount.RuleAwaitFollowers), startBoxed(t))
	removeWhileExchanged(t, a, b)
}

func TestAccessTellsASquashedRootTheTruthAboutAnOpenFolder(t *testing.T) {
	t.Parallel()
	wantNoAccessToAHeldFolder(t, os.O_RDONLY, 3)
}

// The kernel has the attributes, and asks nothing.
func TestAccessTellsASquashedRootTheTruthAboutAFolderThatIsOnlyHeld(t *testing.T) {
	knownbug.Open(t, "S15", "<nil>, want permission denied")
	wantNoAccessToAHeldFolder(t, unix.O_PATH, untilItShows/2)
}

func wantNoAccessToAHeldFolder(t *testing.T, flags, rounds int) {
	needRoot(t)
	first := startMount(t)
	a, _ := inNewFolder(t, first, first)
	a.mkdirs("shots")
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	inside := int(farm.open("shots", flags).Fd())
	for range rounds {
		coolDown()
		farm.stat("shots")
		wantError(t, unix.Faccessat(inside, ".", unix.W_OK, 0), unix.EACCES)
	}
}

func TestGetcwdFollowsAMoveWhileItsMountIsFrozen(t *testing.T) {
	knownbug.Open(t, "N25", "the path is")
	a, b := twoMounts(t)
	a.mkdirs("0")
	inside := b.open("0", os.O_RDONLY)
	defer b.signal(t, unix.SIGCONT)
	for round := range 20 {
		b.freeze(t)
		must(t, a.rename(fmt.Sprint(round), fmt.Sprint(round+1)))
		wantEqual(t, "the path", pathOf(t, inside), b.path(fmt.Sprint(round+1)))
		b.signal(t, unix.SIGCONT)
	}
}

func TestGetcwdFollowsTheMoveOfAFolderThatHasLongBeenIdle(t *testing.T) {
	knownbug.Open(t, "N25", "the path is")
	a, b := twoMounts(t)
	for round := range untilItShows {
		from, to := fmt.Sprint("old", round), fmt.Sprint("new", round)
		inside := holdAndLeaveIdle(a, b, from)
		must(t, a.rename(from, to))
		wantEqual(t, "the path", pathOf(t, inside), b.path(to))
	}
}

func TestACallerThatIsFrozenWithItsMountKeepsNoOldAttributesOfAFolderThatIsOnlyHeld(t *testing.T) {
	needKeptNames(t)
	t.Parallel()
	wantFreshFolderAfterAFreeze(t, unix.O_PATH)
}

func TestWithoutVouchingAFrozenCallerKeepsAFoldersOldAttributes(t *testing.T) {
	t.Parallel()
	wantEqual(t, "the mode", folderModeAfterAFreeze(t, unix.O_PATH, mount.RuleVouch), 0o755)
}

func TestACallerThatIsFrozenWithAUsersMountKeepsNoOldAttributesOfAFolderThatIsOnlyHeld(t *testing.T) {
	knownbug.OnRequest(t, "N26")
	wantFreshFolderAfterAFreeze(t, unix.O_PATH, mount.RuleHandles)
}

func TestACallerThatIsFrozenWithItsMountKeepsNoOldAttributesOfAnOpenFolder(t *testing.T) {
	t.Parallel()
	wantFreshFolderAfterAFreeze(t, os.O_RDONLY)
}

func wantFreshFolderAfterAFreeze(t *testing.T, flags int, omitted ...*rule.Rule) {
	wantEqual(t, "the mode", folderModeAfterAFreeze(t, flags, omitted...), 0o600)
}

func folderModeAfterAFreeze(t *testing.T, flags int, omitted ...*rule.Rule) uint32 {
	a, b := inNewFolder(t, startMount(t), startMount(t, append(omitted, mount.RuleNoGates, mount.RuleExpireAttr, mount.RuleDropAttr)...))
	a.mkdirs("frame")
	b.open("frame", flags)
	return frameModeAfterWaking(a, b, outsleepTheLease)
}

func TestACallerThatIsFrozenWithItsMountKeepsNoOldAttributes(t *testing.T) {
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates, mount.RuleExpireAttr, mount.RuleDropAttr)) // a frozen one drops nothing
	wantEqual(t, "the mode", modeAfterWaking(a, b, inodeKind{}, true, outsleepTheLease), 0o600)
}

// At each moment the rename would succeed.
func TestARenameJudgesBothItsNamesAtOneMoment(t *testing.T) {
	knownbug.Open(t, "N27", "is a directory")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates))
	a.write("source", "")
	a.mkdirs("folder")
	finish := b.heldUp(mount.AtLookup, "target", func() error { return b.rename("source", "target") })
	must(t, unix.Renameat2(unix.AT_FDCWD, a.path("folder"), unix.AT_FDCWD, a.path("source"), unix.RENAME_EXCHANGE))
	a.mkdirs("target")
	must(t, finish())
}

func TestAMkdirWithNoStackToReadThatAWalkOvertakesFindsTheFolder(t *testing.T) {
	knownbug.OnRequest(t, "N24")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates, mount.RuleStacks))
	overtakeMkdir(t, a, b, func() { b.stat("new/moved") })
}

func TestARenameWithNoStackToReadWaitsForNoMove(t *testing.T) {
	knownbug.OnRequest(t, "N28")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates, mount.RuleStacks))
	moveUnderARename(t, a, b)
}

func TestAMovingFolderWithNoStackToReadIsNeverStale(t *testing.T) {
	knownbug.OnRequest(t, "N28")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleStacks))
	keepAFolderMoving(t, a, b)
}

// After a pause of the whole machine, a job can run before both the mount and the kernel's next tick.
func TestANewFileShowsJustAfterAPauseOfTheMachine(t *testing.T) {
	knownbug.Open(t, "W101", "no such file or directory")
	needKeptNames(t)
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates, mount.RuleTicksGoOn))
	for try := range 10 { // The mount may have dropped the attributes just before.
		dir := fmt.Sprint(try)
		a.mkdirs(dir)
		lib := int(b.open(dir, unix.O_PATH).Fd())
		find := func() error { return unix.Faccessat(lib, "ready", unix.F_OK, 0) }
		b.untilKept("ready", func() { wantError(t, find(), unix.ENOENT) })
		b.freeze(t)
		a.write(dir+"/ready", "")
		found := make(chan error)
		go func() { found <- find() }()
		time.Sleep(200 * time.Millisecond)
		b.signal(t, unix.SIGCONT)
		must(t, <-found)
	}
}
