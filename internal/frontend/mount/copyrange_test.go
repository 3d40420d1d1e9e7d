package mount_test

import (
	"os"
	"os/exec"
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
	to := m.open("to", os.O_RDWR|os.O_CREATE)
	wantEqual(t, "the block size of an empty file", int(m.stat("to").Blksize), 1<<20)
	wantEqual(t, "the block size of a file with bytes", int(m.stat("from").Blksize), 64<<10)
	m.read()
	must(t, exec.Command("cp", m.path("from"), m.path("to")).Run())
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
	text := randomText(1, 7*fusedev.MaxIO+9)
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

// copiers copy a file within a folder. One call must make all of its copy, and cp has requests of its own.
var copiers = map[string]func(f folder, from, to *os.File) error{
	"cp": func(f folder, _, _ *os.File) error { return exec.Command("cp", f.path("from"), f.path("to")).Run() },
	"one call": func(_ folder, from, to *os.File) error {
		defer blockSignals()()
		return errorOf(unix.CopyFileRange(int(from.Fd()), new(int64), int(to.Fd()), new(int64), 1<<30, 0))
	},
}

// wantCopiedOnce disturbs a copy in b as its pieces show. The other worker marks each, so one that is copied again loses its mark.
func wantCopiedOnce(t *testing.T, a, b folder, copyFile func(f folder, from, to *os.File) error, pieces int, disturb func(piece int, rival *os.File)) {
	text := []byte(randomText(1, pieces*fusedev.MaxIO))
	a.write("from", string(text))
	a.write("to", "")
	from, to, rival := b.open("from", os.O_RDONLY), b.open("to", os.O_WRONLY), a.open("to", os.O_RDWR)
	var copier errgroup.Group
	copier.Go(func() error { return copyFile(b, from, to) })
	for piece := range pieces {
		at := piece * fusedev.MaxIO
		eventually(t, "a piece is made", func() bool { return sizeOf(t, rival) > int64(at) })
		text[at] ^= 1
		writeAt(t, rival, int64(at), string(text[at:at+1]))
		disturb(piece, rival)
	}
	must(t, copier.Wait())
	wantEqual(t, "whether the copy has the marks", readAt(t, rival, 0, len(text)+1) == string(text), true)
	wantEqual(t, "the kernel's size", kernelsSize(t, to), int64(len(text)))
}

func sizeOf(t testing.TB, f *os.File) int64 {
	info, err := f.Stat()
	must(t, err)
	return info.Size()
}

func TestALongCopyOutlivesCrashesAtAnyMoment(t *testing.T) {
	for name, copyFile := range copiers {
		t.Run(name, func(t *testing.T) {
			a, b := withKeeper(t)
			wantCopiedOnce(t, a, b, copyFile, 30, func(piece int, _ *os.File) {
				if piece%10 == 0 {
					b.crash()
				}
			})
		})
	}
}

// The kernel takes no new mode while a copy's request extends the file, and lets no rename by. A try is repeated if the copy wins the race.
func TestALongCopyHoldsUpNeitherAStatNorARename(t *testing.T) {
	for name, copyFile := range copiers {
		t.Run(name, func(t *testing.T) {
			const pieces = 64
			a, b := twoMounts(t)
			eventually(t, "both return in the middle of a copy", func() (early bool) {
				wantCopiedOnce(t, a, b, copyFile, pieces, func(piece int, rival *os.File) {
					if piece == 0 {
						must(t, rival.Chmod(0o600))
						wantEqual(t, "the mode", b.stat("to").Mode&0o777, 0o600)
						must(t, os.Rename(b.path("to"), b.path("moved")))
						early = sizeOf(t, rival) < pieces*fusedev.MaxIO
					}
				})
				return early
			})
		})
	}
}
