package mount_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// findsOldName has a rename a busy folder while a caller on b has yet to start a timeout for its name. The caller starts it
// after a while, or only once the rename has given up on b's lease. It reports whether b then finds the old name.
func findsOldName(t *testing.T, outlastsLease bool, mode []*rule.Rule, omitted ...*rule.Rule) bool {
	a, b := twoMounts(t, append(slices.Concat(mode, omitted), mount.RuleNoGates, mount.RuleShortFolderTimeout, mount.RuleFollow)...)
	for try := range 10 { // a slow machine may let the timeout run out
		old := fmt.Sprint("old", try)
		a.mkdirs(old)
		dir := int(b.open(".", unix.O_PATH).Fd())
		b.open(old, unix.O_PATH) // so that the late look-up takes no lock
		find := func() error { return unix.Fstatat(dir, old, new(unix.Stat_t), 0) }
		var stop atomic.Bool
		wake := b.heldUp(mount.AtTimedReply, old, func() (err error) {
			for err == nil && !stop.Load() {
				err = find()
			}
			return nil
		})
		stop.Store(true)
		renamed := make(chan error, 1)
		go func() { renamed <- a.rename(old, fmt.Sprint("new", try)) }()
		if outlastsLease {
			eventually(t, "the rename is over", func() bool { return len(renamed) > 0 })
		} else {
			time.Sleep(200 * time.Millisecond)
		}
		woken := make(chan error)
		go func() { woken <- wake() }()
		must(t, <-renamed)
		time.Sleep(50 * time.Millisecond)
		err := find()
		if must(t, <-woken); err == nil {
			return true
		}
		if wantError(t, err, unix.ENOENT); omitted == nil {
			break
		}
	}
	return false
}

// busyAndLasting runs a test on a mount that gives busy folders' names a timeout, and on one that makes them last.
func busyAndLasting(t *testing.T, test func(t *testing.T, mode ...*rule.Rule)) {
	t.Parallel()
	t.Run("busy", func(t *testing.T) { test(t, mount.RuleKeepNames) })
	t.Run("lasting", func(t *testing.T) { test(t) })
}

func wantOldName(t *testing.T, outlastsLease bool, omitted ...*rule.Rule) {
	busyAndLasting(t, func(t *testing.T, mode ...*rule.Rule) {
		wantEqual(t, "whether the old name was found", findsOldName(t, outlastsLease, mode, omitted...), omitted != nil)
	})
}

func TestARenameWaitsOutABusyFoldersName(t *testing.T) { wantOldName(t, false) }

// This also shows that a busy folder's name is cached, which no other test would notice.
func TestWithoutWaitingABusyFoldersNameIsStale(t *testing.T) {
	wantOldName(t, false, mount.RuleAwaitName)
}

func TestACallerThatOutsleepsTheLeaseRevivesNoName(t *testing.T) { wantOldName(t, true) }

func TestWithoutAwaitingLapsedNamesALateCallerRevivesOne(t *testing.T) {
	wantEqual(t, "whether the old name was found", findsOldName(t, true, []*rule.Rule{mount.RuleKeepNames}, mount.RuleAwaitLapsedName), true)
}

// b's rename takes its first name from the kernel's cache, and so leaves no trail.
func TestOnlyOneWorkerClaimsABusyFolder(t *testing.T) { busyAndLasting(t, claimBusyFolder) }

func claimBusyFolder(t *testing.T, mode ...*rule.Rule) {
	a, b := twoMounts(t, append(mode, mount.RuleNoGates, mount.RuleShortFolderTimeout)...)
	a.mkdirs("task")
	for range 50 {
		b.stat("task")
	}
	finish := b.heldUp(mount.AtLookup, "claimed", func() error { return b.rename("task", "claimed") })
	must(t, a.rename("task", "claimed"))
	wantError(t, finish(), unix.ENOENT)
}

// The kernel cannot move a folder while a rename between folders runs. This one outlasts two rounds of tries.
func TestDotDotWaitsForAMoveThatIsHeldUp(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	a.mkdirs("old/job", "new", "x/other", "y")
	inside := b.open("old/job", os.O_RDONLY)
	finish := b.heldUp(mount.AtChange, "other", func() error { return b.rename("x/other", "y/other") })
	must(t, a.rename("old/job", "new/job"))
	finished := make(chan error)
	time.AfterFunc(5*clock.LeaseTerm, func() { finished <- finish() })
	wantEqual(t, "the parent", parentOf(t, inside), a.stat("new").Ino)
	must(t, <-finished)
}

