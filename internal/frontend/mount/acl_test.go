package mount_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

var aclSeeds = flag.Uint64("acl-seeds", 2, "how many runs of random ACL operations to compare with a local disk")

// withACLs starts a cluster, and returns what mounts it.
func withACLs(t *testing.T, allowed bool) (*devcluster.Cluster, func(...*rule.Rule) *mounted) {
	if devtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can take on other users")
	}
	own := devtest.Start(t, devcluster.Options{ACLs: allowed})
	return own, func(omitted ...*rule.Rule) *mounted {
		return startMountWith(t, own, openTempDir(t), own.CredentialFile(creds.Client), omitted...)
	}
}

func openTempDir(t *testing.T) string {
	dir := t.TempDir()
	must(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o777)))
	return dir
}

// aclValue lays out triples of a tag, rights and an id, as Linux does.
func aclValue(entries ...[3]int) []byte {
	value := []byte{2, 0, 0, 0}
	for _, e := range entries {
		value = binary.LittleEndian.AppendUint32(append(value, byte(e[0]), 0, byte(e[1]), 0), uint32(e[2]))
	}
	return value
}

// aclFor lets one more user read, and gives the group nothing.
func aclFor(user int) []byte {
	return aclValue([3]int{1, 7, -1}, [3]int{2, 5, user}, [3]int{4, 0, -1}, [3]int{16, 5, -1}, [3]int{32, 0, -1})
}

func randomACL(random *rand.Rand) []byte {
	var entries [][3]int
	for _, e := range [][3]int{{1, 0, -1}, {2, 0, 1001}, {2, 0, 1002}, {2, 0, 1003}, {4, 0, -1}, {8, 0, 1001}, {8, 0, 2000}, {16, 0, -1}, {32, 0, -1}} {
		if e[1] = random.IntN(8) | random.IntN(8); e[2] > 0 && random.IntN(3) == 0 || e[2] < 0 && (e[0] != 16 || random.IntN(6) > 0) {
			entries = append(entries, e)
		}
	}
	return aclValue(entries...)
}

func rightsOf(path string) string {
	var stat unix.Stat_t
	err := unix.Lstat(path, &stat)
	rights := fmt.Sprintf("%v %o %d:%d", err, stat.Mode, stat.Uid, stat.Gid)
	value, names := make([]byte, 512), make([]byte, 512)
	listed, _ := unix.Llistxattr(path, names)
	for _, name := range []string{fsop.AccessACLName, fsop.DefaultACLName} {
		n, err := unix.Lgetxattr(path, name, value)
		rights += fmt.Sprintf(" %x %v %v", value[:max(n, 0)], err, strings.Contains(string(names[:max(listed, 0)]), name))
	}
	return rights
}

// randomACLCall returns a call that can be made alike under two roots.
func randomACLCall(random *rand.Rand) (kind int, _ func(path string) error) {
	mode, umask, acl := random.Uint32N(0o10000)|random.Uint32N(0o1000), []int{0, 0o022, 0o077}[random.IntN(3)], randomACL(random)
	name, id := []string{fsop.AccessACLName, fsop.DefaultACLName}[random.IntN(2)], 1001+random.IntN(3)
	opening := func(flags int) func(string) error {
		return func(path string) error {
			fd, err := unix.Open(path, flags|unix.O_CLOEXEC, mode)
			if err != nil {
				return err
			}
			return unix.Close(fd)
		}
	}
	calls := []func(string) error{
		opening(unix.O_CREAT | unix.O_WRONLY), opening(random.IntN(3)), unix.Unlink, unix.Rmdir,
		func(path string) error { return unix.Mkdir(path, mode) },
		func(path string) error { return unix.Mkdir(path, 0o777) },
		func(path string) error { return unix.Setxattr(path, name, acl, 0) },
		func(path string) error { return unix.Setxattr(path, fsop.AccessACLName, acl, 0) },
		func(path string) error { return unix.Removexattr(path, name) },
		func(path string) error { return unix.Chmod(path, mode) },
		func(path string) error { return unix.Chown(path, id, 2000) },
		func(path string) error { return unix.Truncate(path, 0) },
		func(path string) error { return unix.Faccessat2(unix.AT_FDCWD, path, mode&7, unix.AT_EACCESS) },
	}
	kind = random.IntN(len(calls))
	return kind, func(path string) error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil { // so that the umask is this thread's own
			return err
		}
		unix.Umask(umask)
		return calls[kind](path)
	}
}

