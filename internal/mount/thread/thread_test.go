package thread

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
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
		must(t, job.Process.Signal(unix.SIGINT))
		if got := ID(job.Process.Pid).Signals(); got != want {
			t.Errorf("traced %v: SIGINT counts as %v, want %v", traced, got, want)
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
