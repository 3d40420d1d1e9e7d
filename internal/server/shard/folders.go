package shard

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const mostFoldersCounted = 1 << 16

// folderCounts counts the requests about the names in each directory, but only while somebody watches.
type folderCounts struct {
	watchers atomic.Int32 // changed under mu

	mu     sync.Mutex
	counts map[ident.Ino]uint64
}

func (f *folderCounts) note(dir ident.Ino) {
	if f.watchers.Load() == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.counts != nil && len(f.counts) < mostFoldersCounted || f.counts[dir] > 0 {
		f.counts[dir]++
	}
}

func (f *folderCounts) noteChange(c *fsop.Change) {
	if c.Create != nil {
		f.note(c.Create.Dir)
	} else if c.Link != nil || c.Remove != nil || c.Rename != nil {
		f.note(c.Subject())
	}
}

// CountFolders counts the look-ups, listings and changes of names in each directory, until stop is called.
func (h *Host) CountFolders() (stop func() map[ident.Ino]uint64) {
	f := &h.folders
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.watchers.Add(1) == 1 {
		f.counts = map[ident.Ino]uint64{}
	}
	before := maps.Clone(f.counts)
	return func() map[ident.Ino]uint64 {
		f.mu.Lock()
		defer f.mu.Unlock()
		gained := map[ident.Ino]uint64{}
		for dir, count := range f.counts {
			if count > before[dir] {
				gained[dir] = count - before[dir]
			}
		}
		if f.watchers.Add(-1) == 0 {
			f.counts = nil
		}
		return gained
	}
}
