// Package flushpolicy decides what a shard owes the bucket. It takes no lock and reads no clock.
package flushpolicy

import (
	"math"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

// Each flush costs two PUTs however little it holds, so a filling journal is emptied in large pieces. Above SomePressure a
// shard flushes if it has bigFlush. Above HighPressure the node's heaviest shards flush, if they have WorthPut or have waited
// a while. Above FullPressure they hardly wait. Below sparePressure a flush leaves out unlinked files.
const (
	sparePressure = 0.3
	SomePressure  = 0.4
	HighPressure  = 0.65
	FullPressure  = 0.9

	// PackBytes is the most that is worth one PUT.
	PackBytes = 32 << 20
	bigFlush  = 8 << 20
	// WorthPut is the least that is.
	WorthPut = 1 << 20

	// From sparePressure on, the size that is worth a flush halves with each halvesEvery of a journal that fills.
	halvesEvery = 1.0 / 20

	// maxReplayedBytes caps what a takeover reads, since a record can hold all of a file's attributes or locks.
	maxReplayedBytes = 64 << 20

	// settleFor keeps a flush away from chunks that are probably still being written, which it would write twice.
	settleFor = 5 * time.Second

	// flushPerSnapshot allows for one more PUT in a row, since a chunk's versions are flushed one after the other.
	flushPerSnapshot = time.Second

	// SpareNothing is the Work.SpareAfter of a flush that takes unlinked files too.
	SpareNothing = ident.Pos(math.MaxUint64)
)

var (
	// manyPatches are flushed however small they are, since a read walks all those of its chunk.
	manyPatches = limit.Declare[int64]("patches of a shard", 8192, 8)
	// maxReplayedRecords caps what a takeover replays.
	maxReplayedRecords = limit.Declare[ident.Pos]("records between checkpoints", 20000, 32)
)

// Ages tells how old a log's records are, erring on the young side.
type Ages interface {
	Of(ident.Pos) time.Duration
	// OlderThan returns the position up to which all records are at least so old.
	OlderThan(time.Duration) ident.Pos
}

// Shard is all that the decision rests on.
type Shard struct {
	Ages Ages
	// Trimmed <= Checkpointed <= Last, and Visible <= Last.
	Trimmed, Checkpointed, Visible, Last ident.Pos
	// OldestPatch is at or before the first record that is still to be flushed, if there are Patches.
	OldestPatch         ident.Pos
	Patches, DirtyBytes int64
	RecordBytes         int64 // about what each untrimmed record holds beside its payload
	Spared              Spared
	// Snapshots counts those that have been taken since OldestPatch.
	Snapshots int
	// Vacate is the position through which the log is on volumes that the cluster wants to be rid of.
	Vacate ident.Pos
	// Eager means that the shard is soon to move, and had better leave little to its next owner.
	Eager bool

	// Pressure is how full the fullest of the log's volumes is. Above HighPressure, Heaviest is the most that any of
	// the node's shards last had as its Work.Pressing.
	Pressure float64
	Heaviest int64

	// FlushAt is how many bytes make a flush worth while. FlushAfter is how long they may wait for that, and SpareFor
	// how much longer those of unlinked files may.
	FlushAt              int64
	FlushAfter, SpareFor time.Duration

	// Collect says that garbage is due to be looked at: Wasteful packs, and objects that are Emptied.
	Collect, Wasteful, Emptied bool
	OverlayTooLarge            bool
	// Stuck means that the last flush could not read its metadata. Writers may be waiting until one can.
	Stuck bool
}

// Spared describes the patches that the last flush left to unlinked files. It is zero if there were none.
type Spared struct {
	Through ident.Pos // no other patch is left up to here
	Bytes   int64
}

// Work is what a shard is to do now.
type Work struct {
	FlushThrough ident.Pos // zero for no flush
	SpareAfter   ident.Pos // unlinked files that have been dirty only since may be left out
	Checkpoint   bool      // set with a flush
	Compact      bool
	// Unhurried is how many bytes are to be flushed, if only a drain waits for that. A whole cluster's may be due at once.
	Unhurried int64
	// Paced is how many bytes are to be flushed, if nothing waits for that. They then keep to the node's Pace.
	Paced int64
	// Pressing is what the shard holds of a journal that is over HighPressure, or zero.
	Pressing int64
}

// Decide returns the work that is due.
func Decide(s *Shard) (work Work) {
	hasPatches := s.Patches > 0
	oldest, dirty, spareAfter := s.Checkpointed+1, s.DirtyBytes, SpareNothing
	if hasPatches {
		oldest = min(oldest, s.OldestPatch)
	}
	vacating := hasPatches && s.OldestPatch <= s.Vacate
	if s.Pressure < sparePressure && !vacating {
		oldest, dirty = max(oldest, s.Spared.Through+1), dirty-s.Spared.Bytes
		spareAfter = s.Ages.OlderThan(s.FlushAfter + s.SpareFor)
	}
	untrimmed := !hasPatches && s.Trimmed < s.Last
	if untrimmed {
		oldest = s.Trimmed + 1
	}
	age, held := s.Ages.Of(oldest), dirty+int64(s.Last-s.Trimmed)*s.RecordBytes
	aged := age+time.Duration(s.Snapshots)*flushPerSnapshot >= s.FlushAfter
	overdue := aged || s.pressed(held, age)
	needsCheckpoint := s.OverlayTooLarge || maxReplayedRecords.Exceeded(s.Last-s.Checkpointed) ||
		int64(s.Last-s.Checkpointed)*s.RecordBytes > maxReplayedBytes ||
		s.Trimmed < min(s.Vacate, s.Last) && (untrimmed || s.OldestPatch > s.Trimmed+1)
	if s.Pressure > HighPressure {
		work.Pressing = held
	}

	if hasPatches && s.OldestPatch <= s.Visible {
		switch work.SpareAfter = spareAfter; {
		case vacating && s.Pressure <= HighPressure:
			work.FlushThrough, work.Unhurried = s.Visible, dirty
		case vacating || overdue && (s.Pressure > HighPressure || dirty < WorthPut):
			work.FlushThrough = s.Visible
		case overdue || (dirty >= s.worthWhile() || manyPatches.Exceeded(s.Patches)) && age >= 2*settleFor:
			if work.FlushThrough = s.Ages.OlderThan(min(settleFor, age/2)); work.FlushThrough < oldest {
				work.FlushThrough = s.Visible
			}
			if !aged && !needsCheckpoint && s.Pressure <= HighPressure {
				work.Paced = dirty
			}
		}
	}
	if s.Stuck && !hasPatches {
		work.FlushThrough, work.SpareAfter = s.Visible, SpareNothing
	}
	work.Compact = s.Collect && s.Wasteful && s.Pressure <= HighPressure
	work.Checkpoint = work.FlushThrough > 0 || s.Collect && s.Emptied || untrimmed && overdue || needsCheckpoint
	return work
}

// worthWhile returns how many bytes make a flush of settled data worth while. That falls smoothly as a journal fills, so that
// shards fall due one by one, the heaviest first, and the journal levels off before it slows writers.
func (s *Shard) worthWhile() int64 {
	switch {
	case s.Eager:
		return min(s.FlushAt, WorthPut)
	case s.Pressure <= sparePressure:
		return s.FlushAt
	}
	return min(s.FlushAt, max(WorthPut, int64(bigFlush*math.Exp2((sparePressure-s.Pressure)/halvesEvery))))
}

// pressed reports whether it is the turn of a shard that has held so much of a filling journal for so long.
func (s *Shard) pressed(held int64, age time.Duration) bool {
	if s.Pressure <= HighPressure {
		return s.Pressure > SomePressure && (held >= PackBytes || held >= bigFlush && age > 0)
	}
	// Waiting adds weight, since the heaviest shards may be on other volumes than this one's.
	heavy := float64(held)*(1+age.Seconds()) >= float64(min(s.Heaviest, PackBytes))/2
	return heavy && (held >= WorthPut || age >= 2*settleFor || s.Pressure > FullPressure && age > 0)
}
