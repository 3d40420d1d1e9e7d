package directio

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ring is an io_uring. Each read that ends signals an eventfd, on which Go's poller waits along with the sockets.
type ring struct {
	fd       uintptr
	params   uringParams
	queues   []byte
	entries  *[depth]sqe
	ended    *os.File
	poller   syscall.RawConn
	controls [depth]sqe
	outcomes []outcome
}

// These are as in linux/io_uring.h.
type (
	uringParams struct {
		_, cqEntries, flags uint32
		_                   [7]uint32
		_, sqTail           uint32
		_                   [4]uint32
		sqArray             uint32
		_                   [3]uint32
		cqHead, cqTail      uint32
		_                   [3]uint32
		cqes                uint32
		_                   [4]uint32
	}
	sqe struct {
		opcode          uint8
		_               [3]uint8
		fd              uint32
		offset          int64
		buffer          uint64
		length, rwFlags uint32
		data            uint64
		_               [3]uint64
	}
	cqe struct {
		data      uint64
		result, _ int32
	}
)

const uringRead, registerEventFD, offsetOfEntries = 22, 4, 0x10000000

func newRing() (*ring, error) {
	r := &ring{}
	var errno syscall.Errno
	if r.fd, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, depth, uintptr(unsafe.Pointer(&r.params)), 0); errno != 0 {
		return nil, errno
	}
	var err error
	if r.queues, err = unix.Mmap(int(r.fd), 0, int(r.params.sqArray+4*depth), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	entries, err := unix.Mmap(int(r.fd), offsetOfEntries, int(unsafe.Sizeof(*r.entries)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	r.entries = (*[depth]sqe)(unsafe.Pointer(&entries[0]))
	for i := range uint32(depth) {
		r.word(r.params.sqArray + 4*i).Store(i)
	}
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	r.ended = os.NewFile(uintptr(fd), "eventfd")
	r.poller, _ = r.ended.SyscallConn() // fails only for a nil file
	if _, _, errno = unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.fd, registerEventFD, uintptr(unsafe.Pointer(&fd)), 1, 0, 0); errno != 0 {
		return nil, errno
	}
	return r, nil
}

func (r *ring) word(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

func (r *ring) close() {
	_ = unix.Munmap(r.queues)
	_ = unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(r.entries)), unsafe.Sizeof(*r.entries)))
	_ = unix.Close(int(r.fd))
	r.ended.Close()
}

func (r *ring) prepare(s slot, what *read) {
	r.controls[s] = sqe{
		opcode: uringRead, data: uint64(s), fd: what.file.fd, offset: what.offset,
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(what.into)))), length: uint32(len(what.into)),
	}
}

// submit returns how many of the first reads the kernel has taken.
func (r *ring) submit(slots []slot) int {
	tail := r.word(r.params.sqTail)
	first := tail.Load()
	for i, s := range slots {
		r.entries[(first+uint32(i))%depth] = r.controls[s]
	}
	tail.Store(first + uint32(len(slots)))
	taken, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(len(slots)), 0, 0, 0, 0)
	if errno != 0 {
		taken = 0
	}
	tail.Store(first + uint32(taken))
	return int(taken)
}

// reap passes on the reads that end, for as long as use expects more.
func (r *ring) reap(use func([]outcome) (more bool)) {
	_ = r.poller.Read(func(uintptr) (done bool) { // fails only once the ring is closed
		r.outcomes = r.outcomes[:0]
		head, tail := r.word(r.params.cqHead).Load(), r.word(r.params.cqTail).Load()
		for ; head != tail; head++ {
			c := (*cqe)(unsafe.Pointer(&r.queues[r.params.cqes+head%r.params.cqEntries*uint32(unsafe.Sizeof(cqe{}))]))
			r.outcomes = append(r.outcomes, outcome{slot(c.data), int(c.result)})
		}
		r.word(r.params.cqHead).Store(head)
		return !use(r.outcomes)
	})
}
