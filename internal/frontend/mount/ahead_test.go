package mount_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

func block(of byte, length int) []byte { return bytes.Repeat([]byte{of}, length) }

func (f folder) wantBytesAt(name string, offset int, want []byte) {
	f.t.Helper()
	wantEqual(f.t, "whether the last write to "+name+" shows", bytes.HasPrefix(f.content(name)[offset:], want), true)
}

func TestAWriteAfterACrashIsNoPieceOfAFinishedCall(t *testing.T) {
	needAsync(t)
	a, b := withKeeper(t, mount.RuleNoGates)
	const length, tail = 32_000, 16_000
	inParts := func(file *os.File, data []byte, offset int64) (int, error) {
		return unix.Pwritev(int(file.Fd()), slices.Collect(slices.Chunk(data, 32)), offset)
	}
	gate := mount.GatePath(b.dir, mount.AtLastPiece, "file")
	t.Cleanup(func() { _ = os.Remove(gate) })
	for name, later := range map[string]func(*os.File) (int, error){
		"AIO": func(file *os.File) (int, error) {
			return asyncWays["AIO"].do(asyncCall{fd: file.Fd(), buffer: block('n', 512), offset: tail})
		},
		"a like call": func(file *os.File) (int, error) { return inParts(file, block('n', length), tail) },
	} {
		file := b.open(name, os.O_WRONLY|os.O_CREATE)
		turns := make(chan struct{})
		ended := make(chan error, 1)
		must(t, os.WriteFile(gate, nil, 0o644))
		go func() {
			ended <- onOwnThread(func() error {
				_, err := inParts(file, block('o', length), 0)
				turns <- struct{}{}
				if <-turns; err == nil {
					_, err = later(file)
				}
				return err
			})
		}()
		<-turns
		b.crash()
		must(t, os.Remove(gate))
		turns <- struct{}{}
		must(t, <-ended)
		a.wantBytesAt(name, tail, block('n', 512))
	}
}

func TestAnAsynchronousWriteIsNoFirstPieceOfItsThreadsCall(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RulePromptPieces)
	a.write("file", string(block('-', 8192)))
	file, old := b.open("file", os.O_WRONLY|unix.O_DIRECT), block('o', 8192)
	must(t, onOwnThread(func() error {
		await, err := submitAIO(asyncCall{fd: file.Fd(), buffer: old[:4096]})
		if err != nil {
			return err
		}
		return errors.Join(errorOf(unix.Pwrite(int(file.Fd()), old, 0)), errorOf(await()),
			errorOf(asyncWays["AIO"].do(asyncCall{fd: file.Fd(), buffer: block('n', 512), offset: 4096})))
	}))
	a.wantBytesAt("file", 4096, block('n', 512))
}

func TestAnAsynchronousWriteWithoutODirectIsNoFirstPieceEither(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	a.write("file", string(block('-', 32768)))
	file := b.open("file", os.O_WRONLY)
	inParts := func(data []byte, offset int64) error {
		return errorOf(unix.Pwritev(int(file.Fd()), slices.Collect(slices.Chunk(data, 16)), offset))
	}
	for round := range byte(40) {
		old, newer := block(round, 16384), block(100+round, 16384)
		must(t, onOwnThread(func() error {
			await, err := submitAIO(asyncCall{fd: file.Fd(), buffer: old[:4096]})
			if err != nil {
				return err
			}
			return errors.Join(inParts(old, 0), errorOf(await()), inParts(newer, 4096))
		}))
		a.wantBytesAt("file", 4096, newer)
	}
}

// splitCall is a write of 1024 parts, whose memory can be taken away while it is under way.
type splitCall struct{ data, vector []byte }

func newSplitCall(t *testing.T, of byte) splitCall {
	const parts, each = 1024, 16
	memory, err := unix.Mmap(-1, 0, 1<<17, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	c := splitCall{memory[:parts*each], memory[1<<16:]}
	copy(c.data, block(of, len(c.data)))
	vector := unsafe.Slice((*[2]uintptr)(unsafe.Pointer(&c.vector[0])), parts)
	for i := range vector {
		vector[i] = [2]uintptr{uintptr(unsafe.Pointer(&c.data[i*each])), each}
	}
	return c
}

func (c splitCall) write(file *os.File, offset int) (int, error) {
	written, _, errno := unix.Syscall6(unix.SYS_PWRITEV, file.Fd(), uintptr(unsafe.Pointer(&c.vector[0])), 1024, uintptr(offset), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(written), nil
}

// hideOnceWritten makes some memory unreadable as soon as a file has bytes.
func (f folder) hideOnceWritten(name string, memory []byte) (await func() error) {
	return f.onceWritten(name, func() error { return unix.Mprotect(memory, unix.PROT_NONE) })
}

// onceWritten calls do as soon as a file has bytes. The function that it returns waits for that.
func (f folder) onceWritten(name string, do func() error) (await func() error) {
	done := make(chan error, 1)
	go func() {
		for stat, began := (unix.Stat_t{}), time.Now(); stat.Size == 0 && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			_ = unix.Stat(f.path(name), &stat)
		}
		done <- do()
	}()
	return func() error { return <-done }
}

func TestAWriteIsNoPieceOfACallThatWasCutShort(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptReplies)
	for name, offset := range map[string]int{"further on": 4096, "at the same place": 0} {
		file, old, newer := b.open(name, os.O_WRONLY|os.O_CREATE), newSplitCall(t, 'o'), newSplitCall(t, 'n')
		await := a.hideOnceWritten(name, old.data)
		must(t, onOwnThread(func() error {
			return errors.Join(errorOf(old.write(file, 0)), await(), errorOf(newer.write(file, offset)))
		}))
		a.wantBytesAt(name, offset, newer.data)
	}
}

