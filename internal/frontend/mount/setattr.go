package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (ops *writeOps) setattr(r *request, n *node) error {
	truncates := 0
	if in, _ := fusedev.Parse[fuse.SetAttrIn](r); in.Valid&fuse.FATTR_SIZE != 0 {
		truncates = 1
	}
	n.mu.Lock()
	n.truncating += truncates
	n.ownWriters.Add(uint64(truncates))
	n.wake()
	n.mu.Unlock()
	attr, err := ops.changeAttr(r, n)
	if err == nil && n.isDir {
		ops.tellTwins(n, &attr)
	}
	n.mu.Lock()
	if n.truncating -= truncates; err != nil {
		n.mu.Unlock()
	} else {
		if n.inode.Version > attr.Version {
			attr.Mode, attr.UID, attr.GID = n.inode.Mode, n.inode.UID, n.inode.GID
		}
		n.owners = ownerSetOf(attr.UID, n.inode.UID) // the kernel always takes this reply, before the next such call
		n.mu.Unlock()
		ops.replyAttrs(r, n, &attr, current)
	}
	return err
}

func (ops *writeOps) changeAttr(r *request, n *node) (fsop.Attr, error) {
	in, _ := fusedev.Parse[fuse.SetAttrIn](r)
	op := fsop.SetAttr{
		Ino:      n.ino,
		Mode:     given(in.GetMode()),
		UID:      given(in.GetUID()),
		GID:      given(in.GetGID()),
		Size:     given(in.GetSize()),
		AtimeNow: in.Valid&fuse.FATTR_ATIME_NOW != 0,
		MtimeNow: in.Valid&fuse.FATTR_MTIME_NOW != 0,
	}
	op.Atime = given(fileTime(in.Atime, in.Atimensec), in.Valid&fuse.FATTR_ATIME != 0 && !op.AtimeNow)
	op.Mtime = given(fileTime(in.Mtime, in.Mtimensec), in.Valid&fuse.FATTR_MTIME != 0 && !op.MtimeNow)
	set := ops.client.SetAttr
	id, byHandle := in.GetFh()
	if op.Size != nil && byHandle {
		if err := ops.handle(id).checkSaved(r.Context()); err != nil {
			return fsop.Attr{}, err
		}
		set = ops.handle(id).SetAttr
	} else if op.Size != nil {
		if err := ops.client.CheckNotRun(r.Context(), new(n.lastAttr())); err != nil {
			return fsop.Attr{}, err
		}
	}
	if op.Size != nil && byHandle && op == (fsop.SetAttr{Ino: n.ino, Size: op.Size}) {
		if unchanged, err := ops.sizes.judgeTruncation(r, n, *op.Size); err != nil {
			return fsop.Attr{}, err
		} else if unchanged {
			set = ops.handle(id).touch
		}
	}
	if op.Mode != nil && *op.Mode&0o111 != 0 {
		if err := ops.programs.cover(r.Context(), n); err != nil {
			return fsop.Attr{}, err
		}
	}
	user := setterOf(r, n, &op)
	if idle, err := ops.judgeChown(r, n, &user, &op); err != nil {
		return fsop.Attr{}, err
	} else if idle {
		set = func(ctx context.Context, _ fsop.User, _ fsop.SetAttr) (fsop.Attr, error) {
			attr, _, err := ops.statAttr(ctx, n.ino)
			return attr, err
		}
	}
	// Stores go first, or their write-back would undo the change.
	afterStores := in.Valid&fuse.FATTR_SIZE == 0 && (op.Mtime != nil || op.Mode != nil)
	// The kernel lets no page be written back during a truncate, and drops them all after it.
	c := fileChange{setsSize: true, resizes: in.Valid&fuse.FATTR_SIZE != 0, bytes: afterStores, locked: true}
	c.bytes = c.bytes || c.resizes && ops.sharing == sharesBacked // but it does not drop those of the backing file
	attr, err := ops.changeFile(r, n, c, func() (fsop.Attr, error) { return set(r.Context(), user, op) })
	if err == nil && c.resizes {
		ops.backed.truncate(r, n)
	}
	return attr, err
}

func given[T any](value T, ok bool) *T {
	if !ok {
		return nil
	}
	return &value
}