func TestRandomACLOperationsAgreeWithALocalDisk(t *testing.T) {
	_, start := withACLs(t, true)
	first, second := start(), start()
	for seed := range *aclSeeds {
		a, b := inNewFolder(t, first, second)
		local, random, outcomes := openTempDir(t), ident.SeededRandom(seed), map[error]int{}
		for step := range 1000 {
			name := strings.Fields("/a /b /a/a /a/b /b/a /a/a/a")[random.IntN(6)]
			user, through := []int{0, 1001, 1002, 1003}[random.IntN(4)], []folder{a, b}[random.IntN(2)]
			kind, call := randomACLCall(random)
			under := func(root string) error {
				return as(user, user, []int{2000 + user%2}, func() error { return call(root + name) })
			}
			before, want, got := rightsOf(local+name), under(local), under(through.root)
			outcomes[want]++
			if seen := rightsOf([]folder{a, b}[random.IntN(2)].root + name); !errors.Is(got, want) || seen != rightsOf(local+name) {
				t.Fatalf("seed %d, step %d: call %d by user %d on %s\nfound %s\nand gave %v, leaving %s\nOn a disk it gave %v, leaving %s",
					seed, step, kind, user, name, before, got, seen, want, rightsOf(local+name))
			}
		}
		if outcomes[nil] < 50 || outcomes[unix.EACCES] < 10 {
			t.Errorf("seed %d has tried too little: %v", seed, outcomes)
		}
	}
}

func TestRsyncSnapshotsAndClonesKeepACLs(t *testing.T) {
	if _, err := exec.LookPath("rsync"); err != nil {
		t.Skip(err)
	}
	own, start := withACLs(t, true)
	a, b := inNewFolder(t, start(), start())
	local, random := openTempDir(t), ident.SeededRandom(1)
	for i, dir := 0, local; i < 20; i++ {
		dir = filepath.Join([]string{local, dir, dir}[i%3], fmt.Sprint(i))
		must(t, errors.Join(os.Mkdir(dir, 0o750), os.WriteFile(dir+"/plain", nil, 0o640), os.Chown(dir, 1001, 2000), unix.Chmod(dir, 0o2750)))
		_ = errors.Join(unix.Setxattr(dir, fsop.AccessACLName, randomACL(random), 0), unix.Setxattr(dir, fsop.DefaultACLName, randomACL(random), 0)) // some lack a mask
		must(t, errors.Join(os.WriteFile(dir+"/heir", []byte("x"), 0o666), os.Link(dir+"/heir", dir+"/link"), os.Symlink("heir", dir+"/symlink")))
	}
	must(t, errors.Join(os.WriteFile(local+"/script", nil, 0o600), os.Chown(local+"/script", 0, 2000), unix.Setxattr(local+"/script", fsop.AccessACLName, aclFor(1001), 0)))
	past := "/.snapshots/copied/" + filepath.Base(a.root)
	for _, command := range [][]string{
		{"rsync", "-aHAX", local + "/", a.root},
		{devtest.Binary(t), "snapshot", "create", "copied", "--dir", own.Dir()},
		{devtest.Binary(t), "clone", past, "/clone", "--dir", own.Dir()},
	} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, out)
		}
	}
	read := func() error { _, err := os.ReadFile(b.dir + past + "/script"); return err }
	must(t, as(1001, 1001, nil, read))
	wantError(t, as(1002, 2000, nil, read), unix.EACCES)
	must(t, fs.WalkDir(os.DirFS(local), ".", func(name string, _ fs.DirEntry, err error) error {
		for _, root := range []string{b.root, b.dir + past, b.dir + "/clone"} {
			wantEqual(t, root+"/"+name, rightsOf(filepath.Join(root, name)), rightsOf(filepath.Join(local, name)))
		}
		return err
	}))
}

