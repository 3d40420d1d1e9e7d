package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func needKeptNames(t testing.TB) {
	t.Helper()
	needRoot(t)
	devtest.NeedLinux(t, 6, 2)
	if err := onOwnThread(thread.BecomeRealTime); err != nil {
		t.Skip("a mount keeps names only with a real-time thread:", err)
	}
}

func (f folder) has(name string) bool {
	f.t.Helper()
	err := unix.Lstat(f.path(name), new(unix.Stat_t))
	if !errors.Is(err, unix.ENOENT) {
		must(f.t, err)
	}
	return err == nil
}

// untilKept repeats a call until it sends the mount no look-up of a name. The mount must lack RuleNoGates.
func (f folder) untilKept(name string, call func()) {
	f.t.Helper()
	eventually(f.t, "the kernel keeps "+name, func() bool {
		before := f.lookups(name)
		call()
		return f.lookups(name) == before
	})
}

// lookups counts those of a path's last name, from the first call on.
func (f folder) lookups(name string) int64 {
	tally, err := os.OpenFile(mount.GatePath(f.dir, mount.Tally, filepath.Base(name)), os.O_CREATE, 0o644)
	must(f.t, err)
	defer tally.Close()
	info, err := tally.Stat()
	must(f.t, err)
	return info.Size()
}

// missUntilKept returns once the kernel answers by itself for an absent name.
func (f folder) missUntilKept(name string) { f.untilKept(name, func() { f.wantAbsent(name) }) }

// statUntilLasting returns once a folder's name has outlasted a busy one's timeout.
func (f folder) statUntilLasting(name string) {
	f.untilKept(name, func() { f.stat(name); time.Sleep(250 * time.Millisecond); f.stat(name) })
}

// keeping is twoMounts with a folder lib, of which the second can be held up.
func keeping(t *testing.T, omitted ...*rule.Rule) (a, b folder) {
	needKeptNames(t)
	a, b = twoMounts(t, append(omitted, mount.RuleNoGates)...)
	a.mkdirs("lib")
	return a, b
}

// byTheRule runs a check that must hold with a rule, and fail without.
func byTheRule(t *testing.T, r *rule.Rule, holds func(t *testing.T, omitted ...*rule.Rule) bool) {
	t.Parallel()
	t.Run("with", func(t *testing.T) { wantEqual(t, "whether the answer is right", holds(t), true) })
	t.Run("without", func(t *testing.T) { wantEqual(t, "whether the answer is right", holds(t, r), false) })
}

func TestANewFileShowsWhereItWasMissedOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleGate, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, omitted...)
		b.missUntilKept("lib/plugin.so")
		a.write("lib/plugin.so", "")
		return b.has("lib/plugin.so")
	})
}

func TestEveryWayToMakeANameEndsItsAbsence(t *testing.T) {
	a, b := keeping(t)
	ways := map[string]func(f folder, name string) error{
		"create":  func(f folder, name string) error { return f.create(name, os.O_EXCL) },
		"mkdir":   func(f folder, name string) error { return unix.Mkdir(f.path(name), 0o755) },
		"symlink": func(f folder, name string) error { return unix.Symlink("target", f.path(name)) },
		"link":    func(f folder, name string) error { return unix.Link(f.path("lib/file"), f.path(name)) },
		"rename": func(f folder, name string) error {
			return errors.Join(f.create("lib/new", 0), f.rename("lib/new", name))
		},
	}
	makers := map[string]folder{"here": b, "there": a}
	a.write("lib/file", "")
	for way := range ways {
		for where := range makers {
			a.mkdirs(way + where)
		}
	}
	for way, makeName := range ways {
		for where, maker := range makers {
			name := way + where + "/name"
			b.missUntilKept(name)
			must(t, makeName(maker, name))
			wantEqual(t, "whether "+name+" is found", b.has(name), true)
			must(t, os.Remove(a.path(name)))
			b.wantAbsent(name)
		}
	}
}

