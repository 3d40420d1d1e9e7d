package journal

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// On a full link each connection gets the same share, however many writers wait behind it. So an owner whose large changes
// have waited long may have more in flight, over more connections: one further payload for each hurryStep past hurryAfter.
const (
	hurryAfter = 2500 * time.Millisecond
	hurryStep  = 500 * time.Millisecond
	mostHurry  = (wire.WideLanes - 1) * volume.MaxPayload
)

// hurryFor returns by how many bytes the backlog of large records may pass its allowance. The caller holds admission.mu.
func hurryFor(queue []*ticket, now clock.Instant) int64 {
	var longest time.Duration
	for _, t := range queue {
		if laneOf(t.bytes) == largeLane {
			longest = max(longest, now.Sub(t.queued)+t.waitedBefore)
		}
	}
	return int64(min(mostHurry, float64(max(0, longest-hurryAfter))/float64(hurryStep)*volume.MaxPayload))
}
