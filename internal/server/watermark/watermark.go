// Package watermark ties positions in the shards' logs to times of day, and keeps that in the bucket. When journals are
// lost, it is how a salvage knows up to when it has everything.
package watermark

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Mark Commit Report Series Ledger
//msgp:limit arrays:65536

const (
	// marksKept covers a quarter of an hour without a flush. Beyond that, a series is thinned.
	marksKept = 300

	// Version 3 is laid out as version 2 is. It keeps out the salvages of earlier releases, which would drop what they do not know.
	noteVersion = 3
	noteSize    = 1 + 8 + 8 + 8
	// Version 1 names no life.
	firstNoteSize = 1 + 8 + 8
)

// Mark says that every change which a shard acknowledged before a time is at or before a position. The zero Mark says nothing.
type Mark struct {
	Pos ident.Pos
	At  int64 // in Unix nanoseconds, by the owner's clock
}

// At returns the mark of a position and a time, which is zero if none is known.
func At(pos ident.Pos, t time.Time) Mark {
	if t.IsZero() {
		return Mark{Pos: pos}
	}
	return Mark{Pos: pos, At: t.UnixNano()}
}

// Time undoes At.
func (m Mark) Time() time.Time {
	if m.At <= 0 {
		return time.Time{}
	}
	return time.Unix(0, m.At)
}

// Note returns the form in which a checkpoint's seal holds the checkpoint's own mark, and the life that stored it.
func (m Mark) Note(life ident.CacheID) []byte {
	note := []byte{noteVersion}
	for _, word := range []uint64{uint64(m.Pos), uint64(m.At), uint64(life)} {
		note = binary.LittleEndian.AppendUint64(note, word)
	}
	return note
}

// ParseNote undoes Mark.Note. The life is zero before format 3.
func ParseNote(note []byte) (_ Mark, life ident.CacheID, _ error) {
	switch {
	case len(note) == noteSize && (note[0] == 2 || note[0] == noteVersion):
		life = ident.CacheID(binary.LittleEndian.Uint64(note[firstNoteSize:]))
	case len(note) != firstNoteSize || note[0] != 1:
		return Mark{}, 0, fmt.Errorf("its checkpoint has a note that is of no format version up to %d", noteVersion)
	}
	return Mark{ident.Pos(binary.LittleEndian.Uint64(note[1:])), int64(binary.LittleEndian.Uint64(note[9:]))}, life, nil
}

// Commit says that a segment's records through Pos are committed. Its owner's boot tells the segment from one of the same
// epoch in a run that a restore has undone.
type Commit struct {
	Epoch ident.Epoch
	Owner ident.Boot
	Pos   ident.Pos
}

// Report is what a serving owner says of its shard.
type Report struct {
	// Began is from just before the owner's first change, since nobody could say anything while the shard had no owner.
	Began, Latest Mark
	// Flushed is the last position that needs no journal.
	Flushed   ident.Pos
	Committed Commit
}

// Series holds those marks of a shard that a salvage may need.
type Series struct {
	Flushed   ident.Pos // as in Report
	Marks     []Mark    // in order of position; only the first may be at or before Flushed
	Committed Commit    // the latest
	// Earlier has the last commits of the segments before, until the configuration has closed those.
	Earlier []Commit
}

// Commits returns at most one for each segment, oldest first.
func (s *Series) Commits() []Commit { return append(slices.Clone(s.Earlier), s.Committed) }

func (s *Series) noteCommits(more ...Commit) {
	all := slices.DeleteFunc(append(s.Commits(), more...), func(c Commit) bool { return c == Commit{} })
	slices.SortStableFunc(all, func(a, b Commit) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(b.Pos, a.Pos)) })
	if all = slices.CompactFunc(all, func(a, b Commit) bool { return a.Epoch == b.Epoch }); len(all) > 0 {
		s.Earlier, s.Committed = all[:len(all)-1], all[len(all)-1]
	}
}

func (s *Series) forgetClosed(shard *config.Shard) {
	s.Earlier = slices.DeleteFunc(s.Earlier, func(c Commit) bool {
		return !slices.ContainsFunc(shard.Segments, func(open config.Segment) bool { return !open.Closed && open.Epoch <= c.Epoch })
	})
}

