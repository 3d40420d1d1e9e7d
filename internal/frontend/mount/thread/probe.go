package thread

import (
	"sync"

	"golang.org/x/sys/unix"
)

// probes keeps /proc/ID/syscall open for recent callers, since opening it costs several times as much as reading it.
// The kernel checks permission at each read, and a descriptor never passes to a later thread with the same ID.
var probes [128]struct {
	mu     sync.Mutex
	thread ID // zero if fd is not open
	fd     int
}

// readCall reads /proc/ID/syscall into buf.
func (id ID) readCall(buf []byte) (int, error) {
	p := &probes[int(id)%len(probes)]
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
	fd, err := id.open("syscall")
	if err != nil {
		return 0, err
	}
	p.thread, p.fd = id, fd
	return unix.Pread(fd, buf, 0)
}
