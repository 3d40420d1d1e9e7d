package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func anonymous(t *testing.T, size, access int) []byte {
	memory, err := unix.Mmap(-1, 0, size, access, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(memory)) })
	return memory
}

func (f folder) content(name string) []byte {
	f.t.Helper()
	data, err := os.ReadFile(f.path(name))
	must(f.t, err)
	return data
}

// The kernel follows such a write with a truncation to the size that it has.
func TestAFailedAsynchronousWriteCutsNothingOff(t *testing.T) { failBesideAppends(t, 0) }

// With O_DIRECT, io_uring writes on the program's own thread.
func TestAFailedDirectWriteCutsNothingOff(t *testing.T) { failBesideAppends(t, unix.O_DIRECT) }

func failBesideAppends(t *testing.T, flags int) {
	needAsync(t)
	a, b := twoMounts(t)
	failing := b.open("log", os.O_WRONLY|os.O_CREATE|flags).Fd()
	log := a.open("log", os.O_WRONLY|os.O_APPEND)
	unreadable := anonymous(t, 4096, unix.PROT_NONE)
	fail := func(uint64) error {
		for name, way := range asyncWays {
			if err := unix.Fallocate(int(failing), unix.FALLOC_FL_KEEP_SIZE, 0, 1); err != nil { // after which the kernel sends no probe
				return err
			}
			for want, call := range map[error]asyncCall{
				unix.EFAULT: {fd: failing, buffer: unreadable, offset: 1 << 30},
				unix.EFBIG:  {fd: failing, buffer: make([]byte, 1), offset: 2 * fsop.MaxFileSize},
			} {
				if _, err := way.do(call); !errors.Is(err, want) {
					return fmt.Errorf("a write by %s gave %w, not %w", name, err, want)
				}
			}
		}
		return nil
	}
	var appended int64
	must(t, race(t, func(uint64) error {
		appended++
		_, err := log.WriteString("x")
		return err
	}, fail))
	wantEqual(t, "the size", a.stat("log").Size, appended)
}

func TestAFailedUnseenWriteCutsNothingOffAfterALookAtCapabilities(t *testing.T) {
	wantNothingCutOff(t, true)
}

// wantNothingCutOff has another mount append just before the kernel's truncation is made. A stray request for the file's
// capabilities, as ls sends, comes before the failed write or after the append.
func wantNothingCutOff(t *testing.T, looksFirst bool) {
	needAsync(t)
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RulePromptResizes))
	a.write("log", "old")
	failing, unreadable := b.open("log", os.O_WRONLY).Fd(), anonymous(t, 4096, unix.PROT_NONE)
	look := func(now bool) {
		if now {
			_, err := unix.Fgetxattr(int(failing), "security.capability", nil)
			wantError(t, err, unix.ENODATA)
		}
	}
	look(looksFirst)
	failed := lateBy(func() error {
		_, err := asyncWays["AIO"].do(asyncCall{fd: failing, buffer: unreadable, offset: 1 << 20})
		return err
	}, func() bool { return true })
	writeAt(t, a.open("log", os.O_WRONLY), 3, "new")
	look(!looksFirst)
	wantError(t, <-failed, unix.EFAULT)
	a.wantContent("log", "oldnew")
}

// The mount cannot see the call of a worker of io_uring, and the size is one that the kernel has had.
func TestATruncationByAnUnseenCallIsMade(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	file := b.open("file", os.O_WRONLY|os.O_CREATE)
	allocate := func() error { return unix.Fallocate(int(file.Fd()), 0, 0, 4) }
	for i, before := range []func() error{
		func() error { _, err := file.WriteAt([]byte("kept"), 0); return err },
		allocate, allocate,
	} {
		must(t, before())
		if writeAt(t, a.open("file", os.O_WRONLY), 4, ", cut"); i == 2 {
			must(t, before())
		}
		const truncate = 55
		_, err := repeated(func() (int, error) {
			await, err := enterRing(ringEntry{opcode: truncate, fd: uint32(file.Fd()), offset: 4}, asyncCall{})
			must(t, err)
			return await()
		})
		if errors.Is(err, unix.EINVAL) {
			t.Skip("this kernel's io_uring cannot truncate")
		}
		must(t, err)
		a.wantContent("file", "kept")
	}
}

