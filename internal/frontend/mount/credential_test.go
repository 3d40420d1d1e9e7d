package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

var forWorkers = creds.Identity{Name: "farm", Role: creds.Client}

func loadCredential(t testing.TB, file string) *creds.Credential {
	credential, err := creds.Load(file)
	must(t, err)
	return credential
}

// runProgram returns an error that has all which the program has said.
func runProgram(args ...string) error {
	if said, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return errors.Join(err, errors.New(string(said)))
	}
	return nil
}

func revokeFile(t testing.TB, file string) {
	must(t, runProgram("credential", "revoke", file, "--dir", cluster.Dir()))
}

func wantRefusal(t testing.TB, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want a refusal with %q", err, cause)
	}
}

// withOwnCredential is withKeeper, with a credential that may be revoked.
func withOwnCredential(t *testing.T) (a, b folder, file string) {
	t.Parallel()
	first := startMount(t)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	self, err := os.Executable()
	must(t, errors.Join(err, os.Symlink(self, installedFor(dir))))
	file = issue(t, forWorkers)
	a, b = inNewFolder(t, first, startChild(t, cluster, kept, dir, file, nil))
	return a, b, file
}

// holdLock returns a check that b still has a lock which it takes now, and can give it up.
func holdLock(t *testing.T, a, b folder) (check func()) {
	held := b.open("locked", os.O_RDWR|os.O_CREATE)
	must(t, lockAll(held, unix.F_OFD_SETLK))
	return func() {
		t.Helper()
		writeAt(t, held, 0, "data")
		rival := a.open("locked", os.O_RDWR)
		wantError(t, lockAll(rival, unix.F_OFD_SETLK), unix.EAGAIN)
		must(t, unix.FcntlFlock(held.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
		must(t, lockAll(rival, unix.F_OFD_SETLK))
	}
}

func TestACredentialIsReplacedUnderLoadAndTheOldOneRevoked(t *testing.T) {
	needStores(t)
	a, b, file := withOwnCredential(t)
	checkLock := holdLock(t, a, b)
	a.write("mapped", "--")
	_, view := b.mapFile("mapped", os.O_RDWR, 2)
	stored := 0
	replace := func() {
		old := file
		file = issue(t, forWorkers)
		poke(t, view, stored, "s")
		stored++
		must(t, runProgram("remount", b.dir, "--credential", file))
		b.awaitServer(t)
		revokeFile(t, old)
	}
	steps := []func(){replace, b.crash, b.restart, replace, b.crash}
	must(t, roundOfCrashes(a, b, func() {
		if len(steps) > 0 {
			steps[0]()
			steps = steps[1:]
		}
	}))
	a.wantContent("mapped", "ss")
	checkLock()
	wantEqual(t, "whether a repeated mount would find it", mount.IsServed(b.dir, loadCredential(t, file)), true)
}

func TestACredentialThatIsRefusedChangesNothing(t *testing.T) {
	a, b, _ := withOwnCredential(t)
	checkLock := holdLock(t, a, b)
	stranger, err := creds.NewAuthority(7)
	must(t, err)
	foreign, err := stranger.Issue(forWorkers)
	must(t, err)
	revoked := issue(t, forWorkers)
	revokeFile(t, revoked)
	wantRefusal(t, mount.RestartWith(t.Context(), b.dir, foreign), "is for cluster")
	for cause, file := range map[string]string{
		"revoked":        revoked,
		"expired":        issue(t, creds.Identity{Role: creds.Client, Expires: time.Now().Unix() - 1}),
		"role read-only": issue(t, creds.Identity{Role: creds.ReadOnly}),
		"role admin":     issue(t, creds.Identity{Role: creds.Admin}),
		"--project":      issue(t, creds.Identity{Role: creds.Client, Project: 5}),
		"--squash-root":  issue(t, creds.Identity{Role: creds.Client, SquashRoot: true}),
	} {
		wantRefusal(t, mount.RestartWith(t.Context(), b.dir, loadCredential(t, file)), cause)
	}
	good := issue(t, forWorkers)
	wantRefusal(t, mount.RestartWith(t.Context(), scratch, loadCredential(t, good)), "not a Shoal mount")
	must(t, errors.Join(os.Remove(installedFor(b.dir)), os.Symlink("/bin/false", installedFor(b.dir))))
	wantRefusal(t, mount.RestartWith(t.Context(), b.dir, loadCredential(t, good)), "exit status 1")
	revokeFile(t, good)
	b.crash() // It is still the first server, and its successor has the first credential.
	checkLock()
}

func TestACredentialIsReplacedUnderAKeeperOfThePreviousRelease(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	previous, installed := devtest.ReleasedBinary(t, level.Previous), filepath.Join(t.TempDir(), "shoal")
	install := func(binary string) { must(t, exec.Command("install", binary, installed).Run()) }
	install(previous)
	old, next := issue(t, forWorkers), issue(t, forWorkers)
	b := a.mountedByProgram(t, cluster, installed, old)
	checkLock := holdLock(t, a, b)
	install(program)
	must(t, runProgram("remount", b.root))
	must(t, runProgram("remount", b.root, "--credential", next))
	revokeFile(t, old)
	install(previous)
	must(t, runProgram("remount", b.root))
	checkLock()
}
