package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// closeFully returns once the mount has taken up the close, which frees the lock. A publication follows a moment later.
func closeFully(t *testing.T, file *os.File, rival folder, name string) {
	must(t, errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), file.Close()))
	other := rival.open(name, os.O_RDONLY)
	must(t, errors.Join(unix.Flock(int(other.Fd()), unix.LOCK_EX), unix.Flock(int(other.Fd()), unix.LOCK_UN)))
}

func TestAFileIsPublishedByItsMakersCloseAlone(t *testing.T) {
	needRoot(t)
	a, b := withKeeper(t)
	a.makeImmutable(".", "--when-read-only")
	must(t, unix.Mknod(b.path("by mknod"), unix.S_IFREG|0o644, 0))
	for _, name := range []string{"by mknod", "by open"} {
		made := b.open(name, os.O_WRONLY|os.O_CREATE)
		must(t, made.Chmod(0o444))
		closeFully(t, a.open(name, os.O_WRONLY|os.O_CREATE), b, name)
		add(t, made, "bytes")
		must(t, unix.Kill(b.server, unix.SIGKILL))
		must(t, made.Close()) // The successor hears of this before it knows the file.
		b.awaitServer(t)
		eventually(t, "the file is immutable", func() bool { return a.isImmutable(name) })
	}
}

func TestAnACLWithoutWritePermissionPublishesAFile(t *testing.T) {
	t.Parallel()
	own, mount := withACLs(t, true)
	a, _ := inNewFolder(t, mount(), &mounted{})
	if said, err := exec.Command(program, "immutable", "/"+filepath.Base(a.root), "--when-read-only", "--dir", own.Dir()).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	must(t, errors.Join(os.WriteFile(a.dir+"/wood", nil, 0o644), os.Rename(a.dir+"/wood", a.path("wood"))))
	must(t, unix.Setxattr(a.path("wood"), "system.posix_acl_access", aclValue([3]int{1, 4, -1}, [3]int{4, 4, -1}, [3]int{32, 4, -1}), 0))
	wantEqual(t, "whether the file is immutable", a.isImmutable("wood"), true)
}

// mountedBy returns the folder as a mount of an earlier release shows it.
func (f folder) mountedBy(t *testing.T, cluster *devcluster.Cluster, release level.Level) folder {
	return f.mountedByProgram(t, cluster, devtest.ReleasedBinary(t, release), cluster.CredentialFile(creds.Client))
}

func (f folder) mountedByProgram(t *testing.T, cluster *devcluster.Cluster, binary, credential string) folder {
	dir := openTempDir(t)
	said, err := exec.Command(binary, "mount", dir, "--detach", "--log-file", filepath.Join(t.TempDir(), "log"),
		"--addr", strings.Join(cluster.Addrs(), ","), "--credential", credential).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return folder{t: t, root: filepath.Join(dir, filepath.Base(f.root))}
}

func TestAnotherWriterOnAMountOfThePreviousReleasePublishesNothing(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	a.makeImmutable(".", "--when-read-only")
	made := a.open("new", os.O_WRONLY|os.O_CREATE)
	must(t, made.Chmod(0o444))
	previous := a.mountedBy(t, cluster, level.Previous)
	add(t, made, "first half")
	closeFully(t, previous.open("new", os.O_WRONLY), a, "new")
	add(t, made, "second half")
}

func TestTheReadOnlyFileOfAKilledMakerIsNotPublished(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	a.makeImmutable(".", "--when-read-only")
	for name, end := range map[string]string{"killed": "kill -KILL $$", "ended": "exit"} {
		maker := exec.Command("sh", "-c", "umask 222; exec 3>"+name+"; flock 3; echo half >&3; "+end)
		maker.Dir = a.root
		wantEqual(t, "whether the maker has failed", maker.Run() != nil, name == "killed")
		must(t, unix.Flock(int(b.open(name, os.O_RDONLY).Fd()), unix.LOCK_EX))
	}
	eventually(t, "the finished file is immutable", func() bool { return b.isImmutable("ended") })
	coolDown()
	wantEqual(t, "whether the killed maker's file is immutable", b.isImmutable("killed"), false)
}

func TestANewOwnerDoesNotPublishTheFileOfAnIdleMountOfThePreviousRelease(t *testing.T) {
	needRoot(t)
	ctx, c, a, shoal := ownCluster(t)
	a.mkdirs("published")
	shoal("immutable", "/published", "--when-read-only")
	made := a.below("published").mountedBy(t, c, level.Previous).open("wood", os.O_WRONLY|os.O_CREATE)
	add(t, made, "first half")
	must(t, errors.Join(made.Chmod(0o444), c.Fault(ctx, devcluster.Kill, "nodes"), c.Fault(ctx, devcluster.Start, "nodes")))
	a.stat("published/wood")
	shoal("immutable", "/published", "--when-read-only")
	add(t, made, "second half")
}

func TestAFileFromMknodIsPublishedAfterAnUpgradeOfItsMount(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	a.makeImmutable(".", "--when-read-only")
	installed := devtest.ReleasedBinary(t, level.Previous)
	b := a.mountedByProgram(t, cluster, installed, cluster.CredentialFile(creds.Client))
	must(t, unix.Mknod(b.path("by mknod"), unix.S_IFREG|0o644, 0))
	made := map[string]*os.File{}
	for _, name := range []string{"by mknod", "by open"} {
		made[name] = b.open(name, os.O_WRONLY|os.O_CREATE)
		add(t, made[name], "bytes")
		must(t, made[name].Chmod(0o444))
	}
	elsewhere := a.open("made elsewhere", os.O_WRONLY|os.O_CREATE)
	must(t, elsewhere.Chmod(0o444))
	others := map[string]*os.File{}
	for _, name := range []string{"by mknod", "by open", "made elsewhere"} {
		others[name] = b.open(name, os.O_WRONLY)
	}
	must(t, exec.Command("install", program, installed).Run())
	must(t, exec.Command(program, "remount", filepath.Dir(b.root)).Run())
	for name, file := range others {
		closeFully(t, file, a, name)
		wantEqual(t, "whether another writer has published the file "+name, a.isImmutable(name), false)
	}
	for name, file := range made {
		must(t, file.Close())
		eventually(t, "the file "+name+" is immutable", func() bool { return a.isImmutable(name) })
	}
}
