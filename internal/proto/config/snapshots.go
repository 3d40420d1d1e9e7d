package config

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Snapshots Snapshot Numbers Series
//msgp:limit arrays:65536

const (
	// MaxSnapshots is how many a tree can have at once.
	MaxSnapshots = 1024
	// ScheduledPrefix begins the name of each snapshot that the schedule takes, and of no other.
	ScheduledPrefix = "auto-"

	maxSnapshotName = 64
	maxSeries       = 16
)

// RuleDropOnlyAsTold keeps a node with an old configuration, or a tree whose list was lost, from deleting snapshots.
var RuleDropOnlyAsTold = rule.Declare("a shard drops a mark only when the configuration says so")

// Snapshots says which snapshots exist. Each attempt at one is numbered by the epoch that declares it.
type Snapshots struct {
	Kept []Snapshot // They are in order of number.
	// Attempt is the one that may still succeed, or zero.
	Attempt ident.Epoch
	// Dropped covers, in order, the snapshots that were deleted and the attempts that failed.
	Dropped []Numbers
	// Drops counts the changes of Dropped.
	Drops    uint64
	Schedule []Series
	// Freed has the hashes of the names of the snapshots that were deleted last.
	Freed []uint32
	// BackedUp is the At of the newest snapshot that a backup has copied, or zero.
	BackedUp int64
}

// Snapshot is the whole tree at one instant.
type Snapshot struct {
	Number ident.Epoch
	Name   string
	At     int64 // It is in Unix nanoseconds.
	// Request tells a repeated request for this snapshot from another with the same name.
	Request uint64
	// KeptFor has the periods of the series that it belongs to. It is deleted when the last of them lets go of it.
	KeptFor []time.Duration
	// Incomplete is set if a salvage has given up some shard's part.
	Incomplete bool
	// Unrepaired is set if it was taken between a salvage and its repair.
	Unrepaired bool
}

// Numbers has the attempts from First through Last.
type Numbers struct{ First, Last ident.Epoch }

// Series is one line of the schedule. It takes a snapshot in each period of UTC, and keeps the newest few. So a cluster
// that takes none for a while deletes none either.
type Series struct {
	Every time.Duration
	Keep  int
	Last  int64 // It is the At of its latest snapshot, or zero.
}

// Slack is how far calendars may differ without that mattering to the series.
func (s Series) Slack() time.Duration { return s.Every / 10 }

// IsDue reports whether the series has no snapshot yet in the period of a time. One that is dated after that period does
// not count, unless it is only just ahead, as when two nodes' calendars differ a little.
func (s Series) IsDue(now time.Time) bool {
	last, period := time.Unix(0, s.Last), now.Truncate(s.Every)
	return s.Last == 0 || last.Before(period) || !last.Before(period.Add(s.Every)) && last.Sub(now) > s.Slack()
}

// Overdue returns for how long the series has lacked a snapshot, which is not above zero if it lacks none or has never had one.
func (s Series) Overdue(now time.Time) time.Duration {
	if s.Last == 0 {
		return 0
	}
	return now.Sub(time.Unix(0, s.Last).Truncate(s.Every).Add(s.Every))
}

func (s Snapshots) clone() Snapshots {
	s.Kept, s.Dropped, s.Schedule = slices.Clone(s.Kept), slices.Clone(s.Dropped), slices.Clone(s.Schedule)
	s.Freed = slices.Clone(s.Freed)
	for i := range s.Kept {
		s.Kept[i].KeptFor = slices.Clone(s.Kept[i].KeptFor)
	}
	return s
}

// CheckSnapshotName says why an operator cannot give a snapshot the name, if that is so.
func CheckSnapshotName(name string) error {
	odd := func(r rune) bool { return !unicode.IsPrint(r) || r == '/' || r == utf8.RuneError }
	switch {
	case name == "" || len(name) > maxSnapshotName:
		return fmt.Errorf("a snapshot's name has 1 to %d bytes, and this one has %d", maxSnapshotName, len(name))
	case strings.ContainsFunc(name, odd) || name != strings.TrimSpace(name) || name[0] == '.' || name[0] == '-':
		return fmt.Errorf("%q cannot name a snapshot: use printable characters without a slash, no space at either end, and no dot or dash at the start", name)
	case strings.HasPrefix(name, ScheduledPrefix):
		return fmt.Errorf("names that begin with %q are for scheduled snapshots: pick another", ScheduledPrefix)
	}
	return nil
}

