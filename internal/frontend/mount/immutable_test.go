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

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func (f folder) makeImmutable(name string, flags ...string) {
	f.t.Helper()
	f.command("immutable", f.path(name), flags...)
}

func (f folder) command(verb, path string, flags ...string) {
	f.t.Helper()
	args := append([]string{verb, path, "--dir", filepath.Join(scratch, "cluster")}, flags...)
	if said, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		f.t.Fatalf("shoal %v: %v: %s", args, err, said)
	}
}

func (f folder) isImmutable(name string) bool {
	f.t.Helper()
	file, err := os.OpenFile(f.path(name), os.O_WRONLY, 0)
	if errors.Is(err, unix.EPERM) {
		return true
	}
	must(f.t, err)
	must(f.t, file.Close())
	return false
}

func TestAnImmutableTreeRefusesEveryChange(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	a.mkdirs("app", "app/lib", "app/empty")
	a.write("app/lib/file", "bytes")
	a.write("outside", "")
	older := b.open("app/lib/file", os.O_RDWR)
	must(t, os.Symlink("outside", a.path("latest")))
	said, _ := exec.Command(program, "immutable", a.path("latest"), "--dir", filepath.Join(scratch, "cluster")).CombinedOutput()
	if !strings.Contains(string(said), "is a symbolic link") || a.isImmutable("outside") {
		t.Errorf("a link was followed: %s", said)
	}
	a.makeImmutable("app")
	a.makeImmutable("app")
	file := b.path("app/lib/file")
	_, unnamed := unix.Open(b.path("app/lib"), unix.O_TMPFILE|unix.O_WRONLY, 0o644)
	_, written := older.WriteAt([]byte("x"), 0)
	for what, err := range map[string]error{
		"write": written, "ftruncate": older.Truncate(0), "fallocate": unix.Fallocate(int(older.Fd()), 0, 0, 100),
		"lock": lockAll(older, unix.F_SETLK), "open": os.WriteFile(file, nil, 0), "truncate": os.Truncate(file, 1),
		"chmod": os.Chmod(file, 0o600), "chown": os.Chown(b.path("app/lib"), 1, 1), "utimes": os.Chtimes(file, time.Now(), time.Now()),
		"setxattr": unix.Setxattr(file, "user.a", nil, 0), "link": os.Link(file, b.path("link")), "unlink": unix.Unlink(file),
		"create": os.WriteFile(b.path("app/new"), nil, 0o644), "mkdir": os.Mkdir(b.path("app/lib/new"), 0o755), "rmdir": unix.Rmdir(b.path("app/empty")),
		"O_TMPFILE": unnamed, "rename out": b.rename("app/lib", "lib"), "rename in": b.rename("outside", "app/lib/file"),
	} {
		if !errors.Is(err, unix.EPERM) {
			t.Errorf("%s gives %v", what, err)
		}
	}
	b.wantContent("app/lib/file", "bytes")

	must(t, a.rename("app", "old"))
	b.wantAbsent("app/lib/file")
	b.wantContent("old/lib/file", "bytes")
	must(t, os.Chmod(a.path("old"), 0o700))
	wantError(t, as(1000, 1000, nil, func() error { return unix.Stat(b.path("old/lib/file"), new(unix.Stat_t)) }), unix.EACCES)
}

func TestAnImmutableFileCanBeReplaced(t *testing.T) {
	a, b := twoMounts(t)
	a.write("texture", "first")
	a.makeImmutable("texture")
	first := b.open("texture", os.O_RDONLY)
	b.wantContent("texture", "first")
	must(t, errors.Join(os.Chmod(a.path("texture"), 0o640), os.Link(a.path("texture"), a.path("link"))))
	wantEqual(t, "the mode", b.stat("texture").Mode&0o777, 0o640)
	a.write("new", "the second")
	a.makeImmutable("new")
	must(t, errors.Join(a.rename("new", "texture"), os.Remove(a.path("link"))))
	b.wantContent("texture", "the second")
	wantEqual(t, "the open file", readAt(t, first, 0, 100), "first")
}

