package thread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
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
type Call struct {
	number uint64
	args   [6]uint64
	narrow bool // its stack and code lie where those of a 32-bit program do
}

// WaitingCall returns the call of a thread that waits for a reply. It needs the permission that ptrace does.
func (id ID) WaitingCall() (Call, error) {
	var text [256]byte
	for start := time.Now(); ; {
		length, err := calls.read(id, text[:])
		if err != nil {
			return Call{}, err
		}
		if call, err := parseCall(text[:length]); !errors.Is(err, errRunning) {
			return call, err
		}
		waited := time.Since(start)
		if waited > longestLook {
			return Call{}, errRunning
		}
		if waited > fallsAsleepIn {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(waited))), nil) // time.Sleep would take a millisecond
		}
	}
}

var (
	errNoCall  = errors.New("the thread is not asleep in a call of its own")
	errRunning = fmt.Errorf("%w yet", errNoCall)
)

// runOn has some of the threads that have been seen to go on running after a request.
var runOn [1024]atomic.Uint32

// Call is WaitingCall for a thread that is bound to fall asleep if it waits for the reply. One that goes on using the
// processor has sent an asynchronous request. One that is starved is waited for.
func (id ID) Call(ctx context.Context) (Call, error) {
	call, err := id.WaitingCall()
	if !errors.Is(err, errRunning) {
		return call, err
	}
	// Interrupts, and a virtual machine's pauses, count as a thread's own time.
	known, timeout := &runOn[int(id)%len(runOn)], 20*time.Millisecond
	if known.Load() == uint32(id) {
		timeout = 200 * time.Microsecond
	} else if state, _ := id.state(); state.flags&flagIOWorker != 0 {
		return call, errNoCall
	}
	for before := id.timeRun(); errors.Is(err, errRunning) && ctx.Err() == nil; call, err = id.WaitingCall() {
		if now := id.timeRun(); now == 0 || now-before > timeout {
			known.Store(uint32(id))
			break
		}
	}
	return call, err
}

// timeRun is zero if the kernel does not say.
func (id ID) timeRun() time.Duration {
	text, _ := id.read("schedstat")
	first, _, _ := bytes.Cut(text, []byte(" "))
	return time.Duration(number(first, 10))
}

// AwaitCall is Call for a request that is never asynchronous, such as a look-up. So it waits however long the thread runs.
func (id ID) AwaitCall(ctx context.Context) (Call, error) {
	for {
		if call, err := id.WaitingCall(); !errors.Is(err, errRunning) || ctx.Err() != nil {
			return call, err
		}
	}
}

// Renames reports whether the call is a rename, in any numbering.
func (c Call) Renames() bool {
	return slices.Contains(renameCalls, c.number&^x32Call) || slices.Contains(narrowRenameCalls, c.number)
}

// Truncates reports whether the call is known to set a file's size.
func (c Call) Truncates() bool {
	return !c.narrow && (c.number == unix.SYS_FTRUNCATE || c.number == unix.SYS_TRUNCATE)
}

// TruncatesTo reports whether a thread that waits for a reply is known to be giving an inode of a device that size, through a descriptor.
func (id ID) TruncatesTo(ctx context.Context, device, ino, size uint64) bool {
	call, err := id.AwaitCall(ctx)
	if err != nil || call.narrow || call.number != unix.SYS_FTRUNCATE || call.args[1] != size {
		return false
	}
	_, ok := (&Transfer{thread: id, fd: uint32(call.args[0])}).In(device, ino)
	return ok
}

var chownCalls = append([]uint64{unix.SYS_FCHOWN, unix.SYS_FCHOWNAT}, oldChownCalls...)

// Chowns reports whether a thread that waits for a reply is in a form of chown, and whether that is known. io_uring has no such call.
func (id ID) Chowns(ctx context.Context) (chowns, known bool) {
	call, err := id.AwaitCall(ctx)
	switch {
	case err != nil:
		state, _ := id.state()
		return false, state.flags&flagIOWorker != 0
	case slices.Contains(chownCalls, call.number&^x32Call):
		return !call.narrow, !call.narrow
	}
	return call.narrow && slices.Contains(narrowChownCalls, call.number), true
}

// SpliceTarget returns a transfer with just the descriptor that is written to, if a thread's call is known to copy between two.
func (id ID) SpliceTarget(c Call) (_ Transfer, splices bool) {
	if c.number == unix.SYS_SENDFILE {
		return Transfer{thread: id, fd: uint32(c.args[0])}, !c.narrow
	}
	return Transfer{thread: id, fd: uint32(c.args[2])}, !c.narrow && (c.number == unix.SYS_SPLICE || c.number == unix.SYS_COPY_FILE_RANGE)
}

