package thread

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Call is the system call in which a thread sleeps.
type Call struct {
	thread ID
	number uint64 // math.MaxUint64 outside any call, as in a page fault
	args   [6]uint64
}

// Call returns what the thread sleeps in, or ErrRunning. It needs the permission that ptrace does.
func (id ID) Call() (Call, error) {
	var text [256]byte
	length, err := id.readCall(text[:])
	if err != nil {
		return Call{}, err
	}
	words := bytes.Fields(text[:length])
	if len(words) == 1 {
		return Call{}, ErrRunning
	}
	call := Call{thread: id, number: math.MaxUint64}
	if len(words) > len(call.args) {
		call.number = number(words[0], 10)
		for i := range call.args {
			call.args[i] = number(words[i+1], 0)
		}
	}
	return call, nil
}

// WaitingCall is Call for a thread that waits for a reply, and so is asleep or about to be.
func (id ID) WaitingCall() (Call, error) {
	for start := time.Now(); ; {
		call, err := id.Call()
		waited := time.Since(start)
		if !errors.Is(err, ErrRunning) || waited > 2*time.Second {
			return call, err
		}
		if waited > fallsAsleepIn {
			Pause(waited)
		}
	}
}

// fallsAsleepIn is how long a thread that has sent a request takes to fall asleep, unless it loses its processor.
const fallsAsleepIn = 30 * time.Microsecond

// Pause sleeps between two looks at a thread. time.Sleep would round a short pause up to a millisecond.
func Pause(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) }

var renameCalls = append([]uint64{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}, oldRenameCalls...)

var createCalls = append([]uint64{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT}, oldCreateCalls...)

var pathCalls = slices.Concat(renameCalls, createCalls, oldPathCalls, []uint64{
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_UNLINKAT, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
	unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_CHDIR, unix.SYS_EXECVE,
})

// OnlyWalks reports whether the call is known to use a directory's attributes for nothing but permission checks.
func (c Call) OnlyWalks() bool { return slices.Contains(pathCalls, c.number) }

// ChangesName reports whether the call is known to be a rename, or an open that must create its file.
func (c Call) ChangesName() bool {
	const createNew = unix.O_CREAT | unix.O_EXCL
	return slices.Contains(renameCalls, c.number) || c.number == unix.SYS_OPENAT && c.args[2]&createNew == createNew
}

// DeviceOf returns the device of a file without asking its file system.
func DeviceOf(path string) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}
