package mount_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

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
