package cache

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/directio"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A segment is a file that only grows, and is never synced:
//
//	count        of its records (uint32)
//	record...    a name, the content's length (uint32), then a chunk.Summed or a run block, which carry their own checksums
//
// A large chunk lies between two records that have the zero name and are in no index. The first pads it to begin a page, and
// the second has the checksums of its pages. Chunks that 0.5.0 wrote lack both.
//
// Another layout gets another extension, and files with any but this one are dropped.
const (
	countSize        = 4
	recordHeadSize   = nameSize + 4
	segmentExtension = ".records"
	nameFormat       = "shoal-%d-%016x"

	// useGrain is how finely a segment remembers where it was used. Smaller records share their neighbours' uses.
	useGrain = 1 << 10
)

// segmentNumber counts from 1, through all of a folder's queues.
type segmentNumber uint32

// way is how a record is read.
type way int

const (
	cached way = iota // through the kernel's page cache, which spares a small record's neighbours a read
	direct
	ways
)

type segment struct {
	number segmentNumber
	queue  queue
	path   string

	// The disk's mu guards these, and only its writer changes the first two.
	size    int64
	records uint32
	used    map[uint32]uint64 // a bit for each useGrain in which a record starts that has been used since it was written

	file *os.File // the writer's; nil once the segment is sealed

	spare   *atomic.Int64        // the disk's
	opening sync.Mutex           // guards the rest
	readers [ways]*directio.File // each kept from its first read, if the disk has a descriptor to spare
	closed  bool                 // no reader may be kept any more
}

// descriptorShare is how many segments of a disk stay open. The others are opened for each read, so a disk may have any size.
func descriptorShare() int64 {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // a failure leaves none
	return int64(files.Cur / 32)
}

func (d *disk) newSegment(q queue, number segmentNumber) *segment {
	path := filepath.Join(d.dir, fmt.Sprintf(nameFormat, q, number)+segmentExtension)
	return &segment{number: number, queue: q, path: path, used: map[uint32]uint64{}, spare: &d.spare}
}

// parseSegmentFile recognises a segment's file, in any release's layout.
func parseSegmentFile(file string) (q queue, number segmentNumber, ours bool) {
	var extension string
	_, err := fmt.Sscanf(file, nameFormat+".%s", &q, &number, &extension)
	return q, number, err == nil && fmt.Sprintf(nameFormat+".%s", q, number, extension) == file
}

func (s *segment) create() (err error) {
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return err
	}
	s.size = countSize
	s.file, err = os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return err
}

// measure takes up an earlier process's segment.
func (s *segment) measure() error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	count := make([]byte, countSize)
	if _, err = file.ReadAt(count, 0); err == nil {
		s.size, s.records = info.Size(), le.Uint32(count)
	}
	return err
}

// read fills a buffer from an offset, through the page cache.
func (s *segment) read(offset int64, into []byte) error {
	n, err := s.readSome(cached, offset, into)
	if err == nil && n < len(into) {
		err = io.ErrUnexpectedEOF
	}
	return err
}

// readSome is short only at the end of the file.
func (s *segment) readSome(by way, offset int64, into []byte) (n int, err error) {
	file := s.held(by)
	if file == nil {
		if file, err = directio.Open(s.path, by == direct); err != nil {
			return 0, err
		}
		defer func() {
			if err == nil && n > 0 {
				s.keepReader(by, file)
			}
			file.Release()
		}()
	} else {
		defer file.Release()
	}
	return file.ReadAt(into, offset)
}

// held returns a reader that is open already, which the caller must release, or nil.
func (s *segment) held(by way) *directio.File {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.readers[by] != nil {
		s.readers[by].Hold()
	}
	return s.readers[by]
}

func (s *segment) keepReader(by way, file *directio.File) {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.readers[by] == nil && !s.closed && s.spare.Load() > 0 {
		s.spare.Add(-1)
		file.Hold()
		s.readers[by] = file
	}
}

