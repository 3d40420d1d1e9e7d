package namespace

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A snapshot is one mark in the log of each shard. It sees the rows that were written before the mark, and not replaced
// until after it. Marks are numbered by their attempts, which rise with their positions.

// The safety rules of marks.
var (
	RuleMarksRise = rule.Declare("a shard refuses the mark of an attempt that it has seen or passed")
	RuleLateSteps = rule.Declare("a snapshot has a transaction that was decided before its coordinator's mark")
)

func markKey(number ident.Epoch) string { return key(classMark, uint64(number)) }

// Mark makes the record the shard's part of a snapshot.
func (t *Txn) Mark(number ident.Epoch, name string) error {
	if number <= t.Summary.Attempt && RuleMarksRise.Kept() {
		return wire.Errorf(wire.Stale, "shard %d has passed attempt %d at a snapshot", t.shard, number)
	}
	t.putMark(&Mark{Number: number, Name: name, Tagging: t.Summary.Tagging > 0})
	t.Summary.Attempt = number
	return nil
}

// putMark must be the record's only work, since a row with the mark's own position would be neither before nor after it.
func (t *Txn) putMark(m *Mark) {
	m.Pos, m.At = t.pos, t.now
	t.put(m.key(), m)
	t.Summary.Marked, t.Summary.LastMark = t.pos, t.pos
}

// Marks returns the marks, oldest first.
func (v View) Marks() ([]Mark, error) { return v.marksFrom(key(classMark)) }

func (v View) marksFrom(first string) (marks []Mark, _ error) {
	err := each(v.Map, first, key(classMark+1), func(_ string, m Mark) bool {
		marks = append(marks, m)
		return true
	})
	return marks, err
}

// newestBefore returns the position of the last mark before pos that is not dropped, or zero.
func newestBefore(marks []Mark, pos ident.Pos) ident.Pos {
	for _, m := range slices.Backward(marks) {
		if m.Pos < pos && !m.Dropped {
			return m.Pos
		}
	}
	return 0
}

// finishInSnapshots takes a committed intent's steps in each snapshot whose mark lies between the intent and its finish,
// unless the coordinator had logged that mark before it decided.
func (t *Txn) finishInSnapshots(intent *Intent, steps []Step, verdict Verdict) error {
	if t.Summary.Marked < intent.Vote.Prepared || !RuleLateSteps.Kept() {
		return nil
	}
	marks, err := t.marksFrom(markKey(verdict.Attempt + 1))
	if err != nil {
		return err
	}
	for _, m := range marks {
		if m.Dropped || m.IsPrivate() || m.Pos < intent.Vote.Prepared {
			continue
		}
		// The rows come from beneath the draft, which has this record's.
		then := Begin(View{Map: &snapshotMap{t.draft.Map, &m}}, Summary{Level: t.Level()}, t.shard, t.pos, time.Unix(0, int64(intent.At)))
		then.promised = true
		_, err := then.run(steps)
		if _, refused := errors.AsType[syscall.Errno](err); then.Err() == nil && (refused || errors.Is(err, ErrRaced)) {
			m.Torn = true // The intent's holds rule this out. Should it happen, the live tree must still go on.
		} else if err != nil || then.Err() != nil {
			t.fail(then.Err())
			return err
		}
		for _, w := range then.draft.writes {
			if hasPast(w.Key) {
				m.Late = append(slices.DeleteFunc(m.Late, func(old write) bool { return old.Key == w.Key }), w)
			}
		}
		t.put(m.key(), &m)
	}
	return nil
}

// RemoveMarks ends the snapshots that are picked, and removes the past rows that no other sees. update makes one record,
// and may run its function several times. Only one call may be at work on a shard, and the next finishes what it leaves.
func RemoveMarks(update func(build func(*Txn) error) error, picked func(*Mark) bool) error {
	var left clearing
	err := update(func(t *Txn) (err error) {
		left, err = t.dropMarks(picked)
		return err
	})
	for err == nil && len(left.marks) > 0 {
		from := left
		err = update(func(t *Txn) (err error) {
			left, err = t.clearMarks(from)
			return err
		})
	}
	return err
}

