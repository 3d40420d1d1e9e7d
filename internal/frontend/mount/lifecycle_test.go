package mount_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestABadFolderIsNamed(t *testing.T) {
	a, _ := twoMounts(t)
	for dir, want := range map[string]string{
		filepath.Join(t.TempDir(), "missing"): "does not exist",
		os.Args[0]:                            "is not a folder",
		a.dir:                                 "is already mounted",
	} {
		err := mount.Serve(context.Background(), mount.Options{Dir: dir})
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), filepath.Base(dir)) {
			t.Errorf("mounting on %s gave %v, want it to say that it %s", dir, err, want)
		}
	}
}

func TestADeadMountIsCleared(t *testing.T) {
	a, _ := twoMounts(t)
	a.write("kept", "data")
	a.signal(t, unix.SIGKILL)
	_ = a.process.Wait() // it was killed
	wantError(t, unix.Statfs(a.dir, new(unix.Statfs_t)), unix.ENOTCONN)
	a.replaceDeadMount()
	a.wantContent("kept", "data")
}

// The new mount cannot reach its cluster, as in an outage.
func TestADeadMountStaysUntilAnotherTakesItsPlace(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	a.signal(t, unix.SIGKILL)
	_ = a.process.Wait() // it was killed
	credential, err := creds.Load(cluster.CredentialFile(creds.Client))
	must(t, err)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err = mount.Serve(ctx, mount.Options{Dir: a.dir, Client: fsclient.Options{Addrs: []string{silent.Addr().String()}, Credential: credential}})
	if err == nil || !strings.Contains(err.Error(), "reach the cluster") {
		t.Errorf("mounting gave %v", err)
	}
	wantError(t, os.WriteFile(filepath.Join(a.dir, "frame"), nil, 0o644), unix.ENOTCONN)

	next := startMountOn(t, a.dir)
	next.signal(t, unix.SIGTERM)
	must(t, next.process.Wait())
	must(t, os.Remove(a.dir)) // so no mount is left on it
}

func TestRootsNextMountNeverBaresTheFolder(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	a.write("frame", "")
	a.signal(t, unix.SIGKILL)
	_ = a.process.Wait() // it was killed
	var job sync.WaitGroup
	var bare error
	job.Go(func() {
		for bare = unix.ENOTCONN; errors.Is(bare, unix.ENOTCONN) && t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
			bare = unix.Statfs(a.path("frame"), new(unix.Statfs_t))
		}
	})
	startMountOn(t, a.dir)
	job.Wait()
	must(t, bare)
}

func TestAUsersNextMountIsRefusedAndLeavesTheDeadOne(t *testing.T) {
	a, _ := twoMounts(t)
	a.signal(t, unix.SIGKILL)
	_ = a.process.Wait() // it was killed
	next := childCommand(t, cluster, "plain", a.dir, cluster.CredentialFile(creds.Client), []*rule.Rule{fusedev.RuleCoverDead})
	next.Stderr = nil
	if said, err := next.CombinedOutput(); err == nil || !strings.Contains(string(said), "fusermount3 -u -z") {
		t.Errorf("mounting gave %v: %s", err, said)
	}
	wantError(t, os.WriteFile(filepath.Join(a.dir, "frame"), nil, 0o644), unix.ENOTCONN)
	a.replaceDeadMount()
}

// replaceDeadMount mounts again after a kill, in the way that this user may.
func (f folder) replaceDeadMount() *mounted {
	if os.Geteuid() != 0 {
		must(f.t, exec.Command("fusermount3", "-u", "-z", f.dir).Run())
	}
	return startMountOn(f.t, f.dir)
}

func TestFreeSpaceIsLargeInThirtyTwoBits(t *testing.T) {
	t.Parallel()
	var stat unix.Statfs_t
	must(t, unix.Statfs(startMount(t).dir, &stat))
	for _, unit := range []int64{1, 512, 1 << 10, stat.Frsize, 1 << 20} {
		if free := int64(int32(int64(stat.Bavail)*stat.Frsize/unit)) * unit; free < 1<<30 {
			t.Errorf("a program that counts in units of %d sees %d bytes free", unit, free)
		}
	}
}

