package thread

import (
	"os"
	"os/exec"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyPrivateMemoryOfNoFileIsAnonymous(t *testing.T) {
	program, err := os.Open(os.Args[0])
	must(t, err)
	defer program.Close()
	for _, c := range []struct{ fd, flags int }{
		{-1, unix.MAP_PRIVATE | unix.MAP_ANONYMOUS}, {-1, unix.MAP_SHARED | unix.MAP_ANONYMOUS}, {int(program.Fd()), unix.MAP_PRIVATE},
	} {
		page := os.Getpagesize()
		memory, err := unix.Mmap(c.fd, 0, 3*page, unix.PROT_READ|unix.PROT_WRITE, c.flags)
		must(t, err)
		must(t, unix.Mprotect(memory[2*page:], unix.PROT_READ))
		at, want := uint64(uintptr(unsafe.Pointer(&memory[1]))), uint64(0)
		if c.flags == unix.MAP_PRIVATE|unix.MAP_ANONYMOUS {
			want = at - 1 + uint64(2*page)
		}
		maps, err := os.Open("/proc/self/maps")
		must(t, err)
		if asked, parsed := ID(os.Getpid()).AnonymousUntil(at), parseAnonymousUntil(maps, at); asked != want || parsed != want {
			t.Errorf("a mapping with flags %#x is anonymous until %#x, and by the text until %#x, want %#x", c.flags, asked, parsed, want)
		}
		must(t, maps.Close())
		must(t, unix.Munmap(memory))
	}
}

func TestAProcessWithThreadsOrAChildIsNotAlone(t *testing.T) {
	if ID(os.Getpid()).IsAlone() {
		t.Error("a Go program is alone")
	}
	for script, want := range map[string]bool{"echo; read line": true, "(echo; read line); true": false} {
		job := exec.Command("sh", "-c", script)
		input, err := job.StdinPipe()
		must(t, err)
		output, err := job.StdoutPipe()
		must(t, err)
		must(t, job.Start())
		_, err = output.Read(make([]byte, 1))
		must(t, err)
		if alone := ID(job.Process.Pid).IsAlone(); alone != want {
			t.Errorf("a shell that runs %q is alone: %v", script, alone)
		}
		_, err = input.Write([]byte("\n"))
		must(t, err)
		must(t, job.Wait())
	}
}
