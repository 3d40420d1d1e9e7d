package readpaths

import (
	"slices"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
)

// story is a file of four cells, and a copy of it as each change has left it.
type story struct {
	*sheet
	lost   bool // whether the mounts have met a fault
	copies [][]byte
}

func (s *story) start(action action, first, end int) *change {
	c := &change{id: history.ID(len(s.copies)), action: action, first: first, end: end}
	if !s.begin(c) {
		panic("the cells are taken")
	}
	next := make([]byte, c.size*cellSize)
	copy(next, s.copies[len(s.copies)-1])
	s.stream(c).Fill(next[c.first*cellSize:c.end*cellSize], int64(c.first*cellSize))
	s.copies = append(s.copies, next)
	return c
}

func (s *story) make(action action, first, end int) {
	s.finish(s.start(action, first, end), true, false)
}

// mixed has the last copy up to an offset, and the one before from there on.
func (s *story) mixed(at int) []byte { return slices.Concat(s.newer()[:at], s.older()[at:]) }
func (s *story) newer() []byte       { return s.copies[len(s.copies)-1] }
func (s *story) older() []byte       { return s.copies[len(s.copies)-2] }

func withZeros(data []byte, cell int) []byte {
	return slices.Concat(data[:cell*cellSize], make([]byte, cellSize), data[(cell+1)*cellSize:])
}

func TestReadsAreJudged(t *testing.T) {
	const right = ""
	for name, test := range map[string]struct {
		tell func(*story) (seen []byte)
		// These are how the verdict starts for a way that sees writes whole, and for one that need not.
		whole, other string
	}{
		"acknowledged write":       {func(s *story) []byte { s.make(write, 1, 3); return s.newer() }, right, right},
		"missed write":             {func(s *story) []byte { s.make(write, 1, 3); return s.older() }, "stale bytes", "stale bytes"},
		"write under way":          {func(s *story) []byte { s.start(write, 1, 3); return s.older() }, right, right},
		"some cells of it":         {func(s *story) []byte { s.start(write, 1, 3); return s.mixed(2 * cellSize) }, "a torn read", right},
		"part of a cell of it":     {func(s *story) []byte { s.start(write, 1, 2); return s.mixed(cellSize + 9) }, "a torn read", right},
		"part of a past write":     {func(s *story) []byte { s.make(write, 1, 3); return s.mixed(2 * cellSize) }, "stale bytes", "stale bytes"},
		"part of a store":          {func(s *story) []byte { s.start(store, 1, 3); return s.mixed(cellSize + 9) }, right, right},
		"missed store":             {func(s *story) []byte { s.make(store, 1, 3); return s.older() }, "stale bytes", "stale bytes"},
		"store lost in a fault":    {func(s *story) []byte { s.make(store, 1, 3); s.lost = true; return s.older() }, right, right},
		"missed growth":            {func(s *story) []byte { s.make(write, 4, 6); return s.older() }, "a wrong size", "a wrong size"},
		"part of growth":           {func(s *story) []byte { s.start(write, 4, 6); return s.newer()[:5*cellSize] }, "a torn read", right},
		"zeros ahead of growth":    {func(s *story) []byte { s.start(write, 4, 5); return append(s.older(), make([]byte, cellSize)...) }, "wrong zeros", "wrong zeros"},
		"missed truncation":        {func(s *story) []byte { s.make(truncate, 0, 2); return s.older() }, "stale bytes", "stale bytes"},
		"zeros in a truncation":    {func(s *story) []byte { s.start(truncate, 0, 3); return append(s.newer(), make([]byte, cellSize)...) }, zerosInTruncation, right},
		"zeros below a truncation": {func(s *story) []byte { s.start(truncate, 0, 3); return withZeros(s.older(), 2) }, "wrong zeros", "wrong zeros"},
		"zeros after a truncation": {func(s *story) []byte { s.make(truncate, 0, 3); return withZeros(s.older(), 3) }, "wrong zeros", "wrong zeros"},
		"zeros in an overwrite":    {func(s *story) []byte { s.start(write, 1, 3); return withZeros(s.newer(), 1) }, "wrong zeros", "wrong zeros"},
		"old bytes in a hole":      {func(s *story) []byte { s.make(truncate, 0, 2); s.make(truncate, 0, 4); return s.copies[1] }, "stale bytes", "stale bytes"},
		"bytes from other place":   {func(s *story) []byte { return slices.Concat(s.newer()[8:], s.newer()[:8]) }, "wrong bytes", "wrong bytes"},
		"synced store lost in a fault": {func(s *story) []byte {
			s.finish(s.start(store, 1, 3), true, true)
			s.lost = true
			return s.older()
		}, "stale bytes", "stale bytes"},
		"failed store that undoes a write": {func(s *story) []byte {
			s.finish(s.start(store, 1, 3), false, false)
			s.make(write, 1, 3)
			return s.older()
		}, "stale bytes", "stale bytes"},
	} {
		for whole, want := range map[bool]string{true: test.whole, false: test.other} {
			s := &story{copies: [][]byte{nil}}
			s.sheet = newSheet(1, "file", func(int) bool { return s.lost })
			s.make(write, 0, 4)
			r := &sight{way: &way{whole: whole}, data: test.tell(s), to: span}
			r.began, _ = s.now()
			r.ended, _ = s.now()
			if err := s.judge(r); (err == nil) != (want == right) || err != nil && !strings.HasPrefix(err.Error(), want) {
				t.Errorf("%s, with whole %v: got %v, want %q", name, whole, err, want)
			}
		}
	}
}

func TestOnlyThePresentSizeAndOneUnderWayAreRight(t *testing.T) {
	s := &story{sheet: newSheet(1, "file", nil), copies: [][]byte{nil}}
	s.make(write, 0, 2)
	s.make(write, 2, 4)
	s.start(write, 4, 5)
	r := &sight{}
	r.began, _ = s.now()
	r.ended, _ = s.now()
	for size, right := range map[int]bool{2 * cellSize: false, 4 * cellSize: true, 4*cellSize + 1: false, 5 * cellSize: true, 6 * cellSize: false, 1 << 46: false} {
		if err := s.judgeSize(size, r); (err == nil) != right {
			t.Errorf("size %d gave %v", size, err)
		}
	}
}

func TestSIGBUSIsRightOnlyPastAnEnd(t *testing.T) {
	s := &story{sheet: newSheet(1, "file", nil), copies: [][]byte{nil}}
	s.make(write, 0, 4)
	r := &sight{way: &way{}, to: 4 * cellSize, faulted: true}
	r.began, _ = s.now()
	if r.ended, _ = s.now(); s.judge(r) == nil {
		t.Error("SIGBUS inside the file passed")
	}
	s.start(truncate, 0, 1)
	if r.ended, _ = s.now(); s.judge(r) != nil {
		t.Error("SIGBUS during a truncation failed")
	}
}