func TestEndingADetachedMountLeavesTheNextOneAlone(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test detaches as root")
	}
	a, _ := twoMounts(t)
	a.write("kept", "data")
	a.open("kept", os.O_RDONLY)
	must(t, unix.Unmount(a.dir, unix.MNT_DETACH))
	startMountOn(t, a.dir)
	a.signal(t, unix.SIGTERM)
	must(t, a.process.Wait())
	a.wantContent("kept", "data")
}

func TestAMountIsKnownByItsCredential(t *testing.T) {
	a, _ := twoMounts(t)
	for role, want := range map[creds.Role]bool{creds.Client: true, creds.ReadOnly: false} {
		credential, err := creds.Load(cluster.CredentialFile(role))
		must(t, err)
		wantEqual(t, fmt.Sprint("whether it is served as ", role), mount.IsServed(a.dir, credential), want)
	}
}

func TestAStoppingMountLetsNoCallerGoBeforeItsChangeIsOver(t *testing.T) {
	endMountUnderAWrite(t, unix.SIGTERM)
}

// This mount has no service manager. manager_test.go has the same with one.
func TestAKilledMountLetsNoCallerGoBeforeItsChangeIsOver(t *testing.T) {
	knownbug.OnRequest(t, "K14") // On a starved machine the kill itself can outlast the change.
	endMountUnderAWrite(t, unix.SIGKILL)
}

// These texts are long enough for a write of one to stand out in a socket, among pings and renewals.
var oldText, newText = strings.Repeat("old", 4<<10), strings.Repeat("new", 4<<10)

// writeToPausedNodes fills a file with oldText, pauses the nodes, and begins to write newText. It returns once that write
// lies in a node's socket. A starved mount may first need an answer from the nodes, such as a lease or a new connection.
// The write is then let through, and all is staged again.
func (f farm) writeToPausedNodes(file *os.File) (began time.Time, written <-chan error) {
	for range untilItShows / 5 {
		writeAt(f.t, file, 0, oldText)
		f.fault(devcluster.Pause, "nodes")
		before := f.unreadByNodes()
		began, result := time.Now(), make(chan error, 1)
		go func() {
			_, err := file.WriteAt([]byte(newText), 0)
			result <- err
		}()
		for ; time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
			for socket, unread := range f.unreadByNodes() {
				if unread >= before[socket]+uint64(len(newText)) {
					return began, result
				}
			}
		}
		f.fault(devcluster.Resume, "nodes")
		must(f.t, <-result)
	}
	f.t.Fatal("the write never reached a paused node's socket")
	return began, nil
}

// unreadByNodes returns how many bytes wait in each of the sockets that the nodes have accepted.
func (f farm) unreadByNodes() map[string]uint64 {
	table, err := os.ReadFile("/proc/net/tcp")
	must(f.t, err)
	unread, nodes := map[string]uint64{}, f.Addrs()
	for line := range strings.Lines(string(table)) {
		var port, peer, queued, other uint64
		_, err := fmt.Sscanf(line, "%d: %x:%x %x:%x %x %x:%x", &other, &other, &port, &other, &peer, &other, &other, &queued)
		if err == nil && slices.ContainsFunc(nodes, func(addr string) bool { return strings.HasSuffix(addr, fmt.Sprint(":", port)) }) {
			unread[fmt.Sprint(port, " ", peer)] = queued
		}
	}
	return unread
}

// The nodes have the change in their sockets, and take it up when they resume.
func endMountUnderAWrite(t *testing.T, signal syscall.Signal) {
	f := startFarm(t)
	f.a.write("file", "old")
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	stopping := startMountWith(t, f.Cluster, dir, f.CredentialFile(creds.Client))
	file := folder{stopping, t, dir}.open("file", os.O_WRONLY)
	began, written := f.writeToPausedNodes(file)
	stopping.signal(t, signal)
	if err, took := <-written, time.Since(began); err == nil || took < clock.LeaseTerm {
		t.Errorf("the write gave %v after %v, while the nodes could still have made it", err, took)
	}
	for _, node := range []string{"n0", "n1", "n2"} {
		f.fault(devcluster.Resume, node)
	}
	if err := stopping.process.Wait(); signal == unix.SIGKILL {
		folder{stopping, t, dir}.replaceDeadMount() // whose end clears the folder
	} else {
		must(t, err)
	}
	f.a.wantContent("file", oldText)
}

