package mount_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestChangesShowAtOnceOnAMountThatHasCached(t *testing.T) {
	a, b := twoMounts(t)
	old := strings.Repeat("o", 5000)
	for _, name := range []string{"rewritten", "appended", "held", "replaced", "deleted", "cut", "v1", "v2", "mode"} {
		a.write(name, old)
	}
	a.write("v2", "two")
	must(t, os.Symlink("v1", a.path("latest")))
	coolDown()
	// Each step has B cache the old state just before A changes it.
	b.wantContent("rewritten", old)
	a.write("rewritten", "new")
	b.wantContent("rewritten", "new")

	appended := b.open("appended", os.O_RDONLY)
	wantEqual(t, "the old bytes", readAt(t, appended, 0, 20000), old)
	_, err := a.open("appended", os.O_WRONLY|os.O_APPEND).WriteString(old)
	must(t, err)
	wantEqual(t, "the length read", len(readAt(t, appended, 0, 20000)), 10000)
	wantEqual(t, "the size", b.stat("appended").Size, 10000)

	held, writer := b.open("held", os.O_RDONLY), a.open("held", os.O_WRONLY)
	for i := range 20 {
		readAt(t, held, 0, 5000)
		before := b.stat("held").Mtim
		writeAt(t, writer, 4090, fmt.Sprintf("%12d", i))
		wantEqual(t, "what an open file reads", readAt(t, held, 4090, 12), fmt.Sprintf("%12d", i))
		wantEqual(t, "whether mtime moved", b.stat("held").Mtim != before, true)
	}

	cut := b.open("cut", os.O_RDONLY)
	readAt(t, cut, 0, 5000)
	must(t, os.Truncate(a.path("cut"), 1001))
	wantEqual(t, "the cut file", readAt(t, cut, 0, 9000), old[:1001])
	must(t, os.Truncate(a.path("cut"), 3000))
	wantEqual(t, "the regrown file", readAt(t, cut, 0, 9000), old[:1001]+string(make([]byte, 1999)))

	b.stat("mode")
	must(t, os.Chmod(a.path("mode"), 0o600))
	wantEqual(t, "the mode", b.stat("mode").Mode&0o777, 0o600)

	b.wantContent("latest", old)
	replaced, deleted := b.open("replaced", os.O_RDONLY), b.open("deleted", os.O_RDONLY)
	must(t, os.Symlink("v2", a.path("next")))
	must(t, os.Rename(a.path("next"), a.path("latest")))
	b.wantContent("latest", "two")
	a.write("temporary", "new")
	must(t, os.Rename(a.path("temporary"), a.path("replaced")))
	must(t, os.Remove(a.path("deleted")))
	b.wantContent("replaced", "new")
	b.wantAbsent("deleted")
	wantEqual(t, "a replaced file", readAt(t, replaced, 0, 9000), old)
	wantEqual(t, "a deleted file", readAt(t, deleted, 0, 9000), old)
	wantEqual(t, "the listing", strings.Join(b.names("."), " "), "appended cut held latest mode replaced rewritten v1 v2")
}

func TestAMissingNameAppears(t *testing.T) {
	a, b := twoMounts(t)
	a.write("source", "")
	makers := map[string]func(path string) error{
		"create":  func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"mkdir":   func(path string) error { return os.Mkdir(path, 0o755) },
		"symlink": func(path string) error { return os.Symlink("x", path) },
		"link":    func(path string) error { return os.Link(a.path("source"), path) },
		"fifo":    func(path string) error { return unix.Mkfifo(path, 0o644) },
		"rename": func(path string) error {
			return errors.Join(os.WriteFile(a.path("moved"), nil, 0o644), os.Rename(a.path("moved"), path))
		},
		"socket": func(path string) error {
			listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
			if err != nil {
				return err
			}
			listener.SetUnlinkOnClose(false)
			return listener.Close()
		},
	}
	for _, listed := range []string{"", "listed-"} {
		for how := range makers {
			must(t, os.Mkdir(a.path(listed+how), 0o755))
		}
	}
	coolDown()
	for _, listed := range []string{"", "listed-"} {
		for how, create := range makers {
			dir := listed + how
			if listed != "" {
				a.names(dir)
				b.names(dir)
			}
			before := b.stat(dir).Mtim
			for _, f := range []folder{a, b} {
				f.wantAbsent(dir + "/x")
				f.wantAbsent(dir + "/other")
			}
			must(t, create(a.path(dir+"/x")))
			wantEqual(t, dir+": the inode", b.stat(dir+"/x").Ino, a.stat(dir+"/x").Ino)
			wantEqual(t, dir+": whether mtime moved", b.stat(dir).Mtim != before, true)
			wantEqual(t, dir+": the listing", strings.Join(b.names(dir), " "), "x")
			a.write(dir+"/other", "")
			b.stat(dir + "/other")
		}
	}
}

