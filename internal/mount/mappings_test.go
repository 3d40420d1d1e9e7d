package mount_test

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/mount"
)

// mapCold maps a file that is no longer changing.
func mapCold(f folder, name string, size int) (*os.File, []byte) {
	coolDown()
	file := f.open(name, os.O_RDONLY)
	view, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	must(f.t, err)
	f.t.Cleanup(func() { must(f.t, unix.Munmap(view)) })
	return file, view
}

// peek has the kernel copy a mapped byte, since a long page fault in Go code would hold up the collector and so every test.
func peek(view []byte, offset int) string {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return err.Error()
	}
	got := make([]byte, 1)
	_, writeErr := unix.Write(pipe[1], view[offset:offset+1])
	_, readErr := unix.Read(pipe[0], got)
	if err := errors.Join(writeErr, readErr, unix.Close(pipe[0]), unix.Close(pipe[1])); err != nil {
		return err.Error()
	}
	return string(got)
}

func TestASlowSearchLeavesNoMappingStale(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSearch)
	const size = 256 << 10
	a.write("file", strings.Repeat("o", size))
	_, view := mapCold(b, "file", size)
	wantEqual(t, "a mapped byte", peek(view, 5000), "o")
	writeAt(t, a.open("file", os.O_WRONLY), 5000, "w")
	wantEqual(t, "a mapped byte after a write", peek(view, 5000), "w")
}

func TestAStarvedThreadLeavesNoMappingStale(t *testing.T) {
	a, b := twoMounts(t, mount.RuleThreadsRun)
	const size = 256 << 10
	a.write("file", strings.Repeat("o", size))
	file, view := mapCold(b, "file", size)
	busy := exec.Command("sh", "-c", "echo started; while :; do :; done")
	busy.ExtraFiles, busy.SysProcAttr = []*os.File{file}, &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	output, err := busy.StdoutPipe()
	must(t, err)
	runtime.LockOSThread() // the signal comes when the starting thread ends
	defer runtime.UnlockOSThread()
	must(t, busy.Start())
	defer func() { _, _ = busy.Process.Kill(), busy.Wait() }()
	_, err = bufio.NewReader(output).ReadString('\n')
	must(t, err)

	wantEqual(t, "a mapped byte", peek(view, 5000), "o")
	writeAt(t, a.open("file", os.O_WRONLY), 5000, "w")
	wantEqual(t, "a mapped byte after a write", peek(view, 5000), "w")
}

// A fault that waits for the search keeps its page locked, and the kernel drops pages in order.
func TestAWaitingFaultShieldsNoOldPages(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSearch)
	const size, last = 16 << 20, 16<<20 - 1
	a.write("file", strings.Repeat("o", size))
	_, view := mapCold(b, "file", size)
	wantEqual(t, "a mapped byte", peek(view, last), "o")
	written := a.open("file", os.O_WRONLY)

	// A frozen holder keeps the write waiting for a while after b has confirmed it.
	frozen := startMount(t)
	must(t, unix.Stat(filepath.Join(frozen.dir, filepath.Base(a.root), "file"), new(unix.Stat_t)))
	frozen.freeze(t)
	first := make(chan string, 1)
	time.AfterFunc(mount.ConfirmWithin+300*time.Millisecond, func() { first <- peek(view, 0) })
	writeAt(t, written, last, "w")
	after := peek(view, last)
	wantEqual(t, "the byte that was not written", <-first, "o")
	wantEqual(t, "a mapped byte after a write", after, "w")
}

func TestAFaultDuringASlowSearchTearsNoRead(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSearch)
	a.write("file", string(versionBytes(0, racedSize)))
	held, view := mapCold(b, "file", racedSize)
	finish := stickRead(t, a, held)
	_, writeErr := a.open("file", os.O_WRONLY).WriteAt(versionBytes(1, racedSize), 0)
	peek(view, racedSize/2) // the stuck read still needs this page
	data, readErr := finish()
	must(t, errors.Join(writeErr, readErr, checkVersion(data, 0, sameSize)))
	wantEqual(t, "the length of the read", len(data), racedSize)
}