func TestAMountInUseStops(t *testing.T) {
	a, b := twoMounts(t)
	a.write("held", "old")
	coolDown()
	held := b.open("held", os.O_RDONLY)
	readAt(t, held, 0, 3)
	b.signal(t, unix.SIGTERM)
	must(t, b.process.Wait())
	b.wantAbsent("held")
	a.write("held", "new")
	_, err := held.ReadAt(make([]byte, 3), 0)
	wantError(t, err, unix.ENOTCONN)
}

// The job ends while its mount is still cut off, and its change does not follow once the mount is back.
func TestAStuckJobCanBeKilled(t *testing.T) {
	f := startFarm(t)
	f.a.write("file", "")
	job := exec.Command("sh", "-c", "read go; echo dead")
	job.Stdout = f.b.open("file", os.O_WRONLY)
	goOn, err := job.StdinPipe()
	must(t, err)
	must(t, job.Start())
	f.fault(devcluster.Cut, "mount-1")
	must(t, goOn.Close())
	time.Sleep(300 * time.Millisecond)
	must(t, job.Process.Signal(unix.SIGTERM))
	if err := job.Wait(); err == nil {
		t.Fatal("the job was not stuck")
	}
	f.fault(devcluster.Heal, "mount-1")
	f.b.write("later", "")
	time.Sleep(time.Second)
	f.a.wantContent("file", "")
}

// The nodes have the change in their sockets, on a connection that is good until its deadline.
func TestACallThatIsGivenUpAfterThreePanicsLastsUntilItsChangeIsOver(t *testing.T) {
	f := startFarm(t)
	f.a.write("file", "old")
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	b := folder{startChild(t, f.Cluster, kept, dir, f.CredentialFile(creds.Client), nil), t, dir}
	file := b.open("file", os.O_WRONLY)
	_, written := f.writeToPausedNodes(file)
	var panicked time.Time
	for range 3 {
		panicked = time.Now()
		must(t, unix.Kill(b.server, unix.SIGSYS)) // at which a Go program exits, as after a panic
		b.awaitServer(t)
	}
	if err, took := <-written, time.Since(panicked); !errors.Is(err, unix.EIO) || took < clock.LeaseTerm {
		t.Errorf("the write gave %v after %v, while the nodes could still have made it", err, took)
	}
	for _, node := range []string{"n0", "n1", "n2"} {
		f.fault(devcluster.Resume, node)
	}
	f.a.wantContent("file", oldText)
}

func TestAMountThatIsKilledInItsOwnCallExits(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t, mount.RuleNoGates)
	a.write("file", "old")
	b.open("file", os.O_WRONLY)
	gate := mount.GatePath(b.dir, mount.AtOwnCall, "file")
	must(t, os.WriteFile(gate, nil, 0o644))
	log := a.open("file", os.O_WRONLY|os.O_APPEND)
	eventually(t, "the mount waits for its own answer", func() bool {
		add(t, log, "more")
		_, err := os.Lstat(gate + ".reached")
		return err == nil
	})
	b.wantToExitAtAKill()
}

func (f folder) wantToExitAtAKill() {
	unmount := func() { _ = unix.Unmount(f.dir, unix.MNT_FORCE|unix.MNT_DETACH) }
	defer unmount()
	stuck := time.AfterFunc(3*time.Second, unmount)
	f.signal(f.t, unix.SIGKILL)
	_ = f.process.Wait() // It was killed.
	wantEqual(f.t, "whether the mount exited by itself", stuck.Stop(), true)
}

// The look-up has the folder's lock, for which the end of a kept name waits.
func TestAMountThatIsKilledInANotificationExits(t *testing.T) {
	knownbug.OnRequest(t, "X47") // It needs a kernel that keeps names.
	a, b := keeping(t)
	lib := int(b.open("lib", os.O_RDONLY).Fd())
	b.missUntilKept("lib/plugin.so")
	b.heldUp(mount.AtLookup, "slow", func() error { return unix.Faccessat(lib, "slow", unix.F_OK, 0) })
	a.write("lib/plugin.so", "")
	time.Sleep(time.Second)
	b.wantToExitAtAKill()
}
