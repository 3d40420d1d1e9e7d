package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// A read that has waited for lateAfter gets no lease. Its client may have died meanwhile, and would hold up writers for
// a second term.
const lateAfter = 250 * time.Millisecond

func isLate(v commit.View) bool { return v.Waited > lateAfter }

// grant leases those of the keys that are not about to change. The caller has read them in the view, which is still running.
func (o *owner) grant(v commit.View, holder ident.Client, keys ...fsop.Key) fsop.Grant {
	var files []ident.Ino
	for _, key := range keys {
		if key.LetsOpen() {
			files = append(files, key.Ino)
		}
	}
	grant := o.grantUnchanging(v, holder, keys)
	if len(grant.Keys) < len(keys) { // No lease will show that the holder may have the files open.
		o.leases.NoteOpen(holder, files)
	}
	return grant
}

// grantUnchanging leases the keys that no pending record outdates. It leases nothing during a pause, or to a late read.
func (o *owner) grantUnchanging(v commit.View, holder ident.Client, keys []fsop.Key) fsop.Grant {
	if holder == 0 || o.commits.Paused() || isLate(v) {
		return fsop.Grant{}
	}
	if RuleNoGrant.Kept() {
		keys = slices.DeleteFunc(keys, o.commits.Changing)
	}
	grant := o.leases.GrantOrNote(holder, keys...)
	grant.Pos = o.commits.VisibleThrough()
	grant.Unvouched = o.log.MustSkip()
	return grant
}

// appendInodeKeys adds the keys that cover an inode that is sent whole.
func appendInodeKeys(keys []fsop.Key, a *fsop.Attr) []fsop.Key {
	if a.IsDir() {
		keys = append(keys, fsop.AccessKey(a.Ino))
	}
	return append(keys, fsop.AttrKey(a.Ino))
}

// localInode returns an entry's inode if it can be sent along: it is on this shard, no intent holds it, and it is current.
// One that is not in its folder's project is left out too, since the asker may be confined to that. A listing invites nobody,
// so it leaves out the files to which the asker could be invited by asking for them alone.
func (o *owner) localInode(v commit.View, dir *fsop.Attr, entry fsop.Entry, asker ident.Client, listing bool) (*fsop.Inode, error) {
	if entry.Ino == 0 || entry.Ino.Shard() != o.id {
		return nil, nil
	}
	reader := asker
	if listing {
		reader = 0
	}
	inode, err := v.Inode(entry.Ino)
	if err == nil {
		err = v.Current(&inode.Attr, reader)
	}
	_, unsaved := errors.AsType[*namespace.WriteLeasedError](err)
	_, early := errors.AsType[*commit.EarlyError](err) // A listing would wait in turn for each file that is being written.
	if _, held := errors.AsType[*namespace.HeldError](err); held || unsaved || errors.Is(err, syscall.EACCES) || early && listing {
		return nil, nil
	}
	if err == nil && dir.Project != 0 && inode.Project != dir.Project {
		return nil, nil
	}
	if err == nil && listing && o.host.invited.awaits(inode, asker) {
		return nil, nil
	}
	if err == nil {
		o.host.invited.limit(&inode.Attr, inode.Chunks, reader)
	}
	return inode, err
}

// lookup finds a name in a folder, and sends its inode along if that is on this shard.
func (o *owner) lookup(ctx context.Context, req *fsop.LookupRequest) (*fsop.LookupReply, error) {
	o.host.folders.note(req.Dir)
	reply := &fsop.LookupReply{}
	return reply, o.commits.Glance(ctx, func(v commit.View) (err error) {
		if reply.Dir, reply.Entry, err = v.Lookup(req.Dir, req.Name); err != nil {
			if held, is := errors.AsType[*namespace.HeldError](err); is && req.Impatient && held.Key.Kind == fsop.KindName {
				return syscall.EAGAIN
			}
			return err
		}
		if reply.Inode, err = o.localInode(v, &reply.Dir, reply.Entry, req.Holder, false); err != nil {
			return err
		}
		keys := append(make([]fsop.Key, 0, 4), fsop.NameKey(req.Dir, req.Name), fsop.AccessKey(req.Dir))
		if reply.Inode != nil {
			keys = appendInodeKeys(keys, &reply.Inode.Attr)
		}
		if reply.Grant = o.grant(v, req.Holder, keys...); reply.Dir.IsImmutable() || reply.Inode != nil && reply.Inode.IsImmutable() {
			reply.Grant.Stored = stored(o, v.SalvagedAt)
		}
		return nil
	})
}

// RuleGuessesRecallNothing keeps a writer that is cut off from losing its lease over a file that no program has used.
var RuleGuessesRecallNothing = rule.Declare("fetching ahead recalls no write lease")

