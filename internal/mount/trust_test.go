package mount_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/fsop"
)

// mountedAs shows the folder through a new mount with a new credential.
func (f folder) mountedAs(id creds.Identity) folder {
	f.t.Helper()
	authority, err := creds.LoadAuthority(cluster.Keyring().Authority())
	must(f.t, err)
	credential, err := authority.Issue(id)
	must(f.t, err)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(f.t, errors.Join(err, credential.Save(dir+".pem")))
	return folder{startMountWith(f.t, dir, dir+".pem"), f.t, filepath.Join(dir, filepath.Base(f.root))}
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
