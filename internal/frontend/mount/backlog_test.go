package mount_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// addBallast keeps so many asynchronous writes under way, until its result is called.
func (f folder) addBallast(count int) (drop func()) {
	gate, buffer := mount.GatePath(f.dir, mount.AtWrite, mount.Ballast), []byte(mount.Ballast)
	f.write("ballast", "room for it")
	must(f.t, os.WriteFile(gate, nil, 0o644))
	var context uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(count), uintptr(unsafe.Pointer(&context)), 0)
	wantEqual(f.t, "the error of io_setup", errno, 0)
	block := aioBlockOf(asyncCall{fd: f.open("ballast", os.O_WRONLY|unix.O_DIRECT).Fd(), buffer: buffer})
	drop = func() { _ = os.Remove(gate) }
	f.t.Cleanup(func() {
		drop()
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0)
		runtime.KeepAlive(block)
	})
	for range count {
		_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block)))
		wantEqual(f.t, "the error of io_submit", errno, 0)
	}
	return drop
}

// The kernel holds a write back, after it has let go of the inode's lock, only if two threads take the last place at once.
func TestAWriteThatTheKernelHoldsBackKeepsItsOldEnd(t *testing.T) {
	devtest.Costly(t)
	needAsync(t)
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates, mount.RuleNoStagedLapse))
	gate, dropBallast := mount.GatePath(b.dir, mount.AtWrite, "3"), b.addBallast(8191)
	defer dropBallast()
	for try := range 3000 {
		var ready, submitted atomic.Int32
		names, results := []string{fmt.Sprint("one", try), fmt.Sprint("two", try)}, make(chan error, 2)
		must(t, os.WriteFile(gate, nil, 0o644))
		var calls []asyncCall
		for _, name := range names {
			a.write(name, "old")
			log := b.open(name, os.O_WRONLY|unix.O_DIRECT)
			must(t, log.Sync())
			calls = append(calls, asyncCall{fd: log.Fd(), buffer: []byte("OWN"), offset: 3})
		}
		for _, call := range calls {
			go func() {
				for ready.Add(1); ready.Load() < 2; {
					continue
				}
				await, err := submitAIO(call)
				if submitted.Add(1); err == nil {
					_, err = await()
				}
				results <- err
			}()
		}
		eventually(t, "a write is at the gate", func() bool { _, err := os.Lstat(gate + ".reached"); return err == nil })
		isHeld := submitted.Load() == 2
		if isHeld {
			for _, name := range names {
				writeAt(t, a.open(name, os.O_WRONLY), 3, "new")
			}
		}
		must(t, os.Remove(gate))
		first, second := <-results, <-results
		if must(t, os.Remove(gate+".reached")); !isHeld {
			continue
		}
		t.Log("a write was held back in try", try)
		if !errors.Is(first, unix.EINTR) || !errors.Is(second, unix.EINTR) {
			t.Errorf("the writes gave %v and %v", first, second)
		}
		dropBallast()
		for i, name := range names {
			a.wantContent(name, "oldnew")
			eventually(t, "the write can be repeated", func() bool { _, err := asyncWays["AIO"].do(calls[i]); return err == nil })
		}
		return
	}
	t.Fatal("no two threads took the last place at once")
}

func TestAnOldEndStaysInDoubtWhileTheKernelMayHoldAWriteBack(t *testing.T) {
	needAsync(t)
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates))
	a.write("log", "old")
	log, dropBallast := int(b.open("log", os.O_WRONLY).Fd()), b.addBallast(8192)
	defer dropBallast()
	writeAt(t, a.open("log", os.O_WRONLY), 3, "new")
	_, err := unix.Pwrite(log, []byte("OWN"), 3)
	wantEqual(t, "the error", err, error(unix.EINTR))
	a.wantContent("log", "oldnew")
	dropBallast()
	eventually(t, "the write can be repeated", func() bool { _, err := unix.Pwrite(log, []byte("OWN"), 3); return err == nil })
	a.wantContent("log", "oldOWN")
}
