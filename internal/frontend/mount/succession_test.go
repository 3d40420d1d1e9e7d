package mount_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// kept is the kind of child that has a keeper.
const kept = "kept"

// installedFor is where the keeper of a mount looks for the program.
func installedFor(dir string) string { return dir + ".program" }

func serveKept(ctx context.Context, opts mount.Options) error {
	signal.Ignore(unix.SIGPIPE)
	link, err := keeper.Inherit()
	if err != nil {
		return err
	}
	if link == nil {
		return mount.Keep(ctx, keeper.Options{
			Manager: keeper.FindManager(opts.Log),
			Program: installedFor(opts.Dir), Serving: func(pid int) { fmt.Println(pid) }, Output: os.Stderr, Log: slog.New(slog.DiscardHandler),
		})
	}
	mount.PassStart(opts.Dir)
	obeySilencer(opts.Dir)
	if opts.State, err = mount.TakeOver(ctx, link); err == nil {
		opts.Ready = nil
		err = mount.Serve(ctx, opts)
	}
	link.End(err)
	return nil
}

// withKeeper is twoMounts, of which the second has a keeper.
func withKeeper(t *testing.T, omitted ...*rule.Rule) (a, b folder) {
	t.Parallel()
	first := startMount(t)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	self, err := os.Executable()
	must(t, errors.Join(err, os.Symlink(self, installedFor(dir))))
	return inNewFolder(t, first, startChild(t, cluster, kept, dir, cluster.CredentialFile(creds.Client), omitted))
}

func (f folder) crash() {
	f.t.Helper()
	must(f.t, unix.Kill(f.server, unix.SIGKILL))
	f.awaitServer(f.t)
}

func (f folder) restart() {
	f.t.Helper()
	must(f.t, mount.Restart(f.t.Context(), f.root))
	f.awaitServer(f.t)
}

func TestAProgramKeepsAllThatItHas(t *testing.T) {
	needStores(t)
	a, b := withKeeper(t)
	a.mkdirs("job/inner", "elsewhere")
	a.write("job/texture", "old")
	a.write("mapped", "----")
	texture, inside := b.open("job/texture", os.O_RDONLY), b.open("job/inner", os.O_RDONLY)
	ranged, flocked, gone := b.open("ranged", os.O_RDWR|os.O_CREATE), b.open("flocked", os.O_RDWR|os.O_CREATE), b.open("gone", os.O_RDWR|os.O_CREATE)
	must(t, errors.Join(lockAll(ranged, unix.F_OFD_SETLK), unix.Flock(int(flocked.Fd()), unix.LOCK_EX), os.Remove(b.path("gone"))))
	_, view := b.mapFile("mapped", os.O_RDWR, 4)
	rivals := []func() error{
		func() error { return lockAll(a.open("ranged", os.O_RDWR), unix.F_OFD_SETLK) },
		func() error { return unix.Flock(int(a.open("flocked", os.O_RDWR).Fd()), unix.LOCK_EX|unix.LOCK_NB) },
	}
	for i, replace := range []func(){b.crash, b.restart, b.crash} {
		round := strconv.Itoa(i)
		poke(t, view, i, round)
		writeAt(t, gone, int64(i), round)
		replace()
		a.write("job/texture", "new"+round)
		wantEqual(t, "the held texture", readAt(t, texture, 0, 9), "new"+round)
		must(t, unix.Mkdirat(int(inside.Fd()), round, 0o755))
		writeAt(t, ranged, 0, round)
		for _, rival := range rivals {
			wantError(t, rival(), unix.EAGAIN)
		}
	}
	a.wantContent("mapped", "012-")
	wantEqual(t, "the removed file", readAt(t, gone, 0, 9), "012")
	must(t, unix.Rename(a.path("job/inner"), a.path("elsewhere/inner")))
	wantEqual(t, "the parent of the held folder", parentOf(t, inside), a.stat("elsewhere").Ino)
	must(t, errors.Join(unix.FcntlFlock(ranged.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}), unix.Flock(int(flocked.Fd()), unix.LOCK_UN)))
	for _, rival := range rivals {
		must(t, rival())
	}
}

// repeatsAcrossCrashes has programs make changes that show if they are made twice, while the server is killed again and again.
// On crowded processors few crashes come between a change and its reply, so it takes several rounds.
func repeatsAcrossCrashes(a, b folder) (err error) {
	for round := 0; round < 4 && err == nil; round++ {
		a, b := inNewFolder(a.t, a.mounted, b.mounted)
		err = roundOfCrashes(a, b, b.crash)
	}
	return err
}

