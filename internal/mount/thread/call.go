package thread

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// fallsAsleepIn is how long a thread that has sent a request takes to fall asleep, unless it loses its processor.
	fallsAsleepIn = 30 * time.Microsecond
	// longestLook is about what the message costs that knowing the call would save.
	longestLook = 500 * time.Microsecond
)

// Call is the system call in which a thread sleeps.
type Call struct{ number uint64 }

// WaitingCall returns the call of a thread that waits for a reply. It needs the permission that ptrace does.
func (id ID) WaitingCall() (Call, error) {
	var text [256]byte
	for start := time.Now(); ; {
		length, err := id.readCall(text[:])
		if err != nil {
			return Call{}, err
		}
		words, waited := bytes.Fields(text[:length]), time.Since(start)
		if running := len(words) == 1; !running || waited > longestLook {
			return parseCall(words)
		}
		if waited > fallsAsleepIn {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(waited))), nil) // time.Sleep would take a millisecond
		}
	}
}

var errNoCall = errors.New("the thread is not asleep in a call of its own")

// parseCall takes a call's number, its arguments, the stack pointer and the program counter. A worker of io_uring shows
// the call in which it was started, and no stack.
func parseCall(words [][]byte) (call Call, _ error) {
	const stack = 1 + 6 // after the number and the arguments
	if len(words) <= stack || number(words[stack], 0) == 0 {
		return call, errNoCall
	}
	call.number = number(words[0], 10)
	return call, nil
}

var renameCalls = append([]uint64{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}, oldRenameCalls...)

var createCalls = append([]uint64{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT}, oldCreateCalls...)

// pathCalls has no number that stands for a stat in a 32-bit program, since /proc does not say which numbering is meant.
var pathCalls = slices.Concat(renameCalls, createCalls, oldPathCalls, []uint64{
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_UNLINKAT, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
	unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_CHDIR, unix.SYS_EXECVE,
})

// OnlyWalks reports whether the call is known to use a directory's attributes for nothing but permission checks.
func (c Call) OnlyWalks() bool { return slices.Contains(pathCalls, c.number) }

// RepeatsIfStale reports whether the kernel is known to walk a waiting thread's path a second time after a look-up gives
// ESTALE. It does not for the name that a call creates. This is seldom asked, so it gives a starved thread time to fall asleep.
func (id ID) RepeatsIfStale() bool {
	const looks = 200
	call, err := id.WaitingCall()
	for i := 0; i < looks && errors.Is(err, errNoCall); i++ {
		call, err = id.WaitingCall()
	}
	stats := call.number == unix.SYS_NEWFSTATAT || call.number == unix.SYS_STATX
	return err == nil && (stats || call.OnlyWalks() && !slices.Contains(createCalls, call.number))
}

// DeviceOf returns the device of a file without asking its file system.
func DeviceOf(path string) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}
