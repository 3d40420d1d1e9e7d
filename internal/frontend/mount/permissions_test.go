package mount_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const former, present = 1001, 1002

// withCaps runs a call as a user that has just some capabilities.
func withCaps(uid int, capabilities uint32, call func() error) error {
	return as(uid, uid, nil, func() error {
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		err := unix.Capget(&header, &sets[0])
		sets[0].Effective = capabilities
		if err = errors.Join(err, unix.Capset(&header, &sets[0])); err != nil {
			return err
		}
		return call()
	})
}

func TestOnlyThePresentOwnerCanChmod(t *testing.T) {
	needRoot(t)
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		a.write("by name", "")
		a.write("open", "")
		a.mkdirs("folder")
		for name, flags := range map[string]int{"by name": -1, "open": os.O_RDONLY, "folder": os.O_RDONLY} {
			must(t, os.Chown(a.path(name), former, former))
			b.stat(name)
			chmod := func() error { return unix.Chmod(b.path(name), 0o755) }
			if flags >= 0 {
				held := int(b.open(name, flags).Fd())
				chmod = func() error { return unix.Fchmod(held, 0o755) }
			}
			must(t, os.Chown(a.path(name), present, present))
			wantError(t, as(former, former, nil, chmod), unix.EPERM)
			must(t, as(present, present, nil, chmod))
		}
	})
}

func TestTheNewOwnerOfAnOpenFolderCanChmodItAtOnce(t *testing.T) {
	a, b := withKeeper(t, mount.RuleFollow) // the follower would mostly be in time
	needRoot(t)
	a.mkdirs("early")
	early := b.open("early", os.O_RDONLY)
	giveAway := func(held *os.File, user int) (chmod func() error) {
		must(t, os.Chown(a.path(filepath.Base(held.Name())), user, user))
		return func() error { return as(user, user, nil, func() error { return held.Chmod(0o755) }) }
	}
	for round, judged := 0, 0; judged < 20; round++ {
		if round == 200 {
			t.Fatalf("only %d calls came within a second", judged)
		}
		a.mkdirs(fmt.Sprint(round))
		began, held := time.Now(), b.open(fmt.Sprint(round), os.O_RDONLY)
		for _, user := range []int{former, present} {
			if err := giveAway(held, user)(); time.Since(began) < time.Second { // a starved mount may lose its lease
				must(t, err)
				judged++
			}
		}
	}
	b.crash()
	time.Sleep(2 * clock.LeaseTerm)
	chmod := giveAway(early, present)
	eventually(t, "the new owner of a folder that a predecessor opened may chmod", func() bool { return chmod() == nil })
}

// The move is made during a rename here, so the new path leads to a twin of the folder that is open.
func TestAChownReachesAFolderThatIsOpenUnderItsOldPath(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleFollow)
	needRoot(t)
	a.mkdirs("old/job", "new", "x/other", "y")
	began, held := time.Now(), b.open("old/job", os.O_RDONLY)
	finish := b.heldUp(mount.AtChange, "other", func() error { return b.rename("x/other", "y/other") })
	must(t, errors.Join(a.rename("old/job", "new/job"), os.Chown(b.path("new/job"), present, present), finish()))
	if err := as(present, present, nil, func() error { return held.Chmod(0o700) }); time.Since(began) < time.Second { // as above
		must(t, err)
	}
}

// losesAnothersFile has a put another user's file under a name in a sticky folder after b's kernel has checked it.
func losesAnothersFile(t *testing.T, a, b folder) (lost bool) {
	needRoot(t)
	for first, change := range map[string]func(b folder) error{
		"result": func(b folder) error { return unix.Unlink(b.path("result")) },
		"mine":   func(b folder) error { return b.rename("mine", "result") },
	} {
		a, b := a.below(first), b.below(first)
		a.mkdirs(".")
		must(t, unix.Chmod(a.root, 0o1777))
		must(t, as(former, former, nil, func() error { return errors.Join(b.create("mine", 0), b.create("result", 0)) }))
		finish := b.heldUp(mount.AtChange, first, func() error { return as(former, former, nil, func() error { return change(b) }) })
		must(t, as(present, present, nil, func() error { return os.WriteFile(a.path("theirs"), []byte("saved"), 0o600) }))
		must(t, a.rename("theirs", "result"))
		if err := finish(); err == nil {
			lost = true
		} else {
			wantError(t, err, unix.EPERM)
			a.wantContent("result", "saved")
		}
	}
	return lost
}