// clearing has the dropped marks that are still to be removed, oldest first, and a cursor among the changes after the first.
type clearing struct {
	marks  []droppedMark
	cursor string
}

type droppedMark struct {
	key string
	// older is the position of the last mark before it that is kept, or zero.
	older ident.Pos
}

// dropMarks ends the snapshots that are picked. It returns all the marks that clearMarks has yet to remove.
func (t *Txn) dropMarks(picked func(*Mark) bool) (dropped clearing, _ error) {
	marks, err := t.Marks()
	if err != nil {
		return dropped, err
	}
	var kept ident.Pos
	for i := range marks {
		m := &marks[i]
		if !m.Dropped && picked(m) {
			m.Dropped, m.Late = true, nil
			t.put(m.key(), m)
		}
		if m.Dropped {
			dropped.marks = append(dropped.marks, droppedMark{m.key(), kept})
		} else {
			kept = m.Pos
		}
	}
	t.Summary.Marked = kept
	return dropped, nil
}

// clearMarks walks a batch of the rows that were replaced between a dropped mark and the next, and removes those that no
// snapshot sees, and then the mark. Marks that no change has followed share the record. It returns what is left to do.
func (t *Txn) clearMarks(c clearing) (left clearing, _ error) {
	for cleared, idle := 0, true; idle && len(c.marks) > 0 && !batchSize.Reached(cleared); cleared++ {
		dropped := c.marks[0]
		var pair []Mark // it and the next
		err := each(t.Map, dropped.key, key(classMark+1), func(_ string, m Mark) bool {
			pair = append(pair, m)
			return len(pair) < 2
		})
		if err != nil || len(pair) == 0 || pair[0].key() != dropped.key || !pair[0].Dropped {
			return clearing{marks: c.marks[1:]}, err
		}
		changes, next, err := t.changesAfter(pair, 0, c.cursor)
		if err != nil {
			return c, err
		}
		if err := t.preload(len(changes), func(i int) error { return t.previewPast(changes[i]) }); err != nil {
			return c, err
		}
		for _, change := range changes {
			if maxRecordKeys.Exceeded(len(t.draft.writes)) {
				return clearing{c.marks, change.key()}, nil
			}
			if err := t.dropPastAfter(change, dropped.older); err != nil {
				return c, err
			}
		}
		if next != "" {
			return clearing{c.marks, next}, nil
		}
		if t.delete(dropped.key); len(pair) == 1 && dropped.older == 0 {
			t.Summary.LastMark = 0
		}
		if pair[0].IsPrivate() {
			t.Summary.PrivateMarks--
		}
		c, idle = clearing{marks: c.marks[1:]}, len(changes) == 0
	}
	return c, nil
}

// Unstored returns the numbers of the marks that need a lost record, or may need the outcome of a transaction.
// dirty has the chunks of which any version, live or past, needs the journal, oldest first.
func (v View) Unstored(marks []Mark, dirty []DirtyChunk, lost LostRecords) (map[ident.Epoch]bool, error) {
	intents, _, err := v.Unfinished()
	if err != nil {
		return nil, err
	}
	unstored := map[ident.Epoch]bool{}
	for _, m := range marks {
		needs := slices.ContainsFunc(intents, func(intent Intent) bool { return intent.Vote.Prepared < m.Pos })
		for i := 0; !needs && i < len(dirty) && dirty[i].Since < m.Pos; i++ {
			if needs, err = v.at(&m).needsLost(dirty[i].Address, lost); err != nil {
				return nil, err
			}
		}
		unstored[m.Number] = needs
	}
	return unstored, nil
}

func (s Snapshot) needsLost(at Address, lost LostRecords) (bool, error) {
	if nameless, err := s.Unlinked(at.Ino); nameless || err != nil {
		return false, err
	}
	r, err := s.RecipeWithout(at.Ino, at.Index, lost, false)
	return err == nil && len(r.Undone) > 0, err
}
