package journal

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	// mendPause is the wait before asking again for records that no other replica could give.
	mendPause = time.Second

	// defaultScrubEvery is longer than most records stay, so a cluster that is flushing has almost nothing to scrub.
	defaultScrubEvery = 5 * time.Minute
	// A scrub rests for scrubPause after each scrubBytes.
	scrubBytes = 1 << 20
	scrubPause = 20 * time.Millisecond
)

// runMender replaces damaged records with the other replicas' copies. A segment has one history, so any will do.
func (s *Service) runMender() {
	if _, err := s.awaitEpoch(s.ctx, 1); err != nil { // opening the volume may have found damage
		return
	}
	for {
		select {
		case <-s.volume.DamageFound():
		case <-s.ctx.Done():
			return
		}
		for !s.mendAll() && s.volume.Err() == nil {
			if clock.Sleep(s.ctx, mendPause) != nil {
				return
			}
		}
	}
}

func (s *Service) mendAll() (done bool) {
	done = true
	for _, stream := range s.volume.Streams() {
		id := config.SegmentID(stream)
		for _, pos := range s.damaged(id) {
			ctx, cancel := context.WithTimeout(s.ctx, catchUpTimeout)
			got, err := s.fetchRemote(ctx, fetchRequest{Segment: id, First: pos, Last: pos, Bytes: 1}, errNotHere)
			silent := ctx.Err() != nil
			cancel()
			if err == nil && got.first == pos && len(got.records) == 1 {
				s.volume.Mend(stream, pos, got.records[0])
				continue
			}
			if err == nil && got.floor >= pos {
				s.trimAsOthers(id, got.floor)
				done = false
				break
			}
			if done = false; silent {
				break
			}
		}
	}
	return s.volume.Sync() == nil && done
}

// trimAsOthers is for a replica that has lost the floor which the others have.
func (s *Service) trimAsOthers(id config.SegmentID, floor ident.Pos) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.replicas[id]; r != nil {
		s.volume.Trim(r.stream(), floor)
	}
}

// damaged returns the damaged records that this volume has of a segment, but for any past its end.
func (s *Service) damaged(id config.SegmentID) []ident.Pos {
	segment := s.view.Load().Segment(id)
	return slices.DeleteFunc(s.volume.Damaged(volume.StreamID(id)), func(pos ident.Pos) bool {
		return segment == nil || segment.Closed && pos > segment.End
	})
}

// runScrubber reads the records that have stayed for a whole round, so that damage is found while other copies are good.
func (s *Service) runScrubber() {
	for {
		aging := map[volume.StreamID]ident.Pos{}
		for _, stream := range s.volume.Streams() {
			_, durable := s.volume.State(stream)
			aging[stream] = durable.Last
		}
		if clock.Sleep(s.ctx, cmp.Or(s.options.ScrubEvery, defaultScrubEvery)) != nil {
			return
		}
		var read int64
		for stream, last := range aging {
			_, durable := s.volume.State(stream)
			for pos := durable.Floor + 1; pos <= last; pos++ {
				record, _ := s.volume.Read(stream, pos, volume.Whole) // the volume tells the mender
				if read += record.Size(); read >= scrubBytes {
					if read = 0; clock.Sleep(s.ctx, scrubPause) != nil {
						return
					}
				}
			}
		}
	}
}