// The file's group may read it neither with the ACL nor without. It could if the kernel mixed the one's mode with the other's ACL.
func TestAChangeOfAnACLBindsAtOnceAndGivesNoMixedVerdict(t *testing.T) {
	_, start := withACLs(t, true)
	a, b := inNewFolder(t, start(), start())
	a.write("script", "text")
	must(t, errors.Join(os.Chown(a.path("script"), 0, 2000), os.Chmod(a.path("script"), 0o700)))
	read := func() error { return unix.Faccessat2(unix.AT_FDCWD, b.path("script"), unix.R_OK, unix.AT_EACCESS) }
	var stop atomic.Bool
	var members sync.WaitGroup
	defer members.Wait()
	defer stop.Store(true)
	for range 2 {
		members.Go(func() {
			err := as(1002, 2000, nil, func() (err error) {
				for err = read(); errors.Is(err, unix.EACCES) && !stop.Load(); err = read() {
				}
				return err
			})
			if !errors.Is(err, unix.EACCES) {
				t.Errorf("a member of the group got %v", err)
			}
		})
	}
	for range 200 {
		must(t, unix.Setxattr(a.path("script"), fsop.AccessACLName, aclFor(1001), 0))
		must(t, as(1001, 1001, nil, read))
		must(t, unix.Setxattr(a.path("script"), fsop.AccessACLName, fsop.ACLOfMode(0o700).Value(), 0))
		wantError(t, as(1001, 1001, nil, read), unix.EACCES)
	}
}

// Through a descriptor no look-up comes first, so the kernel would go on showing what it has.
func TestAnOpenFolderShowsItsLatestACLs(t *testing.T) {
	_, start := withACLs(t, true)
	writer := start()
	showsLatest := func(reader *mounted) bool {
		a, b := inNewFolder(t, writer, reader)
		dir, value, latest := b.open(".", os.O_RDONLY), make([]byte, 512), true
		defer dir.Close()
		for user := range 6 {
			name := []string{fsop.AccessACLName, fsop.DefaultACLName}[user/3]
			must(t, unix.Setxattr(a.root, name, aclFor(user), 0))
			n, err := unix.Fgetxattr(int(dir.Fd()), name, value)
			latest = latest && err == nil && string(value[:n]) == string(aclFor(user))
		}
		return latest
	}
	wantEqual(t, "with the rule", showsLatest(start()), true)
	wantEqual(t, "without the rule", showsLatest(start(mount.RuleForgetACL)), false)
}

func TestAMountThatCannotCheckACLsIsRefusedWhatHasOne(t *testing.T) {
	own, start := withACLs(t, false)
	early := start()
	must(t, errors.Join(os.WriteFile(early.dir+"/script", nil, 0o600), os.WriteFile(early.dir+"/plain", nil, 0o600), os.Chown(early.dir+"/script", 0, 2000)))
	wantError(t, unix.Setxattr(early.dir+"/script", fsop.AccessACLName, aclFor(1001), 0), unix.EOPNOTSUPP)
	operator, err := own.Admin(t.Context())
	must(t, err)
	defer operator.Client.Close()
	must(t, operator.ChangePolicy(t.Context(), config.PolicyChange{AllowACLs: true}))
	must(t, unix.Setxattr(start().dir+"/script", fsop.AccessACLName, aclFor(1001), 0))
	wantError(t, as(1002, 2000, nil, func() error { _, err := os.ReadFile(early.dir + "/script"); return err }), unix.EACCES)
	names, err := os.ReadDir(early.dir)
	must(t, errors.Join(err, unix.Access(early.dir+"/plain", unix.R_OK)))
	wantEqual(t, "the number of names", len(names), 2)
}
