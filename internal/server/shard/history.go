package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// history tells how old records are, without a time in each. It errs on the young side. To a new owner every
// earlier record is as young as the owner, but for those whose ages a handoff has carried.
type history struct {
	longest time.Duration // It is the greatest age that is asked about.
	marks   []mark        // They are in order, and the first is the newest that is older than longest.
}

// mark says that every record up to pos existed at a time.
type mark struct {
	at  clock.Instant
	pos ident.Pos
}

func (h *history) note(now clock.Instant, last ident.Pos) {
	if n := len(h.marks); n == 0 || h.marks[n-1].pos < last {
		h.marks = append(h.marks, mark{now, last})
	}
	for len(h.marks) > 1 && now.Sub(h.marks[1].at) > h.longest {
		h.marks = h.marks[1:]
	}
}

// olderThan returns the position up to which all records are at least so old.
func (h *history) olderThan(now clock.Instant, age time.Duration) ident.Pos {
	young := sort.Search(len(h.marks), func(i int) bool { return now.Sub(h.marks[i].at) < age })
	if young == 0 {
		return 0
	}
	return h.marks[young-1].pos
}

// age returns how old the record at pos is at least.
func (h *history) age(now clock.Instant, pos ident.Pos) time.Duration {
	i := sort.Search(len(h.marks), func(i int) bool { return h.marks[i].pos >= pos })
	if i == len(h.marks) {
		return 0
	}
	return now.Sub(h.marks[i].at)
}

// agesAt is a history as of one moment.
type agesAt struct {
	*history
	now clock.Instant
}

func (a agesAt) Of(pos ident.Pos) time.Duration        { return a.age(a.now, pos) }
func (a agesAt) OlderThan(age time.Duration) ident.Pos { return a.olderThan(a.now, age) }

// dirtyAge returns the age of the oldest write that is not in the bucket. The caller holds o.mu.
func (o *owner) dirtyAge() time.Duration {
	if o.commits.Summary().Patches == 0 {
		return 0
	}
	return o.history.age(o.host.Clock.Now(), o.oldestPatch)
}

// oldestAges returns the ages of the oldest records that are still to be flushed or checkpointed. A successor takes them
// over, so that a handoff puts off no flush. The caller holds o.mu.
func (o *owner) oldestAges() (ages []recordAge) {
	checkpoint, now := o.log.LastCheckpoint(), o.host.Clock.Now()
	for _, pos := range slices.Sorted(slices.Values([]ident.Pos{checkpoint.TrimThrough + 1, checkpoint.Through + 1, o.oldestPatch})) {
		if age := o.history.age(now, pos); age > 0 && pos > checkpoint.TrimThrough {
			ages = append(ages, recordAge{pos, age})
		}
	}
	return ages
}
