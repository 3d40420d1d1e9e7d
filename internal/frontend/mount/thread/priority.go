package thread

import (
	"errors"
	"os"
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

// promptNice gives a thread nine times the share of an ordinary one.
const promptNice = -10

// BecomePrompt has all threads of this process, and those that they start, run ahead of the others in their scheduling group.
// Without CAP_SYS_NICE it does nothing. A policy or a niceness that the operator has chosen stays.
func BecomePrompt() error {
	for done, more := map[int]bool{}, true; more; { // A thread may start another just before its own turn.
		tasks, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		} else if !sharesIDs() {
			return errors.New("/proc is that of another PID namespace")
		}
		more = false
		for _, task := range tasks {
			id := int(number([]byte(task.Name()), 10))
			if attr, err := unix.SchedGetAttr(id, 0); !done[id] && err == nil && attr.Policy == unix.SCHED_NORMAL && attr.Nice == 0 {
				done[id], more = true, true
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, promptNice) // The thread may have ended.
			}
		}
	}
	return nil
}
