package mount_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// inferences is what programs conclude from one answer, though POSIX does not promise it. Each is named after what it says,
// and its comment names who relies on it. A check changes files in one folder, and may look at them through the other.
var inferences = map[string]func(t *testing.T, a, b folder){
	// C, Python and gdbm make buffers of that size, and take the flush of one for a single write.
	"st_blksize is a power of two up to 1 MiB": func(t *testing.T, a, b folder) {
		for name := range oneOfEachType(a) {
			if size := b.stat(name).Blksize; size < 512 || size > 1<<20 || bits.OnesCount64(uint64(size)) != 1 {
				t.Errorf("%s has blocks of %d bytes", name, size)
			}
		}
	},
	// tar pads each run of data, and `fallocate --dig-holes` punches one block past it.
	"holes begin and end on st_blksize": func(t *testing.T, a, b folder) {
		f := a.open("image", os.O_RDWR|os.O_CREATE)
		marks := []int64{200_000, 4<<20 - 5000, 4 << 20, 13<<20 + 1, 30 << 20}
		for _, at := range marks {
			writeAt(t, f, at, "x")
		}
		fd, stat := int(b.open("image", os.O_RDONLY).Fd()), b.stat("image")
		data, hole, block := int64(0), int64(0), int64(int(stat.Blksize))
		for ; hole < stat.Size; marks = slices.DeleteFunc(marks, func(at int64) bool { return data <= at && at < hole }) {
			data = seek(t, fd, hole, unix.SEEK_DATA)
			if hole = seek(t, fd, data, unix.SEEK_HOLE); data%block != 0 || hole%block != 0 && hole != stat.Size {
				t.Fatalf("data lies from %d to %d, in blocks of %d", data, hole, stat.Blksize)
			}
		}
		wantEqual(t, "the end of the data", hole, stat.Size)
		wantEqual(t, "the bytes in holes", len(marks), 0)
	},
	// tar and cp read nothing of a file with no blocks, and look for holes only in one with too few.
	"st_blocks covers the data, and leaves out large holes": func(t *testing.T, a, b folder) {
		a.write("dense", randomText(1, 70_001))
		wantBlocks(t, b, "dense", 70_001, 1<<20)
		must(t, os.Truncate(a.path("dense"), 100<<20))
		wantBlocks(t, b, "dense", 70_001, 1<<20)
		must(t, a.open("dense", os.O_WRONLY|os.O_TRUNC).Truncate(0))
		wantBlocks(t, b, "dense", 0, 0)
	},
	// `rsync --sparse --preallocate` takes back only the room that shows.
	"st_blocks shows fallocate, until a punch or a truncation": func(t *testing.T, a, b folder) {
		const mib = 1 << 20
		f := a.open("frame", os.O_RDWR|os.O_CREATE)
		for _, step := range []struct {
			mode                   uint32
			offset, length, blocks int64
		}{
			{0, 0, 2 * mib, 2 * mib}, {0, 0, 2 * mib, 2 * mib}, {unix.FALLOC_FL_KEEP_SIZE, 2 * mib, 4 * mib, 6 * mib},
			{unix.FALLOC_FL_KEEP_SIZE | unix.FALLOC_FL_PUNCH_HOLE, 0, mib, 5 * mib},
		} {
			must(t, unix.Fallocate(int(f.Fd()), step.mode, step.offset, step.length))
			wantBlocks(t, b, "frame", step.blocks, step.blocks+mib/2)
		}
		must(t, f.Truncate(0))
		wantBlocks(t, b, "frame", 0, 0)
	},
	// `find -size 0` and `test -s` tell empty files by it, and readlink's callers size their buffers by it.
	"st_size is zero for no full folder, and is a link's length": func(t *testing.T, a, b folder) {
		oneOfEachType(a)
		wantEqual(t, "whether the folder has a size", b.stat(".").Size > 0, true)
		wantEqual(t, "the size of the link", b.stat("link").Size, int64(len(longTarget)))
		wantEqual(t, "the size of the FIFO", b.stat("fifo").Size, 0)
	},
	// find skips the leaves of a folder by its count, and archives tell hard links by theirs.
	"st_nlink counts subfolders and names": func(t *testing.T, a, b folder) {
		oneOfEachType(a)
		must(t, os.Link(a.path("file"), a.path("folder/second")))
		wantEqual(t, "the links of the folders", [2]int{int(b.stat(".").Nlink), int(b.stat("folder").Nlink)}, [2]int{3, 2})
		wantEqual(t, "the links of the file", b.stat("file").Nlink, 2)
		wantEqual(t, "the second name's number", b.stat("folder/second").Ino, b.stat("file").Ino)
	},
	// JavaScript keeps the number in a double, and `find -xdev` and `du -x` stop at another device.
	"st_ino is distinct in 53 bits, on one st_dev": func(t *testing.T, a, b folder) {
		seen := map[uint64]bool{0: true}
		for name := range oneOfEachType(a) {
			stat := b.stat(name)
			if seen[stat.Ino] || stat.Ino >= 1<<53 || stat.Dev != b.stat(".").Dev {
				t.Errorf("%s has the number %#x on device %d", name, stat.Ino, stat.Dev)
			}
			seen[stat.Ino] = true
		}
	},
	// tar and rsync copy devices by it.
	"st_rdev keeps large numbers": func(t *testing.T, a, b folder) {
		needRoot(t)
		number := unix.Mkdev(4095, 1<<20-1)
		must(t, unix.Mknod(a.path("device"), unix.S_IFCHR, int(number)))
		wantEqual(t, "the device", b.stat("device").Rdev, number)
	},
	// make and rsync compare times that they have set, and backups go by the ctime, which nobody can set.
	"times keep their nanoseconds, also before 1970, and st_ctim moves on": func(t *testing.T, a, b folder) {
		a.write("file", "")
		times := []unix.Timespec{{Sec: -1000, Nsec: 1}, {Sec: 1 << 30, Nsec: 999_999_999}}
		born := b.stat("file").Ctim
		eventually(t, "the ctime has moved on", func() bool {
			must(t, unix.UtimesNano(a.path("file"), times))
			return new(b.stat("file").Ctim).Nano() > born.Nano()
		})
		wantEqual(t, "the times", [2]unix.Timespec{b.stat("file").Atim, b.stat("file").Mtim}, [2]unix.Timespec(times))
	},
	// coreutils and libuv use statx where others use stat. A time of birth is either right or said to be missing.
	"statx agrees with stat": func(t *testing.T, a, b folder) {
		for name := range oneOfEachType(a) {
			var x unix.Statx_t
			must(t, unix.Statx(unix.AT_FDCWD, b.path(name), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &x))
			s := b.stat(name)
			wantEqual(t, "the mask", x.Mask&unix.STATX_BASIC_STATS, unix.STATX_BASIC_STATS)
			wantEqual(t, name,
				fmt.Sprint(x.Ino, x.Mode, x.Nlink, x.Uid, x.Gid, x.Size, x.Blocks, x.Blksize, x.Mtime.Sec, x.Mtime.Nsec, x.Ctime.Sec, unix.Mkdev(x.Dev_major, x.Dev_minor)),
				fmt.Sprint(s.Ino, s.Mode, s.Nlink, s.Uid, s.Gid, s.Size, s.Blocks, s.Blksize, s.Mtim.Sec, s.Mtim.Nsec, s.Ctim.Sec, s.Dev))
			wantEqual(t, "whether it claims a birth in 1970", x.Mask&unix.STATX_BTIME != 0 && x.Btime.Sec == 0, false)
		}
	},
	// Installers multiply by either unit, in 64 signed bits, and take no free inodes for a full disk.
	"statfs has one unit, room, and the longest name": func(t *testing.T, a, b folder) {
		var s unix.Statfs_t
		must(t, unix.Statfs(b.root, &s))
		high, total := bits.Mul64(s.Blocks, uint64(s.Bsize))
		if s.Bsize != s.Frsize || high != 0 || total >= 1<<63 || s.Bavail == 0 || s.Bavail > s.Bfree || s.Bfree > s.Blocks || s.Ffree == 0 || s.Ffree > s.Files {
			t.Errorf("statfs gives %+v", s)
		}
		a.write(strings.Repeat("n", int(s.Namelen)), "")
		wantError(t, os.WriteFile(a.path(strings.Repeat("n", int(s.Namelen)+1)), nil, 0o644), unix.ENAMETOOLONG)
	},
	// ls, find and Python's scandir spare themselves a stat, and seekdir takes a signed offset.
	"a listing has the dots, and agrees with stat": func(t *testing.T, a, b folder) {
		want := oneOfEachType(a)
		want["."], want[".."] = unix.S_IFDIR, unix.S_IFDIR
		var names []string
		for _, e := range readEntries(t, b.open(".", os.O_RDONLY)) {
			if names = append(names, e.name); e.ino != b.stat(e.name).Ino || uint32(e.kind)<<12 != want[e.name] || e.offset <= 0 {
				t.Errorf("the listing has %+v", e)
			}
		}
		wantEqual(t, "the names", fmt.Sprint(slices.Sorted(slices.Values(names))), fmt.Sprint(slices.Sorted(maps.Keys(want))))
	},
	// A loop over a small folder would meet its own output.
	"a listing that has reached its end stays there": func(t *testing.T, a, b folder) {
		a.write("first", "")
		dir := b.open(".", os.O_RDONLY)
		wantEqual(t, "the entries", len(readEntries(t, dir)), 3)
		for i := range 40 {
			a.write(fmt.Sprint("later", i), "")
		}
		wantEqual(t, "the entries after the end", len(readEntries(t, dir)), 0)
		seek(t, int(dir.Fd()), 0, unix.SEEK_SET)
		wantEqual(t, "the entries after rewinddir", len(readEntries(t, dir)), 43)
	},
	// A walk along a file goes on after each lock that it is told of.
	"F_GETLK names a holder's lowest lock": func(t *testing.T, a, b folder) {
		holder := a.open("file", os.O_RDWR|os.O_CREATE)
		for _, at := range []int64{30, 10, 20} {
			must(t, unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}))
		}
		found := unix.Flock_t{Type: unix.F_WRLCK}
		must(t, unix.FcntlFlock(b.open("file", os.O_RDWR).Fd(), unix.F_OFD_GETLK, &found))
		wantEqual(t, "the start of the lock", found.Start, 10)
	},
	// Java's transferTo and many C programs make one call, and do not look at its count.
	"no call on a regular file is short before its end": func(t *testing.T, a, b folder) {
		defer blockSignals()()
		text := []byte(randomText(1, 20<<20+1))
		a.write("from", string(text))
		from, parts := int(a.open("from", os.O_RDONLY).Fd()), slices.Collect(slices.Chunk(text, 30_001))
		for name, call := range map[string]func(to int) (int, error){
			"write":           func(to int) (int, error) { return unix.Write(to, text) },
			"writev":          func(to int) (int, error) { return unix.Writev(to, parts) },
			"sendfile":        func(to int) (int, error) { return unix.Sendfile(to, from, new(int64), 1<<30) },
			"copy_file_range": func(to int) (int, error) { return unix.CopyFileRange(from, new(int64), to, nil, 1<<30, 0) },
		} {
			count, err := call(int(a.open(name, os.O_WRONLY|os.O_CREATE).Fd()))
			must(t, err)
			wantEqual(t, "the count of "+name, count, len(text))
			read := make([]byte, len(text)+1)
			count, err = unix.Readv(int(b.open(name, os.O_RDONLY).Fd()), slices.Collect(slices.Chunk(read, 7<<20)))
			must(t, err)
			wantEqual(t, "whether one read has all of "+name, bytes.Equal(read[:count], text), true)
		}
	},
	// That is how a file's parts are moved up or doubled.
	"a copy within one file is whole": func(t *testing.T, a, b folder) {
		defer blockSignals()()
		text := randomText(1, 10<<20)
		a.write("file", text)
		fd := int(a.open("file", os.O_RDWR).Fd())
		count, err := unix.CopyFileRange(fd, new(int64), fd, new(int64(len(text))), len(text), 0)
		must(t, err)
		wantEqual(t, "the count", count, len(text))
		b.wantContent("file", text+text)
	},
	// Callers ask for the length, and then bring a buffer of just that.
	"the length of an extended attribute, and of their list, is exact": func(t *testing.T, a, b folder) {
		a.write("file", "")
		if err := unix.Setxattr(a.path("file"), "user.shot", []byte("reef"), 0); err != nil {
			t.Skip("this disk has no extended attributes:", err)
		}
		for _, get := range []func([]byte) (int, error){
			func(to []byte) (int, error) { return unix.Getxattr(b.path("file"), "user.shot", to) },
			func(to []byte) (int, error) { return unix.Listxattr(b.path("file"), to) },
		} {
			length, err := get(nil)
			must(t, err)
			count, err := get(make([]byte, length))
			must(t, err)
			wantEqual(t, "the count", count, length)
			wantError(t, errorOf(get(make([]byte, length-1))), unix.ERANGE)
		}
	},
}

