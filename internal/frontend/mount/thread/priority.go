package thread

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Unovertaken makes one system call on a real-time thread, which it passes to call. Such a thread keeps its place at the head of
// a kernel lock's queue, where any newcomer can overtake another (rwsem_try_write_lock in kernel/locking/rwsem.c). A process
// that may not use that priority makes the call as usual.
func Unovertaken(call func(ID) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if usual, err := unix.SchedGetAttr(0, 0); err == nil && BecomeRealTime() == nil {
		defer func() { _ = unix.SchedSetAttr(0, usual, 0) }() // whoever may raise the priority may restore it
	}
	return call(ID(unix.Gettid()))
}

// BecomeRealTime puts the calling thread, which must be locked, ahead of all ordinary ones and outside any quota of processor time.
func BecomeRealTime() error {
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

// AwaitsLock reports whether a thread of this process sleeps so that no signal wakes it, as it does in a lock's queue.
func (id ID) AwaitsLock() bool {
	s, err := id.state()
	return err == nil && s.letter == 'D'
}