// closeReaders leaves the reads that are under way to finish.
func (s *segment) closeReaders() {
	s.opening.Lock()
	files := s.readers
	s.readers, s.closed = [ways]*directio.File{}, true
	s.opening.Unlock()
	for _, file := range files {
		if file != nil {
			file.Release()
			s.spare.Add(1)
		}
	}
}

func useBit(at place) (word uint32, bit uint64) {
	return at.offset / useGrain / 64, 1 << (at.offset / useGrain % 64)
}

func appendRecordHead(to []byte, name chunk.Name, length int) []byte {
	encoded := encodeName(name)
	return le.AppendUint32(append(to, encoded[:]...), uint32(length))
}

// layOut returns the parts of a record that is to be written at an offset, and how many bytes come before its content.
// It fails if a large chunk has been damaged, whose pages' checksums would hide that.
func layOut(offset int64, name chunk.Name, whole chunk.Summed) (parts [][]byte, lead int, _ error) {
	size := len(whole.Data) + len(whole.Sums)
	if !isLarge(name, size) {
		return [][]byte{appendRecordHead(nil, name, size), whole.Data, whole.Sums}, recordHeadSize, nil
	}
	pageSums, err := whole.PageSums(name)
	padding := int(-(offset + 2*recordHeadSize) & (directio.PageSize - 1))
	heads := appendRecordHead(append(appendRecordHead(nil, chunk.Name{}, padding), make([]byte, padding)...), name, size)
	return [][]byte{heads, whole.Data, whole.Sums, appendRecordHead(nil, chunk.Name{}, len(pageSums)), pageSums}, len(heads), err
}

// isLarge reports whether a record of a size has a chunk that is read directly, and in parts.
func isLarge(name chunk.Name, size int) bool {
	return name.Ino != 0 && dataLength(size) > smallChunkBytes
}

// mostOverhead is how much more than its content a record takes at most.
func mostOverhead(name chunk.Name, size int) int {
	if !isLarge(name, size) {
		return recordHeadSize
	}
	return 3*recordHeadSize + directio.PageSize + chunk.PageSumsSize(size)
}

// append returns how many bytes it has added to the file.
func (s *segment) append(parts [][]byte) (int, error) {
	written, err := unix.Pwritev(int(s.file.Fd()), parts, s.size)
	written = max(written, 0)
	if err == nil && written < sizeOf(parts) {
		err = io.ErrShortWrite
	}
	s.writeBack(s.size, s.size+int64(written), written > smallChunkBytes)
	return written, err
}

func sizeOf(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func (s *segment) writeCount() error {
	if s.file == nil {
		return nil
	}
	_, err := s.file.WriteAt(le.AppendUint32(nil, s.records), 0)
	return err
}

func (s *segment) seal() error {
	if s.file == nil {
		return nil
	}
	err := errors.Join(s.writeCount(), s.file.Close())
	s.file = nil
	return err
}

// writeBack sends the disk each MiB that a write has filled, and waits for the one before. A journal on the same disk then
// waits behind two at most, where the kernel would send all of a burst at once. What is read directly leaves the page cache.
func (s *segment) writeBack(from, to int64, large bool) {
	const unit = 1 << 20
	fd := int(s.file.Fd())
	for at := from / unit * unit; at+unit <= to; at += unit {
		// Each read is checked anyway, so no error here matters.
		if _ = unix.SyncFileRange(fd, at, unit, unix.SYNC_FILE_RANGE_WRITE); at == 0 {
			continue
		}
		if _ = unix.SyncFileRange(fd, at-unit, unit, unix.SYNC_FILE_RANGE_WAIT_BEFORE); large {
			_ = unix.Fadvise(fd, max(at-2*unit, 0), min(at, 2*unit), unix.FADV_DONTNEED) // The kernel may keep pages in runs of two MiB.
		}
	}
}

// remove copes with a file that was never opened, or is already gone.
func (s *segment) remove() error {
	s.file.Close()
	s.closeReaders()
	return os.RemoveAll(s.path)
}
