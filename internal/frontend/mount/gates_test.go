package mount_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// boxed is the kind of child that has a PID namespace of its own, as in a container. It sees none of its callers.
const boxed = "boxed"

// fewUsers is the kind that has a user namespace of its own, with only the first thousand ids.
const fewUsers = "few users"

var namespacesOf = map[string]*syscall.SysProcAttr{
	boxed: {Cloneflags: unix.CLONE_NEWPID},
	fewUsers: {
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS, GidMappingsEnableSetgroups: true,
		UidMappings: []syscall.SysProcIDMap{{Size: 1000}}, GidMappings: []syscall.SysProcIDMap{{Size: 1000}},
	},
}

func needRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("only root can take on other users, and make mounts and namespaces")
	}
}

func startBoxed(t *testing.T, omitted ...*rule.Rule) *mounted {
	needRoot(t)
	needCluster(t)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	return startChild(t, cluster, boxed, dir, cluster.CredentialFile(creds.Client), omitted)
}

// seenAndUnseen runs a test on two mounts, and again with the second boxed.
func seenAndUnseen(t *testing.T, test func(t *testing.T, a, b folder), omitted ...*rule.Rule) {
	t.Parallel()
	t.Run("seen", func(t *testing.T) {
		a, b := twoMounts(t, omitted...)
		test(t, a, b)
	})
	t.Run("unseen", func(t *testing.T) {
		t.Parallel()
		a, b := inNewFolder(t, startMount(t), startBoxed(t, omitted...))
		test(t, a, b)
	})
}

// eventually waits for something that is bound to come true.
func eventually(t testing.TB, what string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// heldUp begins a call on a thread of its own, and returns once that waits at a gate of a mount without RuleNoGates. The
// result lets it go on, and returns the call's.
func (f folder) heldUp(point, name string, call func() error) (finish func() error) {
	f.t.Helper()
	gate := mount.GatePath(f.dir, point, filepath.Base(name))
	must(f.t, os.WriteFile(gate, nil, 0o644))
	f.t.Cleanup(func() { _ = os.Remove(gate) })
	result := make(chan error, 1)
	go func() { result <- onOwnThread(call) }()
	eventually(f.t, "the call is at the gate", func() bool {
		if len(result) > 0 {
			f.t.Fatal("the call ended before the gate:", <-result)
		}
		_, err := os.Lstat(gate + ".reached")
		return err == nil
	})
	return func() error {
		must(f.t, os.Remove(gate))
		defer func() { must(f.t, os.Remove(gate+".reached")) }()
		return <-result
	}
}

// changesOf returns how many requests to change a name a mount without RuleNoGates has had.
func (f folder) changesOf(name string) int {
	requests, err := filepath.Glob(mount.GatePath(f.dir, mount.AtChange, name) + ".request-*")
	must(f.t, err)
	return len(requests)
}

// wantStale is for a test that leaves a rule out, and must see an old answer before the kernel's timeout of a second is over.
// Each try says how long it took from when that timeout began.
func wantStale(t *testing.T, try func(number int) (stale bool, took time.Duration)) {
	t.Helper()
	wantStaleWithin(t, 12, try)
}

// wantStaleWithin fails after so many tries that were in time and fresh. It waits minutes for a machine that is too busy for
// them, and fails then too if that is said to be quiet.
func wantStaleWithin(t *testing.T, timely int, try func(number int) (stale bool, took time.Duration)) {
	t.Helper()
	for number, end := 0, time.Now().Add(3*time.Minute); timely > 0; number++ {
		if time.Now().After(end) {
			t.Log("this machine is too busy to see an answer within its timeout")
			devtest.Costly(t)
			t.Fatal("too few tries ended within the kernel's timeout")
		}
		if stale, took := try(number); stale {
			return
		} else if took < time.Second/2 {
			timely--
		}
	}
	t.Fatal("the kernel gave no old answer")
}
