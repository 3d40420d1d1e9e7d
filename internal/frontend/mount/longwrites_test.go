package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// longBuffer returns bytes that begin so far into a page.
func longBuffer(t *testing.T, text string, into int) []byte {
	memory, err := unix.Mmap(-1, 0, into+len(text), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(memory)) })
	copy(memory[into:], text)
	return memory[into:]
}

func TestALongWriteIsMadeOnceWhateverItsShape(t *testing.T) {
	const namedEvery = 20 * time.Second // A timer names each file that stays open to its owner, in one more round trip.
	m := newMeter(t)
	for i, c := range []struct{ length, into, pieces int }{{fusedev.MaxIO + 1, 0, 2}, {2 * fusedev.MaxIO, 100, 3}, {8 * fusedev.MaxIO, 0, 8}, {8 * fusedev.MaxIO, 100, 9}, {17*fusedev.MaxIO + 5, 4000, 18}} {
		writeTwice := func(name string) (roundTrips [2]int) {
			f := m.open(name, os.O_RDWR|os.O_CREATE)
			writeAt(t, f, 0, "head")
			buffer := longBuffer(t, randomText(1, c.length), c.into)
			for round := range roundTrips { // The second call has the same place, length and buffer.
				text := randomText(byte(2*i+round), c.length)
				copy(buffer, text)
				m.read()
				written, err := unix.Pwrite(int(f.Fd()), buffer, 4)
				must(t, err)
				wantEqual(t, "the count", written, c.length)
				roundTrips[round] = m.read().Cost.RoundTrips
				wantEqual(t, "the kernel's size", kernelsSize(t, f), int64(4+c.length))
				m.wantContent(name, "head"+text)
			}
			must(t, f.Close())
			return roundTrips
		}
		for try := 1; ; try++ {
			name := strings.Repeat(string(rune('a'+i)), try) // Numbered names would be a sequence, which the mount follows with requests of its own.
			began := time.Now()
			got, want := writeTwice(name), [2]int{c.pieces, c.pieces}
			open, extra := time.Since(began), got[0]+got[1]-2*c.pieces
			if isTimers := min(got[0], got[1]) >= c.pieces && extra <= int(open/namedEvery); got == want || !isTimers || try == 6 {
				wantEqual(t, "the round trips", got, want)
				break
			}
			t.Logf("a file was open for %v, and had %v round trips", open, got)
		}
	}
}

func TestALongWriteEndsWhereItsBufferDoes(t *testing.T) {
	a, b := twoMounts(t)
	const readable = 3 * fusedev.MaxIO
	text := randomText(1, 6*fusedev.MaxIO)
	buffer := longBuffer(t, text, 0)
	must(t, unix.Mprotect(buffer[readable:readable+fusedev.MaxIO], unix.PROT_NONE))
	written, err := unix.Write(int(b.open("frame", os.O_WRONLY|os.O_CREATE).Fd()), buffer)
	must(t, err)
	wantEqual(t, "the count", written, readable)
	a.wantContent("frame", text[:readable])
}