func TestWhatProgramsInferHoldsOnALocalDisk(t *testing.T) {
	if !isExt4(t, t.TempDir()) {
		t.Skip("the temporary folder is not on ext4, which the table describes")
	}
	for name, check := range inferences {
		t.Run(name, func(t *testing.T) {
			local := folder{t: t, root: t.TempDir()}
			check(t, local, local)
		})
	}
}

func TestWhatProgramsInferHoldsOnAMount(t *testing.T) {
	a, b := twoMounts(t)
	for name, check := range inferences {
		t.Run(name, func(t *testing.T) {
			a, b := inNewFolder(t, a.mounted, b.mounted)
			check(t, a, b)
		})
	}
}

var longTarget = strings.Repeat("a/", 2000)

// oneOfEachType returns the types of what it has made.
func oneOfEachType(f folder) map[string]uint32 {
	f.write("empty", "")
	f.write("file", "text")
	must(f.t, os.Mkdir(f.path("folder"), 0o755))
	must(f.t, os.Symlink(longTarget, f.path("link")))
	must(f.t, unix.Mkfifo(f.path("fifo"), 0o644))
	must(f.t, unix.Mknod(f.path("socket"), unix.S_IFSOCK|0o644, 0))
	return map[string]uint32{"empty": unix.S_IFREG, "file": unix.S_IFREG, "folder": unix.S_IFDIR, "link": unix.S_IFLNK, "fifo": unix.S_IFIFO, "socket": unix.S_IFSOCK}
}