// Take adds an owner's report. No time in it counts as later than now, so one wrong clock cannot overstate what is safe.
func (s *Series) Take(r Report, now time.Time) {
	s.Doubt(now)
	for _, m := range []Mark{r.Began, r.Latest} {
		s.Add(Mark{m.Pos, min(m.At, now.UnixNano())})
	}
	s.trim(r.Flushed)
	s.noteCommits(r.Committed)
}

// Doubt forgets the times that are still to come. They are from a wrong calendar, and would outrank every later one.
func (s *Series) Doubt(now time.Time) {
	for i, m := range s.Marks {
		if clock.IsAhead(m.Time(), now) {
			s.Marks[i].At = 0
		}
	}
}

// Add adds one mark.
func (s *Series) Add(m Mark) {
	i, found := slices.BinarySearchFunc(s.Marks, m, func(a, b Mark) int { return cmp.Compare(a.Pos, b.Pos) })
	if found {
		s.Marks[i].At = max(s.Marks[i].At, m.At)
	} else if m.At > 0 {
		s.Marks = slices.Insert(s.Marks, i, m)
	}
}

func (s *Series) trim(flushed ident.Pos) {
	s.Flushed = max(s.Flushed, flushed)
	for len(s.Marks) > 1 && s.Marks[1].Pos <= s.Flushed {
		s.Marks[1].At = max(s.Marks[1].At, s.Marks[0].At)
		s.Marks = s.Marks[1:]
	}
	for len(s.Marks) > marksKept {
		closest := 1
		gap := func(i int) int64 { return s.Marks[i+1].At - s.Marks[i-1].At }
		for i := 2; i < len(s.Marks)-1; i++ {
			if gap(i) < gap(closest) {
				closest = i
			}
		}
		s.Marks = slices.Delete(s.Marks, closest, closest+1)
	}
}

// Before returns the latest time before which the shard acknowledged no change after a position. It is zero if no mark tells.
// It passes over a time that is ahead of one by which the log had gone beyond that position, since one of the two is wrong.
func (s *Series) Before(through ident.Pos) (bound time.Time) {
	var beyond time.Time
	for _, m := range slices.Backward(s.Marks) {
		switch at := m.Time(); {
		case at.IsZero():
		case m.Pos > through:
			if beyond.IsZero() || at.Before(beyond) {
				beyond = at
			}
		case at.After(bound) && (beyond.IsZero() || !clock.IsAhead(at, beyond)):
			bound = at
		}
	}
	return bound
}

// Last returns the highest position that the series knows of.
func (s *Series) Last() ident.Pos {
	if len(s.Marks) == 0 {
		return s.Flushed
	}
	return max(s.Flushed, s.Marks[len(s.Marks)-1].Pos)
}

// Ledger is the object that holds every shard's series.
type Ledger struct {
	Shards []Series // indexed by ident.Shard

	// The rest is copied from the configuration, in case that is lost.
	Epoch   ident.Epoch
	Revoked []uint64
	Evicted []string
	Addrs   []string // of the nodes
	// Lives has those that led to the present life, and then that one. It is empty before format 3.
	Lives      []ident.CacheID
	LivesSince ident.Epoch

	Barred, Parked []ident.NodeName
	LivesForgotten ident.Epoch

	// Recorded is when an entry of the history was stored, in Unix nanoseconds.
	Recorded int64
	// Since, in the spare, is the epoch that the ledger had when the spare was made.
	Since ident.Epoch

	// These are from the configuration too.
	Claims      []config.Claim
	ACLs, Audit bool
	Slowings    []config.Slowing
	Snapshots   config.Snapshots
	CacheRole   bool
}

// Series returns a shard's series, which is empty if the ledger has none.
func (l *Ledger) Series(shard ident.Shard) Series {
	if int(shard) >= len(l.Shards) {
		return Series{}
	}
	series := l.Shards[shard]
	series.Marks = slices.Clone(series.Marks)
	return series
}