func TestAbsentNamesOutlastAnIdleSpell(t *testing.T) {
	_, b := keeping(t)
	lib := int(b.open("lib", unix.O_PATH).Fd())
	miss := func() { wantError(t, unix.Faccessat(lib, "plugin.so", unix.F_OK, 0), unix.ENOENT) }
	for range 5 { // A starved mount may get no lease at first.
		b.untilKept("plugin.so", miss)
		time.Sleep(2 * clock.LeaseTerm)
		before := b.lookups("plugin.so")
		if miss(); b.lookups("plugin.so") == before {
			return
		}
	}
	t.Fatal("the name was always looked up again")
}

func TestAMountThatAsksOrCannotVouchKeepsNoAbsentName(t *testing.T) {
	t.Parallel()
	for _, lacking := range []*rule.Rule{mount.RuleKeepNames, mount.RuleHandles, mount.RuleHearOfSuspends} {
		t.Run(lacking.Name(), func(t *testing.T) {
			a, b := keeping(t, lacking, mount.RuleGate)
			coolDown()
			for range 50 {
				b.wantAbsent("lib/plugin.so")
			}
			a.write("lib/plugin.so", "")
			b.stat("lib/plugin.so")
		})
	}
}

// Only look-ups of the folder bring its new attributes, and those do not wait at the gate.
func TestALookUpOpensNoGateOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleGateTimeout, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, omitted...)
		for try := range tries(omitted) {
			dir := fmt.Sprint(try)
			a.mkdirs(dir)
			lib := int(b.open(dir, unix.O_PATH).Fd())
			find := func() error { return unix.Faccessat(lib, "plugin.so", unix.F_OK, 0) }
			b.untilKept("plugin.so", func() { wantError(t, find(), unix.ENOENT) })
			a.write(dir+"/plugin.so", "")
			coolDown()
			for range 4 {
				b.open(dir, unix.O_PATH)
			}
			if find() != nil {
				return false
			}
		}
		return true
	})
}

// tries gives a test that leaves a rule out more of them, since a slow machine may let a timeout run out.
func tries(omitted []*rule.Rule) int { return 1 + 9*len(omitted) }

// missLate has a make a name while b's look-up of it waits at some point, and reports whether b then finds it.
func missLate(t *testing.T, point string, omitted ...*rule.Rule) bool {
	a, b := keeping(t, omitted...)
	for try := range tries(omitted) {
		dir := fmt.Sprint(try)
		a.mkdirs(dir)
		coolDown()
		lib := int(b.open(dir, unix.O_PATH).Fd())
		find := func(name string) error { return unix.Faccessat(lib, name, unix.F_OK, 0) }
		wantError(t, find("first"), unix.ENOENT)
		var made atomic.Bool
		wake := b.heldUp(point, "plugin.so", func() error {
			for !made.Load() && find("plugin.so") != nil {
				continue
			}
			return nil
		})
		a.write(dir+"/plugin.so", "")
		made.Store(true)
		coolDown()
		walked := make(chan error)
		go func() {
			walked <- errors.Join(find("."), find("."), find("."))
		}()
		time.Sleep(100 * time.Millisecond)
		if must(t, errors.Join(wake(), <-walked)); find("plugin.so") != nil {
			return false
		}
	}
	return true
}

func TestAMissFromBeforeAChangeIsNotKeptOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleAbsentUnderLease, func(t *testing.T, omitted ...*rule.Rule) bool { return missLate(t, mount.AtMiss, omitted...) })
}

func TestACallerThatWakesLateRevivesNoAbsentName(t *testing.T) {
	wantEqual(t, "whether the name is found", missLate(t, mount.AtKeptMiss), true)
}

// The mkdir has the folder's lock, and then checks its permissions. By then a kept name has become false.
func mkdirEnds(t *testing.T, omitted ...*rule.Rule) bool {
	a, b := keeping(t, omitted...)
	b.missUntilKept("lib/plugin.so")
	finish := b.heldUp(mount.AtLookup, "made", func() error { return unix.Mkdir(b.path("lib/made"), 0o755) })
	a.write("lib/plugin.so", "")
	made, patience := make(chan error, 1), time.Minute
	go func() { made <- finish() }()
	if slices.Contains(omitted, mount.RulePassHolder) {
		patience = clock.LeaseTerm
	}
	select {
	case err := <-made:
		must(t, err)
		return b.has("lib/plugin.so")
	case <-time.After(patience):
		b.signal(t, unix.SIGTERM)
		wantError(t, <-made, unix.ENOTCONN)
		must(t, b.process.Wait())
		return false
	}
}