func wantWholeRecords(a, b folder, name string, flags, size, count int, add func(file *os.File, record []byte) (int, error)) {
	whole, _ := raceRecords(a, b, name, flags, size, count, add)
	wantEqual(a.t, "the whole records of "+name, whole, [2]int{count, count})
}

// wantWholeUnseenRecords is for unseen appends by flag. Only those may be refused with EINTR, so only those are repeated.
func wantWholeUnseenRecords(a, b folder, name string, flags, size, count int, add func(file *os.File, record []byte) (int, error)) {
	wantWholeRecords(a, b, name, flags, size, count, func(file *os.File, record []byte) (int, error) {
		return repeated(func() (int, error) { return add(file, record) })
	})
}

// wantWholeUnlessSlow is for appends of over 1 MiB, which need be whole only if they end within their lease. It repeats a
// round whose slowest call may not have.
func wantWholeUnlessSlow(t *testing.T, round func(name string) (whole bool, slowest time.Duration)) {
	t.Helper()
	for i := range 10 {
		whole, slowest := round(fmt.Sprint("log ", i))
		if whole {
			return
		} else if slowest < 2*clock.LeaseTerm/3 {
			t.Fatalf("an append is not whole, though none took over %v", slowest)
		}
	}
	t.Fatal("no round of long appends was whole")
}

// raceRecords has both mounts append at once, each its own record again and again. It counts those that are whole.
func raceRecords(a, b folder, name string, flags, size, count int, add func(*os.File, []byte) (int, error)) (found [2]int, slowest time.Duration) {
	var appenders errgroup.Group
	var records [2][]byte
	var longest [2]time.Duration
	for i, f := range []folder{a, b} {
		file := f.open(name, os.O_WRONLY|os.O_CREATE|flags)
		records[i] = []byte(randomText(byte(i), size))
		appenders.Go(func() error {
			for range count {
				began := time.Now()
				if written, err := add(file, records[i]); written != size {
					return fmt.Errorf("%s: %d bytes were written: %w", name, written, err)
				}
				longest[i] = max(longest[i], time.Since(began))
			}
			return nil
		})
	}
	must(a.t, appenders.Wait())
	for record := range slices.Chunk(a.content(name), size) {
		for i := range records {
			if bytes.Equal(record, records[i]) {
				found[i]++
			}
		}
	}
	return found, max(longest[0], longest[1])
}

func tally(data []byte) (counts [256]int) {
	for _, value := range data {
		counts[value]++
	}
	return counts
}

func TestAppendsOfEveryKindStayWhole(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	wantWholeRecords(a, b, "flag", 0, 10, 100, func(file *os.File, record []byte) (int, error) {
		return unix.Pwritev2(int(file.Fd()), [][]byte{record}, 0, unix.RWF_APPEND)
	})
	wantWholeRecords(a, b, "parts", os.O_APPEND, 3000, 30, func(file *os.File, record []byte) (int, error) {
		return unix.Writev(int(file.Fd()), slices.Collect(slices.Chunk(record, 10)))
	})
	// Such a call is unseen only if a rival's append raises the kernel's size within io_submit, so that it no longer extends the file.
	var unseen atomic.Int32
	wantWholeUnseenRecords(a, b, "flag of AIO", 0, 10, 100, func(file *os.File, record []byte) (int, error) {
		written, err := asyncWays["AIO"].do(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND})
		if errors.Is(err, unix.EINTR) && unseen.Add(1) > 3 {
			err = errors.New("too many are refused")
		}
		return written, err
	})
	for name, way := range asyncWays {
		const size, count = 4<<20 + 100, 3
		wantWholeUnlessSlow(t, func(log string) (bool, time.Duration) {
			whole, slowest := raceRecords(a, b, name+log, os.O_APPEND, size, count, func(file *os.File, record []byte) (int, error) {
				return way.do(asyncCall{fd: file.Fd(), buffer: record})
			})
			if whole != [2]int{count, count} { // only their order may be wrong
				want := bytes.Repeat([]byte(randomText(0, size)+randomText(1, size)), count)
				wantEqual(t, "whether each byte is there once", tally(a.content(name+log)) == tally(want), true)
			}
			wantEqual(t, "the size", a.stat(name+log).Size, 2*count*size)
			return whole == [2]int{count, count}, slowest
		})
	}
}

