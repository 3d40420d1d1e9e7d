package thread

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	mostParts    = 1024 // of one call, as UIO_MAXIOV has it
	mostSubmits  = 1024 // of one io_submit
	atDescriptor = -1
)

// Transfer is one read or write that a thread's call has asked for.
type Transfer struct {
	Writes  bool
	Async   bool   // the kernel sends all its requests at once, and the call may end before they do
	Flags   uint32 // such as RWF_APPEND
	Buffers []Range

	thread ID
	fd     uint32
	offset int64
}

// Length returns the number of bytes.
func (t *Transfer) Length() (total uint64) {
	for _, b := range t.Buffers {
		total += min(b.To-b.From, 1<<40) // the sum cannot wrap
	}
	return total
}

// PagesIn returns how many pages, or parts of pages, the first bytes take up. That is what fills a request.
func (t *Transfer) PagesIn(length uint64) (pages uint64) {
	size := uint64(unix.Getpagesize())
	for _, b := range t.Buffers {
		if part := min(b.To-b.From, length); part > 0 {
			pages, length = pages+(b.From%size+part+size-1)/size, length-part
		}
	}
	return pages
}

// In returns the offset that the transfer was given, and whether its descriptor is known to be of an inode of a device.
func (t *Transfer) In(device, ino uint64) (offset uint64, ok bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprint("/proc/", t.thread, "/fd/", t.fd), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	if err != nil || stat.Ino != ino || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != device {
		return 0, false
	} else if t.offset != atDescriptor {
		return uint64(t.offset), true
	}
	info, err := t.thread.read(fmt.Sprint("fdinfo/", t.fd))
	return number(field(info, "pos"), 10), err == nil
}

// wideNumber returns the 64-bit number of a call that may be a read or a write.
func (c Call) wideNumber() (_ uint64, known bool) {
	if !c.narrow {
		return c.number, true
	}
	wide, known := narrowTransferCalls[c.number]
	return wide, known
}

// SubmitsAIO reports whether the call is io_submit.
func (c Call) SubmitsAIO() bool {
	wide, known := c.wideNumber()
	return known && wide == unix.SYS_IO_SUBMIT
}

// Transfers returns the reads and writes of a thread's call, or none if they cannot be seen. That reads the thread's
// memory, which may cause a page fault.
func (id ID) Transfers(c Call) []Transfer {
	wide, known := c.wideNumber()
	if !known {
		return nil
	}
	t := Transfer{thread: id, fd: uint32(c.args[0]), offset: atDescriptor}
	vectored := true
	switch wide {
	case unix.SYS_READ, unix.SYS_WRITE:
		t.Writes, vectored = wide == unix.SYS_WRITE, false
	case unix.SYS_PREAD64, unix.SYS_PWRITE64:
		t.Writes, t.offset, vectored = wide == unix.SYS_PWRITE64, c.offset(narrowPreadOffset), false
	case unix.SYS_READV, unix.SYS_WRITEV:
		t.Writes = wide == unix.SYS_WRITEV
	case unix.SYS_PREADV, unix.SYS_PWRITEV:
		t.Writes, t.offset = wide == unix.SYS_PWRITEV, c.offset(3)
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		t.Writes, t.offset, t.Flags = wide == unix.SYS_PWRITEV2, c.offset(3), uint32(c.args[5])
	case unix.SYS_IO_SUBMIT:
		return id.submitted(c)
	default:
		return nil
	}
	if t.Buffers = id.buffers(c, c.args[1], c.args[2], vectored); t.Buffers == nil {
		return nil
	}
	return []Transfer{t}
}

// offset takes the argument at which a 32-bit program passes the lower half.
func (c Call) offset(narrowAt int) int64 {
	if c.narrow {
		return int64(c.args[narrowAt+1]<<32 | uint64(uint32(c.args[narrowAt])))
	}
	return int64(c.args[3])
}

// iocb is that of linux/aio_abi.h.
type iocb struct {
	_             uint64
	_, Flags      uint32
	Opcode, _     uint16
	FD            uint32
	Buffer, Count uint64
	Offset        int64
}

func (id ID) submitted(c Call) (found []Transfer) {
	const read, write, readv, writev = 0, 1, 7, 8
	if c.args[1] > mostSubmits {
		return nil // a part of the batch would not show that none of it appends
	}
	for _, at := range id.words(c, c.args[2], c.args[1]) {
		var b iocb
		raw := make([]byte, binary.Size(b))
		if id.load(at, raw) != nil {
			break
		}
		if _, err := binary.Decode(raw, binary.NativeEndian, &b); err != nil || b.Opcode != read && b.Opcode != write && b.Opcode != readv && b.Opcode != writev {
			continue
		}
		found = append(found, Transfer{
			Writes: b.Opcode == write || b.Opcode == writev, Async: true, Flags: b.Flags,
			Buffers: id.buffers(c, b.Buffer, b.Count, b.Opcode >= readv), thread: id, fd: b.FD, offset: b.Offset,
		})
	}
	return found
}

// buffers takes one buffer and its length, or a vector and the number of its parts.
func (id ID) buffers(c Call, at, count uint64, vectored bool) (buffers []Range) {
	if !vectored {
		return []Range{{at, at + count}}
	}
	for words := id.words(c, at, 2*min(count, mostParts)); len(words) > 0; words = words[2:] {
		buffers = append(buffers, Range{words[0], words[0] + words[1]})
	}
	return buffers
}

// words returns pointers or lengths from the memory of a call's thread, or none if they cannot be read.
func (id ID) words(c Call, at, count uint64) []uint64 {
	size := uint64(8)
	if c.narrow {
		size = 4
	}
	raw, words := make([]byte, count*size), make([]uint64, count)
	if id.load(at, raw) != nil {
		return nil
	}
	for i := range count {
		if c.narrow {
			words[i] = uint64(binary.NativeEndian.Uint32(raw[i*size:]))
		} else {
			words[i] = binary.NativeEndian.Uint64(raw[i*size:])
		}
	}
	return words
}
