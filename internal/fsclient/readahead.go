package fsclient

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

const (
	// minRun is how much is read in sequence before anything is read ahead: more than a few neighbouring tiles.
	minRun = 64 << 10
	// Read-ahead is a multiple of the run so far: slowGain at first, and fastGain from longRun on, which fetches the
	// rest of a frame at once.
	slowGain = 4
	fastGain = 24
	longRun  = 1 << 20
	// maxReadAhead sustains 640 MB/s against a bucket that takes 200 ms.
	maxReadAhead = 128 << 20
	// maxSkew is how far out of order a sequential reader's requests may arrive.
	maxSkew = 4 << 20
)

// stream follows the reads of one File.
type stream struct {
	mu      sync.Mutex
	version ident.Pos
	next    uint64 // where a sequential reader goes on
	run     uint64 // bytes read in sequence
	// Read-ahead has asked for the range from aheadFrom to aheadTo.
	aheadFrom, aheadTo uint64
	// halvings shrinks the read-ahead each time that some of it is evicted unread.
	halvings uint
}

// advance notes a read, and returns the range to read ahead. limit is the most that the cache can spare.
func (s *stream) advance(file *fsop.Attr, offset, end, limit uint64, missed bool) (from, to uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.version != file.DataVersion {
		s.version, s.aheadFrom, s.aheadTo = file.DataVersion, 0, 0
	}
	if skew := min(s.run, maxSkew); offset > s.next+skew || offset+skew < s.next {
		s.next, s.run, s.aheadFrom, s.aheadTo, s.halvings = end, 0, 0, 0, 0
		return 0, 0
	}
	if end > s.next {
		s.run += end - max(offset, s.next)
		s.next = end
	}
	if missed && offset >= s.aheadFrom && end <= s.aheadTo {
		s.halvings = min(s.halvings+1, 4)
		s.aheadTo = 0
	}
	if s.run < minRun {
		return 0, 0
	}
	gain := uint64(slowGain)
	if s.run >= longRun {
		gain = fastGain
	}
	size := min(s.run*gain, min(limit, maxReadAhead)>>s.halvings)
	from, to = max(s.aheadTo, s.next), min(s.next+size, file.Size)
	if size >= 2*windowSize && to < file.Size {
		to -= to % windowSize
	}
	// Requests are worth sending only once they are large.
	if from >= to || to < file.Size && to-from < min(size/2, windowSize) {
		return 0, 0
	}
	if s.aheadTo < s.next {
		s.aheadFrom = from
	}
	s.aheadTo = to
	return from, to
}

// stoppedAt notes that the read-ahead got no further than offset.
func (s *stream) stoppedAt(offset uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aheadTo = min(s.aheadTo, offset)
}

func (f *File) readAhead(ctx context.Context, inode *fsop.Inode, offset, end uint64, missed bool) {
	c := f.client
	room := c.data.windows.limit
	from, to := f.stream.advance(&inode.Attr, offset, end, uint64(room/3), missed)
	for ; from < to; from = windowEnd(from) {
		if c.data.fetching.Load() > room/2 {
			f.stream.stoppedAt(from)
			return
		}
		if _, err := c.want(ctx, inode, from, min(windowEnd(from), to)); err != nil {
			f.stream.stoppedAt(from)
			return
		}
	}
}