func roundOfCrashes(a, b folder, crash func()) error {
	const crashes = 25
	var (
		stop    atomic.Bool
		workers sync.WaitGroup
		errs    = make([]error, 6)
	)
	for w := range errs {
		dir := fmt.Sprint(w)
		b.mkdirs(dir)
		log := b.open(dir+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		workers.Go(func() {
			record := []byte(strings.Repeat("r", []int{1, 100_000}[w%2])) // the longer keeps its buffer
			count := 0
			for ; !stop.Load() && errs[w] == nil; count++ {
				_, err := log.Write(record)
				if errs[w] = err; w < 4 {
					continue
				}
				made, moved := b.path(dir+"/made"), b.path(dir+"/moved")
				errs[w] = errors.Join(err, b.create(dir+"/made", os.O_EXCL), unix.Rename(made, moved), unix.Link(moved, made),
					unix.Unlink(moved), unix.Unlink(made), unix.Mkdir(made, 0o755), unix.Rmdir(made))
			}
			if size := a.stat(dir + "/log").Size; errs[w] == nil && size != int64(count*len(record)) {
				errs[w] = fmt.Errorf("%d appends of %d bytes have made %d", count, len(record), size)
			}
		})
	}
	for i := range crashes {
		time.Sleep(time.Duration(60+7*i) * time.Millisecond)
		crash()
	}
	stop.Store(true)
	workers.Wait()
	return errors.Join(errs...)
}

func TestNothingIsMadeTwiceAcrossCrashes(t *testing.T) {
	must(t, repeatsAcrossCrashes(withKeeper(t)))
}

func TestWithoutReceiptsACrashRepeatsChanges(t *testing.T) {
	if repeatsAcrossCrashes(withKeeper(t, fsclient.RuleReceipt)) == nil {
		t.Error("no change was made twice")
	}
}

// waitsOnAfterCrash reports whether a wait for a lock that was under way in a crash goes on, after the lock is freed.
func waitsOnAfterCrash(t *testing.T, omitted ...*rule.Rule) bool {
	a, b := withKeeper(t, omitted...)
	holder, waiter := a.open("file", os.O_RDWR|os.O_CREATE), b.open("file", os.O_RDONLY)
	must(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	taken := make(chan error, 1)
	go func(fd int) { taken <- unix.Flock(fd, unix.LOCK_SH) }(int(waiter.Fd()))
	time.Sleep(time.Second)
	b.crash()
	must(t, unix.Flock(int(holder.Fd()), unix.LOCK_UN))
	select {
	case err := <-taken:
		must(t, err)
		return false
	case <-time.After(2 * clock.LeaseTerm):
		return true // until the mount ends
	}
}

func TestAWaitingCallIsAnsweredByTheSuccessor(t *testing.T) {
	wantEqual(t, "whether the call still waits", waitsOnAfterCrash(t), false)
}

func TestWithoutReplayACallWaitsForEver(t *testing.T) {
	wantEqual(t, "whether the call still waits", waitsOnAfterCrash(t, fusedev.RuleReplay), true)
}

// staleAfterCrash reports whether the kernel answers with a name or a count of links that it has from a dead server, after
// that has changed.
func staleAfterCrash(a, b folder, kind inodeKind, try int) (stale bool, took time.Duration) {
	name := fmt.Sprint(try, "/file")
	a.mkdirs(fmt.Sprint(try))
	kind.make(a, name)
	held := int(b.open(name, unix.O_PATH).Fd())
	coolDown()
	found := func() bool {
		var stat unix.Stat_t
		must(b.t, unix.Fstat(held, &stat))
		return unix.Stat(b.path(name), new(unix.Stat_t)) == nil || stat.Nlink > 0
	}
	began := time.Now()
	b.stat(name)
	wantEqual(b.t, "whether the file was found", found(), true)
	b.crash()
	must(a.t, os.Remove(a.path(name)))
	return found(), time.Since(began)
}

func TestASuccessorShowsNothingStale(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		a, b := withKeeper(t, kind.without()...)
		for try := range 4 {
			stale, _ := staleAfterCrash(a, b, kind, try)
			wantEqual(t, "whether a removed name was found", stale, false)
		}
	})
}

func TestWithoutAwaitingThePredecessorARemovedFileIsStale(t *testing.T) {
	a, b := withKeeper(t, mount.RuleUntimedAttrs, mount.RuleAwaitPredecessor)
	wantStaleWithin(t, 4, func(try int) (bool, time.Duration) { return staleAfterCrash(a, b, timedFile, try) })
}

func TestAStoppedServerLeavesNoMappingStale(t *testing.T) {
	b, view := growWhileHeldUp(t, func(b folder) { must(t, devcluster.Freeze(b.server)) })
	wantEqual(t, "the mapped byte", peek(view, 5000), "n")
	wantEqual(t, "the byte past the old end", peek(view, len(view)-1), "n")
	wantEqual(t, "the size", b.stat("file").Size, int64(len(view)))
}

