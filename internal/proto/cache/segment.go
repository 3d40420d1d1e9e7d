package cache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A segment is a file that only grows, and is never synced:
//
//	count        of its records (uint32)
//	record...    a name, the content's length (uint32), then a chunk.Summed or a run block, which carry their own checksums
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

type segment struct {
	number segmentNumber
	queue  queue
	path   string

	// The disk's mu guards these, and only its writer changes the first two.
	size    int64
	records uint32
	used    map[uint32]uint64 // a bit for each useGrain in which a record starts that has been used since it was written

	file *os.File // the writer's; nil once the segment is sealed

	spare   *atomic.Int64 // the disk's
	opening sync.Mutex    // guards the rest
	reader  *os.File      // kept from its first read, if the disk has a descriptor to spare
	closed  bool          // no reader may be kept any more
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
	info, err := os.Stat(s.path)
	if err != nil {
		return err
	}
	count := make([]byte, countSize)
	if err = s.read(0, count); err == nil {
		s.size, s.records = info.Size(), le.Uint32(count)
	}
	return err
}

// read fills a buffer from an offset.
func (s *segment) read(offset int64, into []byte) (err error) {
	s.opening.Lock()
	file := s.reader
	s.opening.Unlock()
	if file == nil {
		if file, err = os.Open(s.path); err != nil {
			return err
		}
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // only spares the disk the kernel's reading ahead
		defer func() {
			if err != nil || !s.keepReader(file) {
				file.Close()
			}
		}()
	}
	_, err = file.ReadAt(into, offset)
	return err
}

func (s *segment) keepReader(file *os.File) bool {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.reader != nil || s.closed || s.spare.Load() <= 0 {
		return false
	}
	s.spare.Add(-1)
	s.reader = file
	return true
}

// closeReader leaves the reads that are under way to finish.
func (s *segment) closeReader() {
	s.opening.Lock()
	file := s.reader
	s.reader, s.closed = nil, true
	s.opening.Unlock()
	if file != nil {
		file.Close()
		s.spare.Add(1)
	}
}

func useBit(at place) (word uint32, bit uint64) {
	return at.offset / useGrain / 64, 1 << (at.offset / useGrain % 64)
}

func appendRecordHead(to []byte, name chunk.Name, length int) []byte {
	encoded := encodeName(name)
	return le.AppendUint32(append(to, encoded[:]...), uint32(length))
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

// startWriteback sends the disk each MiB that a write has filled. The kernel would send half a minute's at once, and a
// journal on the same disk would wait for those.
func (s *segment) startWriteback(from, to int64) {
	const unit = 1 << 20
	if from, to = from/unit*unit, to/unit*unit; to > from {
		_ = unix.SyncFileRange(int(s.file.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE) // Each read is checked anyway.
	}
}

// remove copes with a file that was never opened, or is already gone.
func (s *segment) remove() error {
	s.file.Close()
	s.closeReader()
	return os.RemoveAll(s.path)
}
