package directio

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ring is a context of Linux's native asynchronous I/O. The disk's interrupt ends a read and signals an eventfd, on which
// Go's poller waits along with the sockets. journal/tiles-from-disk.md compares it with io_uring.
type ring struct {
	context  uintptr
	ended    *os.File
	endedFD  uint32
	poller   syscall.RawConn
	controls [depth]iocb

	batch    [depth]*iocb // the submitter's
	events   [depth]ioEvent
	outcomes []outcome
}

// iocb and ioEvent are as in linux/aio_abi.h, on a little-endian machine.
type iocb struct {
	data            uint64
	_, rwFlags      uint32
	_, _            uint16 // the operation, of which 0 is a read, and the priority
	fd              uint32
	buffer, length  uint64
	offset          int64
	_               uint64
	flags, resultFD uint32
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

const iocbFlagResultFD = 1

func newRing() (*ring, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	r := &ring{ended: os.NewFile(uintptr(fd), "eventfd"), endedFD: uint32(fd)}
	r.poller, _ = r.ended.SyscallConn() // fails only for a nil file
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, depth, uintptr(unsafe.Pointer(&r.context)), 0); errno != 0 {
		r.ended.Close()
		return nil, errno
	}
	return r, nil
}

func (r *ring) close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, r.context, 0, 0) // fails only for an unknown context
	r.ended.Close()
}

// prepare describes a read, whose buffer the caller keeps until it has ended. The kernel refuses one that would hold up the batch.
func (r *ring) prepare(s slot, what *read) {
	r.controls[s] = iocb{
		data: uint64(s), rwFlags: unix.RWF_NOWAIT, fd: what.file.fd, offset: what.offset,
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(what.into)))), length: uint64(len(what.into)),
		flags: iocbFlagResultFD, resultFD: r.endedFD,
	}
}

// submit returns how many of the first reads the kernel has taken.
func (r *ring) submit(slots []slot) int {
	for i, s := range slots {
		r.batch[i] = &r.controls[s]
	}
	taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, r.context, uintptr(len(slots)), uintptr(unsafe.Pointer(&r.batch)))
	if errno != 0 {
		return 0
	}
	return int(taken)
}

// reap passes on the reads that end, for as long as use expects more. The poller sees each signal as an edge, so the eventfd is never read.
func (r *ring) reap(use func([]outcome) (more bool)) {
	_ = r.poller.Read(func(uintptr) (done bool) { // fails only once the ring is closed
		var now unix.Timespec
		count, errno := uintptr(0), unix.EINTR
		for errno == unix.EINTR {
			count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, r.context, 0, depth, uintptr(unsafe.Pointer(&r.events)), uintptr(unsafe.Pointer(&now)), 0)
		}
		if errno != 0 {
			panic("io_getevents: " + errno.Error())
		}
		r.outcomes = r.outcomes[:0]
		for _, event := range r.events[:count] {
			r.outcomes = append(r.outcomes, outcome{slot(event.data), int(event.result)})
		}
		return !use(r.outcomes)
	})
}
