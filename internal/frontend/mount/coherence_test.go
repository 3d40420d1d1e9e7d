package mount_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

var raceFor = flag.Duration("race-for", 3*time.Second, "how long readers race a writer")

// race runs readers beside a writer, and returns the first complaint of any. A reader is told the last version that was
// acknowledged before its call.
func race(t *testing.T, write func(version uint64) error, readers ...func(acknowledged uint64) error) error {
	var (
		acknowledged, reads atomic.Uint64
		complaint           atomic.Pointer[error]
		stop                atomic.Bool
		running             sync.WaitGroup
	)
	for _, read := range readers {
		running.Go(func() {
			for !stop.Load() {
				if err := read(acknowledged.Load()); err != nil {
					complaint.CompareAndSwap(nil, &err)
				}
				reads.Add(1)
			}
		})
	}
	var err error
	for end := time.Now().Add(*raceFor); err == nil && complaint.Load() == nil && time.Now().Before(end); {
		if err = write(acknowledged.Load() + 1); err == nil {
			acknowledged.Add(1)
		}
	}
	stop.Store(true)
	running.Wait()
	t.Logf("%d reads, %d changes", reads.Load(), acknowledged.Load())
	return errors.Join(err, *cmp.Or(complaint.Load(), new(error)))
}

// Version v of a raced file repeats v+1 as a word, so that it holds no zero word.
func versionBytes(version uint64, size int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, version+1), size/8)
}

// checkVersion complains unless data is of one version, no older than acknowledged, with that version's length.
func checkVersion(data []byte, acknowledged uint64, length func(version uint64) int) error {
	if len(data) == 0 {
		return nil
	}
	version := binary.LittleEndian.Uint64(data) - 1
	switch {
	case version+1 == 0:
		return errors.New("read zeros that nobody wrote")
	case len(data)%8 != 0 || !bytes.Equal(data[8:], data[:len(data)-8]):
		return fmt.Errorf("a read of %d bytes mixes version %d with something else", len(data), version)
	case version < acknowledged:
		return fmt.Errorf("read version %d after %d was acknowledged", version, acknowledged)
	case len(data) != length(version):
		return fmt.Errorf("read %d bytes of version %d, want %d", len(data), version, length(version))
	}
	return nil
}

const racedSize = 1<<20 - 4096

// raceInPlace has readers hold files open, from before a writer changes them in place. Each file is changed in a burst
// and then left to cool, so that it is leased again and again.
func raceInPlace(t *testing.T, writer, reader folder, size func(version uint64) int) error {
	const files, burst = 24, 3
	var (
		written, read [files]*os.File
		versions      [files]atomic.Uint64
		current       atomic.Int64
	)
	for i := range files {
		writer.write(fmt.Sprint(i), string(versionBytes(0, size(0))))
	}
	coolDown()
	for i := range files {
		read[i] = reader.open(fmt.Sprint(i), os.O_RDONLY)
		written[i] = writer.open(fmt.Sprint(i), os.O_WRONLY)
	}
	truncates := size(0) != size(1)
	write := func(step uint64) error {
		i := step / burst % files
		if current.Swap(int64(i)) != int64(i) {
			time.Sleep(20 * time.Millisecond)
		}
		version := versions[i].Load() + 1
		if truncates {
			if err := written[i].Truncate(0); err != nil {
				return err
			}
		}
		_, err := written[i].WriteAt(versionBytes(version, size(version)), 0)
		versions[i].Store(version)
		return err
	}
	newReader := func(offset, length int) func(uint64) error {
		buf := make([]byte, length)
		return func(uint64) error {
			i := current.Load()
			acknowledged := versions[i].Load()
			count, err := unix.Pread(int(read[i].Fd()), buf, int64(offset))
			if err != nil || count == 0 && !truncates {
				return fmt.Errorf("read %d bytes: %w", count, err)
			}
			return checkVersion(buf[:count], acknowledged, func(version uint64) int { return min(length, size(version)-offset) })
		}
	}
	stat := func(uint64) error { return unix.Fstat(int(read[current.Load()].Fd()), new(unix.Stat_t)) }
	return race(t, write, newReader(0, racedSize), newReader(0, racedSize), newReader(4000, 64<<10), newReader(8, 16<<10), stat)
}

func sameSize(uint64) int { return racedSize }

func changingSize(version uint64) int { return []int{racedSize, 5000, 300_008, 40_000}[version%4] }

func TestHeldFilesShowWholeOverwrites(t *testing.T) {
	a, b := twoMounts(t)
	must(t, raceInPlace(t, a, b, sameSize))
}

func TestHeldFilesShowNoZerosDuringTruncation(t *testing.T) {
	a, b := twoMounts(t)
	must(t, raceInPlace(t, a, b, changingSize))
}

func TestHeldFilesShowWholeWritesOfTheirOwnMount(t *testing.T) {
	a, _ := twoMounts(t)
	must(t, raceInPlace(t, a, a, changingSize))
}

func TestPublishingByRename(t *testing.T) {
	a, b := twoMounts(t)
	publish := func(version uint64) error {
		data := versionBytes(version, changingSize(version))
		return errors.Join(os.WriteFile(a.path("temporary"), data, 0o644), os.Rename(a.path("temporary"), a.path("hero")))
	}
	must(t, publish(0))
	reader := func(f folder) func(uint64) error {
		return func(acknowledged uint64) error {
			data, err := os.ReadFile(f.path("hero"))
			if err != nil || len(data) == 0 {
				return fmt.Errorf("read %d bytes: %w", len(data), err)
			}
			return checkVersion(data, acknowledged, changingSize)
		}
	}
	must(t, race(t, publish, reader(a), reader(b), reader(b)))
}

