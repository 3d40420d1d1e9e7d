package readpaths

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// A file is made of cells. Several share each page, and together they are longer than the kernel's read-ahead.
const (
	cells    = 96
	cellSize = 1500
)

const never = math.MaxInt

type action string

const (
	write    action = "write"
	store    action = "store"
	punch    action = "punch"
	truncate action = "truncate"
)

// change is a write, a store or a hole in the cells from first to end, or a truncation to end.
type change struct {
	id         history.ID
	action     action
	first, end int
	mount      int
	appends    bool
	// synced is whether a store has outlived msync. Until then a fault of its mount may lose it.
	synced bool

	began, ended int // ended is never without an acknowledgment
	kept         [2]int
	size         int // after it
}

func (c *change) String() string { return fmt.Sprintf("%s %d", c.action, c.id) }

type state int

const (
	filled state = iota
	blank
	absent // past the end
)

// version is what a change made of one cell.
type version struct {
	*change
	state state
}

// sheet knows what one file may show. No two changes have a cell at once, so each cell's versions are in one order.
type sheet struct {
	seed uint64
	name string
	// disturbed reports whether a mount has met a fault in the file's life.
	disturbed func(mount int) bool

	mu       sync.Mutex // guards the below, and the changes
	ticks    int
	size     int // in cells, as acknowledged
	taken    [cells]bool
	versions [cells][]version
}

func newSheet(seed uint64, name string, disturbed func(mount int) bool) *sheet {
	s := &sheet{seed: seed, name: name, disturbed: disturbed}
	for i := range s.versions {
		s.versions[i] = []version{{&change{action: "create"}, absent}}
	}
	return s
}

// now returns a new moment, and the size that was acknowledged before it.
func (s *sheet) now() (tick, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ticks++
	return s.ticks, s.size
}

func (s *sheet) stream(c *change) pattern.Stream { return pattern.For(s.seed, s.name, uint64(c.id)) }

// begin reports false if another change has one of the cells, or a store or a hole would be past the end.
// A change that appends is moved to the end.
func (s *sheet) begin(c *change) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.appends {
		if c.first, c.end = s.size, min(cells, s.size+c.end-c.first); c.first == cells {
			return false
		}
	}
	c.size, c.kept = max(s.size, c.end), [2]int{c.first, c.end}
	if c.action == truncate {
		c.size, c.first = c.end, c.end
	}
	if c.size != s.size || c.action == truncate {
		c.kept = [2]int{min(c.first, s.size, cells-1), cells} // so that the size too has one change at a time
	}
	if (c.action == store || c.action == punch) && c.size != s.size || slices.Contains(s.taken[c.kept[0]:c.kept[1]], true) {
		return false
	}
	s.ticks++
	c.began, c.ended = s.ticks, never
	for i := c.kept[0]; i < c.kept[1]; i++ {
		switch s.taken[i] = true; {
		case c.action == punch:
			s.versions[i] = append(s.versions[i], version{c, blank})
		case i >= c.first && i < c.end:
			s.versions[i] = append(s.versions[i], version{c, filled})
		case i >= s.size && i < c.size:
			s.versions[i] = append(s.versions[i], version{c, blank})
		case i >= c.size && i < s.size:
			s.versions[i] = append(s.versions[i], version{c, absent})
		}
	}
	return true
}

// finish ends a change. One that has failed keeps its cells if the size is then unknown.
func (s *sheet) finish(c *change, acknowledged, synced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	resizes := c.kept[1] == cells && c.action != store
	if acknowledged {
		s.ticks++
		if c.ended, c.synced = s.ticks, synced; resizes {
			s.size = c.size
		}
	}
	if acknowledged || !resizes {
		clear(s.taken[c.kept[0]:c.kept[1]])
	}
}

// sight is what one read has seen.
type sight struct {
	way          *way
	began, ended int
	// data is the file's bytes up to where the read ended. Only those from from on were read, and none past to.
	data     []byte
	from, to int
	faulted  bool // and so read nothing
}

// settled reports whether a read that began then must see the change, or a later one.
func (s *sheet) settled(c *change, began int) bool {
	return c.ended < began && (c.action != store || c.synced || !s.disturbed(c.mount))
}

// possible returns the versions of a cell that the read may see, oldest first. mu is held.
func (s *sheet) possible(cell int, r *sight) []version {
	all := s.versions[cell]
	for all[len(all)-1].began > r.ended {
		all = all[:len(all)-1]
	}
	first := len(all) - 1
	for first > 0 && !s.settled(all[first].change, r.began) {
		first--
	}
	return all[first:]
}