func TestAnImmutableFileShowsTheLossOfItsOtherName(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("app")
	a.write("app/file", "")
	must(t, os.Link(a.path("app/file"), a.path("link")))
	a.makeImmutable("app")
	wantEqual(t, "links", b.stat("app/file").Nlink, 2)
	must(t, errors.Join(a.rename("link", "moved"), os.Remove(a.path("moved"))))
	wantEqual(t, "links", b.stat("app/file").Nlink, 1)
}

// Releases often share their unchanged files by hard links.
func TestTheLastNameOfAFileFromARemovedImmutableTreeCanBeMoved(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("v1")
	a.mkdirs("v2")
	a.write("v1/file", "bytes")
	must(t, os.Link(a.path("v1/file"), a.path("link")))
	a.makeImmutable("v1")
	a.command("rm", filepath.Join("/", filepath.Base(a.root), "v1"))
	b.stat("link") // This kernel may now keep the times.
	must(t, a.rename("link", "v2/file"))
	b.wantContent("v2/file", "bytes")
	kept := b.open("v2/file", os.O_RDONLY)
	var before, after unix.Stat_t
	must(t, errors.Join(unix.Fstat(int(kept.Fd()), &before), a.rename("v2/file", "v2/moved"), unix.Fstat(int(kept.Fd()), &after)))
	wantEqual(t, "the ctime on the other mount", after.Ctim, a.stat("v2/moved").Ctim)
}

func TestAFileWithUnsavedWritesBecomesImmutableWhenItIsPublished(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t, mount.RuleSaveAtOnce)
	a.mkdirs("published")
	a.makeImmutable("published", "--when-read-only")
	for name, publish := range map[string]func(from, to string) error{"moved": os.Rename, "linked": os.Link} {
		file := b.startFrame(name, os.O_WRONLY)
		must(t, file.Chmod(0o444))
		add(t, file, "c")
		must(t, errors.Join(publish(b.path(name), b.path("published/"+name)), file.Close()))
		a.wantContent("published/"+name, "abc")
		wantEqual(t, "whether the "+name+" file is immutable", a.isImmutable("published/"+name), true)
	}
}

// The mount that reads has also written the tree. A request would wait until the timer has thawed it.
func TestTheKernelReadsAnImmutableTreeWhileItsMountIsFrozen(t *testing.T) {
	_, b := twoMounts(t)
	data := randomText(1, 100_000)
	b.mkdirs("app", "app/lib")
	b.write("app/lib/file", data)
	b.makeImmutable("app")
	lib, file := b.open("app/lib", os.O_RDONLY), b.open("app/lib/file", os.O_RDONLY)
	use := func() {
		var stat unix.Stat_t
		must(t, unix.Fstatat(int(lib.Fd()), "file", &stat, 0))
		wantEqual(t, "the size", stat.Size, int64(len(data)))
		wantError(t, unix.Fstatat(int(lib.Fd()), "absent", &stat, 0), unix.ENOENT)
		wantEqual(t, "whether the bytes match", readAt(t, file, 0, 2*len(data)) == data, true)
	}
	coolDown()
	use()
	use() // a fill outdates the time of access
	b.freeze(t)
	thaw := time.AfterFunc(time.Minute, func() { _ = b.process.Process.Signal(unix.SIGCONT) })
	coolDown()
	use()
	wantEqual(t, "whether the mount is still frozen", thaw.Stop(), true)
	b.signal(t, unix.SIGCONT)
}

func TestAnImmutableFileIsMappedSharedWithoutBackingFiles(t *testing.T) {
	needDefaults(t)
	a, b := twoMounts(t, mount.RuleBacking)
	data := randomText(1, 10_000)
	a.makeImmutable(".", "--when-read-only")
	a.write("volume", data)
	a.write("mutable", data)
	must(t, os.Chmod(a.path("volume"), 0o444))
	eventually(t, "the file is immutable", func() bool { return errors.Is(os.Truncate(a.path("volume"), int64(len(data))), unix.EPERM) })
	wantError(t, tryToMap(b.open("mutable", os.O_RDONLY), unix.PROT_READ, unix.MAP_SHARED), unix.ENODEV)
	must(t, checkView(b.mapShared("volume"), data))
}

