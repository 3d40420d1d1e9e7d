package workload

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

const (
	xattrName = "user.mark"
	// lockHeld is the mean time between reading the counter and writing it, in which another holder would be noticed.
	lockHeld = 20 * time.Millisecond
	// lockSilence is the least time in which a holder can lose its lock: 10 s, less the allowance for clocks.
	lockSilence = 9 * time.Second
)

// marks is a symbolic link, and a file with an extended attribute and a counter. Only mounts can lock the file or use
// its attribute.
type marks struct{}

func (marks) kind() history.Kind { return history.Marks }

func (o *object) link() string { return o.Path + "/link" }

func (marks) prepare(t *thread, o *object) error { return pieces{}.prepare(t, o) }

func (t *thread) verbs(everywhere, onMounts []history.Verb) []history.Verb {
	if _, ok := t.fs.(view.Kernel); ok {
		return append(everywhere, onMounts...)
	}
	return everywhere
}

func (t *thread) markReads() []history.Verb {
	return t.verbs([]history.Verb{history.Readlink, history.Read}, []history.Verb{history.GetXattr})
}

func (m marks) look(t *thread, o *object, _ history.Request) {
	m.record(t, o, history.Request{Verb: pick(t, t.markReads())})
}

func (m marks) survey(t *thread, o *object) {
	for _, verb := range t.markReads() {
		m.record(t, o, history.Request{Verb: verb})
	}
}

func (m marks) change(t *thread, o *object) history.Request {
	request := history.Request{ID: t.run.newID(), Verb: pick(t, t.verbs(
		[]history.Verb{history.Symlink, history.Publish, history.Remove},
		[]history.Verb{history.SetXattr, history.CreateXattr, history.RemoveXattr, history.Raise, history.Raise, history.Raise}))}
	if request.Verb == history.Publish {
		draft := o.draft(".", request.ID)
		if t.must(history.Symlink, draft, func() error { return t.fs.Symlink(fmt.Sprint(request.ID), draft) }) != nil {
			return request
		}
	}
	m.record(t, o, request)
	return request
}

// record leaves it to the model to judge the errors that contention can cause.
func (m marks) record(t *thread, o *object, request history.Request) {
	if t.heldFor != o || t.oneIn(reopenOneIn) {
		flag := os.O_RDONLY
		if request.ID != history.Blank {
			flag = os.O_RDWR
		}
		file, err := t.open(o.file(), flag)
		if err != nil {
			return
		}
		t.hold(file, o)
	}
	_, err := t.do(o.Object, request, func() (history.Reply, error) {
		reply, err := m.perform(t, o, request)
		for _, refusal := range []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENODATA, syscall.EAGAIN} {
			if errors.Is(err, refusal) {
				return history.Reply{Errno: refusal}, nil
			}
		}
		return reply, err
	})
	if err != nil {
		t.letGo()
	}
}

func (marks) perform(t *thread, o *object, request history.Request) (reply history.Reply, err error) {
	kernel, _ := t.fs.(view.Kernel) // only a mount is asked for what needs it
	switch text := fmt.Sprint(request.ID); request.Verb {
	case history.Readlink:
		return markOf(t.fs.Readlink(o.link()))
	case history.GetXattr:
		return markOf(kernel.GetXattr(t.held, xattrName))
	case history.Read:
		reply.Size, err = readCounter(t.held)
	case history.Symlink:
		err = t.fs.Symlink(text, o.link())
	case history.Publish:
		err = t.fs.Rename(o.draft(".", request.ID), o.link())
	case history.Remove:
		err = t.fs.Unlink(o.link())
	case history.SetXattr, history.CreateXattr:
		err = kernel.SetXattr(t.held, xattrName, text, request.Verb == history.CreateXattr)
	case history.RemoveXattr:
		err = kernel.RemoveXattr(t.held, xattrName)
	case history.Raise:
		reply.Size, err = raise(t, kernel)
	}
	return reply, err
}

func markOf(text string, err error) (history.Reply, error) {
	id, malformed := strconv.ParseUint(text, 10, 32)
	if malformed != nil {
		id = uint64(history.Garbled)
	}
	return history.Reply{Contents: []history.ID{history.ID(id)}}, err
}

func readCounter(file view.File) (int, error) {
	var counter [8]byte
	_, err := file.ReadAt(counter[:], 0)
	return int(binary.LittleEndian.Uint64(counter[:])), err
}

// raise is one step only if the lock keeps every other holder out.
func raise(t *thread, kernel view.Kernel) (count int, err error) {
	began := time.Now()
	unlock, err := kernel.TryLock(t.held)
	if err != nil {
		return 0, err
	}
	if count, err = readCounter(t.held); err == nil {
		count++
		time.Sleep(t.around(lockHeld))
		err = t.held.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(count)), 0)
	}
	if err = cmp.Or(err, unlock()); errors.Is(err, syscall.EIO) && time.Since(began) >= lockSilence {
		return 0, errLockLost
	}
	return count, err
}

// errLockLost is the one error that a living client may get.
var errLockLost = errors.New("the lock was lost after a long silence")
