package volume

import (
	"math"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Damage to a label, a frame or a state hides what was there, which may have been the end of any stream. The volume then
// says so, through any number of restarts, until it is told that no answer rests on those streams any more.

// lossStream has no records. It has a note while the loss counts.
var lossStream = StreamID{Shard: 1, Epoch: math.MaxUint64}

// lose notes damage that may have held anything, while the volume is being opened.
func (v *Volume) lose(cause error) {
	v.lostUnknown = true
	_ = v.reportDamage(cause)
}

// recordLoss comes before the janitor can recycle the evidence.
func (v *Volume) recordLoss() error {
	if !v.lostUnknown {
		return nil
	}
	v.Trim(lossStream, 0)
	if err := v.SetNote(lossStream, []byte{1}); err != nil {
		return err
	}
	return v.Sync()
}

// bridge enters the positions before next as damaged, and reports whether they were few enough. A stream that was dropped
// may come back with any number missing.
func (v *Volume) bridge(s *stream, next ident.Pos) bool {
	if s.gapped = true; next-s.durable.Last-1 > ident.Pos(maxDamaged-len(s.damaged)) {
		return false
	}
	for s.durable.Last+1 < next {
		s.durable.Last++
		s.places, s.damaged = append(s.places, place{}), append(s.damaged, s.durable.Last)
	}
	v.announceDamage()
	return true
}

// MayHaveLost reports whether a stream from before the volume was opened may lack records or a note that had been synced,
// other than those that Damaged lists.
func (v *Volume) MayHaveLost(id StreamID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	s, loss := v.streams[id], v.streams[lossStream]
	return s != nil && s.gapped || loss != nil && len(loss.queued.Note) > 0
}

// ForgetLoss says that no stream from before the volume was opened is in question any more.
func (v *Volume) ForgetLoss() {
	if queued, _ := v.State(lossStream); len(queued.Note) > 0 {
		_ = v.SetNote(lossStream, nil) // the stream exists
	}
}
