package mount_test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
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
	m := newMeter(t)
	for i, c := range []struct{ length, into, pieces int }{{fusedev.MaxIO + 1, 0, 2}, {2 * fusedev.MaxIO, 100, 3}, {10*fusedev.MaxIO + 5, 4000, 11}} {
		name := fmt.Sprint("frame", i)
		f := m.open(name, os.O_RDWR|os.O_CREATE)
		writeAt(t, f, 0, "head")
		buffer := longBuffer(t, randomText(1, c.length), c.into)
		for round := range 2 { // The second call has the same place, length and buffer.
			text := randomText(byte(2*i+round), c.length)
			copy(buffer, text)
			m.read()
			written, err := unix.Pwrite(int(f.Fd()), buffer, 4)
			must(t, err)
			wantEqual(t, "the count", written, c.length)
			wantEqual(t, "the round trips", m.read().Cost.RoundTrips, c.pieces)
			wantEqual(t, "the kernel's size", kernelsSize(t, f), int64(4+c.length))
			m.wantContent(name, "head"+text)
		}
	}
}

func TestALongWriteEndsWhereItsBufferDoes(t *testing.T) {
	a, b := twoMounts(t)
	const readable = 3 * fusedev.MaxIO
	text := randomText(1, 6*fusedev.MaxIO)
	buffer := longBuffer(t, text, 0)
	must(t, unix.Mprotect(buffer[readable:readable+fusedev.MaxIO], unix.PROT_NONE))
	written, err := unix.Write(int(a.open("frame", os.O_WRONLY|os.O_CREATE).Fd()), buffer)
	must(t, err)
	wantEqual(t, "the count", written, readable)
	b.wantContent("frame", text[:readable])
}

// The crash must come before the late reply to the first request, by when all the pieces are made.
func TestASuccessorMakesNoPieceOfALongWriteAgain(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptReplies)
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