// Renames that queue pass the kernel's lock from one to the next.
func TestDotDotFollowsAMoveBesideAQueueOfRenames(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("0/job", "1")
	inside := b.open("0/job", os.O_RDONLY)
	var renamers []func(uint64) error
	for i := range 4 {
		here, there := fmt.Sprint("x", i, "/file"), fmt.Sprint("y", i, "/file")
		a.mkdirs(fmt.Sprint("x", i), fmt.Sprint("y", i))
		a.write(here, "")
		renamers = append(renamers, func(uint64) error { return errors.Join(b.rename(here, there), b.rename(there, here)) })
	}
	must(t, race(t, func(version uint64) error {
		from, to := fmt.Sprint((version-1)%2), fmt.Sprint(version%2)
		var parent unix.Stat_t
		err := errors.Join(a.rename(from+"/job", to+"/job"), unix.Fstatat(int(inside.Fd()), "..", &parent, 0))
		if err == nil && parent.Ino != a.stat(to).Ino {
			return errors.New("the parent is the old one")
		}
		return err
	}, renamers...))
}

// The kernel refuses a rename unasked if, as it has the folders, one name is above the other.
func TestAFolderCanBeMovedIntoOneThatHasJustLeftIt(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		for round := range 10 {
			a, b := a.below(fmt.Sprint(round)), b.below(fmt.Sprint(round))
			a.mkdirs("top/middle/bottom")
			bottom := b.open("top/middle/bottom", os.O_RDONLY)
			must(t, a.rename("top/middle", "middle"))
			must(t, unix.Renameat(unix.AT_FDCWD, b.path("top"), int(bottom.Fd()), "top"))
			a.stat("middle/bottom/top")
		}
	})
}

// A write voids the mount's other leases in the same one of 2,048 buckets, so this folder's name never keeps one.
func TestAFolderKeepsItsMountsWhileItsNeighboursChange(t *testing.T) {
	a, b := twoMounts(t)
	needRoot(t)
	a.mkdirs("show")
	log := b.open("log", os.O_WRONLY|os.O_CREATE)
	bucketOf := func(key fsop.Key) uint64 {
		return (uint64(key.Ino)<<3 + uint64(key.Kind) + uint64(key.Name)) * 0x9e3779b97f4a7c15 >> (64 - 11)
	}
	name, show, written := "shot", ident.Ino(a.stat("show").Ino), fsop.AttrKey(ident.Ino(a.stat("log").Ino))
	for i := 0; bucketOf(fsop.NameKey(show, name)) != bucketOf(written); i++ {
		name = fmt.Sprint("shot", i)
	}
	shot := "show/" + name
	a.mkdirs(shot + "/tmp")
	coolDown()
	b.names("show")
	b.mountBelow(shot + "/tmp")
	inside := b.open(shot, os.O_RDONLY)
	must(t, race(t, func(version uint64) error {
		b.names("show")
		b.stat(shot)
		time.Sleep(10 * time.Millisecond)
		err := a.create(fmt.Sprint("show/", version), 0)
		wantEqual(t, "the path", pathOf(t, inside), b.path(shot))
		b.wantContent(shot+"/tmp/scratch", "local")
		return err
	}, func(uint64) error {
		_, err := log.WriteAt([]byte("x"), 0)
		return err
	}))
}

// That is how a worker is kept to one show.
func TestDotDotFollowsAMoveWhereAFolderCoversItsOwnMount(t *testing.T) {
	a, b := twoMounts(t)
	needRoot(t)
	a.mkdirs("old/job", "new")
	must(t, unix.Mount(b.root, b.dir, "", unix.MS_BIND, ""))
	t.Cleanup(func() { must(t, unix.Unmount(b.dir, unix.MNT_DETACH)) })
	b.root = b.dir
	inside := b.open("old/job", os.O_RDONLY)
	must(t, a.rename("old/job", "new/job"))
	wantEqual(t, "the parent", parentOf(t, inside), a.stat("new").Ino)
}

