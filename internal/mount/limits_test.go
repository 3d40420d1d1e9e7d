package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/knownbug"
	"github.com/shoal-fs/shoal/internal/mount"
)

// These show what the kernel keeps a mount from doing. The journal has the reasons for each.

func TestAnAsynchronousReadIntoAMappingKeepsItsBytes(t *testing.T) {
	knownbug.Open(t, "U1")
	needAsync(t)
	a, b := twoMounts(t, mount.RulePromptReads)
	source := b.lateSource(a)
	wantReadIntoMapping(a, b, "io_uring", func(view []byte) (int, error) {
		return asyncWays["io_uring"].do(asyncCall{fd: uintptr(source), read: true, buffer: view})
	})
}

func TestUnmappingAfterACloseConfirmsNoLostStore(t *testing.T) {
	knownbug.Open(t, "U2")
	wantEqual(t, "whether stores were lost with no error", lostWithoutError(t, "close, store and unmap"), false)
}

func TestAKilledMountLeavesNoOldPage(t *testing.T) {
	knownbug.Open(t, "U3")
	a, b := twoMounts(t)
	a.write("file", "old")
	_, view := b.mapFile("file", os.O_RDONLY, 3)
	peek(view, 0)
	b.signal(t, unix.SIGKILL)
	_ = b.process.Wait() // it was killed
	defer startMountOn(t, b.dir)
	writeAt(t, a.open("file", os.O_WRONLY), 0, "new")
	wantEqual(t, "whether the mapping has the old byte", peek(view, 0) == "o", false)
}

func TestAFutexWakesAWaiterOnAnotherMount(t *testing.T) {
	knownbug.Open(t, "U4")
	a, b := twoMounts(t)
	a.write("mutex", "\x00\x00\x00\x00")
	_, here := a.mapFile("mutex", os.O_RDWR, 4)
	_, there := b.mapFile("mutex", os.O_RDWR, 4)
	const wait, wake = 0, 1
	woken := make(chan unix.Errno)
	go func() {
		errno := unix.EINTR
		for limit := (unix.Timespec{Sec: 5}); errno == unix.EINTR; {
			_, _, errno = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&there[0])), wait, 0, uintptr(unsafe.Pointer(&limit)), 0, 0)
		}
		woken <- errno
	}()
	time.Sleep(2 * time.Second)
	poke(t, here, 0, "\x01")
	_, _, _ = unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&here[0])), wake, 1)
	wantEqual(t, "the waiter's error", <-woken, 0)
}

func TestAProgramThatRunsOnAnotherMountCannotBeOverwritten(t *testing.T) {
	knownbug.Open(t, "U6")
	a, b := twoMounts(t)
	sleep, err := os.ReadFile("/bin/sleep")
	must(t, errors.Join(err, os.WriteFile(a.path("sleep"), sleep, 0o755)))
	running := exec.Command(b.path("sleep"), "60")
	must(t, running.Start())
	defer func() { _, _ = running.Process.Kill(), running.Wait() }()
	wantError(t, os.WriteFile(a.path("sleep"), []byte(strings.Repeat("x", len(sleep))), 0o755), unix.ETXTBSY)
}
