package mount_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mountedAs shows the folder through a new mount with a new credential.
func (f folder) mountedAs(id creds.Identity) folder {
	f.t.Helper()
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(f.t, err)
	return folder{startMountWith(f.t, cluster, dir, issue(f.t, id)), f.t, filepath.Join(dir, filepath.Base(f.root))}
}

// issue returns the file of a new credential.
func issue(t testing.TB, id creds.Identity) string { return issueBy(t, cluster, id) }

func issueBy(t testing.TB, of *devcluster.Cluster, id creds.Identity) string {
	authority, err := creds.LoadAuthority(of.Keyring().Authority())
	must(t, err)
	credential, err := authority.Issue(id)
	must(t, err)
	file := filepath.Join(t.TempDir(), "credential.pem")
	must(t, credential.Save(file))
	return file
}

func TestAReadOnlyCredentialChangesNothing(t *testing.T) {
	a, _ := twoMounts(t)
	a.write("file", "old")
	viewer := a.mountedAs(creds.Identity{Name: "viewer", Role: creds.ReadOnly})
	viewer.wantContent("file", "old")
	file := viewer.path("file")
	for _, err := range []error{
		os.WriteFile(file, nil, 0o644), os.WriteFile(viewer.path("new"), nil, 0o644), os.Mkdir(viewer.path("new"), 0o755),
		os.Rename(file, viewer.path("new")), os.Link(file, viewer.path("new")), unix.Unlink(file),
		os.Chmod(file, 0o600), os.Truncate(file, 0), unix.Setxattr(file, "user.x", nil, 0),
	} {
		wantError(t, err, unix.EROFS)
	}
	held := int(viewer.open("file", os.O_RDONLY).Fd())
	wantError(t, unix.Flock(held, unix.LOCK_EX), unix.EROFS)
	must(t, unix.Flock(held, unix.LOCK_SH))
	a.write("file", "new")
	viewer.wantContent("file", "new")
}

func TestSquashedRootIsNobody(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can be squashed")
	}
	a, _ := twoMounts(t)
	a.write("public", "data")
	must(t, errors.Join(os.WriteFile(a.path("secret"), nil, 0o600), os.Mkdir(a.path("private"), 0o700), os.Mkdir(a.path("roots"), 0o755)))
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	farm.wantContent("public", "data")
	farm.write("made", "data")
	made := a.stat("made")
	wantEqual(t, "the owner", [2]uint32{made.Uid, made.Gid}, [2]uint32{fsop.Nobody, fsop.Nobody})

	_, readErr := os.ReadFile(farm.path("secret"))
	_, listErr := os.ReadDir(farm.path("private"))
	for _, err := range []error{
		readErr, listErr, os.WriteFile(farm.path("public"), nil, 0), os.Truncate(farm.path("public"), 0), os.Mkdir(farm.path("roots/x"), 0o755),
	} {
		wantError(t, err, unix.EACCES)
	}
	wantError(t, os.Chown(farm.path("made"), 0, 0), unix.EPERM)
	wantError(t, os.Chmod(farm.path("public"), 0o4755), unix.EPERM)
	a.wantContent("public", "data")

	must(t, as(1000, 1000, nil, func() error { return os.WriteFile(farm.path("artist"), nil, 0o600) }))
	wantEqual(t, "another user's file's owner", a.stat("artist").Uid, 1000)
}

// asContainerRoot runs a call as root in a rootless container does: as some user, with root's capabilities over files.
func asContainerRoot(call func() error) error {
	return as(100_000, 100_000, nil, func() error {
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		err := unix.Capget(&header, &sets[0])
		sets[0].Effective = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER
		return errors.Join(err, unix.Capset(&header, &sets[0]), call())
	})
}

func TestTheKernelsCheckOfCapabilitiesAndGroupsStands(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can take on other users")
	}
	a, _ := twoMounts(t)
	squashed := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	for name, f := range map[string]folder{"trusted": a, "squashed": squashed} {
		home, show := name+"/home", name+"/show"
		a.mkdirs(home, show)
		must(t, errors.Join(os.Chown(a.path(home), 100_001, 100_001), os.Chmod(a.path(home), 0o700),
			os.Chown(a.path(show), 0, 4400), os.Chmod(a.path(show), 0o770)))
		must(t, asContainerRoot(func() error {
			file := f.path(home + "/file")
			return errors.Join(os.WriteFile(file, nil, 0o600), os.Chown(file, 100_002, 100_002), os.Chmod(file, 0o400),
				os.Truncate(file, 1), os.Rename(file, file+".old"), os.Remove(file+".old"))
		}))
		must(t, as(1000, 1000, []int{4400}, func() error { return f.create(show+"/member", 0) }))
		wantError(t, as(1000, 1000, nil, func() error { return f.create(show+"/stranger", 0) }), unix.EACCES)
	}

	// No check counts for what is root's.
	a.write("roots", "")
	must(t, os.Chmod(a.path("roots"), 0o660))
	wantError(t, asContainerRoot(func() error { return os.Chmod(squashed.path("roots"), 0o666) }), unix.EPERM)
	wantError(t, asContainerRoot(func() error { return os.Chown(squashed.path("squashed/home"), 0, 0) }), unix.EPERM)
	wantError(t, as(1000, 1000, []int{0}, func() error { return os.Truncate(squashed.path("roots"), 1) }), unix.EACCES)
}

// The kernel checks no permission on a file that it believes it has created.
func TestACreateThatMeetsAFileIsCheckedAsAnOpen(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can take on other users")
	}
	a, b := twoMounts(t, mount.RulePromptRequests)
	user := func(groups ...int) func(func() error) error {
		return func(call func() error) error { return as(1000, 1000, groups, call) }
	}
	for name, c := range map[string]struct {
		mode   os.FileMode
		caller func(func() error) error
		err    error
		left   string
	}{
		"anyone":   {0o666, user(), nil, ""},
		"member":   {0o660, user(4400), nil, ""},
		"stranger": {0o660, user(), unix.EACCES, "theirs"},
		"barred":   {0o606, user(4400), unix.EACCES, "theirs"},
		"capable":  {0o600, asContainerRoot, nil, ""},
	} {
		a.write("draft", "theirs")
		must(t, errors.Join(os.Chown(a.path("draft"), 0, 4400), os.Chmod(a.path("draft"), c.mode)))
		opened := make(chan error)
		go func() { opened <- c.caller(func() error { return b.create(name, unix.O_TRUNC) }) }()
		time.Sleep(100 * time.Millisecond)
		must(t, os.Rename(a.path("draft"), a.path(name)))
		wantError(t, <-opened, c.err)
		a.wantContent(name, c.left)
	}
}
