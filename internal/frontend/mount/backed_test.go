package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

const (
	pageBytes = 4096
	// viewBytes is more than any file of these tests has.
	viewBytes = 3 << 20
)

// needBacking is for a test of a mount whose opens get backing files.
func needBacking(t *testing.T) {
	t.Helper()
	needDefaults(t)
	needRoot(t)
	devtest.NeedLinux(t, 6, 9)
}

// mapShared maps a file read-only and shared, and closes it, so that only the mapping holds it.
func (f folder) mapShared(name string) []byte {
	f.t.Helper()
	file := f.open(name, os.O_RDONLY)
	view, err := unix.Mmap(int(file.Fd()), 0, viewBytes, unix.PROT_READ, unix.MAP_SHARED)
	must(f.t, errors.Join(err, file.Close()))
	f.t.Cleanup(func() { must(f.t, unix.Munmap(view)) })
	return view
}

// checkView returns an error unless a mapping shows the bytes, then zeros to the end of their last page, and then SIGBUS.
func checkView(view []byte, want string) error {
	want += strings.Repeat("\x00", -len(want)&(pageBytes-1))
	got := make([]byte, pageBytes)
	for at := 0; at < len(want); at += pageBytes {
		if err := copyMemory(got, view[at:at+pageBytes]); err != nil {
			return fmt.Errorf("the page at %d of %d bytes: %w", at, len(want), err)
		} else if string(got) != want[at:at+pageBytes] {
			return fmt.Errorf("the page at %d of %d bytes is wrong", at, len(want))
		}
	}
	for _, at := range []int{len(want), len(view) - 1} {
		if seen := peek(view, at); seen != busError {
			return fmt.Errorf("offset %d shows %q past the end at %d", at, seen, len(want))
		}
	}
	return nil
}

// checkThroughChanges changes a mapped file in every way, and compares the mapping with what read gives after each.
func checkThroughChanges(writer, reader folder, beforeEach func(step int)) error {
	name := fmt.Sprint("from-", writer.server, "-to-", reader.server)
	writer.write(name, randomText(0, 10_000))
	view, file, log := reader.mapShared(name), writer.open(name, os.O_WRONLY), writer.open(name, os.O_WRONLY|os.O_APPEND)
	write := func(offset int64, length int) func() error {
		return func() error { _, err := file.WriteAt([]byte(randomText(byte(length), length)), offset); return err }
	}
	add := func(length int) func() error {
		return func() error { _, err := log.WriteString(randomText(byte(length), length)); return err }
	}
	truncate := func(size int64) func() error { return func() error { return file.Truncate(size) } }
	for step, change := range []func() error{
		write(0, 1), write(9_000, 2_000), add(50_000), truncate(5_000), truncate(200_000), write(100_000, 3), truncate(2 * pageBytes), add(1),
		func() error { return unix.Fallocate(int(file.Fd()), 0, 0, 300_000) },
		func() error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 100, 5_000)
		},
		add(2<<20 + 1), truncate(7), truncate(0), write(70_000, 5),
		func() error { return os.WriteFile(writer.path(name), []byte("anew"), 0o644) },
	} {
		beforeEach(step)
		must(writer.t, change())
		if err := checkView(view, string(writer.content(name))); err != nil {
			return fmt.Errorf("after change %d: %w", step, err)
		}
	}
	return nil
}

func TestASharedMappingFollowsEveryChange(t *testing.T) {
	needBacking(t)
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		must(t, checkThroughChanges(a, b, func(int) {}))
		must(t, checkThroughChanges(b, b, func(int) {}))
	})
}

func TestWithoutRaisingItsBackingFileAMappingEndsEarly(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t, backing.RuleReach)
	wantError(t, checkThroughChanges(a, b, func(int) {}), unix.EFAULT)
}

func TestASharedMappingFollowsEveryChangeThroughRestartsAndCrashes(t *testing.T) {
	needBacking(t)
	a, b := withKeeper(t)
	must(t, checkThroughChanges(a, b, func(step int) {
		switch step % 5 {
		case 0, 3:
			b.crash()
		case 2:
			b.restart()
		}
	}))
}

// The file is closed meanwhile, so the kernel keeps its backing file with no lease.
func TestANewSharedMappingShowsWhatChangedSinceTheLast(t *testing.T) {
	needBacking(t)
	a, b := withKeeper(t)
	for i, size := range []int{10_000, 300_000, 5, 2 * pageBytes, 0, 100_000, 100_000, 200_000} {
		data := randomText(byte(i), size)
		if i%3 == 1 {
			b.crash()
		}
		a.write("file", data)
		file := b.open("file", os.O_RDONLY)
		view, err := unix.Mmap(int(file.Fd()), 0, viewBytes, unix.PROT_READ, unix.MAP_SHARED)
		must(t, err)
		must(t, errors.Join(checkView(view, data), unix.Munmap(view), file.Close()))
	}
}

