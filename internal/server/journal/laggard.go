package journal

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// On saturated links some replica always is the last. Its lag would grow without bound, and once another replica had failed
// every commit would wait it out. So while a node is congested, its large changes also wait for their third replicas.
const (
	// A replica that is slowerBy times slower than a log's other two, or is out of service, holds nothing back.
	slowerBy = 4
	// A change waits for up to laggardPatience, since a node that is left alone in its zone may be unable to keep up.
	laggardPatience = waits.GivingWay
	// In a longer queue no change would wait. So one that is older still waits, up to farPatience, for a replica that should be
	// able to keep up, and is farLag behind. It does not if the replica would not have caught up by then, as after a time in
	// which it counted as slower.
	farLag      = 500 * time.Millisecond
	farPatience = waits.FarLaggard
)

// awaitsLaggard reports whether a change should wait for the slowest of its replicas too. A repeated change does not wait again:
// each wait could outlast the deadline that it has just renewed.
func (t *ticket) awaitsLaggard(now clock.Instant) bool {
	var waited time.Duration
	if t.queued != 0 {
		waited = now.Sub(t.queued)
	}
	l := t.log
	if laneOf(t.bytes) != largeLane || t.first || waited >= farPatience || !l.service.Congested() {
		return false
	}
	v := l.service.view.Load()
	usual := inTwoZones(l.followers, func(f *follower) float64 { return f.peer.backlog.speed(now) })
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		node, speed := v.nodes[f.peer.volume], f.peer.backlog.speed(now)
		working := node != nil && node.Fault == config.Sound && !f.refused.Load() && !f.peer.silent.Load() && f.stuckBytes[largeLane].Load() == 0
		if !working || f.keepsUp(largeLane, now) || speed*slowerBy <= usual {
			return false
		}
		lag := float64(f.peer.backlog.bytes[largeLane].Load()) / speed
		return waited < laggardPatience || !v.outnumbered[node.Zone] && lag > farLag.Seconds() && lag < (farPatience-waited).Seconds()
	})
}
