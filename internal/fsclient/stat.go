package fsclient

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/lease"
)

// Stat returns an inode, leased under its AttrKey.
func (c *Client) Stat(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error) {
	if packed, held := c.cachedInode(ino); packed != nil {
		return packed.unpack(), held, nil
	}
	type answer struct {
		inode fsop.Inode
		held  Lease
	}
	got, err := merged(ctx, &c.flights, question{method: fsop.Stat.ID, ino: ino},
		func() (answer, bool) {
			if packed, held := c.cachedInode(ino); packed != nil {
				return answer{packed.unpack(), held}, true
			}
			return answer{}, false
		},
		func() (answer, error) {
			inode, granted, err := c.fetchInode(ctx, ino)
			return answer{inode, granted.Lease(fsop.AttrKey(ino))}, err
		})
	return got.inode, got.held, err
}

func (c *Client) cachedInode(ino ident.Ino) (*packedInode, Lease) {
	return c.meta.inodes.leased(c.holder, uint64(ino), fsop.AttrKey(ino))
}

func (c *Client) fetchInode(ctx context.Context, ino ident.Ino) (fsop.Inode, lease.Granted, error) {
	reply, granted, err := callLeased(ctx, c, fsop.Stat, ino.Shard(), &fsop.InodeRequest{Holder: c.id, Ino: ino},
		func(r *fsop.StatReply) fsop.Grant { return r.Grant })
	if err != nil {
		return fsop.Inode{}, granted, err
	}
	c.meta.keepInode(&reply.Inode, granted)
	return reply.Inode, granted, nil
}

// Access returns a directory's Ino, Mode, UID, GID and Parent, leased under its AccessKey, which changes to its entries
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
		inode, granted, err := c.fetchInode(ctx, dir)
		if err == nil && !inode.IsDir() {
			err = syscall.ENOTDIR
		}
		return answer{accessOf(&inode.Attr), granted.Lease(fsop.AccessKey(dir))}, err
	})
	return got.access.attr(dir), got.held, err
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
