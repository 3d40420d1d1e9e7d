package fsclient

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// Stat returns an inode, leased under its AttrKey.
func (c *Client) Stat(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error) {
	return c.inode(ctx, fsop.InodeRequest{Ino: ino})
}

// StatToWalk is Stat that does not wait for changes to a directory's entries. Without a lease, only those of a directory's
// attributes that Access returns are sure to be current.
func (c *Client) StatToWalk(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error) {
	return c.inode(ctx, fsop.InodeRequest{Ino: ino, Walks: true})
}

// Contents returns what reading a file takes: its Size, DataVersion and Chunks. The lease is under its AttrKey, or
// else under its DataKey, and the other fields may then be outdated. It recalls another client's write lease.
func (c *Client) Contents(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error) {
	return c.inode(ctx, fsop.InodeRequest{Ino: ino, Data: true})
}

// LeaseContents returns a regular file's DataVersion, leased under its DataKey.
func (c *Client) LeaseContents(ctx context.Context, ino ident.Ino) (ident.Pos, Lease, error) {
	return c.leaseContents(ctx, fsop.InodeRequest{Ino: ino, Data: true})
}

func (c *Client) leaseContents(ctx context.Context, req fsop.InodeRequest) (ident.Pos, Lease, error) {
	key := fsop.DataKey(req.Ino)
	if packed, held := c.meta.contents.leased(c.holder, uint64(req.Ino), key); packed != nil {
		return packed.attr.dataVersion, held, nil
	}
	inode, granted, err := c.fetchInode(ctx, req)
	return inode.DataVersion, granted.Lease(key), err
}

func (c *Client) inode(ctx context.Context, req fsop.InodeRequest) (fsop.Inode, Lease, error) {
	ino, onlyData := req.Ino, req.Data
	type answer struct {
		inode fsop.Inode
		held  Lease
	}
	cached := func() (answer, bool) {
		packed, held := c.cachedInode(ino)
		if onlyData && (packed == nil || c.mustRecall(&fsop.Attr{Writer: packed.attr.writer()})) {
			packed, held = c.meta.contents.leased(c.holder, uint64(ino), fsop.DataKey(ino))
		}
		if packed == nil {
			return answer{}, false
		}
		return answer{packed.unpack(), held}, true
	}
	if got, hit := cached(); hit {
		return got.inode, got.held, nil
	}
	q := question{method: fsop.Stat.ID, ino: ino}
	if onlyData {
		q.name = "/"
	} else if req.Walks {
		q.name = "./"
	}
	got, err := merged(ctx, &c.flights, q, cached, func() (answer, error) {
		inode, granted, err := c.fetchInode(ctx, req)
		return answer{inode, cmp.Or(granted.Lease(fsop.DataKey(ino)), granted.Lease(fsop.AttrKey(ino)))}, err
	})
	return got.inode, got.held, err
}

// mustRecall reports whether the inode's chunks may lack stores that another client has yet to write back.
func (c *Client) mustRecall(file *fsop.Attr) bool {
	return file.LeasedAgainst(c.id) && RuleNoReadAroundWriter.Kept()
}

func (c *Client) cachedInode(ino ident.Ino) (*packedInode, Lease) {
	return c.meta.inodes.leased(c.holder, uint64(ino), fsop.AttrKey(ino))
}

// errNotAhead ends a request with Ahead that might have recalled a write lease. A program that has joined it then sends its own.
const errNotAhead = syscall.EINTR

func (c *Client) fetchInode(ctx context.Context, req fsop.InodeRequest) (fsop.Inode, lease.Granted, error) {
	req.Holder = c.id
	reply, granted, err := callLeased(ctx, c, fsop.Stat, req.Ino.Shard(), &req, func(r *fsop.StatReply) fsop.Grant { return r.Grant })
	if req.Ahead && errors.Is(err, syscall.EAGAIN) {
		err = errNotAhead
	}
	if err != nil {
		return fsop.Inode{}, granted, err
	}
	c.meta.keepInode(&reply.Inode, granted)
	keepPacked(&c.meta.contents, &reply.Inode, granted.Lease(fsop.DataKey(req.Ino)))
	return reply.Inode, granted, nil
}

// Access returns a directory's Ino, Mode, UID, GID, Parent and fixity, leased under its AccessKey, which changes to its entries
// do not revoke. The other fields are zero. A Lookup or List in the directory brings them into the cache.
func (c *Client) Access(ctx context.Context, dir ident.Ino) (fsop.Attr, Lease, error) {
	type answer struct {
		access access
		held   Lease
	}
	cached := func() (answer, bool) {
		if found, held := c.meta.access.leased(c.holder, uint64(dir), fsop.AccessKey(dir)); found != nil {
			return answer{*found, held}, true
		}
		return answer{}, false
	}
	got, hit := cached()
	if hit {
		return got.access.attr(dir), got.held, nil
	}
	got, err := merged(ctx, &c.flights, question{method: fsop.Stat.ID, ino: dir, name: "."}, cached, func() (answer, error) {
		inode, granted, err := c.fetchInode(ctx, fsop.InodeRequest{Ino: dir, Walks: true})
		if err == nil && !inode.IsDir() {
			err = syscall.ENOTDIR
		}
		return answer{accessOf(&inode.Attr), granted.Lease(fsop.AccessKey(dir))}, err
	})
	return got.access.attr(dir), got.held, err
}

// CachedAccess is Access that asks nobody. Its results are zero if the cache has no lease.
func (c *Client) CachedAccess(dir ident.Ino) (fsop.Attr, Lease) {
	if found, held := c.meta.access.leased(c.holder, uint64(dir), fsop.AccessKey(dir)); found != nil {
		return found.attr(dir), held
	}
	return fsop.Attr{}, Lease{}
}

// Readlink returns the target of a symbolic link, or fails with EINVAL.
func (c *Client) Readlink(ctx context.Context, ino ident.Ino) (string, error) {
	inode, _, err := c.Stat(ctx, ino)
	if err == nil && inode.Type() != syscall.S_IFLNK {
		err = syscall.EINVAL
	}
	return inode.Target, err
}

// Xattrs returns all of an inode's extended attributes. It needs no message for a leased inode that has none.
func (c *Client) Xattrs(ctx context.Context, ino ident.Ino) ([]fsop.Xattr, error) {
	inode, _, err := c.Stat(ctx, ino)
	if err != nil || !inode.HasXattrs {
		return nil, err
	}
	if e := c.meta.xattrs.get(uint64(ino)); e != nil && e.value.version == inode.Version {
		return e.value.all, nil
	}
	reply, err := call(ctx, c, fsop.Xattrs, ino.Shard(), &fsop.InodeRequest{Ino: ino})
	if err != nil {
		return nil, err
	}
	size := sizeOf(reply.Xattrs)
	for _, x := range reply.Xattrs {
		size += len(x.Name) + len(x.Value)
	}
	c.meta.xattrs.put(uint64(ino), &entry[xattrs]{extra: uint32(size), value: xattrs{reply.Attr.Version, reply.Xattrs}})
	return reply.Xattrs, nil
}