func TestAChangeDoesNotWaitForItsOwnLockOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RulePassHolder, mkdirEnds)
}

func TestAChangeWithNoStackToReadDoesNotWaitForItsOwnLock(t *testing.T) {
	wantEqual(t, "whether the mkdir ends", mkdirEnds(t, mount.RuleStacks), true)
}

func TestAWalkDoesNotWaitForASlowChangeOfAnotherName(t *testing.T) {
	a, b := keeping(t)
	a.write("lib/old", "")
	a.write("lib/texture", "")
	b.stat("lib/texture")
	b.missUntilKept("lib/plugin.so")
	finish := b.heldUp(mount.AtChange, "old", func() error { return unix.Unlink(b.path("lib/old")) })
	a.write("lib/other", "")
	b.stat("lib/texture")
	must(t, finish())
}

// The slow look-up keeps the expiry from its lock, and the kernel would repeat none of these calls.
func TestCallsOnAFoldersDescriptorDoNotWaitAtItsGate(t *testing.T) {
	a, b := keeping(t)
	lib := int(b.open("lib", os.O_RDONLY).Fd())
	b.missUntilKept("lib/plugin.so")
	finish := b.heldUp(mount.AtLookup, "slow", func() error { return unix.Faccessat(lib, "slow", unix.F_OK, 0) })
	a.write("lib/plugin.so", "")
	must(t, unix.Fstat(lib, new(unix.Stat_t)))
	must(t, unix.Faccessat2(lib, "", unix.X_OK, unix.AT_EMPTY_PATH))
	wantError(t, errorOf(unix.Fgetxattr(lib, "user.none", nil)), unix.ENODATA)
	b.open("lib", os.O_RDONLY)
	found := make(chan error, 1)
	go func() { found <- unix.Faccessat(lib, "plugin.so", unix.F_OK, 0) }()
	time.Sleep(3 * time.Second) // A walk that was sent back twice would fail by now.
	wantError(t, finish(), unix.ENOENT)
	must(t, <-found)
}

// The name takes several records.
var longName = "lib/" + strings.Repeat("long-name.", 15)

// replaced has b's serving process replaced, and a make a change before b is used again. It reports whether b shows that.
func replaced(t *testing.T, replace func(folder), omitted ...*rule.Rule) (absent, lasting bool) {
	needKeptNames(t)
	a, b := withKeeper(t, append(omitted, mount.RuleNoGates, mount.RuleFollow)...)
	a.mkdirs("lib", "shot")
	b.missUntilKept(longName)
	b.statUntilLasting("shot")
	replace(b)
	a.write(longName, "")
	must(t, a.rename("shot", "moved"))
	return b.has(longName), !b.has("shot")
}

func TestASuccessorEndsKeptNamesOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleInheritNames, func(t *testing.T, omitted ...*rule.Rule) bool {
		absent, lasting := replaced(t, func(b folder) { b.crash(); b.crash() }, omitted...)
		wantEqual(t, "whether the rename shows", lasting, absent)
		return absent
	})
}

// The successor stands for a release that knows of none.
func TestAPlannedRestartLeavesTheKernelNoKeptName(t *testing.T) {
	absent, lasting := replaced(t, folder.restart, mount.RuleInheritNames)
	wantEqual(t, "whether the new file and the rename show", absent && lasting, true)
}

func TestARenameEndsAFoldersLastingNameOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleEndLastingName, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, append(omitted, mount.RuleFollow)...)
		b.statUntilLasting("lib")
		must(t, a.rename("lib", "moved"))
		return !b.has("lib")
	})
}