func TestAStickyFolderKeepsAnothersFile(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		wantEqual(t, "whether a file was lost", losesAnothersFile(t, a, b), false)
	}, mount.RuleNoGates)
}

func TestWithoutTheOwnersCheckAStickyFolderLosesAFile(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleOwnerChecks)
	wantEqual(t, "whether a file was lost", losesAnothersFile(t, a, b), true)
}

// raceChmod has a grant and withdraw a stranger's right to a file or its folder, which b checks at once. Meanwhile one of
// the two keeps both busy.
func raceChmod(t *testing.T, a, b, writer folder, guarded string, others ...func(uint64) error) error {
	needRoot(t)
	a.mkdirs("dir")
	a.write("dir/log", "")
	b.open("dir/log", os.O_RDONLY)
	log := writer.open("dir/log", os.O_WRONLY|os.O_APPEND)
	return race(t, func(version uint64) error {
		mode, want := os.FileMode(0o755), error(nil)
		if version%2 == 0 {
			mode, want = 0o700, unix.EACCES
		}
		if err := os.Chmod(a.path(guarded), mode); err != nil {
			return err
		}
		check := func() error { return unix.Faccessat2(unix.AT_FDCWD, b.path("dir/log"), unix.R_OK, unix.AT_EACCESS) }
		if got := as(1234, 1234, nil, check); !errors.Is(got, want) {
			return fmt.Errorf("after chmod %o of %s a check gave %w", mode, guarded, got)
		}
		return nil
	}, append(others, func(uint64) error {
		_, err := log.WriteString("x")
		return err
	}, func(uint64) error {
		return errors.Join(writer.create("dir/x", 0), unix.Unlink(writer.path("dir/x")))
	}, func(uint64) error {
		return unix.Stat(b.path("dir/log"), new(unix.Stat_t))
	})...)
}

func TestAChmodIsObeyedBesideOtherCalls(t *testing.T) {
	t.Parallel()
	for name, guarded := range map[string]string{"file": "dir/log", "folder": "dir"} {
		t.Run("of a "+name+" that is written here", func(t *testing.T) {
			a, b := twoMounts(t)
			must(t, raceChmod(t, a, b, b, guarded))
		})
		t.Run("of a "+name+" that is written there", func(t *testing.T) {
			a, b := twoMounts(t)
			must(t, raceChmod(t, a, b, a, guarded))
		})
	}
}

// Nearly half of the checks are wrong, so one of some thousands is, however slow the machine.
func TestWithoutSettlingAccessAWriteHidesAChmod(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSettleAccess)
	for range 20 {
		if raceChmod(t, a, b, b, "dir/log") != nil {
			return
		}
	}
	t.Error("every chmod was obeyed")
}

// The kernel takes no attributes at all during a fallocate that extends the file.
func TestAChmodIsObeyedWhileAFileIsExtended(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("dir")
	file, size := int(b.open("dir/log", os.O_WRONLY|os.O_CREATE).Fd()), new(atomic.Int64)
	extend := func(uint64) error { return unix.Fallocate(file, 0, 0, size.Add(1<<16)) }
	must(t, raceChmod(t, a, b, a, "dir/log", extend, extend))
}

// A successor's first calls on its own files pass the root, whose mode it has not been told.
func TestASuccessorLetsUsersThroughTheRoot(t *testing.T) {
	needStores(t)
	a, b := withKeeper(t)
	needRoot(t)
	a.write("texture", "pixels")
	a.write("cache", "pixels")
	_, view := b.mapFile("cache", os.O_RDWR, 6)
	read := func(uint64) error {
		return as(former, former, nil, func() error {
			_, err := os.ReadFile(b.path("texture"))
			return err
		})
	}
	must(t, race(t, func(uint64) error {
		wantEqual(t, "the mapped byte", peek(view, 0), "p")
		b.crash()
		return read(0)
	}, read, read, read))
}

