package thread

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A thread's flags, from linux/sched.h.
const (
	flagExiting      = 0x4
	flagPostCoreDump = 0x8 // which is the first step of any exit
	flagIOWorker     = 0x10
	flagDumpsCore    = 0x200
	flagSignaled     = 0x400
	flagKernel       = 0x200000
)

type state struct {
	letter                   byte
	flags, pending, exitCode uint64
}

func (id ID) state() (state, error) {
	const flags, pending, exitCode = 6, 28, 49 // after the name
	stat, err := id.read("stat")
	words := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(words) <= exitCode {
		return state{}, fmt.Errorf("thread %d has no state: %w", id, err)
	}
	return state{words[0][0], number(words[flags], 10), number(words[pending], 10), number(words[exitCode], 10)}, nil
}

// SleepsLightly reports whether the thread is in a sleep that any signal ends, as a wait for a reply is at first.
func (id ID) SleepsLightly() bool {
	s, err := id.state()
	return err == nil && s.letter == 'S'
}

// IsKernels reports whether the thread is known to be the kernel's own. A worker of io_uring is not.
func (id ID) IsKernels() bool {
	s, err := id.state()
	return err == nil && s.flags&flagKernel != 0
}

// Process returns the thread's process, or zero if that cannot be seen, or the thread is the kernel's own.
func (id ID) Process() ID {
	if s, err := id.state(); err != nil || s.flags&flagKernel != 0 {
		return 0
	}
	status, _ := id.read("status")
	return ID(number(field(status, "Tgid"), 10))
}

// Fate is what is known to have become of a process.
type Fate int

const (
	// Lives is also the fate of a process that cannot be seen.
	Lives Fate = iota
	// Exits means that the process has ended by itself, or is doing so.
	Exits
	// Killed is also the fate of a process that is gone.
	Killed
)

// Fate returns that of a process.
func (id ID) Fate() Fate {
	if !id.IsVisible() {
		return Lives
	} else if id.HasEnded() {
		return Killed
	}
	threads, err := os.ReadDir(fmt.Sprint("/proc/", id, "/task"))
	if err != nil {
		return Lives
	}
	fate := Killed
	for _, entry := range threads {
		thread := ID(number([]byte(entry.Name()), 10))
		switch s, err := thread.state(); {
		case s.flags&(flagDumpsCore|flagExiting|flagPostCoreDump) == flagDumpsCore:
			return Lives // it is still writing
		case err != nil && thread.HasEnded(), s.flags&flagIOWorker != 0, s.flags&flagSignaled != 0, s.pending&mask(unix.SIGKILL) != 0:
		case s.flags&(flagExiting|flagPostCoreDump) != 0:
			fate = Exits
		default:
			return Lives
		}
	}
	return fate
}

// MaySeeCloseFail reports whether a thread that is closing a file may see the result. It does not as it exits or starts
// another program, and at those moments it has no program's text. The answer comes from the thread's status, since
// reading its stat would wait for an exec, and so for the close itself.
func (id ID) MaySeeCloseFail() bool {
	status, err := id.read("status")
	if err != nil {
		return true
	}
	text, _, _ := bytes.Cut(field(status, "VmExe"), []byte(" "))
	if number(text, 10) == 0 {
		return false
	}
	// Linux 7.3 closes an exec's files before it takes that lock, and under the old program (do_close_on_exec_flush).
	call, err := id.AwaitCall(context.Background())
	return err != nil || call.number != unix.SYS_EXECVE && call.number != unix.SYS_EXECVEAT
}

// DiesOfASignal reports whether a thread that is closing a file is known to do so because its process has been killed. It reads
// the stat only of one that has no memory left, and so is in no exec.
func (id ID) DiesOfASignal() bool {
	if status, err := id.read("status"); err != nil || len(field(status, "VmExe")) > 0 {
		return false
	}
	s, err := id.state()
	return err == nil && unix.WaitStatus(s.exitCode).Signaled()
}

// ServesTheKilled reports whether the thread is copying to or from the memory of a process that has been killed.
func (id ID) ServesTheKilled() bool {
	call, err := id.WaitingCall()
	copies := call.number == unix.SYS_PROCESS_VM_WRITEV || call.number == unix.SYS_PROCESS_VM_READV
	return err == nil && copies && !call.narrow && ID(call.args[0]).Fate() == Killed
}

// MayGrowFilesTo reports whether a size is known to be within the thread's limit.
func (id ID) MayGrowFilesTo(size uint64) bool {
	limits, _ := id.read("limits")
	_, line, _ := bytes.Cut(limits, []byte("Max file size"))
	words := bytes.Fields(line[:min(len(line), 64)])
	return len(words) > 0 && (string(words[0]) == "unlimited" || number(words[0], 10) >= size)
}