func TestACutOffSharedMappingWaits(t *testing.T) {
	needBacking(t)
	f := startFarm(t)
	old, fresh := randomText(1, 10_000), randomText(2, 200_000)
	f.a.write("file", old)
	view := f.b.mapShared("file")
	must(t, checkView(view, old))
	f.fault(devcluster.Cut, "mount-1")
	writeAt(t, f.a.open("file", os.O_WRONLY), 0, fresh)
	wantEqual(t, "whether a page outlived its lease", isResident(t, view), false)
	first, last := make(chan string), make(chan string)
	go func() { first <- peek(view, 0) }()
	go func() { last <- peek(view, len(fresh)-1) }()
	f.fault(devcluster.Crash, "mount-1") // the successor replays those faults, and cannot answer them either
	f.fault(devcluster.Heal, "mount-1")
	wantEqual(t, "the first and last bytes", <-first+<-last, fresh[:1]+fresh[len(fresh)-1:])
	must(t, checkView(view, fresh))
}

func TestASharedMappingKeepsARemovedFile(t *testing.T) {
	needBacking(t)
	a, b := withKeeper(t, mount.RulePrune) // or else the mount would hold the file for its inode's sake
	data := randomText(1, 100_000)
	a.write("file", data)
	view := b.mapShared("file")
	must(t, os.Remove(a.path("file")))
	outlastAPurge(t, a, b, func(second int) {
		if second == 5 {
			b.crash()
		}
	})
	must(t, checkView(view, data))
}

// lockedWhileOnlyMapped reports whether a flock outlasts its descriptor, as on a local disk. It must end with the mapping.
func lockedWhileOnlyMapped(a, b folder, meanwhile func()) bool {
	a.write("file", "-")
	return keepsLockWhileOnlyMapped(a, b, b.open("file", os.O_RDONLY), meanwhile)
}

