package thread

import (
	"sync"

	"golang.org/x/sys/unix"
)

// keptFiles keeps one file of /proc/ID open for each recent caller, since opening it costs more than reading it. The kernel
// makes the text afresh at each read, and a descriptor never passes to a later thread with the same ID.
type keptFiles struct {
	name  string
	slots [128]struct {
		mu     sync.Mutex
		thread ID // zero if fd is not open
		fd     int
	}
}

var (
	calls, statuses = &keptFiles{name: "syscall"}, &keptFiles{name: "status"}
	// Each walk through a folder that keeps changing reads these.
	stacks, comms = &keptFiles{name: "stack"}, &keptFiles{name: "comm"}
)

// whole is ID.read, which needs no memory of its own if the text fits a buffer. It returns nothing for a file that it cannot read.
func (k *keptFiles) whole(id ID, buf []byte) []byte {
	length, err := k.read(id, buf)
	if err != nil {
		return nil
	} else if length < len(buf) {
		return buf[:length]
	}
	text, _ := id.read(k.name)
	return text
}

func (k *keptFiles) read(id ID, buf []byte) (int, error) {
	p := &k.slots[int(id)%len(k.slots)]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.thread != 0 {
		if p.thread == id {
			if n, err := unix.Pread(p.fd, buf, 0); err == nil {
				return n, nil
			}
		}
		p.thread, _ = 0, unix.Close(p.fd)
	}
	fd, err := id.open(k.name)
	if err != nil {
		return 0, err
	}
	p.thread, p.fd = id, fd
	return unix.Pread(fd, buf, 0)
}
