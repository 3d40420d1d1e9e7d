package fsclient

import (
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// leastStrides equal steps, over leastCrossings borders of chunks, show where a reader will go on.
	leastStrides, leastCrossings = 3, 2
	// mostLoaded bounds the chunks that are loaded ahead of one reader.
	mostLoaded = 64
	// mostWhole is the most chunks that a file which is loaded whole has.
	mostWhole = 1024
	mostRuns  = 16
	// A reader will probably want all of a file once it has touched one in wholeShare of its chunks, and at least leastTouched, and
	// has read denseBytes of each on average. That is more than the megabyte that a kernel reads around a fault.
	wholeShare, leastTouched = 8, 3
	denseBytes               = chunk.Size * 3 / 8
)

// scatter follows the reads of one File that the read-ahead has not foreseen. It picks chunks for the nodes to load, so the
// client itself fetches no more than it reads. Tiles are neither evenly spaced nor dense, and so have nothing loaded.
type scatter struct {
	mu                 sync.Mutex
	last, stride       int64
	strides, crossings int64
	asked              int64           // the offset along the stride up to which chunks have been picked
	runs               []run           // the latest last
	touched            map[uint64]bool // the chunks' indexes
	bytes              uint64
	picked             uint64 // the index up to which all chunks have been picked
	whole              bool   // all chunks have been picked
}

// run is a range that has been read in order, between other reads.
type run struct {
	from, to uint64
	asked    uint64 // the index up to which chunks have been picked
}

// advance notes a read that had to be fetched, and returns the indexes of the chunks to load.
func (s *scatter) advance(size, offset, end uint64) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.whole {
		return nil
	}
	return slices.Concat(s.alongStride(int64(size), int64(offset), int64(end)), s.alongRuns(size, offset, end), s.restIfDense(size, offset, end))
}

// alongStride needs mu.
func (s *scatter) alongStride(size, offset, end int64) (chunks []uint64) {
	if stride := offset - s.last; stride != s.stride {
		s.stride, s.strides, s.crossings, s.asked = stride, 0, 0, offset
	}
	if s.strides++; offset/chunk.Size != s.last/chunk.Size {
		s.crossings++
	}
	s.last = offset
	if s.strides < leastStrides || s.crossings < leastCrossings || s.stride == end-offset {
		return nil
	}
	step := max(s.stride, chunk.Size)
	if s.stride < 0 {
		step = min(s.stride, -chunk.Size)
	}
	for far := min(s.crossings*slowGain, mostLoaded); (s.asked-offset)/step < far; {
		if s.asked += step; s.asked >= 0 && s.asked < size && (s.asked-offset)/step > 0 {
			chunks = append(chunks, uint64(s.asked/chunk.Size))
		}
	}
	return chunks
}

// alongRuns follows several streams that take turns. It needs mu.
func (s *scatter) alongRuns(size, offset, end uint64) (chunks []uint64) {
	at := slices.IndexFunc(s.runs, func(r run) bool { return offset+coarseGrain >= r.to && offset <= r.to+coarseGrain })
	r := run{from: offset}
	if at >= 0 {
		r = s.runs[at]
	} else if len(s.runs) == mostRuns {
		at = 0
	}
	if at >= 0 {
		s.runs = slices.Delete(s.runs, at, at+1)
	}
	if r.to = max(r.to, end); r.to-r.from >= chunk.Size {
		far := min(r.to+min((r.to-r.from)*slowGain, mostLoaded/slowGain*chunk.Size), size)
		for r.asked = max(r.asked, (r.to+chunk.Size-1)/chunk.Size); r.asked*chunk.Size < far; r.asked++ {
			chunks = append(chunks, r.asked)
		}
	}
	s.runs = append(s.runs, r)
	return chunks
}

// restIfDense picks up to mostLoaded at a time. It needs mu.
func (s *scatter) restIfDense(size, offset, end uint64) (chunks []uint64) {
	all := (size + chunk.Size - 1) / chunk.Size
	if all > mostWhole {
		return nil
	}
	if s.touched == nil {
		s.touched = map[uint64]bool{}
	}
	s.touched[offset/chunk.Size], s.bytes = true, s.bytes+end-offset
	if touched := uint64(len(s.touched)); s.picked == 0 && (touched < max(leastTouched, all/wholeShare) || s.bytes < touched*denseBytes) {
		return nil
	}
	for ; s.picked < all && len(chunks) < mostLoaded; s.picked++ {
		if !s.touched[s.picked] {
			chunks = append(chunks, s.picked)
		}
	}
	s.whole = s.picked >= all
	return chunks
}
