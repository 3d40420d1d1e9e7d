package night

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/lab/bench/program"
)

// frameStore keeps finished frames until they pass its room, and then gives up the oldest. It spares an even sample of
// them all, so that the audit covers every phase in bounded time.
type frameStore struct {
	room       int64
	keepFor    time.Duration
	sampleSize int

	mu       sync.Mutex // guards the rest
	random   *rand.Rand
	added    int
	kept     []*keptFrame // oldest first
	bytes    int64
	sample   []*keptFrame
	overfull error
}

type keptFrame struct {
	program.File
	finished time.Duration
	sampled  bool
}

// add takes a frame that was finished now, and returns those to delete for it.
func (s *frameStore) add(file program.File, now time.Duration) (unwanted []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	frame := &keptFrame{File: file, finished: now}
	s.kept, s.bytes, s.added = append(s.kept, frame), s.bytes+file.Size, s.added+1
	if len(s.sample) < s.sampleSize {
		s.sample, frame.sampled = append(s.sample, frame), true
	} else if i := s.random.IntN(s.added); i < len(s.sample) {
		s.sample[i].sampled = false
		s.sample[i], frame.sampled = frame, true
	}
	for s.bytes > s.room {
		oldest := slices.IndexFunc(s.kept, func(f *keptFrame) bool { return !f.sampled })
		if oldest < 0 {
			break
		}
		frame := s.kept[oldest]
		if age := now - frame.finished; age < s.keepFor {
			s.overfull = fmt.Errorf("the frames of the last %v fill their %s, and each must stay for %v: give more --frame-room, or write less",
				age.Round(time.Second), humanize.Bytes(uint64(s.room)), s.keepFor)
			break
		}
		s.kept, s.bytes, unwanted = slices.Delete(s.kept, oldest, oldest+1), s.bytes-frame.Size, append(unwanted, frame.Name)
	}
	return unwanted
}

// err says why the run cannot go on: the room was too small for the frames that had to stay.
func (s *frameStore) err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overfull
}

func (s *frameStore) list() (kept []string, sample []program.File, deleted int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, frame := range s.kept {
		if kept = append(kept, frame.Name); frame.sampled {
			sample = append(sample, frame.File)
		}
	}
	return kept, sample, s.added - len(kept)
}