// Named returns the snapshot of that name, or nil.
func (s *Snapshots) Named(name string) *Snapshot {
	if i := slices.IndexFunc(s.Kept, func(k Snapshot) bool { return k.Name == name }); i >= 0 {
		return &s.Kept[i]
	}
	return nil
}

// Numbered returns the snapshot of that number, or nil.
func (s *Snapshots) Numbered(number ident.Epoch) *Snapshot {
	if i, found := slices.BinarySearchFunc(s.Kept, number, func(k Snapshot, n ident.Epoch) int { return cmp.Compare(k.Number, n) }); found {
		return &s.Kept[i]
	}
	return nil
}

// IsDropped reports whether shards are to drop the marks of an attempt.
func (s *Snapshots) IsDropped(number ident.Epoch) bool {
	if !RuleDropOnlyAsTold.Kept() {
		return s.Numbered(number) == nil && s.Attempt != number
	}
	return slices.ContainsFunc(s.Dropped, func(n Numbers) bool { return n.First <= number && number <= n.Last })
}

// MayBeReused reports whether a snapshot with the name may lately have been deleted.
func (s *Snapshots) MayBeReused(name string) bool {
	return slices.Contains(s.Freed, crc32.ChecksumIEEE([]byte(name)))
}

// Begin declares an attempt, which ends any earlier one.
func (s *Snapshots) Begin(number ident.Epoch) {
	s.GiveUp(s.Attempt)
	s.Attempt = number
}

// GiveUp ends an attempt, and reports whether that was still under way.
func (s *Snapshots) GiveUp(number ident.Epoch) (changed bool) {
	if number == 0 || number != s.Attempt {
		return false
	}
	s.Attempt = 0
	s.drop(number)
	return true
}

// ErrOvertaken means that an attempt at a snapshot was given up before it could succeed.
var ErrOvertaken = errors.New("another attempt at a snapshot has begun")

// Complete makes the snapshot exist whose marks every shard has committed. If the schedule has taken it, older ones of the
// same series expire. A refusal changes nothing.
func (s *Snapshots) Complete(taken Snapshot) (changed bool, _ error) {
	if s.Numbered(taken.Number) != nil {
		return false, nil
	} else if s.Attempt != taken.Number {
		return false, ErrOvertaken
	}
	next, err := s.With(taken)
	if err == nil {
		*s = next
	}
	return err == nil, err
}

// With returns the state after another snapshot, or says why there is no room for that.
func (s *Snapshots) With(taken Snapshot) (Snapshots, error) {
	if s.Named(taken.Name) != nil {
		return Snapshots{}, fmt.Errorf("there is a snapshot named %q already: pick another name, or delete that one first", taken.Name)
	}
	next := s.clone()
	next.Attempt, next.Kept = 0, append(next.Kept, taken)
	for i, series := range next.Schedule {
		if slices.Contains(taken.KeptFor, series.Every) {
			next.Schedule[i].Last = taken.At
			next.expire(series)
		}
	}
	if len(next.Kept) > MaxSnapshots {
		return Snapshots{}, fmt.Errorf("the tree has %d snapshots, which is the most that it can: delete some first", len(s.Kept))
	}
	return next, nil
}

// expire takes all but the newest snapshots out of a series, and deletes those that are then in none.
func (s *Snapshots) expire(series Series) {
	count := 0
	for i := len(s.Kept) - 1; i >= 0; i-- {
		k := &s.Kept[i]
		at := slices.Index(k.KeptFor, series.Every)
		if at < 0 {
			continue
		}
		if count++; count <= series.Keep {
			continue
		}
		if k.KeptFor = slices.Delete(k.KeptFor, at, at+1); len(k.KeptFor) == 0 {
			s.Delete(k.Number)
		}
	}
}

