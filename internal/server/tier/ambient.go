package tier

import (
	"context"
	"time"
)

const (
	// shareMemory is about how many replies the refused share is averaged over.
	shareMemory = 48
	// Above mostAmbient a store is taken to be overloaded, whatever the pace.
	mostAmbient = 0.6
	// ambientLasts is how soon a pacer tries again whether slowing down helps.
	ambientLasts = 30 * time.Second
	// ownShare is the part of the requests that would otherwise pass which may be refused too. It covers the noise of the average.
	ownShare = 1.0 / 3
	// pressedShare is less, so that under a limit on the whole bucket flushes still give way to reads.
	pressedShare = 1.0 / 5
)

// refusals tells those that a node's own rate causes from the ambient ones, which come at any rate: the store is splitting a
// partition, or others use up its limit. Slowing down for those would only starve the node. journal/slowdown.md has the reasons.
type refusals struct {
	share float64 // of recent replies
	// ambient is the share that was still refused after the pace had been cut to no avail.
	ambient    float64
	measuredAt time.Time
	// Programs always wait for a lane that is alwaysHurried, and last did so for another at hurriedAt.
	alwaysHurried bool
	hurriedAt     time.Time
	// pressedAt is when a request last came from Pressed.
	pressedAt time.Time
}

type pressedKey struct{}

// Pressed returns a context for work that programs may come to wait for. While pressed says so, a few refusals slow no
// request of its kind down.
func Pressed(ctx context.Context, pressed func() bool) context.Context {
	return context.WithValue(ctx, pressedKey{}, pressed)
}

func isPressed(ctx context.Context) bool {
	pressed, _ := ctx.Value(pressedKey{}).(func() bool)
	return pressed != nil && pressed()
}

// Hurry says that programs wait for the node's background work now. For a few seconds, it is paced like their own reads.
func (t *Tier) Hurry() {
	t.gateway.chores.pacer.hurry()
	t.gateway.writes.pacer.hurry()
}

// hurried reports whether programs wait for these requests, which makes ownShare tolerable.
func (r *refusals) hurried() bool { return r.alwaysHurried || time.Since(r.hurriedAt) < calmAfter }

func (r *refusals) noteAnswer()  { r.share -= r.share / shareMemory }
func (r *refusals) noteRefusal() { r.share += (1 - r.share) / shareMemory }

// noteFutile takes the present share as ambient.
func (r *refusals) noteFutile() {
	if r.share <= mostAmbient {
		r.ambient, r.measuredAt = r.share, time.Now()
	} else {
		r.measuredAt = time.Time{}
	}
}

// tolerable reports whether the share is no reason to slow down.
func (r *refusals) tolerable() bool {
	if time.Since(r.measuredAt) < ambientLasts {
		return r.share < r.ambient+(1-r.ambient)*ownShare
	}
	return r.hurried() && r.share < ownShare || time.Since(r.pressedAt) < calmAfter && r.share < pressedShare
}