func TestAFolderMovesUnderAProcess(t *testing.T) {
	a, b := twoMounts(t)
	must(t, errors.Join(os.MkdirAll(a.path("staging/v7"), 0o755), os.MkdirAll(a.path("pub/full/x"), 0o755)))
	a.write("staging/v7/f", "data")
	inside := b.open("staging/v7", os.O_RDONLY)
	wantError(t, unix.Rename(a.path("staging/v7"), a.path("pub/full")), unix.ENOTEMPTY)
	must(t, unix.Rename(a.path("staging/v7"), a.path("pub/v7")))
	b.wantAbsent("staging/v7")
	b.wantContent("pub/v7/f", "data")
	must(t, unix.Mkdirat(int(inside.Fd()), "made", 0o755))
	a.stat("pub/v7/made")

	must(t, os.MkdirAll(a.path("staging/v8"), 0o755))
	b.stat("staging/v8")
	must(t, unix.Rename(a.path("staging/v8"), a.path("pub/v8")))
	must(t, unix.Rename(b.path("pub/v8"), b.path("staging/back")))

	a.write("x", "x")
	a.write("y", "y")
	wantError(t, unix.Renameat2(0, b.path("x"), 0, b.path("y"), unix.RENAME_NOREPLACE), unix.EEXIST)
	must(t, unix.Renameat2(0, b.path("x"), 0, b.path("y"), unix.RENAME_EXCHANGE))
	a.wantContent("x", "y")
	a.wantContent("y", "x")
}

