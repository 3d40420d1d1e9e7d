package mount_test

import (
	"bufio"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// pester signals the calling goroutine's thread over and over, until the returned function is called.
func pester(signal unix.Signal) (stop func()) {
	runtime.LockOSThread()
	thread, stopped := unix.Gettid(), make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(time.Millisecond):
				_ = unix.Tgkill(os.Getpid(), thread, signal)
			}
		}
	}()
	return func() {
		close(stopped)
		runtime.UnlockOSThread()
	}
}

func TestRangeLocks(t *testing.T) {
	a, b := twoMounts(t)
	first, second := a.open("db", os.O_RDWR|os.O_CREATE), b.open("db", os.O_RDWR)
	lock := func(file *os.File, command int, start int64) error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: 10})
	}
	must(t, lock(first, unix.F_SETLK, 0))
	wantError(t, lock(second, unix.F_SETLK, 5), unix.EAGAIN)
	must(t, lock(second, unix.F_SETLK, 10))
	conflict := unix.Flock_t{Type: unix.F_RDLCK}
	must(t, unix.FcntlFlock(second.Fd(), unix.F_GETLK, &conflict))
	wantEqual(t, "the conflict", conflict, unix.Flock_t{Type: unix.F_WRLCK, Len: 10})

	writeAt(t, first, 0, "locked")
	must(t, a.open("db", os.O_RDONLY).Close()) // any close gives up the process's locks
	must(t, lock(second, unix.F_SETLK, 0))
	wantEqual(t, "the holder's bytes", readAt(t, second, 0, 10), "locked")

	got := make(chan error)
	go func() {
		defer pester(unix.SIGURG)()
		got <- lock(first, unix.F_SETLKW, 0)
	}()
	select {
	case err := <-got:
		t.Fatalf("the wait for a held lock ended with %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	must(t, second.Close())
	must(t, <-got)
}

func TestAFlockEndsWithItsHolder(t *testing.T) {
	a, b := twoMounts(t)
	held := a.open("lock", os.O_RDWR|os.O_CREATE)
	must(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))
	holder := exec.Command("sh", "-c", "echo started; exec sleep 60")
	holder.ExtraFiles = []*os.File{held}
	output, err := holder.StdoutPipe()
	must(t, err)
	must(t, holder.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	must(t, err)
	must(t, held.Close())

	waiter := b.open("lock", os.O_RDONLY)
	wantError(t, unix.Flock(int(waiter.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	must(t, holder.Process.Kill())
	must(t, unix.Flock(int(waiter.Fd()), unix.LOCK_EX))
	_ = holder.Wait() // it was killed
}
