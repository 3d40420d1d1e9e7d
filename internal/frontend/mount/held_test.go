package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// outlastAPurge returns once a file that b has only cached, and that is removed from now on, has been purged. That takes over two minutes.
func outlastAPurge(t *testing.T, a, b folder, eachSecond func(second int)) {
	a.write("cached", "old")
	awaitPurge(t, ident.Ino(b.stat("cached").Ino), func(second int) {
		if eachSecond(second); second == 15 { // so that the others are due first
			must(t, os.Remove(a.path("cached")))
		}
	})
}

func awaitPurge(t *testing.T, ino ident.Ino, eachSecond func(second int)) {
	credential, err := creds.Load(cluster.CredentialFile(creds.Client))
	must(t, err)
	watcher, err := fsclient.Dial(t.Context(), fsclient.Options{Addrs: cluster.Addrs(), Credential: credential})
	must(t, err)
	defer watcher.Close()
	for second := 0; !errors.Is(err, unix.ESTALE); second++ {
		time.Sleep(time.Second)
		if eachSecond(second); second == 600 {
			t.Fatal("an inode that nobody holds is never purged")
		}
		_, _, err = watcher.Stat(t.Context(), ino)
	}
}

func holdThroughAPurge(t *testing.T, a, b folder, eachSecond func(second int)) {
	must(t, unix.Mkfifo(b.path("queue"), 0o600))
	queue := b.open("queue", os.O_RDWR)
	a.write("config", "old")
	config := b.open("config", unix.O_PATH)
	must(t, errors.Join(os.Remove(b.path("queue")), os.Remove(a.path("config"))))
	outlastAPurge(t, a, b, eachSecond)

	_, err := queue.Stat()
	must(t, err)
	got, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", config.Fd()))
	must(t, err)
	wantEqual(t, "the held file", string(got), "old")
}

func TestFilesThatTheKernelHoldsWithoutARequestOutliveTheirNames(t *testing.T) {
	needPruning(t)
	a, b := twoMounts(t)
	holdThroughAPurge(t, a, b, func(int) {})
}

func TestFilesThatAnOlderKernelHoldsOutliveTheirNames(t *testing.T) {
	knownbug.Open(t, "L19", "stale file handle")
	a, b := twoMounts(t, mount.RulePrune)
	holdThroughAPurge(t, a, b, func(int) {})
}

// At each unlock the mount looks the file up itself, to drop its pages.
func TestAHeldFileThatShortJobsUseOutlivesItsName(t *testing.T) {
	needStores(t)
	needPruning(t)
	a, b := twoMounts(t)
	a.write("bound", "-")
	bound := fmt.Sprint("/proc/self/fd/", b.open("bound", unix.O_PATH).Fd())
	must(t, os.Remove(a.path("bound")))
	job := func(int) {
		file, err := os.OpenFile(bound, os.O_RDWR, 0)
		must(t, err)
		must(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
		view, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		must(t, err)
		poke(t, view, 0, "s")
		must(t, errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_UN), unix.Munmap(view), file.Close()))
	}
	outlastAPurge(t, a, b, job)
	job(0)
}

func TestFilesThatTheKernelHoldsOutliveRestarts(t *testing.T) {
	needPruning(t)
	a, b := withKeeper(t)
	holdThroughAPurge(t, a, b, func(second int) {
		if second%25 == 24 {
			b.restart()
		}
	})
}

func TestAnOpenFolderOutlivesItsName(t *testing.T) {
	needRoot(t)
	a, b := withKeeper(t)
	a.mkdirs("scratch")
	a.write("frame", "")
	must(t, errors.Join(os.Chown(a.path("scratch"), present, present), os.Chmod(a.path("scratch"), 0o700)))
	scratch, want := int(b.open("scratch", os.O_RDONLY).Fd()), b.stat("scratch")
	must(t, os.Remove(a.path("scratch")))
	awaitPurge(t, ident.Ino(want.Ino), func(int) {})
	for _, meanwhile := range []func(){func() {}, b.crash} {
		meanwhile()
		must(t, as(present, present, nil, func() error { return unix.Fstatat(scratch, "../frame", new(unix.Stat_t), 0) }))
		var got unix.Stat_t
		must(t, unix.Fstat(scratch, &got))
		want.Nlink, want.Ctim = 0, got.Ctim
		wantEqual(t, "the attributes", got, want)
		wantError(t, unix.Fstatat(scratch, "file", new(unix.Stat_t), 0), unix.ENOENT)
		wantError(t, unix.Mkdirat(scratch, "folder", 0o755), unix.ENOENT)
		wantError(t, unix.Renameat(scratch, "../frame", scratch, "frame"), unix.ENOENT)
		_, err := unix.Getdents(scratch, make([]byte, 4096))
		wantError(t, err, unix.ENOENT)
	}
}