func TestAnAppendByFlagThroughIOUringOverwritesNothing(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	for name, flags := range map[string]int{"by a worker": 0, "by the program's thread": unix.O_DIRECT} {
		wantWholeUnseenRecords(a, b, name, flags, 10, 200, func(file *os.File, record []byte) (int, error) {
			return asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND})
		})
	}
	other, err := os.Create(t.TempDir() + "/other")
	must(t, err)
	defer other.Close()
	frame := make([]byte, 64<<10)
	wantWholeUnseenRecords(a, b, "as the thread leaves another write", unix.O_DIRECT, 10, 100, func(file *os.File, record []byte) (int, error) {
		return asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND, meanwhile: func() { _, _ = other.WriteAt(frame, 0) }})
	})
	wantWholeUnseenRecords(a, b, "beside a write to a registered file", 0, 10, 100, func(file *os.File, record []byte) (int, error) {
		return appendBesideEntry(file, record, other, frame)
	})
}

func TestAnAppendByFlagFromAVectorOfRegisteredBuffersOverwritesNothing(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	add := func(file *os.File, record []byte) (int, error) {
		await, err := enterRing(ringEntry{opcode: ringWritevFixed, fd: uint32(file.Fd()), flags: unix.RWF_APPEND}, asyncCall{buffer: record})
		if err != nil {
			return 0, err
		}
		return await()
	}
	if _, err := add(a.open("probe", os.O_WRONLY|os.O_CREATE), []byte("p")); errors.Is(err, unix.EINVAL) {
		t.Skip("it needs Linux 6.15")
	}
	wantWholeUnseenRecords(a, b, "log", 0, 10, 100, add)
}

// appendBesideEntry appends by flag while another ring shows a write to a registered file, at the offset of the first one's end.
func appendBesideEntry(file *os.File, record []byte, other *os.File, otherBytes []byte) (int, error) {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	entry := ringEntry{opcode: ringWrite, options: registeredFile, fd: uint32(other.Fd()), offset: end, count: uint32(len(record))}
	closeRing, err := enterRing(entry, asyncCall{buffer: otherBytes})
	if err != nil {
		return 0, err
	}
	length, err := asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND})
	_, otherErr := closeRing()
	return length, errors.Join(err, otherErr)
}

func TestAWriteCanDeclineToAppend(t *testing.T) {
	a, b := twoMounts(t)
	a.write("file", "header, body")
	const noAppend = 0x20
	_, err := unix.Pwritev2(int(b.open("file", os.O_WRONLY|os.O_APPEND).Fd()), [][]byte{[]byte("HEADER")}, 0, noAppend)
	if errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("this kernel lacks RWF_NOAPPEND")
	}
	must(t, err)
	a.wantContent("file", "HEADER, body")
}

// wantNoAppendRefused skips the test only on a kernel that lacks RWF_NOAPPEND. On any other, EOPNOTSUPP is the mount's mistake.
func wantNoAppendRefused(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, unix.EOPNOTSUPP) {
		devtest.NeedLinux(t, 6, 9)
	}
	wantError(t, err, unix.EINVAL)
}