// wantCountLanded disturbs a write of 8 MiB between its first two requests.
func wantCountLanded(a, b folder, buffer []byte, disturb func()) {
	written := 0
	finish := b.heldUp(mount.AtWrite, fmt.Sprint(fusedev.MaxIO), func() error {
		fd, err := unix.Open(b.path("frame"), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		written, err = unix.Write(fd, buffer)
		return errors.Join(err, unix.Close(fd))
	})
	disturb()
	must(a.t, finish())
	wantEqual(a.t, "the size", a.stat("frame").Size, int64(written))
}

func TestALongWriteLandsItsCountThoughAnotherThreadTakesItsBuffer(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	buffer := longBuffer(t, randomText(1, 8*fusedev.MaxIO), 0)
	wantCountLanded(a, b, buffer, func() { must(t, unix.Mprotect(buffer[3*fusedev.MaxIO:], unix.PROT_NONE)) })
}

func TestALongWriteLandsItsCountThoughItsSourceIsTruncated(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	source, err := os.Create(filepath.Join(t.TempDir(), "source"))
	must(t, err)
	defer source.Close()
	must(t, source.Truncate(8*fusedev.MaxIO))
	buffer, err := unix.Mmap(int(source.Fd()), 0, 8*fusedev.MaxIO, unix.PROT_READ, unix.MAP_PRIVATE)
	must(t, err)
	defer func() { must(t, unix.Munmap(buffer)) }()
	wantCountLanded(a, b, buffer, func() { must(t, source.Truncate(3*fusedev.MaxIO)) })
}

func TestALongWriteLandsItsCountThoughItsMountIsStopped(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	fd, err := unix.Open(b.path("frame"), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
	must(t, err)
	defer func() { _ = unix.Close(fd) }() // The mount is gone.
	buffer, written := longBuffer(t, randomText(1, 8*fusedev.MaxIO), 0), 0
	finish := b.heldUp(mount.AtWrite, fmt.Sprint(fusedev.MaxIO), func() (err error) {
		written, err = unix.Write(fd, buffer)
		return err
	})
	b.signal(t, unix.SIGTERM)
	time.Sleep(100 * time.Millisecond)
	must(t, finish())
	must(t, b.process.Wait())
	wantEqual(t, "the size", a.stat("frame").Size, int64(written))
}

// Whoever shares a killed writer's descriptor or memory goes by a count of the requests that were answered.
func TestNoPieceOfALongWriteLandsBeforeItsRequest(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	job := exec.Command("dd", "if=/dev/zero", "bs=4M", "count=1", "iflag=fullblock", "of="+b.path("frame"))
	finish := b.heldUp(mount.AtWrite, fmt.Sprint(fusedev.MaxIO), job.Run)
	if size := a.stat("frame").Size; size != fusedev.MaxIO {
		t.Errorf("%d bytes have landed after one request", size)
	}
	must(t, finish())
}

// The previous release writes pieces ahead of their requests, and both releases chain a copy. A frozen mount holds up the answers
// for the term of its lease, so a quick remount comes when the pieces are made and their request is not answered.
func TestNoPieceIsMadeAgainAcrossAnUpgradeAndBack(t *testing.T) {
	needRoot(t)
	t.Parallel()
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Shards: 1, Level: level.Previous})
	previous, installed := devtest.ReleasedBinary(t, level.Previous), filepath.Join(t.TempDir(), "shoal")
	install := func(binary string) { must(t, exec.Command("install", binary, installed).Run()) }
	install(previous)
	credential := c.CredentialFile(creds.Client)
	a := folder{root: "."}.mountedByProgram(t, c, program, credential)
	b := folder{root: "."}.mountedByProgram(t, c, installed, credential)
	slow := folder{mounted: startMountWith(t, c, openTempDir(t), credential), t: t}
	slow.root = slow.dir
	const length, markAt = 4 * fusedev.MaxIO, 3 * fusedev.MaxIO
	a.write("zeros", string(make([]byte, length)))
	write := []string{"dd", "if=/dev/zero", "bs=4M", "count=1", "iflag=fullblock", "conv=notrunc", "of=" + b.path("frame")}
	copyFile := []string{"cp", b.path("zeros"), b.path("frame")}
	for _, step := range []struct {
		job  []string
		next string
	}{{write, program}, {copyFile, previous}, {copyFile, program}} {
		_ = os.Remove(a.path("frame")) // At first there is none.
		rival := a.open("frame", os.O_RDWR|os.O_CREATE)
		held, holder := slow.open("frame", os.O_RDONLY), exec.CommandContext(t.Context(), "sleep", "infinity")
		holder.Stdin = held // With a descriptor of the frozen mount, this process could start no other.
		must(t, errors.Join(holder.Start(), held.Close()))
		install(step.next)
		slow.freeze(t)
		var all errgroup.Group
		all.Go(exec.Command(step.job[0], step.job[1:]...).Run)
		eventually(t, "the pieces are made", func() bool { return readAt(t, rival, length-1, 1) != "" })
		all.Go(func() error { return errorOf(rival.WriteAt([]byte("m"), markAt)) })
		eventually(t, "the mark is made", func() bool { return readAt(t, rival, markAt, 1) == "m" })
		must(t, runProgram("remount", b.root))
		must(t, all.Wait())
		slow.signal(t, unix.SIGCONT)
		must(t, holder.Process.Kill())
		_ = holder.Wait() // It was killed.
		wantEqual(t, "the size", b.stat("frame").Size, length)
		wantEqual(t, fmt.Sprint("the mark after ", step), readAt(t, rival, markAt, 1), "m")
	}
}

// The write's last reply raises the kernel's size, though the other mount has truncated the file since its piece was made.
func TestTheKernelsSizeIsRightAfterALongWriteThatATruncationHasOvertaken(t *testing.T) {
	a, b := twoMounts(t)
	f, buffer := b.open("frame", os.O_RDWR|os.O_CREATE), longBuffer(t, randomText(1, 8*fusedev.MaxIO), 0)
	rival := a.open("frame", os.O_WRONLY)
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end) && !t.Failed(); {
		must(t, f.Truncate(0))
		var truncater errgroup.Group
		truncater.Go(func() error {
			for a.stat("frame").Size < int64(len(buffer)) {
				continue
			}
			return rival.Truncate(5)
		})
		must(t, errorOf(f.WriteAt(buffer, 0)))
		must(t, truncater.Wait())
		wantEqual(t, "the kernel's size", kernelsSize(t, f), 5)
	}
}
