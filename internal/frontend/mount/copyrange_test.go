package mount_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

func TestACopyWithinAMountGoesInLargeWrites(t *testing.T) {
	m := newMeter(t)
	text := randomText(1, 8*fusedev.MaxIO+5)
	m.write("from", text)
	from, to := m.open("from", os.O_RDONLY), m.open("to", os.O_RDWR|os.O_CREATE)
	m.read()
	for copied := 1; copied > 0; {
		var err error
		copied, err = unix.CopyFileRange(int(from.Fd()), nil, int(to.Fd()), nil, 1<<30, 0)
		must(t, err)
	}
	if commits := m.read().Cost.Commits; commits > 32 { // The kernel's own pieces would take 129.
		t.Errorf("a copy of nine pieces took %d commits", commits)
	}
	wantEqual(t, "the kernel's size", kernelsSize(t, to), int64(len(text)))
	m.wantContent("to", text)
}

func TestACopyShowsInMappingsOfItsTarget(t *testing.T) {
	a, b := twoMounts(t)
	a.write("from", "0123456789")
	a.write("to", "old text")
	var mapped [][]byte
	for _, f := range []folder{a, b} {
		pages, err := unix.Mmap(int(f.open("to", os.O_RDONLY).Fd()), 0, 12, unix.PROT_READ, unix.MAP_PRIVATE)
		must(t, err)
		t.Cleanup(func() { must(t, unix.Munmap(pages)) })
		wantEqual(t, "the mapping", string(pages[:8]), "old text")
		mapped = append(mapped, pages)
	}
	copied, err := unix.CopyFileRange(int(b.open("from", os.O_RDONLY).Fd()), new(int64(2)), int(b.open("to", os.O_WRONLY).Fd()), new(int64(4)), 100, 0)
	must(t, err)
	wantEqual(t, "the count", copied, 8)
	for _, pages := range mapped {
		wantEqual(t, "the mapping", string(pages), "old 23456789")
	}
}

// The crash must come before the late reply.
func TestACopyOfAShrinkingFileOutlivesTheServingProcess(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptReplies)
	if allowsStores(t) {
		t.Skip("the kernel copies by itself where mappings can be written")
	}
	log := a.startFrame("log", os.O_WRONLY)
	from, to := b.open("log", os.O_RDONLY), b.open("to", os.O_WRONLY|os.O_CREATE)
	var copier errgroup.Group
	var copied int
	copier.Go(func() (err error) {
		copied, err = unix.CopyFileRange(int(from.Fd()), nil, int(to.Fd()), nil, 100, 0)
		return err
	})
	eventually(t, "the copy is made", func() bool { return a.stat("to").Size > 0 })
	must(t, log.Truncate(1))
	b.crash()
	must(t, copier.Wait())
	a.wantContent("to", "ab"[:copied])
}

func TestASuccessorCopiesNoPieceAgain(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptReplies)
	if allowsStores(t) {
		t.Skip("the kernel copies by itself where mappings can be written")
	}
	text := randomText(1, 20*fusedev.MaxIO+9)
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
	writeAt(t, rival, 0, "early")
	b.crash()
	must(t, copier.Wait())
	wantEqual(t, "the count", copied, len(text))
	a.wantContent("to", "early"+text[5:len(text)-5]+"later")
	wantEqual(t, "the kernel's size", kernelsSize(t, to), int64(len(text)))
}

// The other worker marks each piece as soon as it shows, so one that is copied again loses its mark.
func TestALongCopyOutlivesCrashesAtAnyMoment(t *testing.T) {
	a, b := withKeeper(t)
	const pieces = 40
	text := []byte(randomText(1, pieces*fusedev.MaxIO))
	a.write("from", string(text))
	from, to := b.open("from", os.O_RDONLY), b.open("to", os.O_WRONLY|os.O_CREATE)
	rival := a.open("to", os.O_WRONLY)
	var copier errgroup.Group
	var copied int
	copier.Go(func() (err error) {
		copied, err = unix.CopyFileRange(int(from.Fd()), nil, int(to.Fd()), nil, 1<<30, 0)
		return err
	})
	for piece := range pieces {
		at := piece * fusedev.MaxIO
		eventually(t, "a piece is made", func() bool { return a.stat("to").Size > int64(at) })
		if piece == 0 || piece == 12 || piece == 24 {
			b.crash()
		}
		text[at] ^= 1
		writeAt(t, rival, int64(at), string(text[at:at+1]))
	}
	must(t, copier.Wait())
	wantEqual(t, "the count", copied, len(text))
	a.wantContent("to", string(text))
	wantEqual(t, "the kernel's size", kernelsSize(t, to), int64(len(text)))
}

// The kernel takes no new mode while a copy extends the file, and stat waits for that. A try is repeated if the copy wins the race.
func TestALongCopyHoldsUpNoStatAfterAnotherWorkersChmod(t *testing.T) {
	a, b := twoMounts(t)
	text := randomText(1, 48*fusedev.MaxIO)
	a.write("from", text)
	from, to := b.open("from", os.O_RDONLY), b.open("to", os.O_WRONLY|os.O_CREATE)
	eventually(t, "a stat returns in the middle of a copy", func() bool {
		must(t, errors.Join(to.Truncate(0), to.Chmod(0o644)))
		var copier errgroup.Group
		var copied int
		copier.Go(func() (err error) {
			defer blockSignals()()
			copied, err = unix.CopyFileRange(int(from.Fd()), new(int64), int(to.Fd()), new(int64), len(text), 0)
			return err
		})
		eventually(t, "a piece is made", func() bool { return a.stat("to").Size > 0 })
		must(t, os.Chmod(a.path("to"), 0o600))
		wantEqual(t, "the mode", b.stat("to").Mode&0o777, 0o600)
		early := a.stat("to").Size < int64(len(text))
		must(t, copier.Wait())
		wantEqual(t, "the count", copied, len(text))
		wantEqual(t, "the kernel's size", kernelsSize(t, to), int64(len(text)))
		a.wantContent("to", text)
		return early
	})
}