// The thread's last look-up found the folder under its old name, but that was in an earlier call.
func TestARenameLongAfterAnotherMountsMoveLeavesTheFolderWhole(t *testing.T) {
	a, b := twoMounts(t)
	needRoot(t)
	a.mkdirs("shot/tmp")
	b.mountBelow("shot/tmp")
	inside, dir := b.open("shot", os.O_RDONLY), int(b.open(".", unix.O_PATH).Fd())
	must(t, onOwnThread(func() error {
		if err := errors.Join(unix.Fstatat(dir, "shot", new(unix.Stat_t), 0), a.rename("shot", "v2")); err != nil {
			return err
		}
		b.awaitPath(inside, "v2")
		coolDown()
		return unix.Renameat(dir, "v2", dir, "v3")
	}))
	b.wantContent("v3/tmp/scratch", "local")
}

// A rename that waits for a move is sent back once, in case it holds the locks. The kernel would show a second ESTALE.
func TestARenameFromAMovedFolderOutlastsALongWaitForTheMove(t *testing.T) {
	withAndWithoutStacks(t, renameFromAMovedFolder, mount.RuleNoGates)
}

func withAndWithoutStacks(t *testing.T, test func(t *testing.T, a, b folder), omitted ...*rule.Rule) {
	t.Parallel()
	for name, omitted := range map[string][]*rule.Rule{"with stacks": omitted, "without": append(slices.Clip(omitted), mount.RuleStacks)} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, omitted...)
			test(t, a, b)
		})
	}
}

// To wait would be in vain, since its own locks keep the folder from moving, and every other rename would wait too. If it
// were sent back, it would not find its path again.
func TestARenameThatHasItsLocksWaitsForNoMove(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	needStacks(t)
	moveUnderARename(t, a, b)
}

func needStacks(t *testing.T) {
	t.Helper()
	if _, err := os.ReadFile("/proc/self/stack"); err != nil {
		t.Skip("kernel stacks cannot be read here:", err)
	}
}

func moveUnderARename(t *testing.T, a, b folder) {
	a.mkdirs("old/job", "new", "done")
	a.write("old/job/draft", "")
	finish := b.heldUp(mount.AtLookup, "frame", func() error { return b.rename("old/job/draft", "done/frame") })
	must(t, a.rename("old/job", "new/job"))
	must(t, finish())
	a.stat("done/frame")
}

func renameFromAMovedFolder(t *testing.T, a, b folder) {
	a.mkdirs("old/job", "new", "x/other", "y")
	a.write("old/job/draft", "")
	inside := int(b.open("old/job", os.O_RDONLY).Fd())
	finish := b.heldUp(mount.AtChange, "other", func() error { return b.rename("x/other", "y/other") })
	finished := make(chan error)
	must(t, onOwnThread(func() error {
		// The thread's last look-up is in the folder, but from an earlier call.
		if err := errors.Join(unix.Fstatat(inside, "draft", new(unix.Stat_t), 0), a.rename("old/job", "new/job")); err != nil {
			return err
		}
		time.AfterFunc(3*time.Second, func() { finished <- finish() })
		return unix.Renameat(inside, "draft", inside, "../frame")
	}))
	must(t, <-finished)
	a.stat("new/frame")
}

func TestFoldersThatTwoMountsExchangeAreNeverStale(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("x/shot", "y/shot")
	exchange := func(f folder) func(uint64) error {
		return func(uint64) error {
			return unix.Renameat2(unix.AT_FDCWD, f.path("x/shot"), unix.AT_FDCWD, f.path("y/shot"), unix.RENAME_EXCHANGE)
		}
	}
	must(t, race(t, exchange(a), exchange(a), exchange(a), exchange(b), exchange(b), exchange(b)))
}

// findsInheritedName reports whether b's kernel finds a busy folder's name that it has from a dead server, after a rename.
func findsInheritedName(a, b folder, try int) (found bool, took time.Duration) {
	old := fmt.Sprint("old", try)
	a.mkdirs(old)
	began := time.Now()
	for range 50 {
		b.stat(old)
	}
	b.crash()
	must(a.t, a.rename(old, fmt.Sprint("new", try)))
	err := unix.Stat(b.path(old), new(unix.Stat_t))
	if err != nil {
		wantError(b.t, err, unix.ENOENT)
	}
	return err == nil, time.Since(began)
}

