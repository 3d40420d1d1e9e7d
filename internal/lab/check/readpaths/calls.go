package readpaths

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// Offsets are under 2 GiB and mappings start at zero, so a 32-bit program nearly always passes the same arguments.
var (
	sysRead          = trap{unix.SYS_READ, 3}
	sysClose         = trap{unix.SYS_CLOSE, 6}
	sysLseek         = trap{unix.SYS_LSEEK, 19}
	sysMunmap        = trap{unix.SYS_MUNMAP, 91}
	sysFtruncate     = trap{unix.SYS_FTRUNCATE, 93}
	sysMsync         = trap{unix.SYS_MSYNC, 144}
	sysPread         = trap{unix.SYS_PREAD64, 180}
	sysPwrite        = trap{unix.SYS_PWRITE64, 181}
	sysMmap          = trap{unix.SYS_MMAP, 192}
	sysSendfile      = trap{unix.SYS_SENDFILE, 239}
	sysIOSetup       = trap{unix.SYS_IO_SETUP, 245}
	sysIOGetevents   = trap{unix.SYS_IO_GETEVENTS, 247}
	sysIOSubmit      = trap{unix.SYS_IO_SUBMIT, 248}
	sysOpenat        = trap{unix.SYS_OPENAT, 295}
	sysUtimensat     = trap{unix.SYS_UTIMENSAT, 320}
	sysFallocate     = trap{unix.SYS_FALLOCATE, 324}
	sysSplice        = trap{unix.SYS_SPLICE, 313}
	sysPipe2         = trap{unix.SYS_PIPE2, 331}
	sysMemfdCreate   = trap{unix.SYS_MEMFD_CREATE, 356}
	sysCopyFileRange = trap{unix.SYS_COPY_FILE_RANGE, 377}
	sysIOUringSetup  = trap{unix.SYS_IO_URING_SETUP, 425}
	sysIOUringEnter  = trap{unix.SYS_IO_URING_ENTER, 426}
)

// A caller's shared memory starts with a copy of the file, which its arguments follow.
const (
	pageSize   = 4096
	span       = (cells*cellSize/pageSize + 1) * pageSize // a read of it goes past any end
	argsAt     = span
	moreArgsAt = argsAt + pageSize/2
	memorySize = span + pageSize
)

// way is one way to read.
type way struct {
	name string
	flag int // of open
	// mapping is the flags of its mapping, if it has one.
	mapping word
	// whole is set if POSIX has it see a write wholly or not at all.
	whole bool
	// read fills the caller's memory from one offset to another, and returns where it ended.
	read func(f *file, from, to int) (end int, err error)
}

var ways = []way{
	{name: "read", whole: true, read: (*file).pread},
	{name: "read with O_DIRECT", flag: unix.O_DIRECT, whole: true, read: (*file).pread},
	{name: "AIO", whole: true, read: (*file).aio},
	{name: "AIO with O_DIRECT", flag: unix.O_DIRECT, whole: true, read: (*file).aio},
	{name: "io_uring", whole: true, read: (*file).uring},
	{name: "io_uring with O_DIRECT", flag: unix.O_DIRECT, whole: true, read: (*file).uring},
	{name: "a private mapping", mapping: unix.MAP_PRIVATE, read: (*file).load},
	{name: "a shared mapping", mapping: unix.MAP_SHARED, read: (*file).load},
	{name: "sendfile", read: (*file).sendfile},
	{name: "splice", read: (*file).splice},
	{name: "copy_file_range", read: (*file).copyFileRange},
}

// tools are what a caller sets up once.
type tools struct {
	*caller
	aioContext, sink, pipeOut, pipeIn word
	ring                              ring
}

func (t *tools) setUp() (err error) {
	if _, err := t.call(sysIOSetup, 1, t.put(argsAt, word(0))); err != nil {
		return fmt.Errorf("io_setup: %w", err)
	}
	t.aioContext = t.uint64At(argsAt)
	if _, err := t.call(sysPipe2, t.base+argsAt); err != nil {
		return fmt.Errorf("pipe2: %w", err)
	}
	t.pipeOut, t.pipeIn = word(t.uint32At(argsAt)), word(t.uint32At(argsAt+4))
	if t.sink, err = t.call(sysMemfdCreate, t.put(argsAt, []byte("sink\x00"))); err != nil {
		return fmt.Errorf("memfd_create: %w", err)
	}
	if err := t.setUpRing(); err != nil {
		return fmt.Errorf("io_uring: %w", err)
	}
	return nil
}

// file is a descriptor in a caller.
type file struct {
	*tools
	folder, fd word
	mapped     word // zero if it is not
	closed     bool // the descriptor, which a mapping outlives
}

func (t *tools) open(mount int, name string, flag int, mapping word) (*file, error) {
	f := &file{tools: t, folder: word(firstFolderFD + mount)}
	var err error
	if f.fd, err = t.call(sysOpenat, f.folder, t.put(argsAt, []byte(name+"\x00")), word(flag), 0o600); err != nil {
		return nil, fmt.Errorf("open: %w", err)
	}
	if mapping == 0 {
		return f, nil
	}
	access := word(unix.PROT_READ)
	if flag&unix.O_RDWR != 0 {
		access |= unix.PROT_WRITE
	}
	if f.mapped, err = t.call(sysMmap, 0, span, access, mapping, f.fd); err != nil {
		return nil, errors.Join(fmt.Errorf("mmap: %w", err), f.close())
	}
	return f, nil
}