// Each call is made on a local disk and on the mount, with the same result and the same mode afterwards.
func TestCapabilitiesAndSetIDBitsAgreeWithALocalDisk(t *testing.T) {
	needRoot(t)
	write := func(path string) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteString("x")
		return errors.Join(err, file.Close())
	}
	calls := map[string]func(path string) error{
		"chmod":         func(path string) error { return unix.Chmod(path, 0o2750) },
		"chown":         func(path string) error { return unix.Chown(path, 8, 8) },
		"set times":     func(path string) error { return unix.Utimes(path, make([]unix.Timeval, 2)) },
		"truncate":      func(path string) error { return unix.Truncate(path, 1) },
		"write":         write,
		"unlink":        unix.Unlink,
		"rename":        func(path string) error { return unix.Rename(path, path+".new") },
		"create beside": func(path string) error { return unix.Mknod(path+".new", unix.S_IFREG|0o644, 0) },
	}
	const all = uint32(fsop.AllCaps)
	callers := map[string]struct {
		uid          int
		capabilities uint32
	}{
		"owner": {former, 0}, "stranger": {present, 0}, "root": {0, all}, "bare root": {0, 0}, "root without FSETID": {0, all &^ (1 << unix.CAP_FSETID)},
		"CHOWN": {present, 1 << unix.CAP_CHOWN}, "FOWNER": {present, 1 << unix.CAP_FOWNER}, "DAC_OVERRIDE": {present, 1 << unix.CAP_DAC_OVERRIDE},
	}
	seenAndUnseen(t, func(t *testing.T, _, b folder) {
		local, err := os.MkdirTemp(scratch, "local-")
		must(t, errors.Join(err, os.Chmod(local, 0o755)))
		for who, caller := range callers {
			for what, call := range calls {
				for _, modes := range [][2]uint32{{0o755, 0o644}, {0o1777, 0o6777}} {
					if modes[1]&unix.S_ISUID != 0 && what == "chown" && who == "CHOWN" && strings.HasSuffix(t.Name(), "unseen") {
						continue // a local disk also wants CAP_FOWNER, to take the bits off
					}
					outcome := func(root string) string {
						dir := fmt.Sprintf("%s/%s %s %o", root, who, what, modes[0])
						file := dir + "/file"
						must(t, errors.Join(os.Mkdir(dir, 0), os.Chown(dir, 7, 7), unix.Chmod(dir, modes[0]),
							os.WriteFile(file, nil, 0), os.Chown(file, former, former), unix.Chmod(file, modes[1])))
						var errno syscall.Errno
						errors.As(withCaps(caller.uid, caller.capabilities, func() error { return call(file) }), &errno)
						var stat unix.Stat_t
						_ = unix.Stat(file, &stat) // it may be gone
						return fmt.Sprintf("error %d and mode %o", errno, stat.Mode)
					}
					if got, want := outcome(b.root), outcome(local); got != want {
						t.Errorf("%s by %s with modes %o gave %s, want %s", what, who, modes, got, want)
					}
				}
			}
		}
	})
}

func TestSetIDBitsGoAsOnALocalDisk(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	write := func(name string) error { return os.WriteFile(a.path(name), []byte("x"), 0) }
	appendTo := func(name string) error {
		file, err := os.OpenFile(a.path(name), os.O_WRONLY|os.O_APPEND, 0)
		if err == nil {
			_, err = file.WriteString("x")
		}
		return errors.Join(err, file.Close())
	}
	for name, c := range map[string]struct {
		uid          int
		groups       []int
		call         func(name string) error
		before, left uint32
	}{
		"chown to nothing":      {former, nil, func(name string) error { return unix.Chown(a.path(name), -1, -1) }, 0o6755, 0o755},
		"a stranger's write":    {present, nil, appendTo, 0o2666, 0o666},
		"a stranger's truncate": {present, nil, write, 0o2666, 0o666},
		"a member's write":      {present, []int{former}, appendTo, 0o2666, 0o2666},
	} {
		a.write(name, "")
		must(t, errors.Join(os.Chown(a.path(name), former, former), unix.Chmod(a.path(name), c.before)))
		must(t, as(c.uid, c.uid, c.groups, func() error { return c.call(name) }))
		wantEqual(t, "the mode after "+name, a.stat(name).Mode&0o7777, c.left)
	}
}

