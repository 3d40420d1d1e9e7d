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

// The previous release writes pieces ahead of their requests. Each has another worker's mark as soon as it shows, so one that is
// made again loses that.
func TestNoPieceOfALongWriteIsMadeAgainAcrossAnUpgradeAndBack(t *testing.T) {
	needRoot(t)
	t.Parallel()
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Shards: 1, Level: level.Previous})
	previous, installed := devtest.ReleasedBinary(t, level.Previous), filepath.Join(t.TempDir(), "shoal")
	install := func(binary string) { must(t, exec.Command("install", binary, installed).Run()) }
	install(previous)
	a := folder{root: "."}.mountedByProgram(t, c, program, c.CredentialFile(creds.Client))
	b := folder{root: "."}.mountedByProgram(t, c, installed, c.CredentialFile(creds.Client))
	for _, next := range []string{program, previous} {
		a.write("frame", "")
		rival := a.open("frame", os.O_RDWR)
		job := exec.Command("dd", "if=/dev/zero", "bs=8M", "count=12", "iflag=fullblock", "conv=notrunc", "of="+b.path("frame"))
		install(next)
		var both errgroup.Group
		both.Go(job.Run)
		for at := int64(0); at < 96*fusedev.MaxIO; at += fusedev.MaxIO {
			eventually(t, "a piece is made", func() bool { return a.stat("frame").Size > at+fusedev.MaxIO/2 })
			if writeAt(t, rival, at+fusedev.MaxIO/2, "m"); at == 0 {
				both.Go(func() error { return runProgram("remount", b.root) })
			}
		}
		must(t, both.Wait())
		wantEqual(t, "the size", b.stat("frame").Size, 96*fusedev.MaxIO)
		for at := int64(fusedev.MaxIO / 2); at < 96*fusedev.MaxIO; at += fusedev.MaxIO {
			wantEqual(t, fmt.Sprint("the mark at ", at), readAt(t, rival, at, 1), "m")
		}
	}
}

func TestLongWritesOutliveCrashesAtAnyMoment(t *testing.T) {
	a, b := withKeeper(t)
	text := randomText(1, 11*fusedev.MaxIO)
	f, buffer := b.open("frame", os.O_RDWR|os.O_CREATE), longBuffer(t, text, 7)
	for round := range 4 {
		must(t, f.Truncate(0))
		var writer errgroup.Group
		writer.Go(func() error {
			_, err := f.WriteAt(buffer, 0)
			return err
		})
		for a.stat("frame").Size < int64(round*2*fusedev.MaxIO) {
			continue
		}
		b.crash()
		must(t, writer.Wait())
		a.wantContent("frame", text)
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
