// Package thread reads from /proc what FUSE does not say about the thread behind a request.
package thread

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// ID is a thread, or a process by its first thread. FUSE gives zero for one outside this process's PID namespace.
type ID uint32

func (id ID) path(name string) string { return "/proc/" + strconv.Itoa(int(id)) + "/" + name }

// read returns a file of the thread. It makes half the system calls of os.ReadFile, which matters on a request's path.
func (id ID) read(name string) ([]byte, error) {
	fd, err := unix.Open(id.path(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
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
	for line := range bytes.Lines(text) {
		if rest, ok := bytes.CutPrefix(line, []byte(name+":")); ok {
			return bytes.TrimSpace(rest)
		}
	}
	return nil
}

// number is zero for anything but a number.
func number(text []byte, base int) uint64 {
	n, err := strconv.ParseUint(string(text), base, 64)
	if err != nil {
		return 0
	}
	return n
}

// Groups returns the thread's secondary groups, or none if they cannot be read.
func (id ID) Groups() []uint32 {
	status, _ := id.read("status")
	var groups []uint32
	for group := range bytes.FieldsSeq(field(status, "Groups")) {
		groups = append(groups, uint32(number(group, 10)))
	}
	return groups
}

// Process returns the thread's process, or zero.
func (id ID) Process() ID {
	status, _ := id.read("status")
	return ID(number(field(status, "Tgid"), 10))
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
	switch {
	case pending&^set("SigCgt")&^survived != 0:
		return Fatal
	case pending&mask(unix.SIGINT, unix.SIGTERM, unix.SIGHUP, unix.SIGQUIT) != 0:
		return Cancel
	}
	return Harmless
}

// CPU returns how long the thread has run, or zero.
func (id ID) CPU() time.Duration {
	stat, _ := id.read("schedstat")
	ran, _, _ := bytes.Cut(stat, []byte(" "))
	return time.Duration(number(ran, 10))
}

// FDPath names one of the thread's open files.
func (id ID) FDPath(fd uint64) string { return id.path("fd/" + strconv.FormatUint(fd, 10)) }

// Holding returns the threads of all other processes that have a file open, as far as this process may look.
func Holding(device, ino uint64) []ID {
	processes, searches := list("/proc"), newSearches()
	held := make([][]ID, len(processes))
	for i, process := range processes {
		searches.Go(func() error {
			if process != ID(os.Getpid()) && process.holds(device, ino) {
				held[i] = list(process.path("task"))
			}
			return nil
		})
	}
	_ = searches.Wait()
	return slices.Concat(held...)
}

func (id ID) holds(device, ino uint64) bool {
	dir, err := os.Open(id.path("fd"))
	if err != nil {
		return false
	}
	defer func() { _ = dir.Close() }()
	isFile := func(fd string) bool {
		var first [1]byte // sockets and pipes are most, and have no path
		if _, err := unix.Readlinkat(int(dir.Fd()), fd, first[:]); err != nil || first[0] != '/' {
			return false
		}
		_, is := id.fileInfo(number([]byte(fd), 10), device, ino)
		return is
	}
	var found atomic.Bool
	searches := newSearches()
	for !found.Load() {
		fds, err := dir.Readdirnames(fdsPerSearch)
		if err != nil {
			break
		}
		searches.Go(func() error {
			if slices.ContainsFunc(fds, isFile) {
				found.Store(true)
			}
			return nil
		})
	}
	_ = searches.Wait()
	return found.Load()
}

const fdsPerSearch = 256

// newSearches spreads the work over the processors, since a change waits for it under a lease that is running out.
func newSearches() *errgroup.Group {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	return &group
}

// fileInfo returns the fdinfo of a descriptor, and whether it is of the file. No other file's file system is asked.
func (id ID) fileInfo(fd, device, ino uint64) (info []byte, is bool) {
	info, _ = id.read("fdinfo/" + strconv.FormatUint(fd, 10))
	if number(field(info, "ino"), 10) != ino {
		return info, false
	}
	on, err := DeviceOf(id.FDPath(fd)) // another mount shows the same inode numbers
	return info, err == nil && on == device
}

// Asleep reports whether the thread is not running, or has gone. Unlike Call, it counts one that is being woken as running.
func (id ID) Asleep() bool {
	stat, _ := id.read("task/" + strconv.Itoa(int(id)) + "/stat")
	// The state follows the command's name, which may hold any character.
	return !bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" R"))
}

func list(dir string) []ID {
	entries, _ := os.ReadDir(dir) // a process that has gone has no threads
	ids := make([]ID, 0, len(entries))
	for _, entry := range entries {
		if id := number([]byte(entry.Name()), 10); id != 0 {
			ids = append(ids, ID(id))
		}
	}
	return ids
}

// ErrRunning means that a thread is on a CPU or waits for one, so that its system call cannot be seen.
var ErrRunning = errors.New("the thread is running")