// Root in a user namespace has its capabilities over the inodes of the ids that are mapped there, and over no others.
func TestRootOfAUserNamespaceIsCapableOfItsOwnFiles(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	a.mkdirs("own", "theirs")
	must(t, errors.Join(os.Chown(a.path("own"), former, former), os.Chmod(a.path("own"), 0o555), os.Chown(a.path("theirs"), present, present)))
	inNamespace := func(script string) error {
		shell, ids := exec.Command("/bin/sh", "-ec", script, "sh", a.root), []syscall.SysProcIDMap{{HostID: former, Size: 1}}
		shell.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids, GidMappingsEnableSetgroups: true, Credential: &syscall.Credential{},
		}
		shell.Dir = "/"
		return shell.Run()
	}
	if err := inNamespace("true"); err != nil {
		t.Skip("no user namespace can be made here:", err)
	}
	must(t, inNamespace(`cd "$1/own"; echo 1 >file; chmod 444 file; echo 2 >file; mkdir dir; mv file dir; rm -r dir; ! mkdir ../theirs/dir`))
}

func TestSquashedRootDoesNothingInAClosedFolder(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	a.mkdirs("closed/out")
	for _, name := range []string{"closed/script", "closed/out/frame", "key"} {
		a.write(name, "private")
	}
	must(t, errors.Join(os.Chown(a.path("closed"), former, former), os.Chmod(a.path("closed"), 0o700), os.Chmod(a.path("closed/out"), 0o777),
		os.Chmod(a.path("closed/script"), 0o666), os.Chmod(a.path("key"), 0o640), unix.Setxattr(a.path("key"), "user.note", []byte("x"), 0)))
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	read := func(name string) func() error {
		return func() error {
			_, err := os.ReadFile(farm.path(name))
			return err
		}
	}
	refuseAll := func() {
		for what, call := range map[string]func() error{
			"read":       read("closed/script"),
			"read below": read("closed/out/frame"),
			"write":      func() error { return os.WriteFile(farm.path("closed/script"), nil, 0) },
			"remove":     func() error { return unix.Unlink(farm.path("closed/out/frame")) },
			"stat":       func() error { return unix.Stat(farm.path("closed/out"), new(unix.Stat_t)) },
			"stat a gap": func() error { return unix.Stat(farm.path("closed/absent"), new(unix.Stat_t)) },
			"read an attribute": func() error {
				_, err := unix.Getxattr(farm.path("key"), "user.note", nil)
				return err
			},
			"read as group 0":        func() error { return as(present, 0, nil, read("key")) },
			"read as a member of it": func() error { return as(present, present, []int{0}, read("key")) },
		} {
			if err := onOwnThread(call); !errors.Is(err, unix.EACCES) {
				t.Errorf("%s gave %v", what, err)
			}
		}
	}
	refuseAll()

	// The folder's owner now keeps it busy, and root's refusals must not take the names from under that job.
	var job, script *os.File
	must(t, as(former, former, nil, func() (err error) {
		job, script = farm.open("closed/out", os.O_RDONLY), farm.open("closed/script", os.O_RDONLY)
		for range 50 {
			err = errors.Join(err, read("closed/out/frame")())
		}
		return err
	}))
	refuseAll()
	wantEqual(t, "the job's folder", pathOf(t, job), farm.path("closed/out"))
	wantEqual(t, "the job's script", pathOf(t, script), farm.path("closed/script"))
}

func TestAccessTellsASquashedRootTheTruthAboutAFile(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	for mode := range uint32(8) {
		name := fmt.Sprint(mode)
		a.write(name, "")
		must(t, errors.Join(unix.Chmod(a.path(name), 0o770|mode), os.Symlink(name, a.path("to"+name))))
	}
	coolDown()
	for mode := range uint32(8) {
		name := fmt.Sprint(mode)
		held := int(farm.open(name, unix.O_PATH).Fd())
		for want := range uint32(8) {
			must(t, onOwnThread(func() error {
				for _, path := range []string{name, "to" + name} {
					farm.stat(name)
					if err := unix.Access(farm.path(path), want); want&^mode == 0 && err != nil || want&^mode != 0 && !errors.Is(err, unix.EACCES) {
						t.Errorf("access for %o to %s gave %v", want, path, err)
					}
				}
				return unix.Fstat(held, new(unix.Stat_t))
			}))
		}
	}
}

