package inventory

import (
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/walk"
)

// Filter chooses the entries that meet all its conditions. Each is left out while it is nil or zero.
type Filter struct {
	Names walk.Patterns
	// Larger is met only by regular files.
	Larger         *int64
	ModifiedBefore time.Time
	UID            *int64
}

// Wants is for walk.Walk. It has the conditions that need no inode.
func (f *Filter) Wants(name string, fileType uint32) bool {
	return (f.Larger == nil || fileType == syscall.S_IFREG) && (f.Names == nil || f.Names.Match(name))
}

// Matches has the other conditions.
func (f *Filter) Matches(e *walk.Entry) bool {
	return (f.Larger == nil || e.Size > uint64(*f.Larger)) && (f.UID == nil || int64(e.UID) == *f.UID) &&
		(f.ModifiedBefore.IsZero() || timeOf(e.Mtime).Before(f.ModifiedBefore))
}
