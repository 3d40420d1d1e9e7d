package inventory

import (
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/walk"
)

// Filter chooses the entries that meet all its conditions. Each is left out while it is nil or zero.
type Filter struct {
	Names walk.Patterns
	// Larger is met only by regular files.
	Larger *int64
	// ModifiedBefore is met by no folder. An old one may hold new files, which would go with it if the matches were deleted.
	ModifiedBefore time.Time
	UIDs           []int64
}

// Wants is for walk.Walk. It has the conditions that need no inode.
func (f *Filter) Wants(name string, fileType uint32) bool {
	return (f.Larger == nil || fileType == syscall.S_IFREG) && (f.ModifiedBefore.IsZero() || fileType != syscall.S_IFDIR) &&
		(f.Names == nil || f.Names.Match(name))
}

// Matches has the other conditions.
func (f *Filter) Matches(e *walk.Entry) bool {
	return (f.Larger == nil || e.Size > uint64(*f.Larger)) && (f.UIDs == nil || slices.Contains(f.UIDs, int64(e.UID))) &&
		(f.ModifiedBefore.IsZero() || timeOf(e.Mtime).Before(f.ModifiedBefore))
}
