package mount_test

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

func TestAStoreUndoesNoWrite(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	for name, writer := range map[string]folder{"there": a, "here": b} {
		a.write(name, "....")
		_, view := b.mapFile(name, os.O_RDWR, 4)
		poke(t, view, 0, "s")
		writeAt(t, writer.open(name, os.O_WRONLY), 1, "w")
		poke(t, view, 2, "s")
		a.wantContent(name, "sws.")
		poke(t, view, 3, "s")
		b.wantContent(name, "swss")
	}
}

// afterStoreDuringWrite stores to a page between the kernel's sending a write of the same mount and the mount's making it.
func afterStoreDuringWrite(a, b folder) string {
	name := rand.Text()
	a.write(name, "..")
	file, view := b.mapFile(name, os.O_RDWR, 2)
	written := make(chan error, 1)
	go func() { _, err := file.WriteAt([]byte("w"), 1); written <- err }()
	for len(written) == 0 {
		time.Sleep(10 * time.Millisecond)
		poke(b.t, view, 0, "s")
	}
	must(b.t, <-written)
	return readAt(a.t, a.open(name, os.O_RDONLY), 0, 2)
}

func TestAStoreDuringAWriteKeepsBoth(t *testing.T) {
	needStores(t)
	wantEqual(t, "the file", afterStoreDuringWrite(twoMounts(t, mount.RulePromptRequests)), "sw")
}

// Another test's child may close the file at the wrong moment, and so write the page back.
func TestWithoutDroppingItsOwnPagesAMountUndoesAWrite(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptRequests, mount.RuleDropBeforeWrite)
	eventually(t, "a write is undone", func() bool { return afterStoreDuringWrite(a, b) == "s." })
}

// Two mounts count in one page of each of two files, which they take in opposite orders. Beside them, one writes to
// those pages, and both truncate and sync.
func TestRacingStoresAreAllKept(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	const size, written = 8192, 2048
	names := []string{"x", "y"}
	for _, name := range names {
		a.write(name, string(make([]byte, size)))
	}
	var (
		counts  [2]uint64
		workers []func(uint64) error
	)
	for i, f := range []folder{a, b} {
		file, first := f.mapFile(names[i], os.O_RDWR, size)
		_, second := f.mapFile(names[1-i], os.O_RDWR, size)
		count := func(view []byte) error {
			got, err := wordAt(view, i*8)
			if err == nil && got != counts[i] {
				err = fmt.Errorf("a counter is %d after %d stores", got, counts[i])
			}
			return errors.Join(err, copyMemory(view[i*8:][:8], binary.LittleEndian.AppendUint64(nil, got+1)))
		}
		var grown int64
		workers = append(workers, func(uint64) error {
			defer func() { counts[i]++ }()
			return errors.Join(count(first), count(second))
		}, func(uint64) error {
			time.Sleep(5 * time.Millisecond)
			grown = 5000 - grown
			return errors.Join(file.Truncate(size+grown), file.Sync())
		})
	}
	writer := a.open("x", os.O_RDWR)
	must(t, race(t, func(version uint64) error {
		if got := binary.LittleEndian.Uint64([]byte(readAt(t, writer, written, 8))); got != version-1 {
			return fmt.Errorf("write %d was undone to %d", version-1, got)
		}
		_, err := writer.WriteAt(binary.LittleEndian.AppendUint64(nil, version), written)
		time.Sleep(2 * time.Millisecond)
		return err
	}, workers...))
	t.Logf("%v rounds of stores", counts)
	for _, name := range names {
		data := []byte(readAt(t, b.open(name, os.O_RDONLY), 0, 16))
		wantEqual(t, "the counters", [2]uint64{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])}, counts)
	}
}

func TestARecallWritesBackManyPages(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	const size, piece = 16 << 20, 32 << 10
	data := randomText(1, size)
	a.write("file", "")
	file, view := b.mapFile("file", os.O_RDWR, size)
	must(t, file.Truncate(size))
	for offset := 0; offset < size; offset += piece {
		poke(t, view, offset, data[offset:offset+piece])
	}
	a.wantContent("file", data)
}

// A cut costs the stores to a file only if another mount has wanted it meanwhile, and then says so.
func TestStoresOfACutOffMount(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	f.a.write("quiet", strings.Repeat(".", 8192))
	f.a.write("wanted", strings.Repeat(".", 8192))
	allowForks := withoutForks(t)
	quiet, quietView := f.b.mapFile("quiet", os.O_RDWR, 8192)
	wanted, wantedView := f.b.mapFile("wanted", os.O_RDWR, 8192)
	poke(t, quietView, 0, "s")
	poke(t, wantedView, 0, "s")
	peek(wantedView, 5000)
	f.fault(devcluster.Cut, "mount-1")
	allowForks()
	synced, seen := make(chan error, 1), make(chan string, 1)
	go func() { synced <- quiet.Sync() }()
	writeAt(t, f.a.open("wanted", os.O_WRONLY), 1, strings.Repeat("w", 5000))
	go func() { seen <- peek(wantedView, 5000) }()
	time.Sleep(300 * time.Millisecond)
	early := len(synced) + len(seen)
	f.fault(devcluster.Heal, "mount-1")

	must(t, <-synced)
	wantEqual(t, "a mapped byte after the write", <-seen, "w")
	wantEqual(t, "the answers while cut off", early, 0)
	wantEqual(t, "the stored byte", readAt(t, f.a.open("quiet", os.O_RDONLY), 0, 2), "s.")
	wantEqual(t, "the bytes of the write", readAt(t, f.a.open("wanted", os.O_RDONLY), 0, 2), ".w")
	wantError(t, wanted.Sync(), unix.EIO)
	must(t, wanted.Sync())
}

