package thread

import (
	"bytes"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ringEntry is io_uring_sqe of linux/io_uring.h.
type ringEntry struct {
	Opcode, Options uint8
	_               uint16
	FD              uint32
	Offset          int64
	Buffer          uint64
	Count, Flags    uint32
	_               [4]uint64
}

// RingWrites returns the writes in the thread's rings, if one is an append by flag. A vectored plain write comes without its buffers.
// Some may be over, and some that are under way may be missing, since a program can reuse an entry once it has submitted it.
// It reads the thread's memory. A thread that is no worker of io_uring makes a ring's write only if its file has O_DIRECT, and no
// signal ends its wait for an append.
func (id ID) RingWrites(direct bool) (found []Transfer) {
	const writev, writeFixed, write, writevFixed, fixedFile = 2, 5, 23, 61, 1
	if s, _ := id.state(); s.flags&flagIOWorker == 0 && (!direct || s.letter == 'S') {
		return nil
	}
	appends := func(e ringEntry) bool { return e.Flags&unix.RWF_APPEND != 0 }
	var all []ringEntry
	for _, ring := range id.rings() {
		entries := make([]ringEntry, (ring.To-ring.From)/uint64(unsafe.Sizeof(ringEntry{})))
		raw := unsafe.Slice((*byte)(unsafe.Pointer(&entries[0])), ring.To-ring.From)
		if id.load(ring.From, raw) == nil { // no load succeeds before Linux 6.10
			all = append(all, entries...)
		}
	}
	if !slices.ContainsFunc(all, appends) {
		return nil
	}
	for _, e := range all {
		registered, vectored := e.Options&fixedFile != 0, e.Opcode == writev || e.Opcode == writevFixed
		if !vectored && e.Opcode != writeFixed && e.Opcode != write || registered && appends(e) {
			continue
		}
		t := Transfer{Writes: true, Async: true, Flags: e.Flags, thread: id, fd: e.FD, offset: e.Offset, registered: registered}
		if appends(e) || !vectored {
			t.Buffers = id.buffers(Call{}, e.Buffer, uint64(e.Count), vectored)
		}
		found = append(found, t)
	}
	return found
}

// rings returns where the thread has the entries of its rings mapped.
func (id ID) rings() (found []Range) {
	const entriesAt = 0x1000_0000
	fd, err := id.open("maps")
	if err != nil {
		return nil
	}
	maps := os.NewFile(uintptr(fd), "maps")
	defer maps.Close()
	text, _ := io.ReadAll(maps)
	for line := range bytes.Lines(text) {
		if !bytes.HasSuffix(line, []byte(" anon_inode:[io_uring]\n")) {
			continue
		}
		if f := bytes.Fields(line); len(f) == 6 && number(f[2], 16) == entriesAt {
			from, to, _ := bytes.Cut(f[0], []byte("-"))
			found = append(found, Range{number(from, 16), number(to, 16)})
		}
	}
	return found
}