func TestAccessTellsASquashedRootTheTruthAboutAFolder(t *testing.T) {
	a, _ := twoMounts(t)
	needStacks(t)
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	for mode := range uint32(8) {
		name := fmt.Sprint("show/", mode)
		a.mkdirs(name + "/open")
		must(t, errors.Join(unix.Chmod(a.path(name), 0o770|mode), unix.Chmod(a.path(name+"/open"), 0o777)))
	}
	coolDown()
	check := func(call string, allowed bool, err error) {
		if allowed && err != nil || !allowed && !errors.Is(err, unix.EACCES) {
			t.Errorf("%s gave %v", call, err)
		}
	}
	for mode := range uint32(8) {
		name, enters := fmt.Sprint("show/", mode), mode&unix.X_OK != 0
		held := int(farm.open(name, unix.O_PATH).Fd())
		must(t, onOwnThread(func() error {
			if err := unix.Unshare(unix.CLONE_FS); err != nil {
				return err
			}
			for want := range uint32(8) {
				if enters {
					time.Sleep(250 * time.Millisecond) // so that it is not busy
				}
				farm.stat(name)
				check(fmt.Sprintf("access for %o to %s", want, name), want&^mode == 0, unix.Access(farm.path(name), want))
			}
			for range 2 * mount.WalksToBusy {
				check("chdir to "+name, enters, unix.Chdir(farm.path(name)))
				check("fchdir to "+name, enters, unix.Fchdir(held))
			}
			if enters {
				check("access through "+name, true, unix.Access(farm.path(name+"/open"), 7))
			}
			return unix.Chdir("/")
		}))
	}
}

// Root may write there, since overlayfs would make a copy.
func TestAnOverlayOfASquashingMountIsWritable(t *testing.T) {
	a, _ := twoMounts(t)
	needStacks(t)
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	a.mkdirs("image/etc")
	a.write("image/etc/hosts", "")
	all := farm.overlay("image")
	for range 3 {
		must(t, errors.Join(unix.Access(all+"/etc", unix.W_OK), unix.Access(all+"/etc/hosts", unix.W_OK)))
	}
}