// This also shows that the kernel does cache, which no other test would notice.
func TestWithoutInvalidationTheKernelAnswersStale(t *testing.T) {
	a, b := twoMounts(t, mount.RuleUntimedAttrs, mount.RuleDropAttr)
	wantStale(t, func(try int) (bool, time.Duration) {
		file, fresh := fmt.Sprint("file", try), fmt.Sprint("new", try)
		b.wantAbsent(fresh)
		a.write(fresh, "")
		b.stat(fresh) // no name is ever cached
		a.write(file, "")
		coolDown()
		began := time.Now()
		held := b.open(file, unix.O_PATH) // a look-up would bring fresh attributes
		b.stat(file)
		must(t, os.Chmod(a.path(file), 0o600))
		info, err := held.Stat()
		must(t, err)
		return info.Mode().Perm() != 0o600, time.Since(began)
	})
}

func TestAFrozenMountNeverAnswersStale(t *testing.T) {
	a, b := twoMounts(t)
	must(t, os.Mkdir(a.path("names"), 0o755))
	a.write("file", string(versionBytes(0, 64<<10)))
	coolDown()
	held := b.open("file", os.O_RDONLY)
	random := rand.New(rand.NewPCG(1, 2))
	change := func(version uint64) error {
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		b.freeze(t)
		defer b.signal(t, unix.SIGCONT)
		writeAt(t, a.open("file", os.O_WRONLY), 0, string(versionBytes(version, 64<<10)))
		return errors.Join(unix.Mkfifo(a.path(fmt.Sprint("names/", version)), 0o644),
			os.Chtimes(a.path("file"), time.Time{}, time.Unix(int64(version), 0)))
	}
	buf := make([]byte, 64<<10)
	var changed atomic.Uint64 // raised while b is still frozen
	must(t, race(t, func(version uint64) error {
		err := change(version)
		changed.Store(version)
		time.Sleep(300 * time.Millisecond)
		return err
	}, func(uint64) error {
		version := changed.Load()
		_ = unix.Access(b.path(fmt.Sprint("names/", version+1)), unix.F_OK)
		if version == 0 {
			return nil
		}
		return unix.Access(b.path(fmt.Sprint("names/", version)), unix.F_OK)
	}, func(uint64) error {
		version := changed.Load()
		count, err := held.ReadAt(buf, 0)
		return errors.Join(err, checkVersion(buf[:count], version, func(uint64) int { return len(buf) }))
	}, func(uint64) error {
		version := changed.Load()
		var stat unix.Stat_t
		if err := unix.Stat(b.path("file"), &stat); err != nil || stat.Mtim.Sec < int64(version) {
			return fmt.Errorf("stat shows version %d after %d: %w", stat.Mtim.Sec, version, err)
		}
		return nil
	}))
}

func TestTheVersionCheckerComplains(t *testing.T) {
	length := func(uint64) int { return 32 }
	must(t, checkVersion(versionBytes(3, 32), 3, length))
	for what, data := range map[string][]byte{
		"torn":  append(versionBytes(3, 16), versionBytes(4, 16)...),
		"zeros": make([]byte, 32),
		"stale": versionBytes(2, 32),
		"short": versionBytes(3, 24),
	} {
		if checkVersion(data, 3, length) == nil {
			t.Errorf("a %s read passed", what)
		}
	}
}

// Each mount polls the name that the other makes next, so each change must drop a name from a kernel that holds the
// directory's lock for a change of its own.
func TestMountsThatPollEachOtherMakeProgress(t *testing.T) {
	a, b := twoMounts(t)
	coolDown()
	var workers sync.WaitGroup
	for i, f := range []folder{a, b} {
		workers.Go(func() {
			for step := range 100 {
				_ = unix.Access(f.path(fmt.Sprint(1-i, "-", step)), unix.F_OK)
				name := f.path(fmt.Sprint(i, "-", step))
				if err := errors.Join(os.WriteFile(name, nil, 0o644), os.Rename(name, name+".done")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	wantEqual(t, "the number of names", len(a.names(".")), 200)
}

// staleAfterFirstLookup has a change a file's mode while its attributes are on their way to b's kernel, which has no inode
// to drop them from yet. It reports whether b ever keeps the old mode.
func (k inodeKind) staleAfterFirstLookup(a, b folder) bool {
	dir := b.open(".", os.O_RDONLY)
	for round := range 30 {
		name := fmt.Sprint(round)
		k.make(a, name)
		changed := make(chan error)
		time.AfterFunc(10*time.Millisecond, func() { changed <- os.Chmod(a.path(name), 0o600) })
		fd, err := unix.Openat(int(dir.Fd()), name, unix.O_PATH, 0)
		var stat unix.Stat_t
		if must(b.t, errors.Join(err, <-changed, unix.Fstat(fd, &stat), unix.Close(fd))); stat.Mode&0o777 != 0o600 {
			return true
		}
	}
	return false
}

func TestAChangeOvertakesAFirstLookup(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		wantEqual(t, "whether the mode was stale", kind.staleAfterFirstLookup(twoMounts(t, kind.without(mount.RulePromptLookup, mount.RuleUntimedFirst)...)), false)
	})
}

func TestWithoutRepeatingADropAFirstLookupSticks(t *testing.T) {
	wantEqual(t, "whether the mode was stale", timedFile.staleAfterFirstLookup(twoMounts(t, mount.RuleUntimedAttrs, mount.RulePromptLookup, mount.RuleUntimedFirst, mount.RuleRepeatDrop)), true)
}
