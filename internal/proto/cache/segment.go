package cache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A segment is a file that only grows, and is never synced:
//
//	count        of its records (uint32)
//	record...    a name, the content's length (uint32), then a chunk.Summed or a run block, which carry their own checksums
//
// It is open only while it is written or read, so a disk of any size needs few descriptors. Another layout gets another
// extension, and files with any but this one are dropped.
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
}

func newSegment(dir string, q queue, number segmentNumber) *segment {
	path := filepath.Join(dir, fmt.Sprintf(nameFormat, q, number)+segmentExtension)
	return &segment{number: number, queue: q, path: path, used: map[uint32]uint64{}}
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
	count, err := s.read(0, span{0, countSize})
	if err == nil {
		s.size, s.records = info.Size(), le.Uint32(count)
	}
	return err
}

// span is a range of a file, from some origin.
type span struct{ start, end int }

// read returns the spans' bytes together.
func (s *segment) read(origin uint32, spans ...span) ([]byte, error) {
	if len(spans) == 2 && spans[0].end == spans[1].start {
		spans = []span{{spans[0].start, spans[1].end}}
	}
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := 0
	for _, part := range spans {
		size += part.end - part.start
	}
	content := make([]byte, size)
	rest := content
	for _, part := range spans {
		n, err := file.ReadAt(rest[:part.end-part.start], int64(origin)+int64(part.start))
		if err != nil {
			return nil, err
		}
		rest = rest[n:]
	}
	return content, nil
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

// remove copes with a file that was never opened, or is already gone.
func (s *segment) remove() error {
	s.file.Close()
	return os.RemoveAll(s.path)
}