func (f *file) close() (err error) {
	if f.mapped != 0 {
		_, err = f.call(sysMunmap, f.mapped, span)
	}
	return errors.Join(err, f.closeDescriptor())
}

func (f *file) closeDescriptor() error {
	if f.closed {
		return nil
	}
	f.closed = true
	if _, err := f.call(sysClose, f.fd); err != nil {
		return fmt.Errorf("close: %w", err)
	}
	return nil
}

func (f *file) seekEnd() (int, error) {
	size, err := f.call(sysLseek, f.fd, 0, io.SeekEnd)
	return int(size), err
}

func (f *file) pread(from, to int) (int, error) { return f.preadOf(f.fd, from, to, 0) }

// preadOf reads a descriptor that has the file's bytes from origin on.
func (t *tools) preadOf(fd word, from, to, origin int) (int, error) {
	n, err := t.call(sysPread, fd, t.base+word(from), word(to-from), word(from-origin))
	return from + int(n), err
}

func (f *file) aio(from, to int) (int, error) {
	const pread = 0
	block := f.put(moreArgsAt, [2]uint64{}, uint32(pread), uint32(f.fd), f.base+word(from), word(to-from), word(from), [2]uint64{})
	if _, err := f.call(sysIOSubmit, f.aioContext, 1, f.put(argsAt, block)); err != nil {
		return from, err
	}
	if _, err := f.call(sysIOGetevents, f.aioContext, 1, 1, f.base+argsAt); err != nil {
		return from, err
	}
	return ended(from, int32(f.uint32At(argsAt+16)))
}

func ended(from int, result int32) (int, error) {
	if result < 0 {
		return from, unix.Errno(-result)
	}
	return from + int(result), nil
}

func (f *file) load(from, to int) (int, error) {
	return to, f.move(f.base+word(from), f.mapped+word(from), to-from)
}

// untilEnd repeats a call that may move less than it was asked to, as programs do.
func untilEnd(from, to int, step func(at int) (word, error)) (int, error) {
	for from < to {
		n, err := step(from)
		if n == 0 || err != nil {
			return from, err
		}
		from += int(n)
	}
	return from, nil
}

// collect reads what has been copied to the start of another file.
func (t *tools) collect(fd word, from, to int) error {
	if end, err := t.preadOf(fd, from, to, from); end == to || err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (f *file) sendfile(from, to int) (int, error) {
	if _, err := f.call(sysLseek, f.sink, 0, io.SeekStart); err != nil {
		return from, err
	}
	end, err := untilEnd(from, to, func(at int) (word, error) {
		return f.call(sysSendfile, f.sink, f.fd, f.put(argsAt, word(at)), word(to-at))
	})
	return end, errors.Join(err, f.collect(f.sink, from, end))
}

func (f *file) splice(from, to int) (int, error) {
	return untilEnd(from, to, func(at int) (word, error) {
		n, err := f.call(sysSplice, f.fd, f.put(argsAt, word(at)), f.pipeIn, 0, word(to-at))
		if n == 0 {
			return 0, err
		}
		return f.call(sysRead, f.pipeOut, f.base+word(at), n)
	})
}

// copyFileRange needs its target on the same mount.
func (f *file) copyFileRange(from, to int) (int, error) {
	target, err := f.open(int(f.folder-firstFolderFD), fmt.Sprint("copy-", f.process.Process.Pid), unix.O_RDWR|unix.O_CREAT, 0)
	if err != nil {
		return from, err
	}
	end, err := untilEnd(from, to, func(at int) (word, error) {
		return f.call(sysCopyFileRange, f.fd, f.put(argsAt, word(at)), target.fd, 0, word(to-at))
	})
	return end, errors.Join(err, f.collect(target.fd, from, end), target.close())
}

func (f *file) pwrite(from, to int) error {
	n, err := f.call(sysPwrite, f.fd, f.base+word(from), word(to-from), word(from))
	if err == nil && int(n) < to-from {
		return io.ErrShortWrite
	}
	return err
}

func (f *file) truncate(size int) error {
	_, err := f.call(sysFtruncate, f.fd, word(size))
	return err
}

func (f *file) punch(from, to int) error {
	args := []word{f.fd, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, word(from), word(to - from)}
	if f.who == Program32 { // an offset takes two registers
		args = slices.Insert(args, 3, 0)
	}
	_, err := f.call(sysFallocate, args...)
	return err
}

// touch changes only the times, but its reply carries a size, which may be old by then.
func (f *file) touch() error {
	_, err := f.call(sysUtimensat, f.fd)
	return err
}

func (f *file) store(from, to int) error {
	return f.move(f.mapped+word(from), f.base+word(from), to-from)
}

func (f *file) msync() error {
	_, err := f.call(sysMsync, f.mapped, span, unix.MS_SYNC)
	return err
}