func TestALateSuccessorLeavesNoOldEnd(t *testing.T) {
	a, b := withKeeper(t, mount.RuleNoGates)
	const far = 50_000
	a.write("file", "old")
	_, view := b.mapFile("file", os.O_RDONLY, far+1)
	held := b.open("file", os.O_RDONLY)
	peek(view, 0)
	gate := mount.GatePath(b.dir, mount.AtStart, "server")
	must(t, errors.Join(os.WriteFile(gate, nil, 0o644), unix.Kill(b.server, unix.SIGKILL)))
	t.Cleanup(func() { _ = os.Remove(gate) })
	writeAt(t, a.open("file", os.O_WRONLY), far, "n")
	for end := time.Now().Add(20 * time.Second); kernelsSize(t, held) <= far && time.Now().Before(end); { // a starved keeper is late too
		time.Sleep(time.Millisecond)
	}
	seen := make(chan string, 1)
	go func() { seen <- peek(view, far) }()
	time.Sleep(100 * time.Millisecond)
	must(t, os.Remove(gate))
	wantEqual(t, "the byte past the old end", <-seen, "n")
}

const sizeWhenStopped = 40 << 20

func TestAStoppedServerLeavesNoOldEndBesideAWriter(t *testing.T) {
	stopBesideAWriter(t, sizeWhenStopped, func(_, _ folder) {})
}

func TestAStoppedSuccessorLeavesNoOldEndBesideAWriter(t *testing.T) {
	stopBesideAWriter(t, 1, func(a, b folder) {
		b.crash()
		must(t, os.Truncate(a.path("file"), sizeWhenStopped))
		wantEqual(t, "the size before the stop", b.stat("file").Size, sizeWhenStopped)
		time.Sleep(2 * time.Second) // until the successor holds the kernel's size again
	})
}

func stopBesideAWriter(t *testing.T, size int64, onceMapped func(a, b folder)) {
	a, b := withKeeper(t, mount.RulePromptStart)
	const grown = sizeWhenStopped + 1<<20
	a.write("file", "")
	must(t, os.Truncate(a.path("file"), size))
	_, view := b.mapFile("file", os.O_RDONLY, grown)
	peek(view, 0)
	b.open("file", os.O_WRONLY)
	onceMapped(a, b)
	must(t, devcluster.Freeze(b.server))
	writeAt(t, a.open("file", os.O_WRONLY), grown-1, "n")
	wantEqual(t, "the byte past the old end", peek(view, grown-1), "n")
	wantEqual(t, "the size", b.stat("file").Size, grown)
}

// The kernel checks an append against the program's limit at the size that it has.
func TestAStoppedServerLeavesTheSizeOfALogThatIsNotMapped(t *testing.T) {
	_, b := withKeeper(t, mount.RulePromptStart)
	log := b.open("log", os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	b.open("log", os.O_RDONLY)
	must(t, devcluster.Freeze(b.server))
	eventually(t, "the keeper has killed the server", func() bool { return unix.Kill(b.server, 0) != nil })
	time.Sleep(200 * time.Millisecond)
	wantEqual(t, "the kernel's size", kernelsSize(t, log), 0)
	b.awaitServer(t)
}

func TestAServerThatIsLateButRunsLeavesNoMappingStale(t *testing.T) {
	knownbug.OnRequest(t, "K18")
	needStores(t) // so that the mapping has no backing file
	wantFreshBesideALateServer(t)
}

func TestAServerThatIsLateButRunsLeavesNoBackedMappingStale(t *testing.T) {
	needBacking(t)
	wantFreshBesideALateServer(t)
}

func wantFreshBesideALateServer(t *testing.T) {
	b, view := growWhileHeldUp(t, func(b folder) {
		_, err := unix.Getxattr(b.path("file"), mount.Spin, make([]byte, 1))
		must(t, err)
	})
	wantEqual(t, "the byte past the old end", peek(view, len(view)-1), "n")
	wantEqual(t, "the mapped byte", peek(view, 5000), "n")
	wantEqual(t, "the size", b.stat("file").Size, int64(len(view)))
}

func growWhileHeldUp(t *testing.T, holdUp func(b folder)) (folder, []byte) {
	a, b := withKeeper(t)
	const size, grown = 10_000, 50_000
	a.write("file", strings.Repeat("o", size))
	_, view := b.mapFile("file", os.O_RDONLY, grown)
	wantEqual(t, "the mapped byte", peek(view, 5000), "o")
	holdUp(b)
	writeAt(t, a.open("file", os.O_WRONLY), 0, strings.Repeat("n", grown))
	return b, view
}

func TestAProgramThatCannotTakeOverChangesNothing(t *testing.T) {
	_, b := withKeeper(t)
	held, installed := b.open("held", os.O_RDWR|os.O_CREATE), installedFor(b.dir)
	for want, program := range map[string]string{"exit status 1": "/bin/false", "no such file": "/nowhere", "permission denied": "/etc/passwd"} {
		must(t, errors.Join(os.Remove(installed), os.Symlink(program, installed)))
		if err := mount.Restart(t.Context(), b.dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a restart with %s gave %v", program, err)
		}
		must(t, unix.Kill(b.server, 0))
	}
	b.crash() // which brings back the program that ran
	writeAt(t, held, 0, "data")
	if err := mount.Restart(t.Context(), scratch); err == nil || !strings.Contains(err.Error(), "not a Shoal mount") {
		t.Errorf("a restart of a plain folder gave %v", err)
	}
	if os.Geteuid() == 0 {
		err := as(1234, 1234, nil, func() error { return mount.AskForRestart(b.root) })
		if err == nil || !strings.Contains(err.Error(), "only root") {
			t.Errorf("a stranger's restart gave %v", err)
		}
	}
}

func TestAKilledKeeperLeavesADeadMountWithNoPagesAndNoLostStore(t *testing.T) {
	needStores(t)
	a, b := withKeeper(t)
	a.write("mapped", "----")
	_, view := b.mapFile("mapped", os.O_RDWR, 4)
	poke(t, view, 0, "s")
	server, err := unix.PidfdOpen(b.server, 0)
	must(t, err)
	defer unix.Close(server)
	b.signal(t, unix.SIGKILL)
	_ = b.process.Wait() // it was killed
	for _, err = unix.Poll([]unix.PollFd{{Fd: int32(server), Events: unix.POLLIN}}, -1); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(server), Events: unix.POLLIN}}, -1)
	}
	a.wantContent("mapped", "s---")
	wantError(t, unix.Madvise(view, unix.MADV_POPULATE_READ), unix.EFAULT) // where a program would get SIGBUS
	wantError(t, os.WriteFile(filepath.Join(b.dir, "frame"), nil, 0o644), unix.ENOTCONN)
	b.replaceDeadMount() // whose end clears the folder
}

