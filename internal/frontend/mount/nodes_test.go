package mount_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// parentOf returns the inode that ".." leads to.
func parentOf(t *testing.T, dir *os.File) uint64 {
	t.Helper()
	var stat unix.Stat_t
	must(t, unix.Fstatat(int(dir.Fd()), "..", &stat, 0))
	return stat.Ino
}

// pathOf returns what getcwd would, and asks the mount nothing.
func pathOf(t *testing.T, file *os.File) string {
	t.Helper()
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	must(t, err)
	return path
}

func (f folder) awaitPath(file *os.File, name string) {
	t, _ := f.t.(*testing.T)
	t.Helper()
	for deadline := time.Now().Add(time.Minute); pathOf(t, file) != f.path(name); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the path is %s, want %s", pathOf(t, file), f.path(name))
		}
	}
}

// wrongParents counts the moves of a folder that ".." inside it does not show at once.
func wrongParents(t *testing.T, a, b folder) (wrong int) {
	a.mkdirs("0/job", "1", "2")
	inside := b.open("0/job", os.O_RDONLY)
	for i := range 12 {
		from, to := fmt.Sprint(i%3), fmt.Sprint((i+1)%3)
		must(t, unix.Rename(a.path(from+"/job"), a.path(to+"/job")))
		if parentOf(t, inside) != a.stat(to).Ino {
			wrong++
		}
	}
	return wrong
}

func TestDotDotFollowsAMove(t *testing.T) {
	a, b := twoMounts(t)
	wantEqual(t, "the wrong parents", wrongParents(t, a, b), 0)
}

func TestWithoutFollowingDotDotStaysBehind(t *testing.T) {
	a, b := twoMounts(t, mount.RuleFollow)
	wantEqual(t, "the wrong parents", wrongParents(t, a, b), 8)
}

func TestThePathFollowsAMoveUnasked(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("show/shot/job", "other")
	inside := b.open("show/shot/job", os.O_RDONLY)
	for _, move := range [][3]string{
		{"show/shot/job", "show/shot/renamed", "show/shot/renamed"},
		{"show/shot", "other/shot", "other/shot/renamed"},
		{"other/shot/renamed", "job", "job"},
	} {
		must(t, unix.Rename(a.path(move[0]), a.path(move[1])))
		b.awaitPath(inside, move[2])
	}
}

func TestARenameLosesToOneBetweenItsLookups(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSecondLookup)
	wantEqual(t, "the races with two winners", doubleWins(a, b), 0)
}

func TestWithoutStandInsTwoRenamesWin(t *testing.T) {
	a, b := twoMounts(t, mount.RuleStandIn, mount.RulePromptSecondLookup)
	wantEqual(t, "whether any race had two winners", doubleWins(a, b) > 0, true)
}

// doubleWins makes the same rename on both mounts, on a between the two look-ups of b: of a file, of a file over one that b
// knows, and of a folder.
func doubleWins(a, b folder) (wins int) {
	a.mkdirs("new", "over", "folder/task")
	a.write("new/task", "")
	a.write("over/task", "")
	b.write("over/"+mount.SlowName, "")
	for _, dir := range []string{"new/", "over/", "folder/"} {
		renamed := make(chan error)
		go func() { renamed <- unix.Rename(b.path(dir+"task"), b.path(dir+mount.SlowName)) }()
		time.Sleep(mount.SlowFor / 4)
		rival, own := unix.Rename(a.path(dir+"task"), a.path(dir+mount.SlowName)), <-renamed
		if rival == nil && own == nil {
			wins++
		} else {
			wantError(a.t, cmp.Or(rival, own), unix.ENOENT)
		}
	}
	return wins
}

func TestFileHandlesWorkOnEveryMountAndAfterACrash(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can open by handle")
	}
	a, b := withKeeper(t)
	a.mkdirs("deep/down")
	a.write("deep/down/file", "data")
	a.write("removed", "")
	handleOf := func(name string) unix.FileHandle {
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, a.path(name), 0)
		must(t, err)
		return handle
	}
	top := b.open(".", os.O_RDONLY)
	open := func(handle unix.FileHandle) (*os.File, error) {
		fd, err := unix.OpenByHandleAt(int(top.Fd()), handle, unix.O_RDONLY|unix.O_CLOEXEC)
		file := os.NewFile(uintptr(fd), "by handle")
		t.Cleanup(func() { _ = file.Close() })
		return file, err
	}
	file, dir, removed := handleOf("deep/down/file"), handleOf("deep/down"), handleOf("removed")
	must(t, errors.Join(unix.Rename(a.path("deep"), a.path("moved")), os.Remove(a.path("removed"))))
	for range 2 {
		opened, err := open(file)
		must(t, err)
		wantEqual(t, "the file", readAt(t, opened, 0, 9), "data")
		opened, err = open(dir)
		must(t, err)
		wantEqual(t, "the folder's path", pathOf(t, opened), b.path("moved/down"))
		_, err = open(removed)
		wantError(t, err, unix.ESTALE)
		b.crash()
	}
	for _, id := range [][8]byte{{}, {4: 7}, {4: 0xff, 0xff, 0xff}, {3: 0x7f, 5: 0x10}, {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, {2: 1, 5: 0x10}} {
		_, err := open(unix.NewFileHandle(file.Type(), append(id[:], 0, 0, 0, 0)))
		if !errors.Is(err, unix.ESTALE) {
			t.Errorf("the handle %x gave %v", id, err)
		}
	}
}

func TestATemporaryFileCanBeNamed(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("scratch", "published")
	open := func(flags int) *os.File {
		file, err := os.OpenFile(a.path("scratch"), unix.O_TMPFILE|os.O_RDWR|flags, 0o640)
		if errors.Is(err, unix.EOPNOTSUPP) {
			t.Skip("FUSE has O_TMPFILE from Linux 6.1 on")
		}
		must(t, err)
		t.Cleanup(func() { must(t, file.Close()) })
		return file
	}
	link := func(file *os.File, name string) error {
		return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, a.path(name), unix.AT_SYMLINK_FOLLOW)
	}
	file := open(0)
	writeAt(t, file, 0, "frame")
	var stat unix.Stat_t
	must(t, unix.Fstat(int(file.Fd()), &stat))
	wantEqual(t, "the links", stat.Nlink, 0)
	wantEqual(t, "the names", len(b.names("scratch")), 0)
	b.wantAbsent("published/frame")
	must(t, link(file, "published/frame"))
	b.wantContent("published/frame", "frame")
	wantEqual(t, "the inode", b.stat("published/frame").Ino, stat.Ino)
	wantEqual(t, "the links", b.stat("published/frame").Nlink, 1)
	wantError(t, link(open(0), "published/frame"), unix.EEXIST)
	wantError(t, link(open(os.O_EXCL), "published/never"), unix.ENOENT)
}