func keepsLockWhileOnlyMapped(a, b folder, file *os.File, meanwhile func()) bool {
	rival := a.open("file", os.O_RDONLY)
	defer rival.Close()
	must(b.t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	view, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	must(b.t, errors.Join(err, file.Close()))
	meanwhile()
	locked := errors.Is(unix.Flock(int(rival.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	must(b.t, unix.Munmap(view))
	eventually(b.t, "the lock is free", func() bool { return unix.Flock(int(rival.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
	return locked
}

func TestASharedMappingKeepsItsLock(t *testing.T) {
	needBacking(t)
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		wantEqual(t, "whether the lock was kept", lockedWhileOnlyMapped(a, b, func() {}), true)
	})
	t.Run("crash", func(t *testing.T) {
		a, b := withKeeper(t)
		wantEqual(t, "whether the lock was kept", lockedWhileOnlyMapped(a, b, b.crash), true)
	})
}

func TestWithoutSharingItsHandleAMappingLosesItsLock(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t, mount.RuleMappingHolds)
	eventually(t, "the lock is lost", func() bool {
		defer func() { must(t, os.Remove(a.path("file"))) }()
		return !lockedWhileOnlyMapped(a, b, func() {})
	})
}

// raceOpens has threads open two files in both ways and map them, until during returns. The files are replaced now and then, so
// that they need new backing files.
func raceOpens(f folder, during func()) error {
	var (
		openers errgroup.Group
		over    atomic.Bool
	)
	f.write("0", "x")
	f.write("1", "x")
	for i := range 6 {
		name, flags := f.path(fmt.Sprint(i%2)), []int{os.O_RDONLY, os.O_RDONLY, os.O_RDWR}[i%3]
		openers.Go(func() error {
			for round := 0; round < 200 || !over.Load(); round++ {
				if err := openAndMap(name, flags); err != nil {
					return err
				}
				if fresh := fmt.Sprint(name, "-", i); round%20 == 0 {
					if err := errors.Join(os.WriteFile(fresh, []byte("x"), 0o644), os.Rename(fresh, name)); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	during()
	over.Store(true)
	return openers.Wait()
}

func openAndMap(path string, flags int) error {
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	view, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if closeErr := file.Close(); flags == os.O_RDWR && errors.Is(err, unix.ENODEV) {
		return closeErr
	} else if err != nil {
		return err
	}
	if seen := peek(view, 0); seen != "x" || flags == os.O_RDWR {
		err = fmt.Errorf("a shared mapping of a file that is open with %#x shows %q", flags, seen)
	}
	return errors.Join(err, unix.Munmap(view))
}

func TestRacingOpensEachGetTheirOwnKindOfMapping(t *testing.T) {
	needBacking(t)
	seenAndUnseen(t, func(t *testing.T, _, b folder) { must(t, raceOpens(b, func() {})) })
}

func TestOpensAndMappingsGoOnThroughCrashes(t *testing.T) {
	needBacking(t)
	_, b := withKeeper(t)
	must(t, raceOpens(b, func() {
		for range 8 {
			b.crash()
			must(t, openAndMap(b.path("0"), os.O_RDONLY))
		}
	}))
}

// The mount opens a backing file for each new one, so SIGKILL often finds a thread that waits for its own process.
func TestAMountThatIsKilledWhileItOpensBackingFilesExits(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t)
	const files = 200
	for i := range files {
		a.write(fmt.Sprint(i), "")
	}
	for range 10 {
		var (
			openers errgroup.Group
			next    atomic.Int32
		)
		for range 8 {
			openers.Go(func() error {
				for i := next.Add(1); i < files; i = next.Add(1) {
					if i == files/2 {
						return b.process.Process.Kill()
					} else if file, err := os.Open(b.path(fmt.Sprint(i))); err == nil {
						_ = file.Close() // the mount may be dead
					}
				}
				return nil
			})
		}
		abortBacking := backing.AbortOf(b.process.Process.Pid)
		stuck := time.AfterFunc(time.Minute, abortBacking)
		must(t, openers.Wait())
		_ = b.process.Wait() // it was killed
		wantEqual(t, "whether the mount exited by itself", stuck.Stop(), true)
		b.mounted = startMountOn(t, b.dir)
	}
}

func TestAFaultPastTheLargestFileGivesSIGBUS(t *testing.T) {
	needBacking(t)
	_, b := twoMounts(t)
	b.write("file", "x")
	file := b.open("file", os.O_RDONLY)
	writeAt(t, b.open("file", os.O_WRONLY), 10_000, "x") // after which the backing file has no bound
	view, err := unix.Mmap(int(file.Fd()), int64(fsop.MaxFileSize)&^(pageBytes-1), 2*pageBytes, unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	wantEqual(t, "the bytes", peek(view, 0)+peek(view, pageBytes), busError+busError)
	must(t, unix.Munmap(view))
}

func TestWithoutBackingFilesOnlyThePageCacheOptionAllowsSharedMappings(t *testing.T) {
	needDefaults(t)
	t.Parallel()
	plain, cached := inNewFolder(t, startMount(t, mount.RuleBacking), startMount(t, mount.RuleBacking, mount.RuleDirectReads))
	plain.write("file", "old")
	wantError(t, tryToMap(plain.open("file", os.O_RDONLY), unix.PROT_READ, unix.MAP_SHARED), unix.ENODEV)
	must(t, tryToMap(plain.open("file", os.O_RDONLY), unix.PROT_READ, unix.MAP_PRIVATE))
	wantError(t, tryToMap(cached.open("file", os.O_RDWR), unix.PROT_READ, unix.MAP_SHARED), unix.ENODEV)
	must(t, checkThroughChanges(plain, cached, func(int) {}))
}

// Before Linux 6.9, and with --writable-mappings, mappings use the pages and the size of the mount's own inode.
func TestMappingsWithoutBackingFiles(t *testing.T) {
	devtest.NeedLinux(t, 6, 9) // or else these tests have run so already
	needStores(t)
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"overwrites":           TestAMappingShowsEachOverwrite,
		"racing overwrites":    TestMappingsRaceOverwrites,
		"sizes":                TestMappingsAndSendfileFollowTheSize,
		"appends":              TestAppendsRaceReadersOfTheEnd,
		"late reply":           TestALateReplyRestoresNoOldSize,
		"shrink":               TestAShrinkClearsNothingThatIsWrittenLater,
		"cut":                  TestACutOffMappingWaits,
		"stopped server":       TestAStoppedServerLeavesNoMappingStale,
		"late successor":       TestALateSuccessorLeavesNoOldEnd,
		"stop beside a writer": TestAStoppedServerLeavesNoOldEndBesideAWriter,
		"stopped successor":    TestAStoppedSuccessorLeavesNoOldEndBesideAWriter,
		"zeros, truncation":    TestAFaultPastTheEndBesideALateTruncationGivesNoZeros,
		"zeros, freeze":        TestAFaultPastTheEndAfterAFreezeGivesNoZeros,
		"zeros, chmod":         TestAFaultPastTheEndBesideALateChmodGivesNoZeros,
	} {
		t.Run(name, test)
	}
}

// After fallocate the kernel gives no notice of a truncation, so that mount keeps its write lease throughout.
func TestABackedFileThatIsMappedShrinksWithAnUnannouncedTruncation(t *testing.T) {
	needBacking(t)
	t.Parallel()
	a, b := inNewFolder(t, startMount(t, mount.RuleRefuseStores), startMount(t, mount.RuleShortSettling))
	round, inARow := 0, 0
	eventually(t, "the size and the byte have followed at once, five times in a row", func() bool { // Nobody waits for a starved mount.
		round++
		name := fmt.Sprint(round)
		a.write(name, "a long log")
		log, seen := b.mapFile(name, os.O_RDONLY, 1)
		peek(seen, 0)
		file, view := a.mapFile(name, os.O_RDWR, 1)
		must(t, unix.Fallocate(int(file.Fd()), 0, 0, 1))
		poke(t, view, 0, "A")
		must(t, file.Truncate(2))
		if kernelsSize(t, log) != 2 || peek(seen, 0) != "A" {
			inARow = -1
		}
		inARow++
		return inARow == 5
	})
}