// The rename gives up on the frozen mount, which never hears of it.
func TestALastingNameEndsWithItsLeaseOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleAwaitLapsedName, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, append(omitted, mount.RuleFollow, mount.RuleAwaitName)...)
		b.statUntilLasting("lib")
		b.freeze(t)
		must(t, a.rename("lib", "moved"))
		b.signal(t, unix.SIGCONT)
		return !b.has("lib")
	})
}

func TestALastingNameDoesNotFollowItsOwnMountsRename(t *testing.T) {
	a, b := keeping(t, mount.RuleFollow)
	a.mkdirs("elsewhere")
	b.statUntilLasting("lib")
	must(t, errors.Join(b.rename("lib", "elsewhere/lib"), a.rename("elsewhere/lib", "elsewhere/moved")))
	b.wantAbsent("elsewhere/lib")
}

func TestAFoldersNewOwnerCanChmodItByItsLastingName(t *testing.T) {
	a, b := keeping(t)
	must(t, errors.Join(os.Chmod(scratch, 0o755), os.Chown(a.path("lib"), 1000, 1000)))
	b.statUntilLasting("lib")
	must(t, os.Chown(a.path("lib"), 1001, 1001))
	chmod := func() error { return os.Chmod(b.path("lib"), 0o700) }
	must(t, as(1001, 1001, nil, chmod))
	wantError(t, as(1000, 1000, nil, chmod), unix.EPERM)
}

// A timeout that still runs would go on running after the machine has slept. The frozen mount shows whether the kernel asks.
func TestNoGateIsOpenAtASuspendOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleShutBeforeSuspend, func(t *testing.T, omitted ...*rule.Rule) bool {
		_, b := keeping(t, omitted...)
		lib, suspend := int(b.open("lib", unix.O_PATH).Fd()), mount.GatePath(b.dir, mount.AtSuspend, "machine")
		find := func() error { return unix.Faccessat(lib, "plugin.so", unix.F_OK, 0) }
		for range tries(omitted) {
			b.untilKept("plugin.so", func() { wantError(t, find(), unix.ENOENT) })
			must(t, os.WriteFile(suspend, nil, 0o644))
			eventually(t, "the mount is ready", func() bool {
				wantError(t, find(), unix.ENOENT)
				return unix.Access(suspend, unix.F_OK) != nil
			})
			b.freeze(t)
			found := make(chan error, 1)
			go func() { found <- find() }()
			time.Sleep(200 * time.Millisecond)
			asked := len(found) == 0
			b.signal(t, unix.SIGCONT)
			if wantError(t, <-found, unix.ENOENT); !asked {
				return false
			}
		}
		return true
	})
}

// The voucher's descriptors are on a mount of their own.
func TestKeptNamesAreNotInTheWayOfUmount(t *testing.T) {
	_, b := keeping(t)
	b.missUntilKept("lib/plugin.so")
	output, err := exec.Command("umount", b.dir).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	must(t, b.process.Wait())
}

// racePaths has a change one quiet folder after another, while b's callers use their names and b's server suffers faults. Each folder
// gains a file, and has a folder renamed. It returns how many answers were older than a change that had been acknowledged.
func racePaths(a, b folder, faults ...func()) (stale int64) {
	const perFault = 12
	var (
		done, wrong atomic.Int64
		stop        atomic.Bool
		callers     sync.WaitGroup
	)
	steps := perFault * len(faults)
	for step := range steps + 1 {
		a.mkdirs(fmt.Sprint(step, "/old", step))
	}
	for range 3 {
		callers.Go(func() {
			for ; !stop.Load(); time.Sleep(time.Millisecond) {
				changed := int(done.Load())
				for step := max(0, changed-perFault); step <= min(steps, changed+perFault); step++ {
					file, old := unix.Access(b.path(fmt.Sprint(step, "/file")), unix.F_OK), unix.Access(b.path(fmt.Sprint(step, "/old", step)), unix.F_OK)
					if step < changed && (file != nil || !errors.Is(old, unix.ENOENT)) || step > int(done.Load()) && (!errors.Is(file, unix.ENOENT) || old != nil) {
						wrong.Add(1)
					}
				}
			}
		})
	}
	defer callers.Wait()
	defer stop.Store(true)
	for _, fault := range faults {
		last := fmt.Sprint(done.Load() + perFault - 1)
		b.missUntilKept(last + "/probe")
		b.statUntilLasting(last + "/old" + last)
		var faulting sync.WaitGroup
		faulting.Go(fault)
		for range perFault {
			dir := fmt.Sprint(done.Load())
			must(a.t, errors.Join(a.create(dir+"/file", 0), a.rename(dir+"/old"+dir, dir+"/new")))
			done.Add(1)
		}
		faulting.Wait()
	}
	return wrong.Load()
}

