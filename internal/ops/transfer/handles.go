package transfer

import (
	"container/list"
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// idleHandles is how many folders stay open that nothing is using.
const idleHandles = 256

// handles opens local folders. Each is opened from the one above, so a path may be of any length, and a user who swaps a folder
// for a symbolic link cannot lead root out of the tree.
type handles struct {
	top int

	mu   sync.Mutex
	open map[*node]*handle
	idle list.List // It has the *node of each handle without users, least recently used first.
}

type handle struct {
	fd, users int
	idle      *list.Element
}

// uninterrupted repeats calls that a signal has cut short, as the runtime's own do on FUSE and SMB.
func uninterrupted(calls func() error) error {
	for {
		if err := calls(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// in calls use with a descriptor of a folder, and again if it is interrupted.
func (h *handles) in(dir *node, use func(fd int) error) error {
	if dir.parent == nil {
		return uninterrupted(func() error { return use(h.top) })
	}
	held := h.take(dir, -1)
	if held == nil {
		err := h.in(dir.parent, func(above int) error {
			fd, err := unix.Openat(above, dir.name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
			if err == nil {
				held = h.take(dir, fd)
			} else if errors.Is(err, unix.ENOTDIR) { // Something else has taken its name.
				return unix.ESTALE
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	defer h.release(dir, held)
	return uninterrupted(func() error { return use(held.fd) })
}

// at calls use with the descriptor and the name by which a node is reached.
func (h *handles) at(n *node, use func(dir int, name string) error) error {
	if n.parent == nil {
		return h.in(n, func(dir int) error { return use(dir, ".") })
	}
	return h.in(n.parent, func(dir int) error { return use(dir, n.name) })
}

// take adds a user to a folder's handle. It takes over fd, unless that is negative, and then returns nil if there is no handle.
func (h *handles) take(dir *node, fd int) *handle {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := h.open[dir]
	switch {
	case held == nil && fd < 0:
		return nil
	case held == nil:
		held = &handle{fd: fd}
		h.open[dir] = held
	case fd >= 0:
		unix.Close(fd)
	}
	if held.users++; held.idle != nil {
		h.idle.Remove(held.idle)
		held.idle = nil
	}
	return held
}

func (h *handles) release(dir *node, held *handle) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if held.users--; held.users == 0 {
		held.idle = h.idle.PushBack(dir)
	}
	if h.idle.Len() > idleHandles {
		oldest := h.idle.Remove(h.idle.Front()).(*node)
		unix.Close(h.open[oldest].fd)
		delete(h.open, oldest)
	}
}

// close must follow the last use.
func (h *handles) close() {
	unix.Close(h.top)
	for _, held := range h.open {
		unix.Close(held.fd)
	}
}
