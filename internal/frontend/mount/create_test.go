package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func (f folder) create(name string, flags int) error {
	fd, err := unix.Open(f.path(name), unix.O_WRONLY|unix.O_CREAT|flags, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// In each case a has just changed a folder, and b has since changed the names that a's next call uses.
func TestAChangeMeetsAnotherMountsNames(t *testing.T) {
	a, b := twoMounts(t)
	if os.Geteuid() == 0 {
		a.mkdirs("closed")
		a.write("closed/old", "")
		b.write("closed/new", "")
		wantError(t, as(1000, 1000, nil, func() error { return a.create("closed/new", unix.O_EXCL) }), unix.EEXIST)
	}
	rename := func(flags uint) func(a folder) error {
		return func(a folder) error {
			return unix.Renameat2(unix.AT_FDCWD, a.path("old"), unix.AT_FDCWD, a.path("new"), flags)
		}
	}
	createNew := func(name string) func(a folder) error {
		return func(a folder) error { return a.create(name, unix.O_EXCL) }
	}
	putFile, putFolder := func(b folder) { b.write("new", "theirs") }, func(b folder) { b.mkdirs("new") }
	removeOld := func(b folder) { must(b.t, os.Remove(b.path("old"))) }
	linkToFolder := func(b folder) { putFolder(b); must(b.t, os.Symlink("new", b.path("link"))) }
	for name, c := range map[string]struct {
		meddle     func(b folder)
		call       func(a folder) error
		err        error
		file, data string
	}{
		"create over a file":     {putFile, createNew("new"), unix.EEXIST, "new", "theirs"},
		"create over a folder":   {putFolder, createNew("new"), unix.EEXIST, "old", "ours"},
		"create in its namesake": {putFolder, createNew("new/new"), nil, "new/new", ""},
		"create through a link":  {linkToFolder, createNew("link/new"), nil, "new/new", ""},
		"rename over a file":     {putFile, rename(0), nil, "new", "ours"},
		"rename over a folder":   {putFolder, rename(0), unix.EISDIR, "old", "ours"},
		"rename, not replacing":  {putFile, rename(unix.RENAME_NOREPLACE), unix.EEXIST, "new", "theirs"},
		"exchange":               {putFile, rename(unix.RENAME_EXCHANGE), nil, "old", "theirs"},
		"rename of nothing":      {func(b folder) { removeOld(b); putFile(b) }, rename(0), unix.ENOENT, "new", "theirs"},
		"rename of a grown file": {func(b folder) { b.write("old", "now longer") }, rename(0), nil, "new", "now longer"},
		"rename of a folder": {
			func(b folder) { removeOld(b); b.mkdirs("old"); b.write("old/inner", "theirs") }, rename(0), nil, "new/inner", "theirs",
		},
		"rename to a folder's path": {
			func(b folder) { removeOld(b); b.mkdirs("old"); b.write("old/inner", "theirs") },
			func(a folder) error { a.mkdirs("new"); return unix.Rename(a.path("old"), a.path("new")+"/") }, nil, "new/inner", "theirs",
		},
		"rename through a link": {
			linkToFolder, func(a folder) error { return unix.Rename(a.path("old"), a.path("link/new")) }, nil, "new/new", "ours",
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := folder{a.mounted, t, a.path(name)}, folder{b.mounted, t, b.path(name)}
			a.mkdirs(".")
			a.write("old", "ours")
			c.meddle(b)
			wantError(t, c.call(a), c.err)
			a.wantContent(c.file, c.data)
			b.wantContent(c.file, c.data)
		})
	}
}

func TestRacingCreatesOpenOneFile(t *testing.T) {
	a, b := twoMounts(t)
	for round := range 100 {
		name := fmt.Sprint(round)
		var openers sync.WaitGroup
		for _, f := range []folder{a, a, b, b} {
			openers.Go(func() {
				file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
				if err == nil {
					_, err = file.WriteString("x")
					err = errors.Join(err, file.Close())
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		openers.Wait()
		a.wantContent(name, "xxxx")
	}
}

func TestAFailedCreateRaisesNoEvent(t *testing.T) {
	a, b := twoMounts(t)
	a.write("earlier", "")
	b.write("new", "theirs")
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	must(t, err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, a.root, unix.IN_CREATE|unix.IN_CLOSE_WRITE)
	must(t, err)
	wantError(t, a.create("new", unix.O_EXCL), unix.EEXIST)
	_, err = unix.Read(watch, make([]byte, 4096))
	wantError(t, err, unix.EAGAIN)
}

func TestCreatesThroughBindMounts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can bind a folder")
	}
	a, b := twoMounts(t)
	a.mkdirs("x")
	a.write("x/earlier", "")
	b.mkdirs("x/x")
	b.write("x/new", "")
	createThrough := func(target string, flags uintptr, name string) error {
		must(t, unix.Mount(a.path("x"), target, "", unix.MS_BIND, ""))
		defer func() { must(t, unix.Unmount(target, unix.MNT_DETACH)) }()
		must(t, unix.Mount("", target, "", unix.MS_BIND|unix.MS_REMOUNT|flags, ""))
		return a.create(name, unix.O_EXCL)
	}
	wantError(t, createThrough(a.path("x"), unix.MS_RDONLY, "x/new"), unix.EEXIST)
	must(t, createThrough(a.root, 0, "x/x"))
	b.wantContent("x/x/x", "")
}

// The kernel hides one ESTALE in a call, and the folder may be another by the time that it tries again.
func TestACreateInAFolderThatIsBeingRemadeIsNeverStale(t *testing.T) {
	a, b := twoMounts(t)
	var stop atomic.Bool
	var remaking sync.WaitGroup
	for _, m := range []string{a.path("d"), b.path("d")} {
		remaking.Go(func() {
			for !stop.Load() { // any of these may lose its race
				_ = unix.Unlink(m + "/x")
				_ = unix.Rmdir(m)
				_ = unix.Mkdir(m, 0o755)
			}
		})
	}
	defer remaking.Wait()
	defer stop.Store(true)
	for end := time.Now().Add(*raceFor); time.Now().Before(end); {
		if err := a.create("d/x", 0); err != nil && !errors.Is(err, unix.ENOENT) {
			t.Fatal(err)
		}
	}
}