// lateSource returns a descriptor of a file whose reads are late on a mount without RulePromptReads.
func (f folder) lateSource(writer folder) int {
	writer.write("source", randomText(1, mount.LateRead))
	return int(f.open("source", os.O_RDONLY).Fd())
}

// wantReadIntoMapping has a take the pages while b's kernel has them pinned for a read of its lateSource.
func wantReadIntoMapping(a, b folder, name string, read func(view []byte) (int, error)) {
	const before = 100
	a.write(name, strings.Repeat(".", before+mount.LateRead))
	file, view := b.mapFile(name, os.O_RDWR, before+mount.LateRead)
	watcher, done := a.open(name, os.O_RDONLY), make(chan error, 1)
	go func() { _, err := read(view[before:]); done <- err }()
	for len(done) == 0 {
		readAt(a.t, watcher, 0, 1)
		time.Sleep(10 * time.Millisecond)
	}
	must(a.t, errors.Join(<-done, file.Sync()))
	a.wantContent(name, strings.Repeat(".", before)+randomText(1, mount.LateRead))
}

func TestAReadIntoAMappingKeepsItsBytes(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptReads)
	source := b.lateSource(a)
	wantReadIntoMapping(a, b, "pread", func(view []byte) (int, error) { return unix.Pread(source, view, 0) })
	wantReadIntoMapping(a, b, "preadv", func(view []byte) (int, error) { return unix.Preadv(source, [][]byte{view[:5], view[5:]}, 0) })
	wantReadIntoMapping(a, b, "read", func(view []byte) (int, error) { return unix.Read(source, view) })
}

// The mount that serves the read has served one before the other was there.
func TestAReadIntoAnotherMountsMappingKeepsItsBytes(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptReads)
	source := b.lateSource(a)
	_, err := unix.Pread(source, make([]byte, 1), 0)
	must(t, err)
	a, c := inNewFolder(t, a.mounted, startMount(t))
	wantReadIntoMapping(a, c, "output", func(view []byte) (int, error) { return unix.Pread(source, view, 0) })
}

// The append has taken the write lease before the file could be mapped, and each of its pieces drops the pages.
func TestAReadIntoAMappingKeepsItsBytesBesideAnAppend(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptReads, mount.RulePromptPieces)
	source := b.lateSource(a)
	a.write("pack", strings.Repeat(".", mount.LateRead))
	pack, written := b.open("pack", os.O_WRONLY|os.O_APPEND), make(chan error, 1)
	go func() { _, err := pack.Write(make([]byte, 10<<20)); written <- err }()
	for a.stat("pack").Size == mount.LateRead && len(written) == 0 {
		time.Sleep(time.Millisecond)
	}
	file, view := b.mapFile("pack", os.O_RDWR, mount.LateRead)
	_, err := unix.Pread(source, view, 0)
	must(t, errors.Join(err, file.Sync(), <-written))
	wantEqual(t, "whether the bytes are there", string(a.content("pack")[:mount.LateRead]) == randomText(1, mount.LateRead), true)
}

// withoutForks holds off other tests' children, which would close their copies of a file and so write its pages back.
func withoutForks(t testing.TB) (allow func()) {
	syscall.ForkLock.RLock()
	allow = sync.OnceFunc(syscall.ForkLock.RUnlock)
	t.Cleanup(allow)
	return allow
}

func TestAWriteBackUndoesNoLaterTime(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	a.write("file", "old")
	withoutForks(t)
	file, view := b.mapFile("file", os.O_RDWR, 3)
	for _, setter := range []folder{b, a} {
		poke(t, view, 0, "new")
		must(t, errors.Join(os.Chtimes(setter.path("file"), time.Time{}, time.Unix(1000, 0)), file.Sync()))
		a.wantContent("file", "new")
		wantEqual(t, "the time", a.stat("file").Mtim.Sec, 1000)
	}
}

func TestAFileWithStoresIsNoHole(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	a.write("file", "")
	must(t, os.Truncate(a.path("file"), 1<<20))
	withoutForks(t)
	_, view := b.mapFile("file", os.O_RDWR, 1<<20)
	poke(t, view, 5000, "s")
	for _, f := range []folder{a, b} {
		wantEqual(t, "whether the file has blocks", f.stat("file").Blocks > 0, true)
	}
}

func TestAMountThatIsStoppedSavesItsStoresAndLeavesNoPage(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	a.write("file", "old")
	a.write("texture", "old")
	allowForks := withoutForks(t)
	_, view := b.mapFile("file", os.O_RDWR, 3)
	_, texture := b.mapFile("texture", os.O_RDONLY, 3)
	poke(t, view, 0, "new")
	peek(texture, 0)
	b.signal(t, unix.SIGTERM)
	must(t, b.process.Wait())
	allowForks()
	a.wantContent("file", "new")
	wantEqual(t, "a mapped byte of a mount that has stopped", peek(texture, 0), busError)
}

func TestAReadIntoAWriteOnlyMappingSucceeds(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t)
	a.write("source", "new")
	a.write("target", "old")
	_, view := a.mapFile("target", os.O_RDWR, 3)
	must(t, unix.Mprotect(view, unix.PROT_WRITE))
	_, err := unix.Pread(int(a.open("source", os.O_RDONLY).Fd()), view, 0)
	must(t, err)
	b.wantContent("target", "new")
}