func TestASuccessorWaitsOutABusyFoldersName(t *testing.T) { busyAndLasting(t, wantNoInheritedName) }

func wantNoInheritedName(t *testing.T, mode ...*rule.Rule) {
	a, b := withKeeper(t, append(mode, mount.RuleShortFolderTimeout, mount.RuleFollow)...)
	for try := range 3 {
		found, _ := findsInheritedName(a, b, try)
		wantEqual(t, "whether the old name was found", found, false)
	}
}

func TestWithoutAwaitingThePredecessorABusyFoldersNameIsStale(t *testing.T) {
	a, b := withKeeper(t, mount.RuleShortFolderTimeout, mount.RuleFollow, mount.RuleKeepNames, mount.RuleAwaitPredecessor)
	wantStale(t, func(try int) (bool, time.Duration) { return findsInheritedName(a, b, try) })
}

func TestAMkdirThatAMoveOvertakesFindsTheFolder(t *testing.T) {
	withAndWithoutStacks(t, func(t *testing.T, a, b folder) {
		overtakeMkdir(t, a, b, func() { time.Sleep(time.Second) })
	}, mount.RuleNoGates)
}

func TestAMkdirThatAWalkOvertakesFindsTheFolder(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	needStacks(t)
	overtakeMkdir(t, a, b, func() { b.stat("new/moved") })
}

// overtakeMkdir has b's mkdir told that the folder is there. It wakes only after a has moved that, and while b renames between folders.
func overtakeMkdir(t *testing.T, a, b folder, afterMove func()) {
	a.mkdirs("old/shot", "new", "x/other", "y")
	coolDown()
	finishMkdir := b.heldUp(mount.AtReply, "shot", func() error { return unix.Mkdir(b.path("old/shot"), 0o755) })
	must(t, a.rename("old/shot", "new/moved"))
	afterMove()
	finishRename := b.heldUp(mount.AtChange, "other", func() error { return b.rename("x/other", "y/other") })
	err := finishMkdir()
	must(t, finishRename())
	wantError(t, err, unix.EEXIST)
}

// The kernel lets a second look-up of a name wait for the first, in a sleep that no signal ends.
func TestAJobBehindTheMountsOwnLookupCanBeKilled(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	a.mkdirs("old/job", "new")
	inside := b.open("old/job", os.O_RDONLY)
	b.stat("new")
	var parent unix.Stat_t
	finish := b.heldUp(mount.AtLookup, "moved", func() error {
		return errors.Join(a.rename("old/job", "new/moved"), unix.Fstatat(int(inside.Fd()), "..", &parent, 0))
	})
	job, gone := exec.Command("stat", b.path("new/moved")), make(chan error, 1)
	must(t, job.Start())
	go func() { gone <- job.Wait() }()
	eventually(t, "the job waits for the look-up", func() bool {
		waitsIn, _ := os.ReadFile(fmt.Sprint("/proc/", job.Process.Pid, "/wchan"))
		return len(gone) > 0 || strings.Contains(string(waitsIn), "d_alloc_parallel") || strings.Contains(string(waitsIn), "d_wait_lookup")
	})
	_ = job.Process.Kill() // it may have ended
	eventually(t, "the job is gone", func() bool { return len(gone) > 0 })
	must(t, finish())
	wantEqual(t, "the parent", parent.Ino, a.stat("new").Ino)
}

