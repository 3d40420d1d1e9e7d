package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// newInode makes an inode under a new name.
func (ops *nameOps) newInode(r *request, dir *node, op fsop.Create) (attr fsop.Attr, err error) {
	op.Dir = dir.ino
	if op.Mode&unix.S_ISGID != 0 { // The caller's groups decide whether the bit stays.
		return ops.client.Create(r.Context(), userOf(r), op)
	}
	err = asCaller(r, func() fsop.User { return userOf(r) }, func(user fsop.User) (err error) {
		attr, err = ops.client.Create(r.Context(), user, op)
		return err
	}, dir)
	return attr, err
}

func (ops *nameOps) makeEntry(r *request, dir *node, op fsop.Create) error {
	return ops.changeNames(r, func() error {
		attr, err := ops.newInode(r, dir, op)
		if err != nil {
			return err
		}
		n, _ := ops.reference(r.Thread(), &attr, place{dir, op.Name})
		n.awaitsMaker.Store(attr.Fixed&fsop.Unclosed != 0)
		r.Reply(fusedev.Bytes(new(ops.entryOut(n, &attr, current))))
		return nil
	}, place{dir, op.Name})
}

func (ops *nameOps) mknod(r *request, dir *node) error {
	in, rest := fusedev.Parse[fuse.MknodIn](r)
	name, _ := fusedev.CutName(rest)
	return ops.makeEntry(r, dir, fsop.Create{Name: name, Mode: in.Mode, Rdev: in.Rdev}.WithUmask(in.Umask))
}

func (ops *nameOps) mkdir(r *request, dir *node) error {
	in, rest := fusedev.Parse[fuse.MkdirIn](r)
	name, _ := fusedev.CutName(rest)
	return ops.makeEntry(r, dir, fsop.Create{Name: name, Mode: unix.S_IFDIR | in.Mode&0o7777}.WithUmask(in.Umask))
}

func (ops *nameOps) symlink(r *request, dir *node) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, rest := fusedev.CutName(rest)
	target, _ := fusedev.CutName(rest)
	return ops.makeEntry(r, dir, fsop.Create{Name: name, Mode: unix.S_IFLNK | 0o777, Target: target})
}

func (ops *nameOps) link(r *request, dir *node) error {
	in, rest := fusedev.Parse[fuse.LinkIn](r)
	name, _ := fusedev.CutName(rest)
	ino := ops.inoOf(fusedev.NodeID(in.Oldnodeid)) // it may be a stand-in
	n := ops.referenceAgain(ops.idOf(ino))
	if n == nil {
		return ops.refuseStandIn(r, ino)
	}
	defer ops.Forget(n.id, 1)
	if err := ops.checkMeantLink(r, ino); err != nil {
		return err
	}
	if err := ops.checkSquashedLink(r, n); err != nil {
		return err
	}
	if err := ops.saver.prepareForName(r.Context(), n, dir); err != nil {
		return err
	}
	op := fsop.Link{Dir: dir.ino, Name: name, Ino: n.ino}
	return ops.changeNames(r, func() error {
		attr, err := ops.changeFile(r, n, fileChange{setsSize: true}, func() (fsop.Attr, error) {
			return ops.client.Link(r.Context(), userOf(r), op)
		})
		if err != nil {
			return err
		}
		ops.referenceAgain(n.id)
		r.Reply(fusedev.Bytes(new(ops.entryOut(n, &attr, current))))
		return nil
	}, place{dir, name})
}

func (ops *nameOps) remove(r *request, dir *node) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _ := fusedev.CutName(rest)
	op := fsop.Remove{Dir: dir.ino, Name: name, IsDir: r.Op() == fusedev.Rmdir}
	meant, err := ops.sambaCallOf(r).meantAt(place{dir, name})
	if err != nil {
		return err
	}
	if !op.IsDir {
		defer ops.beginUnlink(r, place{dir, name})()
	}
	var victim heldName
	if op.IsDir {
		victim = ops.heldAt(r.Thread(), place{dir, name})
	}
	err = ops.changeNames(r, func() error {
		defer dir.forgetFoundOwners()
		return ops.sparing(r, victim, func(only ident.Ino) (err error) {
			if op.Only, err = meant.only(only); err != nil {
				return err
			}
			remove := func(user fsop.User) error { return ops.client.Remove(r.Context(), user, op) }
			return asCaller(r, func() fsop.User { return removerOf(r, dir) }, remove, dir)
		})
	}, place{dir, name})
	return acknowledge(r, meant.outcome(err))
}