// OpensByHandle reports whether a thread that waits for an open is known to have come by a file handle. The kernel's own
// threads count as that, since its NFS server is made of them.
func (id ID) OpensByHandle(ctx context.Context) bool {
	call, err := id.AwaitCall(ctx)
	if err != nil {
		return id.IsKernels()
	}
	return call.number == unix.SYS_OPEN_BY_HANDLE_AT || call.narrow && call.number == narrowOpenByHandle
}

// MayLock is false for a call that is known to hold no directory's lock while it checks permissions.
func (c Call) MayLock() bool {
	switch c.number {
	case unix.SYS_OPENAT:
		return c.args[2]&unix.O_CREAT != 0
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FSTAT, unix.SYS_CHDIR, unix.SYS_FCHDIR, unix.SYS_EXECVE,
		unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		return false
	}
	return true
}

// MayOpenPath reports whether the call is an open with O_PATH, or an openat2, whose flags are in the caller's memory.
func (c Call) MayOpenPath() bool {
	return c.number == unix.SYS_OPENAT2 || c.number == unix.SYS_OPENAT && c.args[2]&unix.O_PATH != 0 ||
		slices.Contains(oldOpenCalls, c.number) && c.args[1]&unix.O_PATH != 0
}

const x32Call = 1 << 30

// parseCall takes a call's number, its arguments, the stack pointer and the program counter. A worker of io_uring shows
// the call in which it was started, and no stack.
func parseCall(text []byte) (Call, error) {
	const stack = 1 + 6 // after the number and the arguments
	var words [stack + 2]uint64
	count := 0
	for text = bytes.TrimSpace(text); len(text) > 0 && count < len(words); count++ {
		var word []byte
		word, text, _ = bytes.Cut(text, []byte(" "))
		words[count] = number(word, 0)
	}
	if count == 1 {
		return Call{}, errRunning
	}
	if words[stack] == 0 {
		return Call{}, errNoCall
	}
	// A 64-bit program can lie that low too. No 32-bit call with the number of pwritev2 touches a file, and its flag must not be lost.
	narrow := words[stack]|words[count-1] <= math.MaxUint32 && words[0] != unix.SYS_PWRITEV2
	return Call{number: words[0], args: [6]uint64(words[1:stack]), narrow: narrow}, nil
}

var renameCalls = append([]uint64{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}, oldRenameCalls...)

var createCalls = append([]uint64{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT}, oldCreateCalls...)

// pathCalls has no number that stands for a stat in a 32-bit program, since /proc does not say which numbering is meant.
var pathCalls = slices.Concat(renameCalls, createCalls, oldPathCalls, []uint64{
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_UNLINKAT, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
	unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_CHDIR, unix.SYS_EXECVE,
})

// Creates reports whether the call is known to fail with EEXIST if its last name is taken.
func (c Call) Creates() bool { return slices.Contains(createCalls, c.number) }

// OnlyWalks reports whether the call is known to use a directory's attributes for nothing but permission checks.
func (c Call) OnlyWalks() bool { return slices.Contains(pathCalls, c.number) }

// RepeatsIfStale reports whether the kernel is known to walk a waiting thread's path a second time after a look-up gives
// ESTALE. It does not for the name that a call creates. This is seldom asked, so it gives a starved thread time to fall asleep.
func (id ID) RepeatsIfStale() bool {
	call, err := id.AwaitCall(context.Background())
	stats := call.number == unix.SYS_NEWFSTATAT || call.number == unix.SYS_STATX
	return err == nil && (stats || call.OnlyWalks() && !call.Creates())
}

// DeviceOf returns the device of a file without asking its file system.
func DeviceOf(path string) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}

// SleepsInRead reports whether a thread of this process is in read, and waits for something to come. One that is copying
// what has come may sleep too, in a page fault, but no signal ends that.
func (id ID) SleepsInRead() bool {
	if !id.SleepsLightly() {
		return false
	}
	call, err := id.WaitingCall()
	return err == nil && call.number == unix.SYS_READ
}

// AsksAccess returns the permissions about which the call asks, if it is one of the forms of access or of chdir.
func (c Call) AsksAccess() (want uint32) {
	var mode uint64
	switch {
	case c.number == unix.SYS_FACCESSAT, c.number == unix.SYS_FACCESSAT2:
		mode = c.args[2]
	case slices.Contains(oldAccessCalls, c.number) && !c.narrow:
		mode = c.args[1]
	case c.number == unix.SYS_CHDIR, c.number == unix.SYS_FCHDIR:
		mode = unix.X_OK
	}
	return uint32(mode) & (unix.R_OK | unix.W_OK | unix.X_OK)
}
