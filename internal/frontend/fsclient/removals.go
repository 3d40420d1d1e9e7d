package fsclient

import (
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// removalPause ends the removal of a tree, and so do mostWithoutFolder removals in a row of which none is a folder's.
	removalPause      = 250 * time.Millisecond
	mostWithoutFolder = 1024
)

// removals notices that a client is removing a tree: it has removed a name, then a folder from another folder, and has not
// paused since. Owners cannot see that, since each has only some of the folders. A wrong guess costs other clients some leases.
type removals struct {
	mu      sync.Mutex
	lastIn  ident.Ino
	until   clock.Instant
	allowed int // further removals that count as part of the tree
}

func (r *removals) inTree(now clock.Instant) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now < r.until && r.allowed > 0
}

// note takes in a removal that has succeeded, and reports whether that has come to another folder of a tree.
func (r *removals) note(op *fsop.Remove, now clock.Instant) (entered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case now >= r.until:
		r.allowed = 0
	case op.IsDir && op.Dir != r.lastIn:
		r.allowed = mostWithoutFolder
	case r.allowed > 0:
		r.allowed--
	}
	entered = r.allowed > 0 && op.Dir != r.lastIn
	r.lastIn, r.until = op.Dir, now.Add(removalPause)
	return entered
}