func TestAnUnseenWriteThatDeclinesToAppendIsRefused(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	a.write("file", "header")
	fd := b.open("file", os.O_WRONLY|os.O_APPEND).Fd()
	_, err := asyncWays["io_uring"].do(asyncCall{fd: fd, buffer: []byte(", body")})
	must(t, err)
	const noAppend = 0x20
	_, err = asyncWays["io_uring"].do(asyncCall{fd: fd, buffer: []byte("HEADER"), flags: noAppend})
	wantNoAppendRefused(t, err)
	a.wantContent("file", "header, body")
}

// The second request of each write is late.
func TestAnUnalignedWriteFromOutsideThePIDNamespaceIsOneStep(t *testing.T) {
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RulePromptPieces))
	const size = 1 << 20
	a.write("file", string(versionBytes(0, size)))
	writer, reader := b.open("file", os.O_WRONLY), a.open("file", os.O_RDONLY)
	from, buf := anonymous(t, size+8, unix.PROT_READ|unix.PROT_WRITE)[8:], anonymous(t, size, unix.PROT_READ|unix.PROT_WRITE)
	must(t, race(t, func(version uint64) error {
		copy(from, versionBytes(version, size))
		_, err := writer.WriteAt(from, 0)
		return err
	}, func(acknowledged uint64) error {
		_, err := reader.ReadAt(buf, 0)
		return errors.Join(err, checkVersion(buf, acknowledged, func(uint64) int { return size }))
	}))
}

// By the time that the mount looks, the thread is in its next call.
func TestAnAsynchronousWriteTakesNoFlagFromALaterCall(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const blocks = 50
	for _, name := range []string{"log", "file"} {
		a.write("file", strings.Repeat(".", blocks))
		file, log := b.open("file", os.O_WRONLY), b.open(name, os.O_WRONLY|os.O_CREATE)
		for i := range int64(blocks) {
			await, err := submitAIO(asyncCall{fd: file.Fd(), buffer: []byte("b"), offset: i})
			must(t, err)
			_, logErr := unix.Pwritev2(int(log.Fd()), [][]byte{[]byte("b")}, 0, unix.RWF_APPEND)
			_, err = await()
			must(t, errors.Join(err, logErr))
		}
		wantEqual(t, "the file", string(a.content("file")), strings.Repeat("b", map[string]int{"log": blocks, "file": 2 * blocks}[name]))
	}
}

// The mount sees the thread in an append of the same bytes, whose own request is over by the time that it looks for one, or
// has yet to be sent. The file has been empty, so the offset could be that of an append.
func TestAnAsynchronousWriteIsNotTakenForItsTwin(t *testing.T) {
	needAsync(t)
	t.Parallel()
	for twin, late := range map[string]*rule.Rule{"over": mount.RulePromptLooks, "behind a lock": mount.RulePromptSizes} {
		t.Run(twin, func(t *testing.T) {
			a, b := twoMounts(t, mount.RulePromptPieces, late)
			a.write("file", "")
			fd, allocated := b.open("file", os.O_WRONLY).Fd(), make(chan error, 2)
			a.write("file", "..")
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			await, err := submitAIO(asyncCall{fd: fd, buffer: []byte("b")})
			must(t, err)
			for range cap(allocated) {
				go func() { allocated <- unix.Fallocate(int(fd), unix.FALLOC_FL_KEEP_SIZE, 0, 1) }()
			}
			time.Sleep(100 * time.Millisecond)
			_, appendErr := unix.Pwritev2(int(fd), [][]byte{[]byte("b")}, 0, unix.RWF_APPEND)
			_, err = await()
			must(t, errors.Join(err, appendErr, <-allocated, <-allocated))
			a.wantContent("file", "b.b")
		})
	}
}