// The kernel shows an id that the mount's namespace lacks as nobody.
func TestAMountInAUserNamespaceFollowsAChmodOfAStrangersFile(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	probe := exec.Command("nsenter", "--version")
	if probe.SysProcAttr = namespacesOf[fewUsers]; probe.Run() != nil {
		t.Skip("this needs user namespaces, and nsenter")
	}
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	inside := startChild(t, cluster, fewUsers, dir, cluster.CredentialFile(creds.Client), nil)
	a.mkdirs("dir")
	a.write("dir/texture", "pixels")
	for _, mode := range []os.FileMode{0o755, 0o775} {
		for _, name := range []string{"dir", "dir/texture"} {
			must(t, errors.Join(os.Chown(a.path(name), former, former), os.Chmod(a.path(name), mode)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		data, err := exec.CommandContext(ctx, "nsenter", "--user", "--mount", "--target", fmt.Sprint(inside.server),
			"cat", filepath.Join(dir, filepath.Base(a.root), "dir/texture")).Output()
		cancel()
		must(t, err)
		wantEqual(t, "the file", string(data), "pixels")
	}
}

// A fallocate keeps the kernel from taking new owners, and waits at the cluster behind the chown that brings them.
func TestAChownDoesNotWaitForAnotherMountsFallocate(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	needRoot(t)
	file := int(b.open("frame", os.O_RDWR|os.O_CREATE).Fd())
	quickest := time.Hour
	for round := 0; round < 3 && quickest > clock.LeaseTerm/2; round++ { // a busy machine may take long once or twice
		finish := b.heldUp(mount.AtFallocate, "file", func() error { return unix.Fallocate(file, 0, 0, int64(round+1)<<16) })
		began := time.Now()
		must(t, os.Chown(a.path("frame"), former+round, former))
		quickest = min(quickest, time.Since(began))
		must(t, finish())
		eventually(t, "the new owner may chmod", func() bool {
			return as(former+round, former, nil, func() error { return unix.Fchmod(file, 0o600) }) == nil
		})
	}
	wantEqual(t, "whether each chown waited out a lease", quickest > clock.LeaseTerm/2, false)
}

// keepsOldMode reports whether b's kernel shows a mode that it has from a dead server, after that has changed.
func keepsOldMode(a, b folder, kind inodeKind, try int) (stale bool, took time.Duration) {
	name := fmt.Sprint(try)
	kind.make(a, name)
	held := b.open(name, unix.O_PATH)
	coolDown()
	began := time.Now()
	_, err := held.Stat()
	must(b.t, err)
	b.crash()
	must(a.t, os.Chmod(a.path(name), 0o600))
	info, err := held.Stat()
	must(b.t, err)
	return info.Mode().Perm() != 0o600, time.Since(began)
}

func TestASuccessorShowsNoOldMode(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		a, b := withKeeper(t, kind.without()...)
		for try := range 2 {
			stale, _ := keepsOldMode(a, b, kind, try)
			wantEqual(t, "whether the mode was stale", stale, false)
		}
	})
}

func TestWithoutAwaitingThePredecessorAModeIsStale(t *testing.T) {
	a, b := withKeeper(t, mount.RuleUntimedAttrs, mount.RuleAwaitPredecessor)
	wantStale(t, func(try int) (bool, time.Duration) { return keepsOldMode(a, b, timedFile, try) })
}

func TestAUsersMountObeysAChmodOfABusyFolder(t *testing.T) {
	a, b := twoMounts(t, mount.RuleHandles)
	must(t, raceChmod(t, a, b, a, "dir"))
}

func TestSquashedRootKeepsNothingThatAClosedFolderHas(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	a.mkdirs("closed/out")
	a.write("closed/script", "private")
	a.write("key", "private")
	must(t, errors.Join(os.Chown(a.path("closed"), former, former), os.Chmod(a.path("closed"), 0o700), os.Chmod(a.path("closed/out"), 0o777),
		os.Chmod(a.path("closed/script"), 0o666), os.Chmod(a.path("key"), 0o600)))
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	var job *os.File
	must(t, as(former, former, nil, func() error {
		job, _ = farm.open("closed/out", os.O_RDONLY), farm.open("closed/script", os.O_RDONLY)
		return nil
	}))
	wantError(t, os.Link(farm.path("closed/script"), farm.path("copy")), unix.EACCES)
	wantError(t, os.Link(farm.path("key"), farm.path("copy")), unix.EPERM)
	_, err := os.OpenFile(farm.path("closed/out"), unix.O_PATH, 0)
	wantError(t, err, unix.EACCES)
	must(t, as(former, former, nil, func() error { return unix.Stat(farm.path("closed/out"), new(unix.Stat_t)) }))
	farm.awaitPath(job, "closed/out")
}

func TestAnOwnerCanChangeAProgramWithCapabilitiesThroughASquashingMount(t *testing.T) {
	a, _ := twoMounts(t)
	needRoot(t)
	a.write("program", "old")
	netRaw := append([]byte{1, 0, 0, 2, 0, 1 << 5}, make([]byte, 14)...)
	must(t, errors.Join(os.Chown(a.path("program"), former, former), unix.Setxattr(a.path("program"), "security.capability", netRaw, 0)))
	farm := a.mountedAs(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
	must(t, as(former, former, nil, func() error { return os.WriteFile(farm.path("program"), []byte("new"), 0) }))
	_, err := unix.Getxattr(a.path("program"), "security.capability", nil)
	wantError(t, err, unix.ENODATA)
}

// The unlink holds the lock of the tree's root, and its look-up must first give the kernel the new mode. The mount's way
// to its own files leads through that root too, and a new mount has not gone it yet.
func TestAChangeInTheRootDoesNotWaitForItsOwnLock(t *testing.T) {
	t.Parallel()
	for name, omitted := range map[string][]*rule.Rule{"as root": nil, "without handles": {mount.RuleHandles}} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, omitted...)
			file := filepath.Base(a.root) + ".file"
			a.root, b.root = a.dir, b.dir
			a.write(file, "")
			b.open(file, unix.O_PATH)
			must(t, os.Chmod(a.path(file), 0o600))
			removed := make(chan error, 1)
			go func() { removed <- unix.Unlink(b.path(file)) }()
			select {
			case err := <-removed:
				must(t, err)
			case <-time.After(time.Minute):
				_ = unix.Unmount(b.dir, unix.MNT_FORCE) // so that the test can end
				t.Fatal("the unlink hangs")
			}
		})
	}
}
