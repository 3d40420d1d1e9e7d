package fsclient

import (
	"math/bits"
	"sync"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// leastStrides equal steps, over leastCrossings borders of chunks, show where a reader will go on.
	leastStrides, leastCrossings = 3, 2
	// mostLoaded bounds the chunks that are loaded ahead of one reader. It is also the most that a file which is loaded whole has.
	mostLoaded = 64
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
	asked              int64  // the offset along the stride up to which chunks have been picked
	touched            uint64 // a bit for each chunk
	bytes              uint64
	whole              bool // all chunks have been picked
}

// advance notes a read that had to be fetched, and returns the indexes of the chunks to load.
func (s *scatter) advance(size, offset, end uint64) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.whole {
		return nil
	}
	return append(s.alongStride(int64(size), int64(offset), int64(end)), s.restIfDense(size, offset, end)...)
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

// restIfDense needs mu.
func (s *scatter) restIfDense(size, offset, end uint64) (chunks []uint64) {
	all := (size + chunk.Size - 1) / chunk.Size
	if all > mostLoaded {
		return nil
	}
	s.touched, s.bytes = s.touched|1<<(offset/chunk.Size), s.bytes+end-offset
	touched := uint64(bits.OnesCount64(s.touched))
	s.whole = touched >= max(leastTouched, all/wholeShare) && s.bytes >= touched*denseBytes
	for index := uint64(0); s.whole && index < all; index++ {
		if s.touched&(1<<index) == 0 {
			chunks = append(chunks, index)
		}
	}
	return chunks
}
