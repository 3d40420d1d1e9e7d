package shard

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// mostArrivals need only outlast one listing of a folder, since a clone lists again what has been forgotten.
var mostArrivals = limit.Declare("arrivals that an owner remembers", 2048, 16)

// arrivals has the latest names that a walk of the tree may miss. A new file's is not among them, since that file was
// nowhere when the walk began. The owner's mu guards it.
type arrivals struct {
	latest []arrival
	from   ident.Pos // latest lacks none from this record on. It is zero before the owner's first.
}

type arrival struct {
	fsop.Named
	pos  ident.Pos
	made bool
}

// note takes the names that a record changes.
func (a *arrivals) note(pos ident.Pos, t *namespace.Txn) {
	a.from = cmp.Or(a.from, pos)
	for _, name := range t.Named {
		if name.Ino == 0 || t.Creates && name.Type != syscall.S_IFDIR {
			continue
		}
		if half := len(a.latest) / 2; mostArrivals.Reached(len(a.latest)) {
			a.from = a.latest[half-1].pos + 1
			a.latest = slices.Delete(a.latest, 0, half)
		}
		a.latest = append(a.latest, arrival{name, pos, t.Creates})
	}
}

// tellArrivals answers treejob.Arrivals.
func (o foreman) tellArrivals(ctx context.Context, req *treejob.ArrivalsRequest) (reply *treejob.ArrivalsReply, _ error) {
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		if reply, err = v.Standing(req.Folder); err != nil || reply.Attr.DataVersion <= req.Since {
			return err
		}
		reply.Forgotten = o.treeJobs.arrivals.from == 0 || req.Since+1 < o.treeJobs.arrivals.from
		for _, a := range o.treeJobs.arrivals.latest {
			if a.Dir == req.Folder && req.Since < a.pos && a.pos <= reply.Attr.DataVersion {
				reply.Entries = append(reply.Entries, fsop.DirEntry{Name: a.Name, Entry: a.Entry})
				if a.made {
					reply.Made = append(reply.Made, a.Ino)
				}
			}
		}
		return nil
	})
	return reply, err
}
