package mount_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// squashedWith is a test's folder on a mount that squashes root, and leaves rules out.
func (f folder) squashedWith(omitted ...*rule.Rule) folder {
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(f.t, err)
	return folder{startMountWith(f.t, cluster, dir, issue(f.t, squashing), omitted...), f.t, filepath.Join(dir, filepath.Base(f.root))}
}

// withHome returns such a folder with one of a user's in it, which is closed to all others.
func withHome(t *testing.T, omitted ...*rule.Rule) (a, farm folder) {
	needStacks(t)
	t.Parallel()
	trusted := startMount(t)
	a, _ = inNewFolder(t, trusted, trusted)
	a.mkdirs("home/work/tmp")
	a.write("home/bid", "secret")
	must(t, errors.Join(os.Chmod(scratch, 0o755), os.Chown(a.path("home"), former, former), os.Chmod(a.path("home"), 0o700)))
	return a, a.squashedWith(omitted...)
}

// None of these calls sends a request about what it has found.
func TestASquashedRootLearnsNothingOfNamesThatTheirOwnerHasUsed(t *testing.T) {
	t.Parallel()
	for name, omitted := range map[string][]*rule.Rule{"with stacks": nil, "without": {mount.RuleStacks}} {
		t.Run(name, func(t *testing.T) {
			_, farm := withHome(t, omitted...)
			for _, path := range []string{farm.path("home/bid"), farm.path("home/work")} {
				for what, call := range map[string]func() error{
					"a cached stat": func() error {
						return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, new(unix.Statx_t))
					},
					"readlink":        func() error { return errorOf(unix.Readlink(path, make([]byte, 10))) },
					"mkdir":           func() error { return unix.Mkdir(path, 0o755) },
					"a step into it":  func() error { return unix.Access(path+"/name", unix.F_OK) },
					"an open to list": func() error { return errorOf(unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)) },
				} {
					must(t, as(former, former, nil, func() error { return unix.Stat(path, new(unix.Stat_t)) }))
					if err := call(); !errors.Is(err, unix.EACCES) {
						t.Errorf("%s of %s gave %v", what, filepath.Base(path), err)
					}
				}
			}
			farm.stat("home")
		})
	}
}

// A look-up that is refused would take the name from the owner's jobs, and detach the mounts below it.
func TestASquashedRootIsRefusedBeforeItsLookUpOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleRefuseStep, func(t *testing.T, omitted ...*rule.Rule) bool {
		_, farm := withHome(t, append(omitted, mount.RuleNoGates)...)
		before := farm.lookups("work")
		wantError(t, errorOf(unix.Open(farm.path("home/work"), unix.O_PATH, 0)), unix.EACCES)
		wantError(t, farm.walkTo("home/work/tmp"), unix.EACCES)
		return farm.lookups("work") == before
	})
}

// Another user's job would give the folder's attributes a timeout while root waits for a processor.
func TestAccessTellsASquashedRootTheTruthHoweverLateItWakes(t *testing.T) {
	a, farm := withHome(t, mount.RuleNoGates)
	a.mkdirs("show")
	show := int(farm.open("show", unix.O_PATH).Fd())
	finish := farm.heldUp(mount.AtReply, "show", func() error { return unix.Access(farm.path("show"), unix.W_OK) })
	must(t, as(former, former, nil, func() (err error) {
		for range 50 {
			err = errors.Join(err, unix.Fstat(show, new(unix.Stat_t)))
			time.Sleep(10 * time.Millisecond)
		}
		return err
	}))
	wantError(t, finish(), unix.EACCES)
}