// judge returns what is wrong with a read.
func (s *sheet) judge(r *sight) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.faulted {
		if !slices.ContainsFunc(s.possible((r.to-1)/cellSize, r), isAbsent) {
			return fmt.Errorf("SIGBUS below offset %d, which the file reached", r.to)
		}
		return nil
	}
	if len(r.data) > cells*cellSize {
		return fmt.Errorf("a wrong size: %d bytes, which the file never had", len(r.data))
	}
	saw, missed := map[*change]int{}, map[*change]int{} // a cell of each
	for cell := r.from / cellSize; cell < min(cells, (r.to+cellSize-1)/cellSize); cell++ {
		possible := s.possible(cell, r)
		matching, err := s.match(cell, possible, r)
		if err != nil {
			return err
		}
		if !r.way.whole && (cell+1)*cellSize > len(r.data) {
			break
		}
		for _, v := range possible {
			switch {
			case len(matching) == 0 || v.action == store:
			case matching[0].began >= v.began:
				saw[v.change] = cell
			case matching[len(matching)-1].began < v.began:
				missed[v.change] = cell
			}
		}
	}
	for c, cell := range saw {
		if other, torn := missed[c]; torn && r.way.whole {
			return fmt.Errorf("a torn read: cell %d shows %v, and cell %d does not", cell, c, other)
		}
	}
	return nil
}

// judgeSize returns what is wrong with a size that a call has given.
func (s *sheet) judgeSize(size int, r *sight) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	end := size / cellSize
	if size%cellSize != 0 && end < cells {
		possible := s.possible(end, r)
		if slices.ContainsFunc(possible, isAbsent) && slices.ContainsFunc(possible, isPresent) {
			return fmt.Errorf("a torn read: the size %d shows a part of a change", size)
		}
	}
	if size%cellSize != 0 || end > cells ||
		end < cells && !slices.ContainsFunc(s.possible(end, r), isAbsent) ||
		end > 0 && !slices.ContainsFunc(s.possible(end-1, r), isPresent) {
		return fmt.Errorf("a wrong size: %d, where %d is the latest acknowledged", size, s.size*cellSize)
	}
	return nil
}

func isAbsent(v version) bool  { return v.state == absent }
func isPresent(v version) bool { return v.state != absent }

// match returns the versions that a cell shows all through, or none if it shows a mixture that is allowed.
func (s *sheet) match(cell int, possible []version, r *sight) (matching []version, _ error) {
	from, to := max(cell*cellSize, r.from), min((cell+1)*cellSize, r.to)
	got := r.data[min(from, len(r.data)):min(to, len(r.data))]
	short := len(got) < to-from
	if short && !slices.ContainsFunc(possible, isAbsent) {
		return nil, fmt.Errorf("a wrong size: it ended at %d, though %v reached further", len(r.data), possible[0].change)
	}
	// A page has zeros past the end. Mappings show them, and a truncation leaves them in pages that a pipe holds.
	zerosPastEnd := !r.way.whole && (r.way.mapping != 0 || slices.ContainsFunc(possible[1:], isAbsent))
	var allowed [][]byte
	for _, v := range possible {
		want := make([]byte, len(got))
		if v.state == filled {
			s.stream(v.change).Fill(want, int64(from))
		}
		shows := v.state != absent || zerosPastEnd
		if shows {
			allowed = append(allowed, want)
		}
		if len(got) == 0 && isAbsent(v) || !short && shows && bytes.Equal(got, want) {
			matching = append(matching, v)
		}
	}
	if len(matching) > 0 {
		return matching, nil
	}
	for i, b := range got {
		if !slices.ContainsFunc(allowed, func(want []byte) bool { return want[i] == b }) {
			return nil, s.explain(cell, got[i:], from+i, possible)
		}
	}
	storing := slices.ContainsFunc(possible[1:], func(v version) bool { return v.action == store })
	if r.way.whole && (short || !storing) {
		return nil, fmt.Errorf("a torn read: cell %d shows only part of %v, with the end at %d", cell, possible[len(possible)-1].change, len(r.data))
	}
	return nil, nil
}

// zerosInTruncation begins the verdict on zeros in a cell that a truncation under way removes.
const zerosInTruncation = "zeros in a truncation"

// explain names the source of bytes that no possible version has.
func (s *sheet) explain(cell int, got []byte, offset int, possible []version) error {
	got = got[:min(len(got), 8)]
	expected := fmt.Sprintf("at offset %d, after %v was acknowledged and with %d changes under way", offset, possible[0].change, len(possible)-1)
	for _, v := range slices.Backward(s.versions[cell]) {
		if _, differs := s.stream(v.change).Mismatch(got, int64(offset)); !differs && v.state == filled {
			return fmt.Errorf("stale bytes: those of %v %s", v.change, expected)
		}
	}
	switch {
	case !bytes.Equal(got, make([]byte, len(got))):
		return fmt.Errorf("wrong bytes: %x %s", got, expected)
	case slices.ContainsFunc(possible[1:], isAbsent): // Only a truncation removes a cell.
		return fmt.Errorf("%s: %s", zerosInTruncation, expected)
	}
	return fmt.Errorf("wrong zeros: %s", expected)
}