func TestAFileThatBecomesImmutableWhileOpenCanBeOpenedAgain(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t)
	a.write("file", "the longer first")
	view := b.mapShared("file")
	must(t, checkView(view, "the longer first"))
	a.write("file", "second")
	a.makeImmutable("file")
	b.wantContent("file", "second")
	must(t, errors.Join(checkView(view, "second"), checkView(b.mapShared("file"), "second")))
}

// A closed file's pages stay when their lease runs out, and its next open drops them. A revocation that drops none stands for that.
func readAfterUnheardChange(t *testing.T, omitted ...*rule.Rule) string {
	a, b := twoMounts(t, append(omitted, mount.RuleBacking, mount.RuleDropPages)...)
	a.write("file", "old")
	file := b.open("file", os.O_RDONLY)
	_, err := sent(file)
	must(t, errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_SH), file.Close()))
	must(t, unix.Flock(int(a.open("file", os.O_RDONLY).Fd()), unix.LOCK_EX)) // so the mount has heard of the close
	writeAt(t, a.open("file", os.O_WRONLY), 0, "new")
	a.makeImmutable("file")
	return string(b.content("file"))
}

func TestNoPageFromBeforeAFileWasImmutableIsRead(t *testing.T) {
	wantEqual(t, "the file", readAfterUnheardChange(t), "new")
}

func TestAnImmutableFileHasOldPagesWithoutACleanStart(t *testing.T) {
	wantEqual(t, "the file", readAfterUnheardChange(t, mount.RuleCleanStart), "old")
}

func TestImmutableFilesAreReadThroughCrashesOfTheMount(t *testing.T) {
	a, b := withKeeper(t)
	data := randomText(2, 2<<20+5)
	a.mkdirs("app")
	for _, name := range []string{"app/open", "app/closed"} {
		a.write(name, data)
	}
	a.makeImmutable("app")
	file := b.open("app/open", os.O_RDONLY)
	wantEqual(t, "the start", readAt(t, file, 0, 10), data[:10])
	b.wantContent("app/closed", data)
	for _, end := range []func(){b.crash, b.restart} {
		end()
		wantEqual(t, "the end", readAt(t, file, 2<<20, 100), data[2<<20:])
		for _, name := range []string{"app/open", "app/closed"} {
			wantEqual(t, "whether "+name+" is immutable", b.isImmutable(name), true)
			b.wantContent(name, data)
			must(t, checkView(b.mapShared(name), data))
		}
	}
}

func TestFilesBecomeImmutableOnceClosedAndReadOnly(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	a.mkdirs("published")
	must(t, os.WriteFile(a.path("published/earlier"), nil, 0o444))
	a.makeImmutable("published", "--when-read-only")
	wantEqual(t, "whether an earlier file is immutable", b.isImmutable("published/earlier"), true)

	a.mkdirs("published/v2")
	slow := a.open("published/v2/slow", os.O_WRONLY|os.O_CREATE)
	must(t, os.Chmod(b.path("published/v2/slow"), 0o444))
	writeAt(t, slow, 0, "written after the chmod")
	must(t, slow.Close())
	must(t, os.WriteFile(a.path("published/v2/born"), []byte("bytes"), 0o444))
	must(t, errors.Join(os.WriteFile(a.path("moved"), nil, 0o444), a.rename("moved", "published/v2/moved")))
	for _, name := range []string{"slow", "born", "moved"} {
		name = "published/v2/" + name
		size := b.stat(name).Size
		eventually(t, name+" is immutable", func() bool { return errors.Is(os.Truncate(b.path(name), size), unix.EPERM) })
	}

	a.write("published/draft", "")
	wantEqual(t, "whether a writable file is immutable", b.isImmutable("published/draft"), false)
	must(t, errors.Join(a.rename("published/draft", "draft"), os.Chmod(a.path("draft"), 0o444)))
	wantEqual(t, "whether a file that has left is immutable", b.isImmutable("draft"), false)
	must(t, os.RemoveAll(b.path("published")))
}

