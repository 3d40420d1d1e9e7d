package mount_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// run32 runs the body of a C function in the folder, as a 32-bit program with no library. It fails unless that returns true.
func (f folder) run32(body string) error {
	const frame = `
static int call(int n, int a, int b, int c) { __asm__ volatile("int $0x80" : "+a"(n) : "b"(a), "c"(b), "d"(c) : "memory"); return n; }
enum { exit = 1, open = 5, lseek = 19, writev = 146, getdents64 = 220 };
static int check(void) { %s }
void _start(void) { call(exit, !check(), 0, 0); }`
	binary := filepath.Join(f.t.TempDir(), "old")
	build := exec.Command("cc", "-m32", "-static", "-nostdlib", "-fno-builtin", "-fno-pie", "-fno-stack-protector", "-o", binary, "-x", "c", "-")
	if build.Stdin = strings.NewReader(fmt.Sprintf(frame, body)); build.Run() != nil {
		f.t.Skip("no C compiler builds for i386")
	}
	job := exec.Command(binary)
	job.Dir = f.root
	err := job.Run()
	if errors.Is(err, unix.ENOEXEC) {
		f.t.Skip("this kernel runs no 32-bit programs")
	}
	return err
}

// The kernel cuts the writes of a program without large files at 2 GiB less one byte. It splits this vector after 256 parts.
func TestASplitWriteLandsNothingPastTheLimitOfA32BitProgram(t *testing.T) {
	a, b := twoMounts(t)
	a.write("frame", "")
	must(t, b.run32(`
		static char byte = 'w'; static struct { char *at; int length; } parts[300];
		for (int i = 0; i < 300; i++) parts[i].at = &byte, parts[i].length = 1;
		int fd = call(open, (int)"frame", 1, 0);
		call(lseek, fd, 0x7fffffff - 280, 0);
		return call(writev, fd, (int)parts, 300) == 280;`))
	wantEqual(t, "the size", a.stat("frame").Size, math.MaxInt32)
}

// namesOfOneShortOffset returns two names of eight letters whose cookies differ only in their lower 31 bits.
func namesOfOneShortOffset() (string, string) {
	seen := map[fsop.Cookie]string{}
	for i := 0; ; i++ {
		name := fmt.Sprintf("%08d", i)
		short := fsop.CookieOf(name) >> 31
		if other, taken := seen[short]; taken {
			return other, name
		}
		seen[short] = name
	}
}

// Without large files, the C library's readdir fails at an offset of over 31 bits. Buffers of each size end its calls at other names.
func TestA32BitProgramGetsShortOffsetsInAListing(t *testing.T) {
	a, b := twoMounts(t)
	one, two := namesOfOneShortOffset()
	names := []string{one, two}
	for i := range 20 {
		names = append(names, fmt.Sprintf("name%04d", i))
	}
	sum := 0
	for _, name := range names {
		a.write(name, "")
		sum += int(binary.LittleEndian.Uint16([]byte(name[6:])))
	}
	must(t, b.run32(fmt.Sprintf(`
		static char list[1024];
		int fd = call(open, (int)".", 0, 0);
		for (int room = 64; room <= sizeof list; room += 32) {
			int count = 0, sum = 0, length;
			call(lseek, fd, 0, 0);
			while (count < 100 && (length = call(getdents64, fd, (int)list, room)) > 0)
				for (int at = 0; at < length; at += *(short *)(list + at + 16), count++) {
					if (*(long long *)(list + at + 8) > 0x7fffffff) return 0;
					if (list[at + 19] != '.') sum += *(unsigned short *)(list + at + 25);
				}
			if (length < 0 || count != %d || sum != %d) return 0;
		}
		return 1;`, len(names)+2, sum)))
}

// Such a readdir also fails at an inode number of over 32 bits, which all of a snapshot's are. The test needs a compiler.
func TestA32BitProgramGetsShortInodeNumbersInAListing(t *testing.T) {
	knownbug.OnRequest(t, "F216")
	needRoot(t)
	a, b := twoMounts(t)
	name := snapshotName()
	a.write("frame", "")
	a.shoal("snapshot", "create", name)
	defer a.shoal("snapshot", "delete", name)
	must(t, folder{t: t, root: b.past(name, "")}.run32(`
		static char list[4096];
		int length = call(getdents64, call(open, (int)".", 0, 0), (int)list, sizeof list);
		for (int at = 0; at < length; at += *(short *)(list + at + 16))
			if (*(unsigned long long *)(list + at) > 0xffffffff) return 0;
		return length > 0;`))
}

// cpio's default format keeps 16 bits of the number, and takes linked files that share those for one file.
func TestTheFilesOfAFolderDifferInTheLowBitsOfTheirNumbers(t *testing.T) {
	knownbug.Open(t, "F211", "the count of different numbers")
	a, b := twoMounts(t)
	seen := map[uint16]bool{}
	for i := range 40 {
		a.write(fmt.Sprint(i), "")
		seen[uint16(b.stat(fmt.Sprint(i)).Ino)] = true
	}
	wantEqual(t, "the count of different numbers", len(seen), 40)
}

// A mount may still go back to 0.6.0, which would take a short offset for one near the folder's start.
func TestA32BitProgramGetsNoShortOffsetsBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Shards: 1, Level: level.Previous})
	a := folder{root: "."}.mountedByProgram(t, c, program, c.CredentialFile(creds.Client))
	a.write("one", "")
	must(t, a.run32(`
		static char list[4096];
		int length = call(getdents64, call(open, (int)".", 0, 0), (int)list, sizeof list);
		for (int at = 0; at < length; at += *(short *)(list + at + 16))
			if (*(long long *)(list + at + 8) > 0x7fffffff) return 1;
		return 0;`))
}
