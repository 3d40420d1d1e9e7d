package journal

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A record that has its position holds up every later one of its shard, and nothing can overtake it on a connection. So
// the queue must form before admission, where clients take turns and small changes pass. A volume may therefore owe only
// what it has acknowledged in the last backlogTime. By Little's law a record then waits about that long, whether the link
// or the disk is the limit. While records wait less, the allowance doubles with each round trip.
const (
	backlogTime = 150 * time.Millisecond
	// leastBacklog is the floor of the allowance. Added to it, it would lengthen a slow disk's queue.
	leastBacklog = 256 << 10

	// A commit is late if it takes lateCommit more than distance explains. The node then counts as congested for congestedFor.
	lateCommit   = 100 * time.Millisecond
	congestedFor = 5 * time.Second

	// A volume's speed is averaged over speedTime.
	speedTime = time.Second
)

// laneBytes counts bytes by the lane of their records.
type laneBytes [lanes]int64

func (b laneBytes) sum() int64 { return b[largeLane] + b[smallLane] }

func (b laneBytes) minus(other laneBytes) laneBytes {
	return laneBytes{b[largeLane] - other[largeLane], b[smallLane] - other[smallLane]}
}

// backlog is what a volume owes this node and is working off, and how fast it has lately done that.
type backlog struct {
	bytes [lanes]atomic.Int64
	// quickest is the shortest time in which it has answered a batch, which is its distance and no queue.
	quickest atomic.Int64

	mu     sync.Mutex // guards the rest, and is taken after any other lock
	recent [lanes]float64
	// Its speed is worked/busy: the bytes that it has acknowledged, by the seconds in which it has owed any.
	worked, busy float64
	asOf         clock.Instant
}

func (b *backlog) distance() time.Duration { return time.Duration(b.quickest.Load()) }

func (b *backlog) answeredIn(took time.Duration) {
	if known := b.distance(); known == 0 || took < known {
		b.quickest.Store(int64(max(1, took)))
	}
}

func (b *backlog) acknowledged(bytes laneBytes, now clock.Instant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay(now)
	for lane, n := range bytes {
		b.recent[lane] += float64(n)
	}
	b.worked += float64(bytes[largeLane])
}

// add changes the backlog, and notes when large records begin or cease to be owed.
func (b *backlog) add(lane int, bytes int64, c clock.Clock) {
	if lane == largeLane && bytes != 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.decay(c.Now())
	}
	b.bytes[lane].Add(bytes)
}

// speed returns the bytes of large records that the volume acknowledges in a second in which it owes some.
func (b *backlog) speed(now clock.Instant) float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay(now)
	return b.worked / max(b.busy, 1e-9)
}

// decay brings the averages up to date. The caller holds mu.
func (b *backlog) decay(now clock.Instant) {
	if now <= b.asOf {
		return
	}
	kept := math.Exp(-float64(now.Sub(b.asOf)) / float64(speedTime))
	if b.worked, b.busy = b.worked*kept, b.busy*kept; b.bytes[largeLane].Load() > 0 {
		b.busy += (1 - kept) * speedTime.Seconds()
	}
	kept = math.Exp(-float64(now.Sub(b.asOf)) / float64(backlogTime+2*b.distance()))
	b.recent, b.asOf = [lanes]float64{b.recent[largeLane] * kept, b.recent[smallLane] * kept}, now
}

// keepsUp reports whether the replica would acknowledge another record of the lane soon. It needs no lock.
func (f *follower) keepsUp(lane int, now clock.Instant) bool {
	b := &f.peer.backlog
	return b.allows(lane, b.bytes[lane].Load()+f.stuckBytes[lane].Load(), now)
}

// allows reports whether the volume would soon acknowledge so many bytes of a lane.
func (b *backlog) allows(lane int, bytes int64, now clock.Instant) bool {
	if bytes < leastBacklog {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay(now)
	return float64(bytes) < b.recent[lane]
}

// noteCommit takes the time of a commit that this replica's answer has brought. The caller holds the log's mu.
func (f *follower) noteCommit(pos ident.Pos, now clock.Instant) {
	record, _ := f.log.tail.at(pos)
	took := now.Sub(f.log.tail.stagedAt(pos))
	if laneOf(record.Size()) == smallLane {
		f.log.service.commitTime.add(took)
	}
	if took > lateCommit+2*f.peer.backlog.distance() {
		f.log.service.congestedUntil.Store(int64(now.Add(congestedFor)))
	}
}

// Congested reports whether this node's commits or reads have lately waited for a link or a disk. Work that no client
// waits for should then give way.
func (s *Service) Congested() bool { return s.clock.Now() < clock.Instant(s.congestedUntil.Load()) }
