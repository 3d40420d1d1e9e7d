// Package thread reads from /proc what FUSE does not say about the one thread behind a request. Any of it may be
// unavailable, which is never a reason to fail a call.
package thread

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// ID is a thread, or a process by its first thread. FUSE gives zero for one outside this process's PID namespace.
type ID uint32

// sharesIDs reports whether /proc numbers threads as FUSE does. A container may have been given its host's.
var sharesIDs = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self")
	return self == strconv.Itoa(os.Getpid())
})

func (id ID) open(name string) (fd int, err error) {
	if !sharesIDs() {
		return 0, unix.ENOENT
	}
	return unix.Open("/proc/"+strconv.Itoa(int(id))+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// read returns a file of the thread. It makes half the system calls of os.ReadFile, which matters on a request's path.
func (id ID) read(name string) ([]byte, error) {
	fd, err := id.open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(fd) }()
	for size := 2048; ; size *= 8 {
		buf := make([]byte, size)
		n, err := unix.Pread(fd, buf, 0)
		if err != nil {
			return nil, err
		}
		if n < size {
			return buf[:n], nil
		}
	}
}

// field returns what follows "name:" on its line.
func field(text []byte, name string) []byte {
	rest, isFirst := bytes.CutPrefix(text, []byte(name+":"))
	if !isFirst {
		_, rest, _ = bytes.Cut(text, []byte("\n"+name+":"))
	}
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return bytes.TrimSpace(line)
}

// number is zero for anything but a number.
func number(text []byte, base int) uint64 {
	n, err := strconv.ParseUint(string(text), base, 64)
	if err != nil {
		return 0
	}
	return n
}

// HasEnded reports whether the thread is known to be gone.
func (id ID) HasEnded() bool {
	_, err := unix.Getpgid(int(id))
	return errors.Is(err, unix.ESRCH)
}

// Signals is what the signals pending on a thread ask of it.
type Signals int

const (
	// Harmless signals, such as timers and SIGURG, are no reason to give up a call.
	Harmless Signals = iota
	// Cancel is a request to stop that the program handles itself.
	Cancel
	// Fatal signals end the process as soon as the call returns.
	Fatal
	// Unknown means that the thread cannot be seen.
	Unknown
)

func mask(signals ...syscall.Signal) (bits uint64) {
	for _, signal := range signals {
		bits |= 1 << (signal - 1)
	}
	return bits
}

// Signals classifies the thread's pending signals.
func (id ID) Signals() Signals {
	status, err := id.read("status")
	if err != nil {
		return Unknown
	}
	set := func(name string) uint64 { return number(field(status, name), 16) }
	pending := (set("SigPnd") | set("ShdPnd")) &^ set("SigBlk") &^ set("SigIgn")
	survived := mask(unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH,
		unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)
	if number(field(status, "TracerPid"), 10) != 0 { // a debugger may discard any other
		survived = ^mask(unix.SIGKILL)
	}
	switch {
	case pending&^set("SigCgt")&^survived != 0:
		return Fatal
	case pending&set("SigCgt")&mask(unix.SIGINT, unix.SIGTERM, unix.SIGHUP, unix.SIGQUIT) != 0:
		return Cancel
	}
	return Harmless
}

// IsVisible reports whether /proc can say how the thread fares.
func (id ID) IsVisible() bool { return id != 0 && sharesIDs() }

// Watch returns a test of whether a thread that has been woken has since run: it has slept again, ended, or used two
// ticks of a processor since the first test.
func (id ID) Watch() (hasRun func() bool) {
	first := ^uint64(0)
	return func() bool {
		stat, err := id.read("stat")
		words := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if err != nil || len(words) < 13 {
			return id.HasEnded()
		}
		used := number(words[11], 10) + number(words[12], 10)
		first = min(first, used)
		return words[0][0] != 'R' || used >= first+2
	}
}