// Delete ends a snapshot, and reports whether there was one.
func (s *Snapshots) Delete(number ident.Epoch) (changed bool) {
	deleted := s.Numbered(number)
	if deleted == nil {
		return false
	}
	if !strings.HasPrefix(deleted.Name, ScheduledPrefix) {
		s.Freed = append(s.Freed[max(0, len(s.Freed)+1-MaxSnapshots):], crc32.ChecksumIEEE([]byte(deleted.Name)))
	}
	s.Kept = slices.DeleteFunc(s.Kept, func(k Snapshot) bool { return k.Number == number })
	s.drop(number)
	return true
}

// drop joins the ranges that no snapshot lies between, so there is at most one more of them than there are snapshots.
func (s *Snapshots) drop(number ident.Epoch) {
	all := append(s.Dropped, Numbers{number, number})
	slices.SortFunc(all, func(a, b Numbers) int { return cmp.Compare(a.First, b.First) })
	s.Dropped, s.Drops = all[:1], s.Drops+1
	for _, next := range all[1:] {
		last := &s.Dropped[len(s.Dropped)-1]
		if slices.ContainsFunc(s.Kept, func(k Snapshot) bool { return last.Last < k.Number && k.Number < next.First }) {
			s.Dropped = append(s.Dropped, next)
		} else {
			last.Last = max(last.Last, next.Last)
		}
	}
}

// HasSchedule reports whether the schedule has just those series, whenever each was last due.
func (s *Snapshots) HasSchedule(schedule []Series) bool {
	return slices.EqualFunc(s.Schedule, schedule, func(a, b Series) bool { return a.Every == b.Every && a.Keep == b.Keep })
}

// SetSeries adds a series to the schedule, or changes how many it keeps. With none to keep it ends the series, whose
// snapshots then stay until they are deleted.
func (s *Snapshots) SetSeries(every time.Duration, keep int) error {
	others := slices.DeleteFunc(slices.Clone(s.Schedule), func(other Series) bool { return other.Every == every })
	total := min(keep, MaxSnapshots)
	for _, other := range others {
		total += other.Keep
	}
	switch {
	case keep < 0:
		return fmt.Errorf("a series cannot keep %d snapshots: give 0 to end it", keep)
	case every < time.Minute || every%time.Minute != 0:
		return fmt.Errorf("snapshots cannot be taken every %v: give a whole number of minutes", every)
	case total >= MaxSnapshots:
		return fmt.Errorf("the schedule would keep %d snapshots or more, and a tree can have %d: keep fewer, or take them less often", total, MaxSnapshots)
	case keep > 0 && len(others) >= maxSeries:
		return fmt.Errorf("the schedule has %d series, which is the most that it can: end one first", maxSeries)
	case keep == 0:
		s.Schedule = others
		for i := range s.Kept {
			if slices.Contains(s.Kept[i].KeptFor, every) { // It leaves the other series too, or the last of those would delete it.
				s.Kept[i].KeptFor = nil
			}
		}
	case len(others) == len(s.Schedule):
		s.Schedule = append(s.Schedule, Series{Every: every, Keep: keep})
		slices.SortFunc(s.Schedule, func(a, b Series) int { return cmp.Compare(a.Every, b.Every) })
	default:
		s.Schedule[slices.IndexFunc(s.Schedule, func(old Series) bool { return old.Every == every })].Keep = keep
	}
	return nil
}

// CountRecent returns how many of the kept snapshots are no older than an age. Their times need not be in order.
func (s *Snapshots) CountRecent(age time.Duration, now time.Time) (count int) {
	for i := range s.Kept {
		if at := time.Unix(0, s.Kept[i].At); now.Sub(at) <= age && !clock.IsAhead(at, now) {
			count++
		}
	}
	return count
}

// NoteBackup records that the snapshot of a time has been backed up. An earlier record that is still to come gives way to any.
func (s *Snapshots) NoteBackup(at int64, now time.Time) {
	if at > s.BackedUp || clock.IsAhead(time.Unix(0, s.BackedUp), now) {
		s.BackedUp = at
	}
}
