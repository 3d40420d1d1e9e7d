package shard

import (
	"context"
	"maps"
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
	// deserted has the last record in which each folder has lost a subfolder. It lacks none after desertedAfter.
	deserted      map[ident.Ino]ident.Pos
	desertedAfter ident.Pos
}

type arrival struct {
	fsop.Named
	pos  ident.Pos
	made bool
}

// note takes the names that a record changes.
func (a *arrivals) note(pos ident.Pos, t *namespace.Txn) {
	if a.from == 0 {
		a.from, a.desertedAfter = pos, pos-1
	}
	for _, folder := range t.Deserted {
		if a.deserted == nil {
			a.deserted = map[ident.Ino]ident.Pos{}
		} else if mostArrivals.Reached(len(a.deserted)) {
			a.desertedAfter = slices.Sorted(maps.Values(a.deserted))[len(a.deserted)/2]
			maps.DeleteFunc(a.deserted, func(_ ident.Ino, at ident.Pos) bool { return at <= a.desertedAfter })
		}
		a.deserted[folder] = pos
	}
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

// lastDeserted returns a record after which a folder has lost no subfolder.
func (a *arrivals) lastDeserted(folder *fsop.Attr) ident.Pos {
	if a.from == 0 {
		return folder.DataVersion
	}
	return max(a.desertedAfter, a.deserted[folder.Ino])
}

// knownAfter returns the record from which treejob.ArrivalsReply.KnownFor counts.
func (a *arrivals) knownAfter(folder *fsop.Attr) ident.Pos {
	return min(folder.DataVersion, max(a.from, a.lastDeserted(folder)+1)-1)
}

// tellArrivals answers treejob.Arrivals.
func (o foreman) tellArrivals(ctx context.Context, req *treejob.ArrivalsRequest) (reply *treejob.ArrivalsReply, _ error) {
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		if reply, err = v.Standing(req.Folder); err != nil || reply.Attr.DataVersion <= req.Since {
			return err
		}
		reply.Forgotten = o.treeJobs.arrivals.from == 0 || req.Since+1 < o.treeJobs.arrivals.from
		reply.Deserted = o.treeJobs.arrivals.lastDeserted(&reply.Attr) > req.Since
		reply.KnownFor = o.history.age(o.host.Clock.Now(), o.treeJobs.arrivals.knownAfter(&reply.Attr))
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