func TestAnAbortedConnectionIsAnError(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can abort a connection")
	}
	_, b := withKeeper(t)
	b.open(".", unix.O_PATH)
	wantError(t, unix.Unmount(b.dir, unix.MNT_FORCE), unix.EBUSY)
	defer func() { must(t, unix.Unmount(b.dir, unix.MNT_DETACH)) }()
	if b.process.Wait() == nil {
		t.Error("the keeper of a dead mount has exited with 0")
	}
}

func TestUnmountingIsNoError(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can call umount")
	}
	_, b := withKeeper(t)
	b.crash()
	must(t, unix.Unmount(b.dir, unix.MNT_DETACH))
	must(t, b.process.Wait())
}

func TestACutOffMountSaysWhyAndOutlivesACrash(t *testing.T) {
	f := startFarm(t)
	log := f.b.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.fault(devcluster.Cut, "mount-1")
	written := make(chan error)
	go func() {
		_, err := log.WriteString("once")
		written <- err
	}()
	awaitLine := func(text string) {
		for logged := []byte(nil); !strings.Contains(string(logged), text); logged, _ = os.ReadFile(filepath.Join(f.Dir(), "logs", "mount-1.log")) {
			if clock.Sleep(f.ctx, 100*time.Millisecond) != nil {
				t.Fatalf("the log lacks %q:\n%s", text, logged)
			}
		}
	}
	awaitLine("does not answer: check the network")
	f.fault(devcluster.Crash, "mount-1")
	awaitLine("no node can be reached")
	f.fault(devcluster.Heal, "mount-1")
	must(t, <-written)
	awaitLine("calls are being answered again")
	f.fault(devcluster.Restart, "mount-1")
	f.a.wantContent("log", "once")
}

func TestAStoreOutlivesTwoCrashesInARow(t *testing.T) {
	needStores(t)
	t.Parallel()
	t.Run("while its page is dirty", func(t *testing.T) { storeAndCrashTwice(t, 0) })
	t.Run("after an early answer to its write-back", func(t *testing.T) { storeAndCrashTwice(t, clock.LeaseTerm) })
}

func storeAndCrashTwice(t *testing.T, after time.Duration) {
	f := startFarm(t)
	f.a.write("file", strings.Repeat(".", 8192))
	file, view := f.b.mapFile("file", os.O_RDWR, 8192)
	allowForks := withoutForks(t)
	poke(t, view, 0, "s")
	f.fault(devcluster.Cut, "mount-1")
	allowForks()
	time.Sleep(after)
	for range 2 {
		f.fault(devcluster.Crash, "mount-1")
		time.Sleep(300 * time.Millisecond)
	}
	f.fault(devcluster.Heal, "mount-1")
	must(t, file.Sync())
	wantEqual(t, "the stored byte", readAt(t, f.a.open("file", os.O_RDONLY), 0, 2), "s.")
}
