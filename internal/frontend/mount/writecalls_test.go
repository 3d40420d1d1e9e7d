package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// heldUpBeside returns once a thread's asynchronous write waits at a gate, and the thread sleeps in a later write at an offset.
// The result lets them go on in that order.
func (f folder) heldUpBeside(first asyncCall, offset string, later func() error) (finish func() error) {
	gate := mount.GatePath(f.dir, mount.AtWrite, offset)
	must(f.t, os.WriteFile(gate, nil, 0o644))
	f.t.Cleanup(func() { _ = os.Remove(gate) })
	finish = f.heldUp(mount.AtWrite, fmt.Sprint(first.offset), func() error {
		await, err := submitAIO(first)
		if err != nil {
			return err
		}
		placed := make(chan error, 1)
		go func() {
			_, err := await()
			placed <- errors.Join(err, os.Remove(gate))
		}()
		return errors.Join(later(), <-placed)
	})
	eventually(f.t, "the later write is at its gate", func() bool {
		_, err := os.Lstat(gate + ".reached")
		return err == nil
	})
	return finish
}

// The truncation makes the first write extend the file, as only the thread's present call otherwise can.
func TestAnAsynchronousWriteIsNotTakenForItsThreadsAppend(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	a.write("log", "12345678")
	log := b.open("log", os.O_WRONLY)
	finish := b.heldUpBeside(asyncCall{fd: log.Fd(), buffer: []byte("tile"), offset: 4}, "8", func() error {
		_, err := unix.Pwritev2(int(log.Fd()), [][]byte{[]byte("line")}, 0, unix.RWF_APPEND)
		return err
	})
	must(t, os.Truncate(a.path("log"), 6))
	must(t, finish())
	a.wantContent("log", "1234tileline")
}

func TestAnAsynchronousWriteInPlaceDoesNotAppendAsItsThreadWritesToAPipe(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	a.write("log", "12345678")
	log, pipe := b.open("log", os.O_WRONLY|os.O_APPEND), make([]int, 2)
	if _, err := unix.Pwritev2(int(log.Fd()), [][]byte{[]byte("1")}, 0, unix.RWF_NOAPPEND); err != nil {
		t.Skip("this kernel lacks RWF_NOAPPEND:", err)
	}
	must(t, unix.Pipe2(pipe, unix.O_CLOEXEC))
	defer unix.Close(pipe[1])
	finish := b.heldUp(mount.AtWrite, "2", func() error {
		await, err := submitAIO(asyncCall{fd: log.Fd(), buffer: []byte("head"), offset: 2, flags: unix.RWF_NOAPPEND})
		if err != nil {
			return err
		}
		placed := make(chan error, 1)
		go func() {
			_, err := await()
			placed <- errors.Join(err, unix.Close(pipe[0]))
		}()
		for !errors.Is(err, unix.EPIPE) {
			_, err = unix.Write(pipe[1], make([]byte, 1<<20))
		}
		return <-placed
	})
	time.Sleep(100 * time.Millisecond) // The thread fills the pipe.
	err := finish()
	a.wantContent("log", "12345678")
	wantError(t, err, unix.EINVAL)
}

// The thread sleeps in a write of the same bytes, so the first request passes for that call's.
func TestAnOvertakenWriteIsNotTakenForARepeat(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RuleNoGates)
	frame := b.startFrame("frame", os.O_WRONLY)
	add(t, frame, "cd")
	b.stat("frame") // This waits for the save, and keeps the lease.
	finish := b.heldUpBeside(asyncCall{fd: frame.Fd(), buffer: []byte("C"), offset: 2}, "0", func() error {
		_, first := frame.WriteAt([]byte("B"), 1)
		ahead := make(chan error, 1)
		go func() { _, err := unix.Pwrite(int(frame.Fd()), []byte("A"), 0); ahead <- err }() // It keeps the inode's lock at its gate.
		for len(ahead) == 0 && unix.Lstat(mount.GatePath(b.dir, mount.AtWrite, "0")+".reached", new(unix.Stat_t)) != nil {
			time.Sleep(time.Millisecond)
		}
		_, second := frame.WriteAt([]byte("C"), 2)
		return errors.Join(first, second, <-ahead)
	})
	time.Sleep(100 * time.Millisecond)
	must(t, errors.Join(finish(), frame.Close()))
	a.wantContent("frame", "ABCd")
}