// The kernel makes several requests of a call with many parts, and of 1 MiB that is not aligned.
func TestACallThatTheKernelSplitsIsOneStep(t *testing.T) {
	for name, shape := range map[string]struct{ size, part int }{"parts": {4800, 8}, "unaligned": {1 << 20, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t)
			a.write("file", string(versionBytes(0, shape.size)))
			parts := func(data []byte) [][]byte { return slices.Collect(slices.Chunk(data, shape.part)) }
			var readers []func(uint64) error
			for _, f := range []folder{a, b} {
				fd, buf := int(f.open("file", os.O_RDONLY).Fd()), make([]byte, shape.size+8)[8:]
				readers = append(readers, func(acknowledged uint64) error {
					count, err := unix.Preadv(fd, parts(buf), 0)
					return errors.Join(err, checkVersion(buf[:max(count, 0)], acknowledged, func(uint64) int { return shape.size }))
				})
			}
			fd := int(a.open("file", os.O_WRONLY).Fd())
			must(t, race(t, func(version uint64) error {
				_, err := unix.Pwritev(fd, parts(versionBytes(version, shape.size+8)[8:]), 0)
				return err
			}, readers...))
		})
	}
}

// The kernel uses its own size for these, and asks nothing.
func TestEveryOpenFileKeepsItsSize(t *testing.T) {
	a, b := twoMounts(t)
	logs := []*os.File{a.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND), b.open("log", os.O_WRONLY|os.O_APPEND)}
	appendTo := func(log *os.File, want int64) {
		t.Helper()
		_, err := log.WriteString("0123456789")
		must(t, err)
		offset, err := log.Seek(0, io.SeekCurrent)
		must(t, err)
		wantEqual(t, "the offset after an append", offset, want)
	}
	for i := range int64(6) {
		appendTo(logs[i%2], 10*i+10)
	}
	lockEnd := func(log *os.File) error {
		return unix.FcntlFlock(log.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Whence: io.SeekEnd, Len: 5})
	}
	must(t, lockEnd(logs[0]))
	wantError(t, lockEnd(logs[1]), unix.EAGAIN)

	must(t, logs[0].Truncate(3))
	left, err := unix.IoctlGetInt(int(logs[1].Fd()), unix.TIOCINQ)
	must(t, err)
	wantEqual(t, "the bytes from the old offset to the end", int32(left), 3-60)
	appendTo(logs[1], 13)
}

func TestHolesShowAtOnceAfterAPunch(t *testing.T) {
	a, b := twoMounts(t)
	const size = 8 << 20
	a.write("file", strings.Repeat("x", size))
	file := b.open("file", os.O_RDWR)
	must(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, size))
	for _, f := range []folder{b, a} {
		_, err := f.open("file", os.O_RDONLY).Seek(0, unix.SEEK_DATA)
		wantError(t, err, unix.ENXIO)
		wantEqual(t, "the blocks", f.stat("file").Blocks, 0)
	}
}

// The append would outlast a recalled lease. It gives way by itself, so its lock is not spoilt.
func TestALongAppendLetsAReaderIn(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptPieces)
	a.write("pack", "head")
	pack, reader, record := b.open("pack", os.O_RDWR|os.O_APPEND), a.open("pack", os.O_RDONLY), randomText(1, 50<<20)
	must(t, unix.Flock(int(pack.Fd()), unix.LOCK_EX))
	written := make(chan error, 1)
	go func() { _, err := pack.WriteString(record); written <- err }()
	for a.stat("pack").Size == 4 && len(written) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	readAt(t, reader, 0, 1)
	wantEqual(t, "whether the read waited for the whole append", len(written) > 0, false)
	must(t, <-written)
	_, view := b.mapFile("pack", os.O_RDWR, 1)
	wantEqual(t, "a mapped byte under the lock", peek(view, 0), "h")
	a.wantContent("pack", "head"+record)
}