// overlay mounts overlayfs with a folder as its lower layer, and returns where.
func (f folder) overlay(lower string, options ...string) string {
	t, local := f.t, f.t.TempDir()
	needRoot(t)
	must(t, unix.Mount("none", local, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { must(t, unix.Unmount(local, unix.MNT_DETACH)) })
	must(t, errors.Join(os.Mkdir(local+"/upper", 0o755), os.Mkdir(local+"/work", 0o755), os.Mkdir(local+"/all", 0o755)))
	layers := fmt.Sprint("lowerdir=", f.path(lower), ",upperdir=", local, "/upper,workdir=", local, "/work")
	if err := unix.Mount("none", local+"/all", "overlay", 0, strings.Join(append(options, layers), ",")); err != nil {
		t.Skip("overlayfs cannot be mounted here:", err)
	}
	return local + "/all"
}

// overlayfs keeps what it has looked up, so it must not get a stand-in.
func TestAFolderThatAMkdirFindsThroughAnOverlayStaysUsable(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("image/etc")
	a.write("image/etc/hosts", "")
	all := b.overlay("image")
	wantError(t, unix.Mkdir(all+"/etc", 0o755), unix.EEXIST)
	_, err := os.ReadDir(all + "/etc")
	must(t, errors.Join(err, unix.Stat(all+"/etc/hosts", new(unix.Stat_t))))
}

// asOperator makes calls to the owner of an inode's shard.
func (f farm) asOperator(t *testing.T, ino ident.Ino, calls func(ctx context.Context, client *wire.Client, addr string) error) {
	operator, err := f.Admin(f.ctx)
	must(t, err)
	defer operator.Client.Close()
	router, err := operator.Router(f.ctx)
	must(t, err)
	defer router.Close()
	must(t, router.Do(f.ctx, ino.Shard(), func(ctx context.Context, addr string) error { return calls(ctx, operator.Client, addr) }))
}

// halfMove does what a salvage can: the folder then names a parent that has no entry for it.
func (f farm) halfMove(t *testing.T, name, parentName string) {
	moved, parent := ident.Ino(f.a.stat(name).Ino), ident.Ino(f.a.stat(parentName).Ino)
	f.asOperator(t, moved, func(ctx context.Context, client *wire.Client, addr string) error {
		seen, _, err := audit.Sight.Call(ctx, client, addr, &fsop.InodeRequest{Ino: moved})
		if err == nil {
			_, _, err = audit.Repair.Call(ctx, client, addr, &audit.RepairRequest{Inode: &audit.InodeRepair{Ino: moved, Seen: seen.Named, Parent: parent}})
		}
		return err
	})
}

func TestAJobGoesOnInAFolderThatHasLostItsName(t *testing.T) {
	f := startFarm(t)
	f.a.mkdirs("wip/shot", "done")
	wip, shot, held := ident.Ino(f.a.stat("wip").Ino), ident.Ino(f.a.stat("wip/shot").Ino), f.b.open("wip/shot", os.O_RDONLY)
	f.halfMove(t, "wip/shot", "done")
	f.asOperator(t, wip, func(ctx context.Context, client *wire.Client, addr string) error {
		name := &audit.Name{Dir: wip, Name: "shot", Entry: fsop.Entry{Ino: shot, Type: unix.S_IFDIR}}
		_, _, err := audit.Repair.Call(ctx, client, addr, &audit.RepairRequest{Drop: name})
		return err
	})
	f.a.wantAbsent("wip/shot")
	made := make(chan error, 1)
	go func() { made <- unix.Mkdirat(int(held.Fd()), "frames", 0o755) }()
	eventually(t, "the call has ended", func() bool { return len(made) > 0 })
	must(t, errors.Join(<-made, unix.Fstatat(int(held.Fd()), "frames", new(unix.Stat_t), 0)))
}

func TestAHalfMovedFolderIsReachedByItsName(t *testing.T) {
	f := startFarm(t)
	f.a.mkdirs("wip/shot/old", "wip/shot/new", "done")
	f.a.write("wip/shot/old/frame", "pixels")
	f.halfMove(t, "wip/shot", "done")
	f.b.wantContent("wip/shot/old/frame", "pixels")
	must(t, f.b.rename("wip/shot/old/frame", "wip/shot/new/frame"))
	f.a.wantContent("wip/shot/new/frame", "pixels")
}

func TestARenameIntoAHalfMovedFolderWaitsForThoseAbove(t *testing.T) {
	f := startFarm(t)
	for round := range 10 {
		a, b := f.a.below(fmt.Sprint(round)), f.b.below(fmt.Sprint(round))
		a.mkdirs("top/middle/bottom", "other")
		f.halfMove(t, fmt.Sprint(round, "/top/middle/bottom"), fmt.Sprint(round, "/other"))
		bottom := b.open("top/middle/bottom", os.O_RDONLY)
		must(t, a.rename("top/middle", "middle"))
		must(t, unix.Renameat(unix.AT_FDCWD, b.path("top"), int(bottom.Fd()), "top"))
		a.stat("middle/bottom/top")
	}
}