func TestKeptNamesStayRightThroughFreezesCrashesAndRestarts(t *testing.T) {
	wantEqual(t, "the wrong answers", raceThroughFaults(t), 0)
}

// The other rules matter only at moments that a race seldom meets, and their tests stage those.
func TestWithoutEachRuleKeptNamesGoWrongInThatRace(t *testing.T) {
	t.Parallel()
	for _, r := range []*rule.Rule{mount.RuleGate, mount.RuleInheritNames, mount.RuleEndLastingName} {
		t.Run(r.Name(), func(t *testing.T) { // A mount that follows a move drops the old name anyway.
			wantEqual(t, "whether any answer is wrong", raceThroughFaults(t, r, mount.RuleFollow) > 0, true)
		})
	}
}

func raceThroughFaults(t *testing.T, omitted ...*rule.Rule) (stale int64) {
	needKeptNames(t)
	a, b := withKeeper(t, append(omitted, mount.RuleNoGates)...)
	signalBoth := func(signal unix.Signal) {
		if err := errors.Join(b.process.Process.Signal(signal), unix.Kill(b.server, signal)); err != nil {
			t.Error(err)
		}
	}
	freeze := func() {
		signalBoth(unix.SIGSTOP)
		time.Sleep(clock.LeaseTerm * 3 / 2)
		signalBoth(unix.SIGCONT)
	}
	faults := []func(){func() {}, b.crash, freeze}
	if omitted == nil { // A restart waits for the names to end.
		faults = append(faults, b.restart)
	}
	return racePaths(a, b, faults...)
}

// To end a name takes the voucher one more descriptor, without which a rename would wait for the lease.
func TestTheVoucherLeavesItselfDescriptors(t *testing.T) {
	const limit = 200
	a, b := keeping(t)
	must(t, unix.Prlimit(b.server, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	for i := range limit + 20 {
		a.mkdirs(fmt.Sprint(i))
	}
	most := 0
	for round := 0; round < 5 || most < limit/2; round++ {
		for i := range limit + 20 {
			b.wantAbsent(fmt.Sprint(i, "/plugin.so"))
		}
		tables, err := filepath.Glob(fmt.Sprint("/proc/", b.server, "/task/*/fd"))
		must(t, err)
		for _, table := range tables {
			open, _ := os.ReadDir(table) // The thread may have ended.
			most = max(most, len(open))
		}
		if time.Sleep(100 * time.Millisecond); most >= limit-1 || round > 500 {
			t.Fatalf("the fullest table has had %d descriptors of %d", most, limit)
		}
	}
}

func TestAbsentNamesKeepWithinAMountsMemory(t *testing.T) {
	needKeptNames(t)
	t.Parallel()
	needCluster(t)
	_, b := inNewFolder(t, startMount(t), startChild(t, cluster, forgetful, openTempDir(t), cluster.CredentialFile(creds.Client), []*rule.Rule{mount.RuleNoGates}))
	name := func(i int) string { return fmt.Sprint(strings.Repeat("x", 150), i) }
	b.missUntilKept(name(0))
	const names = mostInodes << 10 / 150
	for i := range names {
		b.wantAbsent(name(i))
	}
	asked := 0
	for i := 0; i < names; i += names / 100 {
		before := b.lookups(name(i))
		b.wantAbsent(name(i))
		asked += int(b.lookups(name(i)) - before)
	}
	if asked < 80 {
		t.Fatalf("the kernel asks about only %d in 100 of the names, whose text alone would fill the limit", asked)
	}
}