// beginUnlink comes before a change that takes a name from a file, if the kernel has one there. The kernel takes a link off
// its own count when the caller wakes, and refuses to link a file that then has none. So no reply may take it off first, and
// the next one waits until the kernel has been seen to have a link.
func (ops *nameOps) beginUnlink(r *request, at place) (answered func()) {
	victim := ops.fileAt(r.Thread(), at)
	if victim == nil {
		return func() {}
	}
	victim.unlinking.Add(1)
	return func() {
		ops.background.Go(func() {
			ops.awaitDirLock(at.dir)
			victim.mu.Lock()
			defer victim.mu.Unlock()
			victim.mayLackLinks = true
			victim.unlinking.Add(-1)
		})
	}
}

func parseRename(r *request) (newDir fusedev.NodeID, flags uint32, names []byte) {
	if r.Op() == fusedev.Rename2 {
		in, names := fusedev.Parse[fuse.RenameIn](r)
		return r.Inward(fusedev.NodeID(in.Newdir)), in.Flags, names
	}
	in, names := fusedev.Parse[struct {
		fuse.InHeader
		newDir fusedev.NodeID
	}](r)
	return r.Inward(in.newDir), 0, names
}

func (ops *nameOps) rename(r *request, dir *node) error {
	newID, flags, rest := parseRename(r)
	if flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return unix.EINVAL
	}
	newDir := ops.node(newID)
	if newDir == nil {
		if newID == ownFolder {
			return unix.ENAMETOOLONG
		}
		return unix.ESTALE
	}
	op := fsop.Rename{
		Dir: dir.ino, NewDir: newDir.ino,
		NoReplace: flags&unix.RENAME_NOREPLACE != 0, Exchange: flags&unix.RENAME_EXCHANGE != 0,
	}
	op.Name, rest = fusedev.CutName(rest)
	op.NewName, _ = fusedev.CutName(rest)
	from, to := place{dir, op.Name}, place{newDir, op.NewName}
	samba := ops.sambaCallOf(r)
	meant, err := samba.meantAt(from)
	if err == nil {
		err = samba.checkTarget(meant.ino, to)
	}
	if err != nil {
		return err
	}
	op.Only = meant.ino
	if err := ops.saver.prepareMove(r.Context(), from, newDir); err != nil {
		return err
	}
	if !op.Exchange {
		defer ops.beginUnlink(r, to)()
	} else if err := ops.saver.prepareMove(r.Context(), to, dir); err != nil {
		return err
	}
	source, target := ops.heldAt(r.Thread(), from), ops.heldAt(r.Thread(), to)
	expectAt(ops.client, from.slot(), source.node)
	expectAt(ops.client, to.slot(), target.node)
	answering, answeringOther := ops.vacate(r, source, from), func(bool) {}
	endDeparture := beginDeparture(ops, r, source.node, dir, newDir)
	defer func() { endDeparture(err == nil) }()
	if op.Exchange {
		answeringOther = ops.vacate(r, target, to)
		endOther := beginDeparture(ops, r, target.node, newDir, dir)
		defer func() { endOther(err == nil) }()
	}
	err = ops.changeNames(r, func() error {
		victim := target
		if op.Exchange || op.NoReplace {
			victim = heldName{}
		}
		op.NoReplace = op.NoReplace || !op.Exchange && ops.trailOf(r.Thread()).absent.forbidReplacing(r, to)
		defer dir.forgetFoundOwners()
		defer newDir.forgetFoundOwners()
		err := ops.sparing(r, victim, func(only ident.Ino) error {
			op.Replaces = only
			rename := func(user fsop.User) error { return ops.client.Rename(r.Context(), user, op) }
			return asCaller(r, func() fsop.User { return removerOf(r, dir, newDir) }, rename, dir, newDir)
		})
		if err == nil {
			ops.renamed(source, target, from, to, op.Exchange)
		}
		return err
	}, from, to)
	if err == nil && meant.ino != 0 {
		ops.reroute(meant.ino, from, to)
	}
	if err == nil {
		if ops.moves.announce(r.Context(), source.node); op.Exchange {
			ops.moves.announce(r.Context(), target.node)
		}
	}
	ops.trailOf(r.Thread()).swapRenamed(dir != newDir)
	answering(err == nil)
	answeringOther(err == nil)
	if errors.Is(err, unix.ESTALE) && ops.isPurged(r, newDir) {
		return unix.ENOENT
	}
	return acknowledge(r, meant.outcome(err))
}

// acknowledge answers a request whose reply has no body, unless it failed.
func acknowledge(r *request, err error) error {
	if err == nil {
		r.Reply(nil)
	}
	return err
}