func TestRacesForANameHaveOneWinner(t *testing.T) {
	a, b := twoMounts(t)
	a.write("source", "")
	claims := map[string]func(f folder, name string) error{
		"excl": func(f folder, name string) error {
			file, err := os.OpenFile(f.path(name), os.O_CREATE|os.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			return file.Close()
		},
		"mkdir": func(f folder, name string) error { return os.Mkdir(f.path(name), 0o755) },
		"link":  func(f folder, name string) error { return os.Link(f.path("source"), f.path(name)) },
	}
	for round := range 10 {
		for how, claim := range claims {
			var winners atomic.Int32
			var workers sync.WaitGroup
			for i, f := range []folder{a, b, a, b} {
				workers.Go(func() {
					name := fmt.Sprint(how, round)
					if err := claim(f, name); err == nil {
						winners.Add(1)
					} else if !errors.Is(err, unix.EEXIST) {
						t.Error(err)
					}
					frames := f.path(name + "-frames/shot")
					if err := errors.Join(os.MkdirAll(frames, 0o755), os.WriteFile(fmt.Sprint(frames, "/", i), nil, 0o644),
						os.WriteFile(frames+"/shared", []byte("same"), 0o644)); err != nil {
						t.Error(err)
					}
				})
			}
			workers.Wait()
			wantEqual(t, how+" winners", winners.Load(), 1)
			wantEqual(t, "the frames", strings.Join(b.names(fmt.Sprint(how, round, "-frames/shot")), " "), "0 1 2 3 shared")
		}
	}
}

func TestAppendsSurviveEachOtherAndSignals(t *testing.T) {
	a, b := twoMounts(t)
	const lines = 150
	var writers sync.WaitGroup
	for w, f := range []folder{a, b, a, b} {
		log := f.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writers.Go(func() {
			defer pester(unix.SIGURG)()
			for i := range lines {
				if _, err := unix.Write(int(log.Fd()), fmt.Appendf(nil, "%d %d\n", w, i)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	data, err := os.ReadFile(b.path("log"))
	must(t, err)
	var next [4]int
	for line := range strings.Lines(string(data)) {
		w := line[0] - '0'
		wantEqual(t, "a line", line, fmt.Sprintf("%d %d\n", w, next[w]))
		next[w]++
	}
	wantEqual(t, "the counts", next, [4]int{lines, lines, lines, lines})
}

func TestLargeAndSparseFiles(t *testing.T) {
	a, b := twoMounts(t)
	frame := strings.Repeat("0123456789", 500_000)
	file := a.open("frame", os.O_RDWR|os.O_CREATE)
	writeAt(t, file, 0, frame)
	writeAt(t, file, 8, "header")
	wantEqual(t, "the writer's own bytes", readAt(t, file, 4, 12), "4567header45")
	b.wantContent("frame", frame[:8]+"header"+frame[14:])
	must(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 2, 4))
	must(t, unix.Fallocate(int(file.Fd()), 0, 0, 6_000_000))
	must(t, file.Sync())
	wantEqual(t, "the punched bytes", readAt(t, b.open("frame", os.O_RDONLY), 0, 8), "01\x00\x00\x00\x0067")
	wantEqual(t, "the allocated size", b.stat("frame").Size, 6_000_000)

	sparse := a.open("sparse", os.O_RDWR|os.O_CREATE)
	writeAt(t, sparse, 64<<20, "middle")
	writeAt(t, sparse, 5<<30, "far")
	reader := b.open("sparse", os.O_RDONLY)
	wantEqual(t, "the far bytes", readAt(t, reader, 5<<30-1, 10), "\x00far")
	wantEqual(t, "whether holes take no room", b.stat("sparse").Blocks < 1000, true)
	for _, seek := range []struct {
		from   int64
		whence int
		want   int64
	}{{0, unix.SEEK_DATA, 64 << 20}, {0, unix.SEEK_HOLE, 0}, {64 << 20, unix.SEEK_HOLE, 64<<20 + 64<<10}, {5 << 30, unix.SEEK_HOLE, 5<<30 + 3}, {0, unix.SEEK_END, 5<<30 + 3}} {
		got, err := unix.Seek(int(reader.Fd()), seek.from, seek.whence)
		must(t, err)
		wantEqual(t, fmt.Sprint("seek ", seek), got, seek.want)
	}
}

func TestLinksTimesAndAttributes(t *testing.T) {
	a, b := twoMounts(t)
	must(t, os.Mkdir(a.path("other"), 0o755))
	a.write("file", "data")
	must(t, os.Link(a.path("file"), a.path("other/link")))
	wantEqual(t, "the inode", b.stat("other/link").Ino, b.stat("file").Ino)
	wantEqual(t, "the links", b.stat("file").Nlink, 2)
	must(t, os.Remove(a.path("file")))
	wantEqual(t, "the links left", b.stat("other/link").Nlink, 1)
	b.wantContent("other/link", "data")

	for _, when := range []time.Time{time.Unix(1_234_567_890, 123_456_789), time.Unix(-1000, 5)} {
		copied := a.open("copy", os.O_WRONLY|os.O_CREATE)
		writeAt(t, copied, 0, "data")
		must(t, errors.Join(os.Chtimes(a.path("copy"), when, when), copied.Close()))
		wantEqual(t, "mtime", b.stat("copy").Mtim, unix.NsecToTimespec(when.UnixNano()))
	}

	long := strings.Repeat("\xff", 255)
	a.write(long, "long")
	b.wantContent(long, "long")
	b.wantAbsent("COPY")
	wantError(t, os.WriteFile(a.path(long+"x"), nil, 0o644), unix.ENAMETOOLONG)

	buf := make([]byte, 64)
	_, err := unix.Getxattr(b.path("copy"), "user.shot", buf)
	wantError(t, err, unix.ENODATA)
	must(t, unix.Setxattr(a.path("copy"), "user.shot", []byte("s\x0010"), 0))
	count, err := unix.Getxattr(b.path("copy"), "user.shot", buf)
	must(t, err)
	wantEqual(t, "the xattr", string(buf[:count]), "s\x0010")
	count, err = unix.Listxattr(b.path("copy"), buf)
	must(t, err)
	wantEqual(t, "the xattr names", string(buf[:count]), "user.shot\x00")
	_, err = unix.Getxattr(b.path("copy"), "user.shot", buf[:1])
	wantError(t, err, unix.ERANGE)
	wantError(t, unix.Setxattr(b.path("copy"), "user.shot", nil, unix.XATTR_CREATE), unix.EEXIST)
	must(t, unix.Removexattr(b.path("copy"), "user.shot"))
	wantError(t, unix.Removexattr(a.path("copy"), "user.shot"), unix.ENODATA)
	const acl = "\x02\x00\x00\x00\x01\x00\x06\x00\xff\xff\xff\xff\x04\x00\x04\x00\xff\xff\xff\xff\x20\x00\x04\x00\xff\xff\xff\xff"
	wantError(t, unix.Setxattr(a.path("copy"), "system.posix_acl_access", []byte(acl), 0), unix.EOPNOTSUPP)

	var fs unix.Statfs_t
	must(t, unix.Statfs(b.root, &fs))
	wantEqual(t, "whether there is free space", fs.Bavail > 0 && fs.Namelen == 255, true)
}

func TestAListingSurvivesChanges(t *testing.T) {
	a, b := twoMounts(t)
	var want []string
	for i := range 300 {
		want = append(want, fmt.Sprintf("%0200d", i))
		must(t, unix.Mkfifo(a.path(want[i]), 0o644))
	}
	dir := b.open(".", os.O_RDONLY)
	got, err := dir.Readdirnames(50)
	must(t, err)
	for _, name := range got {
		must(t, os.Remove(a.path(name)))
	}
	rest, err := dir.Readdirnames(0)
	must(t, err)
	if got = slices.Sorted(slices.Values(append(got, rest...))); !slices.Equal(got, want) {
		t.Fatalf("listed %d names, want each of %d once", len(got), len(want))
	}
}

func TestMappingsAndPrograms(t *testing.T) { tryMappingsAndPrograms(t) }

func TestMappingsAndProgramsBesideStores(t *testing.T) {
	needStores(t)
	tryMappingsAndPrograms(t)
}

func tryMappingsAndPrograms(t *testing.T) {
	a, b := twoMounts(t)
	a.write("mapped", strings.Repeat("o", 8192))
	coolDown()
	view, err := unix.Mmap(int(b.open("mapped", os.O_RDONLY).Fd()), 0, 8192, unix.PROT_READ, unix.MAP_PRIVATE)
	must(t, err)
	defer func() { must(t, unix.Munmap(view)) }()
	wantEqual(t, "a mapped byte", view[5000], 'o')
	file := a.open("mapped", os.O_RDWR)
	writeAt(t, file, 5000, "w")
	wantEqual(t, "a mapped byte after a write", view[5000], 'w')

	private, err := unix.Mmap(int(file.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	must(t, err)
	private[0] = 'p'
	must(t, unix.Munmap(private))
	shared, err := unix.Mmap(int(file.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if allowsStores(t) {
		must(t, err)
		copy(shared[1:], "shared")
		must(t, errors.Join(unix.Msync(shared, unix.MS_SYNC), unix.Munmap(shared)))
		wantEqual(t, "the synced bytes", readAt(t, b.open("mapped", os.O_RDONLY), 0, 8), "osharedo")
	} else {
		wantError(t, err, unix.ENODEV)
	}

	program, err := os.ReadFile("/bin/echo")
	must(t, err)
	must(t, os.WriteFile(a.path("echo"), program, 0o755))
	output, err := exec.Command(b.path("echo"), "runs").Output()
	must(t, err)
	wantEqual(t, "the output", string(output), "runs\n")
}

func TestPermissions(t *testing.T) {
	a, b := twoMounts(t)
	if os.Geteuid() != 0 {
		must(t, os.WriteFile(a.path("sealed"), nil, 0o400))
		wantError(t, os.WriteFile(b.path("sealed"), nil, 0), unix.EACCES)
		return
	}
	const show = 5024
	var groups []int
	for gid := 5000; gid <= show; gid++ {
		groups = append(groups, gid)
	}
	member := func(call func() error) error { return as(1000, 1000, groups, call) }
	write := func() error { return os.WriteFile(b.path("show/frame"), []byte("x"), 0o664) }
	must(t, errors.Join(os.Mkdir(a.path("show"), 0o700), os.Chown(a.path("show"), 0, show), unix.Chmod(a.path("show"), 0o2770)))
	must(t, member(write))
	wantEqual(t, "the inherited group", a.stat("show/frame").Gid, show)
	wantError(t, as(1001, 1001, nil, write), unix.EACCES)

	must(t, member(func() error { return os.Chown(b.path("show/frame"), -1, 5001) }))
	must(t, member(func() error { return unix.Chmod(b.path("show/frame"), 0o6775) }))
	wantEqual(t, "the mode set by a member", a.stat("show/frame").Mode&0o7777, 0o6775)
	must(t, member(write))
	wantEqual(t, "the mode after a write", b.stat("show/frame").Mode&0o7777, 0o775)

	must(t, unix.Chmod(a.path("show"), 0o2700))
	wantError(t, member(write), unix.EACCES)
}