func TestAnAsynchronousReadIsNoPieceOfALaterCall(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RulePromptReads)
	const at = 2 << 20
	data := randomText(1, at+mount.LateRead)
	a.write("texture", data)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	texture, tile := b.open("texture", os.O_RDONLY), make([]byte, mount.LateRead)
	await, err := submitAIO(asyncCall{fd: texture.Fd(), read: true, buffer: tile, offset: at})
	must(t, err)
	time.Sleep(200 * time.Millisecond)
	// The second piece is late too, so the tile's turn comes between the two.
	parts := append(slices.Collect(slices.Chunk(anonymous(t, 256, unix.PROT_READ|unix.PROT_WRITE), 1)), make([]byte, mount.LateRead))
	_, err = unix.Preadv(int(texture.Fd()), parts, 0)
	_, tileErr := await()
	must(t, errors.Join(err, tileErr))
	wantEqual(t, "whether the tile is right", string(tile) == data[at:], true)
}

// Each of the three requests is late, and the serving process dies after the first.
func TestASplitAppendIsOneChangeThroughACrash(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptPieces)
	const size = 700
	a.write("log", "")
	log, record, written := int(b.open("log", os.O_WRONLY|os.O_APPEND).Fd()), randomText(1, size), make(chan error, 1)
	go func() { _, err := unix.Writev(log, slices.Collect(slices.Chunk([]byte(record), 1))); written <- err }()
	var seen int64
	for seen == 0 && len(written) == 0 {
		seen = a.stat("log").Size
	}
	time.Sleep(100 * time.Millisecond)
	b.crash()
	must(t, <-written)
	wantEqual(t, "whether the size showed a part", seen%size > 0, false)
	a.wantContent("log", record)
}

// Another mount's append is waiting when the serving process dies.
func TestALongAppendStaysWholeThroughACrash(t *testing.T) {
	a, b := withKeeper(t, mount.RulePromptPieces)
	wantWholeUnlessSlow(t, func(log string) (bool, time.Duration) {
		a.write(log, "")
		record, done := randomText(1, 2<<20+1), make(chan error, 2)
		first, second := b.open(log, os.O_WRONLY|os.O_APPEND), a.open(log, os.O_WRONLY|os.O_APPEND)
		began := time.Now()
		go func() { _, err := first.WriteString(record); done <- err }()
		for a.stat(log).Size == 0 && len(done) == 0 {
			time.Sleep(time.Millisecond)
		}
		ended := make(chan time.Duration, 1)
		go func() { _, err := second.WriteString("end"); ended <- time.Since(began); done <- err }()
		b.crash()
		must(t, errors.Join(<-done, <-done))
		content := string(a.content(log))
		wantEqual(t, "whether each byte is there once", strings.ReplaceAll(content, "end", "") == strings.ReplaceAll(record, "end", "") && len(content) == len(record)+3, true)
		return content == record+"end", <-ended
	})
}

// The mount has never looked whether the reply to the write has landed, since the file was closed.
func TestAnOpenAfterAnotherMountsTruncationHasTheNewSize(t *testing.T) {
	b, a := twoMounts(t, mount.RuleShortSettling)
	for round := range 5 {
		name := fmt.Sprint(round)
		a.write(name, "a long log")
		must(t, os.Truncate(b.path(name), 2))
		wantEqual(t, "the kernel's size", kernelsSize(t, a.open(name, os.O_RDONLY)), 2)
	}
}