func TestAWriteIsOneStepThoughItsBufferChanges(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptReplies)
	file, call := b.open("file", os.O_WRONLY|os.O_CREATE), newSplitCall(t, 'o')
	await := a.onceWritten("file", func() error { clear(call.data); return nil })
	must(t, errors.Join(errorOf(call.write(file, 0)), await()))
	a.wantBytesAt("file", 0, block('o', len(call.data)))
}

func TestAWriteOverACallThatWasCutShortIsMadeFromTheSameBuffers(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptReplies)
	file, call := b.open("file", os.O_WRONLY|os.O_CREATE), newSplitCall(t, 'o')
	await := a.hideOnceWritten("file", call.data)
	must(t, onOwnThread(func() error {
		if err := errors.Join(errorOf(call.write(file, 0)), await(), unix.Mprotect(call.data, unix.PROT_READ|unix.PROT_WRITE)); err != nil {
			return err
		}
		clear(call.data)
		return errorOf(call.write(file, 0))
	}))
	a.wantBytesAt("file", 0, call.data)
}

func TestAnAppendLandsOnceThoughItsCallGoesOutOfSight(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptReplies)
	log, call := b.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND), newSplitCall(t, 'r')
	await := a.hideOnceWritten("log", call.vector) // The kernel has its own copy.
	written, err := call.write(log, 0)
	must(t, errors.Join(err, await()))
	wantEqual(t, "what the call returns", written, len(call.data))
	wantEqual(t, "the size", a.stat("log").Size, int64(len(call.data)))
}

func TestALinkedAppendIsNoFirstPieceOfItsThreadsLastCall(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	log, padding := b.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|unix.O_DIRECT), block('p', 8192)
	total := 0
	for range 5 {
		written, err := asyncWays["io_uring"].do(asyncCall{fd: log.Fd(), buffer: padding[:4096], meanwhile: func() {
			written, err := log.Write(padding)
			must(t, err)
			total += written
		}})
		must(t, err)
		total += written
	}
	wantEqual(t, "the size", a.stat("log").Size, int64(total))
}

func TestALinkedWriteEndsBesideItsThreadsAppendOfTheSameBytes(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	file, same := b.open("file", os.O_WRONLY|os.O_CREATE|unix.O_DIRECT), block('s', 4096)
	stuck := time.AfterFunc(time.Minute, func() { _ = unix.Unmount(b.dir, unix.MNT_FORCE) })
	defer stuck.Stop()
	for round := 1; round <= 5; round++ {
		_, err := asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: same, offset: int64(round) << 22, meanwhile: func() {
			_, _ = unix.Pwritev2(int(file.Fd()), [][]byte{same}, 0, unix.RWF_APPEND)
		}})
		must(t, err)
		wantEqual(t, "the write's bytes", readAt(t, a.open("file", os.O_RDONLY), int64(round)<<22, 4), "ssss")
	}
}

func TestAReplayedAsynchronousWriteIsNotTakenForItsThreadsAppend(t *testing.T) {
	needAsync(t)
	a, b := withKeeper(t, mount.RulePromptPieces, mount.RulePromptReplies)
	a.write("file", string(block('-', 4096)))
	file, record := b.open("file", os.O_WRONLY|unix.O_DIRECT), block('r', 4096)
	add := func(data []byte) error {
		return errorOf(unix.Pwritev2(int(file.Fd()), [][]byte{data}, 0, unix.RWF_APPEND))
	}
	const step = 30 * time.Millisecond
	submitted, ended := make(chan struct{}), make(chan error, 2)
	go func() {
		ended <- onOwnThread(func() error {
			await, err := submitAIO(asyncCall{fd: file.Fd(), buffer: record})
			if close(submitted); err != nil {
				return err
			}
			time.Sleep(step) // The other append then has the inode's lock.
			return errors.Join(add(record), errorOf(await()))
		})
	}()
	<-submitted
	go func() { ended <- add(block('o', 4096)) }()
	time.Sleep(2 * step)
	b.crash()
	must(t, errors.Join(<-ended, <-ended))
	a.wantBytesAt("file", 0, record)
	wantEqual(t, "the size", a.stat("file").Size, 3*4096)
}