// blockSignals is for calls that the kernel cuts short on any disk when a signal comes, as those of children and of Go's scheduler do.
func blockSignals() (unblock func()) {
	runtime.LockOSThread()
	var usual, before unix.Sigset_t
	usual.Val[0] = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGURG-1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &usual, &before) // The arguments are valid.
	return func() {
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
		runtime.UnlockOSThread()
	}
}

func isExt4(t *testing.T, dir string) bool {
	var s unix.Statfs_t
	must(t, unix.Statfs(dir, &s))
	return s.Type == unix.EXT4_SUPER_MAGIC
}

func seek(t *testing.T, fd int, offset int64, whence int) int64 {
	t.Helper()
	found, err := unix.Seek(fd, offset, whence)
	must(t, err)
	return found
}

func wantBlocks(t *testing.T, f folder, name string, least, most int64) {
	t.Helper()
	if got := f.stat(name).Blocks * 512; got < least || got > most {
		t.Fatalf("%s has blocks for %d bytes, want %d to %d", name, got, least, most)
	}
}

type listedEntry struct {
	name   string
	ino    uint64
	offset int64
	kind   uint8
}

// readEntries makes one call of getdents.
func readEntries(t *testing.T, dir *os.File) (entries []listedEntry) {
	buffer := make([]byte, 32<<10)
	count, err := unix.Getdents(int(dir.Fd()), buffer)
	must(t, err)
	for rest, order := buffer[:count], binary.NativeEndian; len(rest) > 0; rest = rest[order.Uint16(rest[16:]):] {
		entries = append(entries, listedEntry{unix.ByteSliceToString(rest[19:]), order.Uint64(rest), int64(order.Uint64(rest[8:])), rest[18]})
	}
	return entries
}
