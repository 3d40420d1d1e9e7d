package mount

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// AttrTimeout is how long the kernel may keep attributes.
const AttrTimeout = attrTimeout

// StopWatches keeps the mounts that are served from now on from leasing open files in the background.
func StopWatches() { betweenWatches = time.Hour }

// StopCooling has the mounts that are served from now on remember for hours that a folder got no lease. It stretches their own
// times, so a mount that would forget at once still does.
func StopCooling() {
	const stretch = 36_000
	leastUnleased, mostUnleased = stretch*leastUnleased, stretch*mostUnleased
}

// AwaitCallers has them begin a GETATTR only once its caller is asleep, since the call of a starved thread cannot be seen.
func AwaitCallers() {
	getattr := operations[fusedev.Getattr]
	operations[fusedev.Getattr] = func(fs *fileSystem, r *request, n *node) error {
		if !isOwn(r) {
			_, _ = r.Thread().AwaitCall(r.Context()) // The handler meets any error again.
		}
		return getattr(fs, r, n)
	}
}

// Tap shows a test the requests of a mount in its own process.
type Tap struct {
	fusedev.Handler
	conn *fusedev.Conn
	seen func(fusedev.Opcode)
}

// TapMounts has each mount that is served from now on tell seen of every request, and send its Tap to the result.
func TapMounts(seen func(fusedev.Opcode)) <-chan Tap {
	taps := make(chan Tap)
	observe = func(handler fusedev.Handler, _ func(string) func(time.Duration)) fusedev.Handler {
		tap := Tap{handler, handler.(*fileSystem).conn, seen}
		taps <- tap
		return tap
	}
	return taps
}

// Handle implements fusedev.Handler. It leaves out the mount's calls to itself, which it makes when a caller is slow to wake.
func (t Tap) Handle(r *request) {
	if !isOwn(r) && (r.Op() != fusedev.Release || handleID(r) != ownHandle) {
		t.seen(r.Op())
	}
	t.Handler.Handle(r)
}

// GiveNoTimeouts makes the kernel ask about everything, from now on.
func (t Tap) GiveNoTimeouts() { t.conn.Retire() }

// WatchOnce treats the open files as if they had been open for long, so that the mount takes its lasting leases on them.
func (t Tap) WatchOnce() {
	files := t.Handler.(*fileSystem).openFiles
	for _, n := range files.watched.all() {
		if n.mu.Lock(); n.handles > 0 {
			n.watches = settledWatches
			files.watchFile(n)
		}
		n.mu.Unlock()
	}
}

// AwaitQueued returns once a goroutine has each request that the kernel has queued, as it does a RELEASE.
func (t Tap) AwaitQueued(ctx context.Context) error {
	_, err := t.conn.AwaitReleases(ctx, 0, func(uint64) bool { return false })
	return err
}