// Each look-up has the kernel discard the replies that are on their way, among them the one that is to lower the size.
func TestLookupsKeepNoOldSize(t *testing.T) {
	b, a := twoMounts(t, mount.RuleShortSettling)
	a.write("log", "")
	log := a.open("log", os.O_RDONLY)
	lookUp := func(uint64) error {
		fd, err := unix.Open(a.path("log"), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	}
	must(t, race(t, func(uint64) error {
		err := errors.Join(os.Truncate(b.path("log"), 10), os.Truncate(b.path("log"), 2))
		if size := kernelsSize(t, log); err == nil && size != 2 {
			return fmt.Errorf("the kernel's size is %d, want 2", size)
		}
		return err
	}, slices.Repeat([]func(uint64) error{lookUp}, 8)...))
}

// wantSizeOfStoredFile has b truncate a log under a write lease. The kernel of a has had a page of it, and must have the new size.
func wantSizeOfStoredFile(t *testing.T, stillReads, announced, byOpen bool) {
	b, a := twoMounts(t, mount.RuleShortSettling, mount.RuleNoGates)
	for round := range 5 {
		name := fmt.Sprint(round)
		b.write(name, "a long log")
		reader, log := a.open(name, os.O_RDONLY), a.open(name, os.O_WRONLY|os.O_APPEND)
		_, err := sent(reader)
		if must(t, err); !stillReads {
			must(t, reader.Close())
			eventually(t, "the reader is released", func() bool { return os.Remove(mount.GatePath(a.dir, mount.AfterRelease, "file")) == nil })
		}
		file, view := b.mapFile(name, os.O_RDWR, 1)
		if !announced {
			must(t, unix.Fallocate(int(file.Fd()), 0, 0, 1)) // after which the kernel sends no probe
		}
		left := ""
		if poke(t, view, 0, "A"); byOpen {
			b.open(name, os.O_WRONLY|os.O_TRUNC)
		} else {
			left = "A "
			must(t, file.Truncate(2))
		}
		wantEqual(t, "the kernel's size", kernelsSize(t, log), int64(len(left)))
		wantEqual(t, "the bytes", readAt(t, file, 0, 10), left)
	}
}

func TestALogThatIsNoLongerReadShrinksWithAMappedFilesTruncation(t *testing.T) {
	needStores(t)
	wantSizeOfStoredFile(t, false, false, false)
}

func TestAFileThatIsReadShrinksWithAMappedFilesTruncation(t *testing.T) {
	needStores(t)
	wantSizeOfStoredFile(t, true, true, false)
}

func TestAFileThatIsReadShrinksWhenAnOpenEmptiesAMappedFile(t *testing.T) {
	needStores(t)
	wantSizeOfStoredFile(t, true, true, true)
}

// A successor cannot know whether the keeper has raised the size to this offset, at which an append would then be sent.
func TestAnAIOWriteAtTheRaisedSizeLandsThere(t *testing.T) {
	wantWriteAtRaisedSize(t, asyncWays["AIO"])
}

func wantWriteAtRaisedSize(t *testing.T, way asyncWay) {
	needAsync(t)
	a, b := withKeeper(t)
	a.write("file", "old")
	writer := b.open("file", os.O_WRONLY)
	_, view := b.mapFile("file", os.O_RDONLY, 3)
	peek(view, 0)
	b.crash()
	_, err := repeated(func() (int, error) {
		return way.do(asyncCall{fd: writer.Fd(), buffer: []byte("new"), offset: mount.Headroom})
	})
	must(t, err)
	wantEqual(t, "the size", a.stat("file").Size, mount.Headroom+3)
}

// The append's entry is still in its ring, and its buffer has the write's bytes.
func TestAWriteThroughIOUringIsNotTakenForAFinishedAppend(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	const far = 1 << 20
	for name, options := range map[string]uint8{"plain": 0, "registered": registeredFile} {
		file, record := b.open(name, os.O_WRONLY|os.O_CREATE), []byte("record")
		must(t, afterAppendInRing(a, name, file, record, func() (func() (int, error), error) {
			entry := ringEntry{opcode: ringWrite, options: options, fd: uint32(file.Fd()), offset: far, count: uint32(len(record))}
			return enterRing(entry, asyncCall{buffer: record})
		}))
		wantEqual(t, "the size of "+name, a.stat(name).Size, int64(far+len(record)))
	}
}

// afterAppendInRing appends to an empty file by flag, and makes a write while the append's entry is still in its ring.
func afterAppendInRing(a folder, name string, file *os.File, record []byte, submit func() (await func() (int, error), _ error)) error {
	endAppend, err := submitToRing(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND})
	must(a.t, err)
	eventually(a.t, "the append is made", func() bool { return a.stat(name).Size > 0 })
	endWrite, err := submit()
	must(a.t, err)
	_, err = endWrite()
	_, appendErr := endAppend()
	return errors.Join(err, appendErr)
}
