package snapdiff

import (
	"context"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// matchBelowSwapped completes the paths below a folder whose place another has taken. One that has moved there is not listed,
// so what the other has lost or gained may be in it under the same name.
func (d *differ) matchBelowSwapped(ctx context.Context) error {
	var doubtful []oneSided
	for path, kind := range d.changes {
		for above := path; kind != Modified && strings.Contains(above, "/"); {
			if above = above[:strings.LastIndexByte(above, '/')]; d.swapped[above] && d.changes[above] == Modified {
				doubtful = append(doubtful, oneSided{kind: kind, path: path})
				break
			}
		}
	}
	return each(ctx, doubtful, func(ctx context.Context, s oneSided) error {
		_, other := d.snapshots(s.kind)
		found, err := d.entryAt(ctx, place{other, s.path})
		if found.Ino != 0 {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.changes[s.path], d.swapped[s.path] = Modified, d.swapped[s.path] || found.Type == syscall.S_IFDIR
		}
		return err
	})
}

// place is a path in one of the snapshots.
type place struct {
	snapshot ident.Epoch
	path     string
}

// entryAt returns the zero entry if nothing is there.
func (d *differ) entryAt(ctx context.Context, at place) (fsop.Entry, error) {
	cut := strings.LastIndexByte(at.path, '/')
	if at.path == "" {
		return fsop.Entry{Ino: ident.Root, Type: syscall.S_IFDIR}, nil
	} else if cut < 0 { // It is a folder that a salvage has left without a name.
		return fsop.Entry{}, nil
	}
	above := place{at.snapshot, at.path[:cut]}
	dir, err := once(&d.entries, above, func() (fsop.Entry, error) { return d.entryAt(ctx, above) })
	if err != nil || dir.Type != syscall.S_IFDIR {
		return fsop.Entry{}, err
	}
	reply, err := route.Call(ctx, d.Router, d.Client, fsop.PastLookup, dir.Ino.Shard(), &fsop.PastRequest{Snapshot: at.snapshot, Ino: dir.Ino, Name: at.path[cut+1:]})
	if err != nil || len(reply.Entries) == 0 {
		return fsop.Entry{}, err
	}
	return reply.Entries[0].Entry, nil
}