func TestASquashedRootGetsNothingFromAnImmutableTreeThatItsOwnerHasRead(t *testing.T) {
	needRoot(t)
	a, _ := twoMounts(t)
	a.mkdirs("app", "app/lib", "app/lib/private")
	a.write("app/lib/private/file", "secret")
	a.write("app/lib/key", "secret")
	for _, name := range []string{"app/lib/private", "app/lib/key"} {
		must(t, errors.Join(os.Chown(a.path(name), 1000, 1000), os.Chmod(a.path(name), 0o700)))
	}
	a.makeImmutable("app")
	b := a.mountedAs(creds.Identity{Role: creds.Client, SquashRoot: true})
	for _, name := range []string{"app/lib/private/file", "app/lib/key"} {
		read := func() error { _, err := os.ReadFile(b.path(name)); return err }
		for range 3 {
			must(t, as(1000, 1000, nil, read))
			wantError(t, read(), unix.EACCES)
			wantError(t, unix.Access(b.path(name), unix.R_OK), unix.EACCES)
		}
	}
	wantError(t, unix.Stat(b.path("app/lib/private/file"), new(unix.Stat_t)), unix.EACCES)
}

// The file becomes immutable while the bucket is down, so the salvage makes it mutable again.
func readAfterSalvageOfImmutability(t *testing.T, omitted ...*rule.Rule) string {
	needRoot(t)
	ctx, c, a, shoal := ownCluster(t)
	flush, salvage := salvageSteps(ctx, t, c, shoal)
	b := mountOf(t, c, omitted...)
	a.write("texture", "old")
	shoal("immutable", "--when-read-only", "/texture")
	flush()
	must(t, os.Chmod(a.path("texture"), 0o444))
	wantEqual(t, "whether it is immutable", a.isImmutable("texture"), true)
	wantEqual(t, "the file", readAt(t, b.open("texture", os.O_RDONLY), 0, 10), "old")
	salvage(func() {})
	a.write("texture", "new")
	return string(b.content("texture"))
}

func TestASalvageUndoesNothingThatAKernelKeeps(t *testing.T) {
	wantEqual(t, "the file", readAfterSalvageOfImmutability(t), "new")
}

func TestAKernelKeepsWhatASalvageUndoesWithoutItsRule(t *testing.T) {
	devtest.Costly(t)
	wantEqual(t, "the file", readAfterSalvageOfImmutability(t, fsclient.RuleFinalOnceStored), "old")
}

// When its lease lapses, the size of such a file is raised out of reach. So the kernel must not answer stat without asking.
func TestTheKernelDoesNotKeepTheSizeOfAFileThatBecameImmutableWhileOpen(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("textures")
	a.write("textures/wood", "texture")
	file := b.open("textures/wood", os.O_RDONLY)
	a.makeImmutable("textures")
	stat := func() { must(t, unix.Fstat(int(file.Fd()), new(unix.Stat_t))) }
	stat()
	coolDown()
	stat()
	wantEqual(t, "whether stat has returned without the mount", b.statsWhileFrozen(file), false)
}

func (f folder) statsWhileFrozen(file *os.File) bool {
	f.freeze(f.t)
	defer f.signal(f.t, unix.SIGCONT)
	coolDown()
	thaw := time.AfterFunc(200*time.Millisecond, func() { _ = f.process.Process.Signal(unix.SIGCONT) })
	must(f.t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_SIZE, new(unix.Statx_t)))
	return thaw.Stop()
}

func TestALapseTakesTheAttributesThatAnImmutableFileGotBeforeItsOpen(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptOpens, mount.RuleNoGates)
	a.mkdirs("textures")
	a.write("textures/wood", "texture")
	a.makeImmutable("textures")
	b.stat("textures/wood")
	coolDown()
	b.stat("textures/wood")
	file, view := b.mapFile("textures/wood", os.O_RDONLY, 7)
	wantEqual(t, "the mapped byte", peek(view, 0), "t")
	gate := mount.GatePath(b.dir, mount.AtDrop, "pages") // It holds the lapse before its raise, which ends the timeout too late.
	must(t, os.WriteFile(gate, nil, 0o644))
	defer os.Remove(gate)
	eventually(t, "a lapse has made stat ask the mount", func() bool {
		b.freeze(t)
		time.Sleep(clock.LeaseTerm)
		b.signal(t, unix.SIGCONT)
		time.Sleep(time.Second)
		return !b.statsWhileFrozen(file)
	})
}
