package thread

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Range is addresses from one up to another.
type Range struct{ From, To uint64 }

// SharedMappings returns where the thread has files of some devices mapped shared and writable.
func (id ID) SharedMappings(devices []uint64) ([]Range, error) {
	fd, err := id.open("maps")
	if err != nil {
		return nil, err
	}
	maps := os.NewFile(uintptr(fd), "maps")
	defer maps.Close()
	found, err := queryMappings(fd, devices)
	if errors.Is(err, unix.ENOTTY) { // before Linux 6.11
		return parseMappings(maps, devices)
	}
	return found, err
}

// IsPrivate reports whether a transfer's buffers are known to be in no shared mapping. That
// is much quicker to find out than where the mappings are, before Linux 6.11.
func (t *Transfer) IsPrivate() bool {
	const present, fileOrShared, mostParts, mostPages = 1 << 63, 1 << 61, 8, 1024
	if len(t.Buffers) > mostParts {
		return false
	}
	fd, err := t.thread.open("pagemap")
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(fd) }()
	page := uint64(os.Getpagesize())
	for _, b := range t.Buffers {
		pages := (b.To+page-1)/page - b.From/page
		if pages > mostPages {
			return false
		}
		entries := make([]byte, 8*pages)
		if n, _ := unix.Pread(fd, entries, int64(b.From/page*8)); n != len(entries) {
			return false
		}
		for entry := range slices.Chunk(entries, 8) {
			if binary.NativeEndian.Uint64(entry)&(present|fileOrShared) != present {
				return false
			}
		}
	}
	return true
}

// mapQuery is procmap_query of linux/fs.h.
type mapQuery struct {
	size, flags, address uint64
	found                Range
	_                    [4]uint64
	major, minor         uint32
	_                    [3]uint64
}

func (q *mapQuery) ask(maps int) error {
	const command = 3<<30 | unsafe.Sizeof(mapQuery{})<<16 | 'f'<<8 | 17
	q.size = uint64(unsafe.Sizeof(*q))
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(maps), command, uintptr(unsafe.Pointer(q))); errno != 0 {
		return errno
	}
	return nil
}

func queryMappings(maps int, devices []uint64) (found []Range, _ error) {
	const writable, shared, orNext, fileBacked = 0x2, 0x8, 0x10, 0x20
	for at := uint64(0); ; {
		q := mapQuery{flags: writable | shared | orNext | fileBacked, address: at}
		if err := q.ask(maps); errors.Is(err, unix.ENOENT) {
			return found, nil
		} else if err != nil {
			return nil, err
		}
		if at = q.found.To; slices.Contains(devices, unix.Mkdev(q.major, q.minor)) {
			found = append(found, q.found)
		}
	}
}

func parseMappings(maps io.Reader, devices []uint64) (found []Range, _ error) {
	text, err := io.ReadAll(maps)
	for line := range bytes.Lines(text) {
		if _, mode, _ := bytes.Cut(line, []byte(" ")); len(mode) < 4 || mode[1] != 'w' || mode[3] != 's' {
			continue
		}
		f := bytes.Fields(line)
		if major, minor, _ := bytes.Cut(f[3], []byte(":")); slices.Contains(devices, unix.Mkdev(uint32(number(major, 16)), uint32(number(minor, 16)))) {
			from, to, _ := bytes.Cut(f[0], []byte("-"))
			found = append(found, Range{number(from, 16), number(to, 16)})
		}
	}
	return found, err
}

func (id ID) load(at uint64, data []byte) error { return id.move(unix.ProcessVMReadv, at, data) }

// move reaches only what the thread itself may read or write, which /proc/ID/mem would not.
func (id ID) move(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), at uint64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	n, err := call(int(id), []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}, []unix.RemoteIovec{{Base: uintptr(at), Len: len(data)}}, 0)
	if err == nil && n < len(data) {
		return unix.EFAULT
	}
	return err
}

// Load fills data from the start of a transfer's buffers, and reports whether it could.
func (t *Transfer) Load(data []byte) bool {
	for _, b := range t.Buffers {
		part := data[:min(b.To-b.From, uint64(len(data)))]
		if t.thread.load(b.From, part) != nil {
			return false
		}
		data = data[len(part):]
	}
	return len(data) == 0
}

// StartsWith reports whether a transfer's buffers begin with data.
func (t *Transfer) StartsWith(data []byte) bool {
	seen := make([]byte, len(data))
	return t.Load(seen) && bytes.Equal(seen, data)
}

// Store returns once data has been seen at an address. A page that is dropped while it is being written is written again.
func (id ID) Store(ctx context.Context, at uint64, data []byte) error {
	const page = 4096
	seen := make([]byte, page)
	if err := id.move(unix.ProcessVMWritev, at, data); err != nil {
		return err
	}
	for len(data) > 0 && ctx.Err() == nil {
		part := data[:min(uint64(len(data)), page-at%page)]
		if err := id.loadStored(at, seen[:len(part)]); err != nil {
			return err
		}
		if bytes.Equal(part, seen[:len(part)]) {
			at, data = at+uint64(len(part)), data[len(part):]
		} else if err := id.move(unix.ProcessVMWritev, at, part); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// loadStored is load for a part of one page that has just been stored to. Its mapping may have only PROT_WRITE.
func (id ID) loadStored(at uint64, data []byte) error {
	if err := id.load(at, data); !errors.Is(err, unix.EFAULT) {
		return err
	}
	fd, err := id.open("mem")
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	_, err = unix.Pread(fd, data, int64(at))
	return err
}
