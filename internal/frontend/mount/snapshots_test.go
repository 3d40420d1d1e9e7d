package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// shoal runs a command on the shared cluster, and returns what it has said.
func (f folder) shoal(args ...string) string {
	f.t.Helper()
	said, err := exec.Command(program, append(args, "--dir", filepath.Join(scratch, "cluster"))...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("shoal %v: %v: %s", args, err, said)
	}
	return string(said)
}

// past returns where a snapshot has one of the folder's names.
func (f folder) past(snapshot, name string) string {
	return filepath.Join(filepath.Dir(f.path("")), ".snapshots", snapshot, filepath.Base(f.path("")), name)
}

func snapshotName() string { return fmt.Sprint("shot ", os.Getpid(), "-", time.Now().UnixNano()) }

func TestADeletedShotIsCopiedBackFromASnapshot(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	frame, name := strings.Repeat("0123456789", 900_000), snapshotName()
	a.mkdirs("shot", "shot/private")
	a.write("shot/frame", frame)
	a.write("shot/private/notes", "notes")
	must(t, errors.Join(os.Link(a.path("shot/frame"), a.path("shot/link")), os.Symlink("frame", a.path("shot/latest")),
		unix.Setxattr(a.path("shot/frame"), "user.take", []byte("3"), 0), os.Chmod(a.path("shot/private"), 0o700)))
	a.shoal("snapshot", "create", name)
	a.write("shot/frame", "spoilt")
	var live, old, link unix.Stat_t
	must(t, errors.Join(unix.Stat(b.path("shot/frame"), &live), unix.Stat(b.past(name, "shot/frame"), &old), unix.Stat(b.past(name, "shot/link"), &link)))
	if live.Ino == old.Ino || link.Ino != old.Ino || old.Ino >= 1<<53 { // JavaScript has no more bits.
		t.Errorf("the file has inode %d, its old version %d, and the link to that %d", live.Ino, old.Ino, link.Ino)
	}
	must(t, os.RemoveAll(a.path("shot")))

	if said, err := exec.Command("cp", "-a", b.past(name, "shot"), b.path("shot")).CombinedOutput(); err != nil {
		t.Fatalf("cp: %v: %s", err, said)
	}
	a.wantContent("shot/latest", frame)
	a.wantContent("shot/private/notes", "notes")
	if size, err := unix.Getxattr(a.path("shot/link"), "user.take", nil); size != 1 {
		t.Errorf("the copy's attribute has %d bytes: %v", size, err)
	}
	wantError(t, as(1000, 1000, nil, func() error { return unix.Stat(b.past(name, "shot/private/notes"), &old) }), unix.EACCES)

	file, err := os.Open(b.past(name, "shot/frame"))
	must(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, len(frame), unix.PROT_READ, unix.MAP_SHARED)
	if must(t, err); !bytes.Equal(mapped, []byte(frame)) {
		t.Error("the mapping has other bytes")
	}
	must(t, errors.Join(unix.Munmap(mapped), unix.Flock(int(file.Fd()), unix.LOCK_SH)))

	lists := func(dir, name string) bool {
		entries, err := os.ReadDir(dir)
		must(t, err)
		return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == name })
	}
	if root := filepath.Dir(b.path("")); lists(root, ".snapshots") || !lists(root+"/.snapshots", name) {
		t.Error("the root lists .snapshots, or that does not list the snapshot")
	}

	// The name is gone at once, and then stands at once for the next snapshot that takes it.
	a.shoal("snapshot", "delete", name)
	wantError(t, unix.Stat(b.past(name, "shot/frame"), &old), unix.ENOENT)
	a.write("shot/frame", "new")
	a.shoal("snapshot", "create", name)
	if got, err := os.ReadFile(b.past(name, "shot/frame")); string(got) != "new" {
		t.Errorf("the second snapshot has %.20q: %v", got, err)
	}
	a.shoal("snapshot", "delete", name)
}

func TestASnapshotRefusesEveryChange(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	name := snapshotName()
	a.mkdirs("dir")
	a.write("file", "bytes")
	a.shoal("snapshot", "create", name)
	defer a.shoal("snapshot", "delete", name)
	file, fresh, all := a.past(name, "file"), a.past(name, "new"), filepath.Dir(a.path(""))+"/.snapshots"
	for what, err := range map[string]error{
		"open": os.WriteFile(file, nil, 0), "truncate": os.Truncate(file, 1), "chmod": os.Chmod(file, 0o600),
		"setxattr": unix.Setxattr(file, "user.a", nil, 0), "unlink": unix.Unlink(file), "rmdir": unix.Rmdir(a.past(name, "dir")),
		"create": os.WriteFile(fresh, nil, 0o644), "mkdir": os.Mkdir(fresh, 0o755), "symlink": os.Symlink("x", fresh), "link in": os.Link(a.path("file"), fresh),
		"rename out": unix.Rename(file, a.path("out")), "rename in": unix.Rename(a.path("file"), fresh),
		"mkdir of a snapshot": os.Mkdir(all+"/mine", 0o755), "rmdir of a snapshot": unix.Rmdir(all + "/" + name),
		"rmdir of all": unix.Rmdir(all), "rename of all": unix.Rename(all, a.path("all")), "rename over all": unix.Rename(a.path("dir"), all),
	} {
		if !errors.Is(err, unix.EROFS) {
			t.Errorf("%s gives %v", what, err)
		}
	}
	wantError(t, os.Link(file, a.path("out")), unix.EXDEV)
	a.wantContent("file", "bytes")
}

func TestTheFolderOfSnapshotsChangesItsTimeWithItsEntries(t *testing.T) {
	_, _, a, shoal := ownCluster(t)
	for _, command := range []string{"create first", "create second", "delete first"} {
		before := a.stat(".snapshots").Ctim
		shoal(strings.Fields("snapshot " + command)...)
		eventually(t, "the time shows "+command, func() bool { return a.stat(".snapshots").Ctim != before })
	}
}
