package thread

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlySIGKILLIsFatalToATracedThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for traced, want := range map[bool]Signals{false: Fatal, true: Harmless} {
		job := exec.Command("sleep", "60")
		job.SysProcAttr = &syscall.SysProcAttr{Ptrace: traced}
		if err := job.Start(); err != nil {
			t.Skipf("this process may not trace: %v", err)
		}
		defer func() { _, _ = job.Process.Kill(), job.Wait() }()
		if !traced {
			must(t, job.Process.Signal(unix.SIGSTOP))
		}
		// A signal stays pending while the job is stopped, as it does in a call that waits.
		must(t, unix.Waitid(unix.P_PID, job.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
		must(t, job.Process.Signal(unix.SIGTERM)) // A shell's background jobs ignore SIGINT.
		if got := ID(job.Process.Pid).Signals(); got != want {
			t.Errorf("traced %v: SIGTERM counts as %v, want %v", traced, got, want)
		}
	}
}

// Linux before 6.11 has only the text.
func TestBothWaysFindSharedMappings(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/file")
	must(t, err)
	defer file.Close()
	device, err := DeviceOf(file.Name())
	must(t, err)
	var want []Range
	for _, how := range [][2]int{{unix.PROT_WRITE, unix.MAP_SHARED}, {unix.PROT_READ, unix.MAP_SHARED}, {unix.PROT_WRITE, unix.MAP_PRIVATE}} {
		view, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), how[0], how[1])
		must(t, err)
		defer func() { must(t, unix.Munmap(view)) }()
		if at := uint64(uintptr(unsafe.Pointer(&view[0]))); want == nil {
			want = []Range{{at, at + uint64(len(view))}}
		}
	}
	text, err := os.Open("/proc/" + strconv.Itoa(os.Getpid()) + "/maps")
	must(t, err)
	defer text.Close()
	parsed, err := parseMappings(text, []uint64{device})
	must(t, err)
	found, err := ID(os.Getpid()).SharedMappings([]uint64{device})
	must(t, err)
	if found == nil && parsed == nil {
		t.Skip("this file system gives its mappings another device than its files")
	} else if !slices.Equal(found, want) || !slices.Equal(parsed, want) {
		t.Errorf("the query finds %x and the text has %x, want %x", found, parsed, want)
	}
}

// A splice to a full socket keeps its pipe locked, so a read of the pipe sleeps with its bytes at hand.
func TestAReadThatIsHeldUpDoesNotWaitForSomethingToCome(t *testing.T) {
	var pipe [2]int
	must(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	var calls sync.WaitGroup
	defer func() {
		_, _ = unix.Shutdown(sockets[1], unix.SHUT_RDWR), unix.Close(pipe[1])
		calls.Wait()
		_, _, _ = unix.Close(pipe[0]), unix.Close(sockets[0]), unix.Close(sockets[1])
	}()
	sleepIn := func(number uint64, call func()) ID {
		started := make(chan ID)
		calls.Go(func() {
			runtime.LockOSThread()
			started <- ID(unix.Gettid())
			call()
		})
		for id, end := <-started, time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if seen, err := id.WaitingCall(); err == nil && seen.number == number {
				return id
			}
		}
		t.Skip("this kernel does not hold the call up")
		return 0
	}
	if !sleepIn(unix.SYS_READ, func() { _, _ = unix.Read(sockets[0], make([]byte, 1)) }).SleepsInRead() {
		t.Error("a read of an empty socket does not count as waiting")
	}
	for err == nil {
		_, err = unix.SendmsgN(sockets[0], make([]byte, 4096), nil, nil, unix.MSG_DONTWAIT)
	}
	_, err = unix.Write(pipe[1], []byte("x"))
	must(t, err)
	sleepIn(unix.SYS_SPLICE, func() { _, _ = unix.Splice(pipe[0], nil, sockets[0], nil, 1, 0) })
	if sleepIn(unix.SYS_READ, func() { _, _ = unix.Read(pipe[0], make([]byte, 1)) }).SleepsInRead() {
		t.Error("a read whose bytes have come counts as waiting for them")
	}
}
