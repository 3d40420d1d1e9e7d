package journal

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	// maxCatchUps segments fetch at once, and share catchUpBytes. A commit that needs this volume queues behind those.
	maxCatchUps  = 8
	catchUpBytes = 8 << 20
	// Closed segments are in no writer's way, and hundreds may want copying at once. They keep little in flight, so
	// they use what the network and the disk have to spare without filling their queues.
	maxRepairs  = 2
	repairBytes = 1 << 20
	// While commits are late, a repair rests repairRest times as long as it has worked.
	repairRest = 5
	// A segment of up to smallSegment is copied even to a volume that is full for large changes. Otherwise each would
	// cost a drain two PUTs, just when the bucket is short of them.
	smallSegment = 128 << 10
	// catchUpTimeout is how long a segment whose sources are silent keeps its turn.
	catchUpTimeout = 3 * time.Second
	catchUpPause   = 200 * time.Millisecond
)

// catchUp has a replica fetch the records through a committed position from the others. This one mechanism serves a
// replica that lags, one that came back with an old disk, and a repair copy. The caller holds mu.
func (s *Service) catchUp(r *replica, through ident.Pos) {
	r.wanted = max(r.wanted, through)
	if queued, _ := s.volume.State(r.stream()); r.fetching || queued.Last >= r.wanted {
		return
	}
	r.fetching = true
	s.spawn(func() {
		for s.stillBehind(r) {
			if err := s.fetchMissing(r); err != nil {
				s.options.Log.Debug("a replica cannot catch up yet", "shard", r.id.Shard, "epoch", r.id.Epoch, "error", err)
				if clock.Sleep(s.ctx, catchUpPause) != nil {
					return
				}
			}
		}
	})
}

func (s *Service) stillBehind(r *replica) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.segment.Closed {
		r.wanted = r.segment.End // what lies beyond was never part of the log
	}
	queued, _ := s.volume.State(r.stream())
	r.fetching = !r.yields() && s.replicas[r.id] == r && queued.Last < r.wanted && s.volume.Err() == nil
	return r.fetching
}

// yields reports whether a takeover's commits need the disk now. The fetching goes on as a repair once that has closed the
// segment. A replica that can become whole does not yield, since the takeover may be waiting for just that.
func (r *replica) yields() bool { return r.sealed && !r.segment.Closed && r.enough == nil }

// fetchMissing fetches and syncs the next stretch of what the replica wants.
func (s *Service) fetchMissing(r *replica) error {
	s.mu.Lock()
	closed, large := r.segment.Closed, r.large
	s.mu.Unlock()
	turn := s.catchUpTurn
	if closed {
		turn = s.repairTurn
	}
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-s.ctx.Done():
		return errClosed
	}
	s.mu.Lock()
	wanted, outdated := r.wanted, r.yields() || r.segment.Closed != closed // the turn may have been long in coming
	s.mu.Unlock()
	queued, _ := s.volume.State(r.stream())
	if outdated || queued.Last >= wanted {
		return nil
	}
	bytes := int64(catchUpBytes / len(turn))
	if closed {
		bytes = repairBytes
	}
	room := s.room()
	onlySmall := closed && room.fill() >= 1
	if onlySmall {
		// Half of their room stays for small changes, and the reserve is for the records that empty the volume.
		if bytes = smallSegment; large || room.Used >= (room.capacity(largeLane)+room.capacity(smallLane))/2 {
			return volume.ErrFull
		}
	}

	began := s.clock.Now()
	ctx, cancel := context.WithTimeout(s.ctx, catchUpTimeout)
	defer cancel()
	got, err := s.fetchRemote(ctx, fetchRequest{Segment: r.id, First: queued.Last + 1, Last: wanted, Bytes: bytes}, nil)
	if err != nil {
		return err
	}
	if closed && got.size() >= smallSegment && s.Congested() { // It keeps its turn while it rests.
		rest := repairRest * s.clock.Now().Sub(began)
		defer func() { _ = clock.Sleep(s.ctx, rest) }()
	}
	s.mu.Lock()
	if onlySmall && got.size() >= smallSegment {
		r.large, err = true, volume.ErrFull
	} else if s.replicas[r.id] == r {
		s.volume.Trim(r.stream(), got.floor)
		err = s.volume.Append(r.stream(), got.first, got.records...)
	}
	s.mu.Unlock()
	if syncErr := s.volume.Sync(); syncErr != nil {
		return syncErr
	}
	return err
}