// stat returns an inode, and leases its bytes too if the request asks for that.
func (o *owner) stat(ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
	reply := &fsop.StatReply{}
	var arrival commit.Arrival
	read := func(v commit.View) error {
		inode, err := v.Inode(req.Ino)
		if _, early := errors.AsType[*commit.EarlyError](err); early {
			if _, _, notAFolder := v.Lookup(req.Ino, "."); notAFolder == nil {
				inode, err = o.commits.AsOf(&arrival, v).Inode(req.Ino)
			}
		}
		if _, held := errors.AsType[*namespace.HeldError](err); held && req.Walks {
			if dir, _, err := v.Lookup(req.Ino, "."); err == nil && !dir.IsImmutable() { // A kernel would keep an immutable one's.
				reply.Inode, reply.Grant = fsop.Inode{Attr: dir}, o.grant(v, req.Holder, fsop.AccessKey(req.Ino))
				return nil
			}
		}
		if err == nil && req.Data {
			err = v.Readable(&inode.Attr, req.Holder)
		} else if err == nil {
			err = v.Current(&inode.Attr, req.Holder)
		}
		if err != nil {
			return err
		}
		o.host.invited.limit(&inode.Attr, inode.Chunks, req.Holder)
		keys := appendInodeKeys(make([]fsop.Key, 0, 2), &inode.Attr)
		if req.Data && inode.Type() == syscall.S_IFREG {
			keys = append(keys, fsop.DataKey(req.Ino))
		}
		if reply.Inode, reply.Grant = *inode, o.grant(v, req.Holder, keys...); inode.IsImmutable() {
			reply.Grant.Stored = stored(o, v.SalvagedAt)
		}
		return nil
	}
	err := o.commits.Glance(ctx, read)
	if _, leased := errors.AsType[*namespace.WriteLeasedError](err); leased {
		if req.Ahead && RuleGuessesRecallNothing.Kept() {
			return nil, syscall.EAGAIN
		}
		err = o.viewBytes(ctx, read)
	}
	return reply, err
}

// mostSettledInodes cost about as much as eight look-ups.
const mostSettledInodes = 512

var dirPage = limit.Declare("entries in a page of a listing", fsop.MaxDirPage, 10)

// list returns one page of a folder's entries, with their inodes if the request asks for them.
func (o *owner) list(ctx context.Context, req *fsop.ListRequest) (reply *fsop.ListReply, _ error) {
	o.host.folders.note(req.Dir)
	most := dirPage.Cap(cmp.Or(int(req.Limit), fsop.MaxDirPage))
	if req.Holder == 0 && req.Inodes { // Only the walks of commands ask so.
		ctx = tier.AsScan(ctx)
	}
	var arrival commit.Arrival
	err := o.commits.Glance(ctx, func(v commit.View) (err error) {
		if !req.Inodes && !req.Settled {
			v = o.commits.AsOf(&arrival, v)
		}
		if reply, err = o.host.listings.list(v, o.epoch, req.Dir, req.After, most); err != nil {
			return err
		}
		keys := appendInodeKeys([]fsop.Key{fsop.ListingKey(req.Dir)}, &reply.Dir)
		now := o.host.Clock.Wall()
		if req.Inodes || req.Settled && len(reply.Entries) <= mostSettledInodes && !reply.More && reply.Dir.IsSettled(now) {
			reply.Entries = slices.Clone(reply.Entries)
			// The inodes are loaded together, or the first would be evicted before the last had come.
			err := tier.Page(len(reply.Entries), func(i int) (err error) {
				entry := &reply.Entries[i]
				entry.Inode, err = o.localInode(v, &reply.Dir, entry.Entry, req.Holder, true)
				if err == nil && entry.Inode != nil && (req.Inodes || entry.Inode.IsSettled(now)) {
					keys = appendInodeKeys(keys, &entry.Inode.Attr)
				} else {
					entry.Inode = nil
				}
				return err
			}, func(reads int) { most = reads })
			if err != nil {
				reply = nil // The inodes that it has would take memory throughout the wait.
				return err
			}
		}
		reply.Grant = o.grant(v, req.Holder, keys...)
		reply.Grant.Stored = stored(o, v.SalvagedAt)
		return nil
	})
	if err == nil {
		o.noteListing(req, reply.Entries)
	}
	return reply, err
}

// chunks returns one page of the names of a file's chunks.
func (o *owner) chunks(ctx context.Context, req *fsop.ChunksRequest) (*fsop.ChunksReply, error) {
	reply := &fsop.ChunksReply{}
	return reply, o.commits.Glance(ctx, func(v commit.View) (err error) {
		if reply.Attr, err = v.Attr(req.Ino); err != nil {
			return err
		}
		list := v.Chunks
		if req.Onward {
			list = v.ChunksOnward
		}
		if reply.Chunks, err = list(&reply.Attr, req.Page); err == nil {
			o.host.invited.limit(&reply.Attr, reply.Chunks, req.Holder)
			reply.Grant = o.grant(v, req.Holder, fsop.AttrKey(req.Ino))
		}
		return err
	})
}

// xattrs returns all of an inode's extended attributes.
func (o *owner) xattrs(ctx context.Context, req *fsop.InodeRequest) (*fsop.XattrsReply, error) {
	reply := &fsop.XattrsReply{}
	return reply, o.commits.Glance(ctx, func(v commit.View) (err error) {
		if reply.Attr, err = v.Attr(req.Ino); err != nil {
			return err
		}
		if reply.Xattrs, err = v.Xattrs(&reply.Attr); err == nil {
			reply.Grant = o.grant(v, req.Holder, fsop.AttrKey(req.Ino))
		}
		return err
	})
}
