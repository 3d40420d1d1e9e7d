package volume

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A volume mends a few bad spots, but stops once its disk has failed this many checksums or reads since it was opened.
const (
	maxDamaged    = 4096
	maxReadErrors = 64
)

// Damaged returns, in order, the positions in a stream whose records have been found damaged and are not mended yet.
func (v *Volume) Damaged(id StreamID) []ident.Pos {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.streams[id]; s != nil {
		return slices.Clone(s.damaged)
	}
	return nil
}

// DamageFound gives a value after a record has been found damaged. It is for one receiver.
func (v *Volume) DamageFound() <-chan struct{} { return v.damageFound }

// Mend queues a good copy of a damaged record in its place. It is never refused for lack of room.
func (v *Volume) Mend(id StreamID, pos ident.Pos, record Record) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.streams[id]; s != nil && slices.Contains(s.damaged, pos) {
		v.enqueue(queued{kind: kindData, stream: s, pos: pos, Record: record, moved: true})
	}
}

// markDamaged notes that a record could not be read from a file, and returns ErrDamaged or ErrUnreadable. It returns nil
// if the record is no longer there, since the file may then have been recycled during the read.
func (v *Volume) markDamaged(file *logFile, e entry, cause error) error {
	v.mu.Lock()
	s := v.streams[e.stream]
	if where := s.placeOf(e.pos); where == nil || v.files[where.file] != file || where.extent != e.extent {
		v.mu.Unlock()
		return nil
	}
	at, known := slices.BinarySearch(s.damaged, e.pos)
	if !known {
		s.damaged = slices.Insert(s.damaged, at, e.pos)
	}
	v.mu.Unlock()
	if known {
		return asDamage(cause)
	}
	v.announceDamage()
	return v.reportDamage(cause)
}

func (v *Volume) announceDamage() {
	select {
	case v.damageFound <- struct{}{}:
	default:
	}
}

// reportDamage counts and logs a failed read, and returns it as ErrDamaged or ErrUnreadable.
func (v *Volume) reportDamage(cause error) error {
	v.mu.Lock()
	v.stats.Damaged++
	if !errors.Is(cause, ErrDamaged) {
		v.readErrors++
	}
	if v.stats.Damaged >= maxDamaged || v.readErrors >= maxReadErrors {
		v.stop(fmt.Errorf("its disk has failed %d reads; replace it, and run shoal node lost: %w", v.stats.Damaged, cause))
	}
	stopped := v.err
	v.mu.Unlock()
	if stopped != nil {
		return stopped
	}
	v.log.Error("the journal volume is damaged; other replicas will be used", "folder", v.disk.String(), "error", cause)
	return asDamage(cause)
}

func asDamage(cause error) error {
	if errors.Is(cause, ErrDamaged) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, cause)
}
