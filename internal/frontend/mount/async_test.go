package mount_test

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// asyncCall is a read or a write, in the terms of AIO.
type asyncCall struct {
	fd     uintptr
	read   bool
	buffer []byte
	offset int64
	flags  uint32
	reused bool // its entry of a ring is cleared once it has been submitted
	// meanwhile, unless nil, is what its thread keeps doing. A ring's call is then linked behind a pause.
	meanwhile func()
}

// asyncWay submits a call. The function that it returns awaits the result.
type asyncWay func(asyncCall) (await func() (int, error), _ error)

var asyncWays = map[string]asyncWay{"AIO": submitAIO, "io_uring": submitToRing}

func (submit asyncWay) do(call asyncCall) (int, error) {
	await, err := submit(call)
	if err != nil {
		return 0, err
	}
	return await()
}

func resultOf(result int64) (int, error) {
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}

// aioContexts keeps those that are idle, since ending one takes tens of milliseconds.
var aioContexts = make(chan uintptr, 64)

// aioBlock is iocb of linux/aio_abi.h.
type aioBlock struct {
	_             uint64
	_, flags      uint32
	opcode, _     uint16
	fd            uint32
	buffer        unsafe.Pointer
	count, offset int64
	_             [2]uint64
}

func aioBlockOf(call asyncCall) *aioBlock {
	block := &aioBlock{flags: call.flags, opcode: 1, fd: uint32(call.fd), buffer: unsafe.Pointer(&call.buffer[0]), count: int64(len(call.buffer)), offset: call.offset}
	if call.read {
		block.opcode = 0
	}
	return block
}

func submitAIO(call asyncCall) (func() (int, error), error) {
	var context uintptr
	select {
	case context = <-aioContexts:
	default:
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
			return nil, errno
		}
	}
	block := aioBlockOf(call)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		return nil, errno
	}
	return func() (int, error) {
		defer runtime.KeepAlive(block)
		var event [4]int64
		for count := uintptr(0); count != 1; {
			count, _, _ = unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		aioContexts <- context
		return resultOf(event[2])
	}, nil
}

// ringEntry is io_uring_sqe of linux/io_uring.h.
type ringEntry struct {
	opcode       uint8
	options      uint8
	_            uint16
	fd           uint32
	offset       int64
	buffer       uintptr
	count, flags uint32
	_            [4]uint64
}

const ringRead, ringWrite, ringWritevFixed = 22, 23, 61

func submitToRing(call asyncCall) (func() (int, error), error) {
	entry := ringEntry{opcode: ringWrite, fd: uint32(call.fd), offset: call.offset, count: uint32(len(call.buffer)), flags: call.flags}
	if call.read {
		entry.opcode = ringRead
	}
	return enterRing(entry, call)
}

// registeredFile has enterRing register the entry's descriptor.
const registeredFile = 1

// enterRing takes all but the operation from a call.
func enterRing(entry ringEntry, call asyncCall) (func() (int, error), error) {
	const submitTail, order, completeTail, completions, entries = 11, 16, 21, 25, 0x1000_0000 // the first four are words of io_uring_params
	var params [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 2, uintptr(unsafe.Pointer(&params)), 0)
	if errno != 0 {
		return nil, errno
	}
	if entry.options == registeredFile {
		const registerFiles = 2
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, ring, registerFiles, uintptr(unsafe.Pointer(&entry.fd)), 1, 0, 0); errno != 0 {
			return nil, errno
		}
		entry.fd = 0
	}
	queues, err := unix.Mmap(int(ring), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	first, err := unix.Mmap(int(ring), entries, 128, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	word := func(at uint32) *atomic.Int32 { return (*atomic.Int32)(unsafe.Pointer(&queues[at])) }
	var pinner runtime.Pinner
	if call.buffer != nil {
		pinner.Pin(&call.buffer[0])
		entry.buffer = uintptr(unsafe.Pointer(&call.buffer[0]))
	}
	if entry.opcode == ringWritevFixed {
		vector := &unix.Iovec{Base: &call.buffer[0], Len: uint64(len(call.buffer))}
		pinner.Pin(vector)
		entry.buffer, entry.count = uintptr(unsafe.Pointer(vector)), 1
		const registerBuffers = 0
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_REGISTER, ring, registerBuffers, entry.buffer, 1, 0, 0) // or else the write fails
	}
	chain := []ringEntry{entry}
	if call.meanwhile != nil {
		const timeout, link, endIsSuccess = 11, 4, 32
		pause := &unix.Timespec{Nsec: 1e6}
		pinner.Pin(pause)
		chain = []ringEntry{{opcode: timeout, options: link, buffer: uintptr(unsafe.Pointer(pause)), count: 1, flags: endIsSuccess}, entry}
	}
	count := uint32(copy((*[2]ringEntry)(unsafe.Pointer(&first[0]))[:], chain))
	word(params[order] + 4).Store(1)
	word(params[submitTail]).Store(int32(count))
	runtime.LockOSThread() // a thread that ends cancels what it has submitted
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, uintptr(count), 0, 0, 0, 0)
	if call.reused {
		clear(first)
	}
	return func() (int, error) {
		defer func() {
			pinner.Unpin()
			runtime.UnlockOSThread()
			_, _, _ = unix.Munmap(queues), unix.Munmap(first), unix.Close(int(ring))
		}()
		if errno != 0 {
			return 0, errno
		}
		for word(params[completeTail]).Load() < int32(count) {
			if call.meanwhile != nil {
				call.meanwhile()
			} else {
				_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 0, 1, 1, 0, 0)
			}
		}
		return resultOf(int64(word(params[completions] + 16*count - 8).Load()))
	}, nil
}

// needAsync skips a test where the kernel forbids AIO or io_uring.
func needAsync(t *testing.T) {
	null, err := os.Open(os.DevNull)
	must(t, err)
	defer null.Close()
	for name, way := range asyncWays {
		if _, err := way.do(asyncCall{fd: null.Fd(), read: true, buffer: make([]byte, 1)}); err != nil {
			t.Skipf("%s is not available: %v", name, err)
		}
	}
}
