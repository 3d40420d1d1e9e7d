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
	a, b := twoMounts(t, mount.RuleLoneWriters)
	const readable = 3 * fusedev.MaxIO
	text := randomText(1, 6*fusedev.MaxIO)
	buffer := longBuffer(t, text, 0)
	must(t, unix.Mprotect(buffer[readable:readable+fusedev.MaxIO], unix.PROT_NONE))
	written, err := unix.Write(int(b.open("frame", os.O_WRONLY|os.O_CREATE).Fd()), buffer)
	must(t, err)
	wantEqual(t, "the count", written, readable)
	a.wantContent("frame", text[:readable])
}

// wantCountLanded disturbs a write of 8 MiB between its first two requests. The writing thread opens the file, since nothing is
// written ahead for any other.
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
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleLoneWriters)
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
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleLoneWriters)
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

// Whoever shares a killed writer's descriptor goes on at its offset, which counts only the requests that were answered.
func TestOnlyAWriterThatHasOpenedItsFileIsWrittenAhead(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	for name, want := range map[string]int64{"own": 4 * fusedev.MaxIO, "shared": fusedev.MaxIO} {
		job := exec.Command("dd", "if=/dev/zero", "bs=4M", "count=1", "iflag=fullblock")
		if name == "own" {
			job.Args = append(job.Args, "of="+b.path(name))
		} else {
			job.Stdout = b.open(name, os.O_WRONLY|os.O_CREATE)
		}
		finish := b.heldUp(mount.AtWrite, fmt.Sprint(fusedev.MaxIO), job.Run)
		wantEqual(t, "the size of "+name, a.stat(name).Size, want)
		must(t, finish())
	}
}

// The crash must come before the late reply to the first request, by when all the pieces are made.
func TestASuccessorMakesNoPieceOfALongWriteAgain(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptReplies, mount.RuleLoneWriters)
	text := randomText(1, 4*fusedev.MaxIO)
	f, buffer := b.open("frame", os.O_WRONLY|os.O_CREATE), longBuffer(t, text, 0)
	rival := a.open("frame", os.O_WRONLY)
	var writer errgroup.Group
	writer.Go(func() error {
		_, err := f.Write(buffer)
		return err
	})
	eventually(t, "a piece is made", func() bool { return a.stat("frame").Size > 0 })
	clear(buffer[fusedev.MaxIO:]) // Any piece that the mount has not taken ahead, or takes again, now shows.
	eventually(t, "the pieces are made", func() bool { return a.stat("frame").Size == int64(len(text)) })
	writeAt(t, rival, int64(len(text)-5), "later")
	b.crash()
	must(t, writer.Wait())
	a.wantContent("frame", text[:len(text)-5]+"later")
	wantEqual(t, "the kernel's size", kernelsSize(t, f), int64(len(text)))
}

func TestLongWritesOutliveCrashesAtAnyMoment(t *testing.T) {
	a, b := withKeeper(t, mount.RuleLoneWriters)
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

func TestASuccessorCopiesNoPieceAgain(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptReplies)
	if allowsStores(t) {
		t.Skip("the kernel copies by itself where mappings can be written")
	}
	text := randomText(1, 2*fusedev.MaxIO+9)
	a.write("from", text)
	from, to := b.open("from", os.O_RDONLY), b.open("to", os.O_WRONLY|os.O_CREATE)
	rival := a.open("to", os.O_WRONLY)
	var copier errgroup.Group
	var copied int
	copier.Go(func() (err error) {
		copied, err = unix.CopyFileRange(int(from.Fd()), nil, int(to.Fd()), nil, 1<<30, 0)
		return err
	})
	eventually(t, "the pieces are made", func() bool { return a.stat("to").Size == int64(len(text)) })
	writeAt(t, rival, int64(len(text)-5), "later")
	b.crash()
	must(t, copier.Wait())
	wantEqual(t, "the count", copied, len(text))
	a.wantContent("to", text[:len(text)-5]+"later")
	wantEqual(t, "the kernel's size", kernelsSize(t, to), int64(len(text)))
}

// The previous release knows nothing of a chain's receipts, and would make its pieces again.
func TestAMountGoesBackToThePreviousReleaseOnlyUntilTheUpgradeIsFinalized(t *testing.T) {
	needRoot(t)
	t.Parallel()
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Shards: 1, Level: level.Previous})
	previous, installed := devtest.ReleasedBinary(t, level.Previous), filepath.Join(t.TempDir(), "shoal")
	install := func(binary string) { must(t, exec.Command("install", binary, installed).Run()) }
	mountAnew := func() folder {
		install(program)
		return folder{root: "."}.mountedByProgram(t, c, installed, c.CredentialFile(creds.Client))
	}
	remount := func(m folder, binary string) error {
		install(binary)
		return runProgram("remount", m.root)
	}
	early, text := mountAnew(), randomText(1, 3*fusedev.MaxIO)
	f := early.open("frame", os.O_RDWR|os.O_CREATE)
	writeAt(t, f, 0, text)
	must(t, remount(early, previous))
	must(t, remount(early, program))

	must(t, c.Finalize(t.Context()))
	late := mountAnew()
	wantRefusal(t, remount(late, previous), "has been finalized")
	must(t, remount(early, program)) // Its successor hears of the level before it writes.
	writeAt(t, f, 0, "first")
	writeAt(t, f, 0, text)
	wantRefusal(t, remount(early, previous), "has been finalized")
	must(t, remount(early, program))
	late.wantContent("frame", text)
}

// The write's replies raise the kernel's size, though the other mount has truncated the file since its pieces were made.
func TestTheKernelsSizeIsRightAfterALongWriteThatATruncationHasOvertaken(t *testing.T) {
	a, b := twoMounts(t, mount.RuleLoneWriters)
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
