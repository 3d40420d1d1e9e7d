package fsclient

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// LeasePages asks the owner for a lease under a regular file's DataKey, however often the file changes. It recalls
// another client's write lease. The lease may still be none, or be revoked by the time that it arrives.
func (c *Client) LeasePages(ctx context.Context, file ident.Ino) (Lease, error) {
	held := c.sparePages(file)
	if c.scout.mapped(file, held == Lease{}); held != (Lease{}) {
		return held, nil
	}
	_, held, err := c.insist(ctx, fsop.LeasePages, fsop.DataKey(file))
	return held, err
}

// LeaseSize is LeasePages for the file's SizeKey. It recalls nothing and waits for no change, so an Observer may call
// it from Revoke. This client's own changes do not revoke the lease.
func (c *Client) LeaseSize(ctx context.Context, file ident.Ino) (fsop.Attr, Lease, error) {
	return c.insist(ctx, fsop.LeaseSize, fsop.SizeKey(file))
}

// LeaseSizeBesideChange is LeaseSize while a change that was sent after a DataVersion has no answer. It also reports whether
// that has been made, and the file cut shorter since. An owner of 0.5.0 never says so.
func (c *Client) LeaseSizeBesideChange(ctx context.Context, file ident.Ino, after ident.Pos) (_ fsop.Attr, _ Lease, overtaken bool, _ error) {
	reply, held, err := c.insistBeside(ctx, fsop.LeaseSize, fsop.SizeKey(file), after)
	return reply.Inode.Attr, held, reply.Overtaken, err
}

// LeaseOwners is LeaseSize for a directory.
func (c *Client) LeaseOwners(ctx context.Context, dir ident.Ino) (fsop.Attr, Lease, error) {
	if attr, held := c.spareOwners(dir); held != (Lease{}) {
		return attr, held, nil
	}
	for { // A request that has waited long at the owner gets an empty reply.
		if attr, held, err := c.insist(ctx, fsop.LeaseOwners, fsop.SizeKey(dir)); err != nil || attr.Ino != 0 {
			return attr, held, err
		}
	}
}

// LeaseRun is LeaseSize for the file's RunKey.
func (c *Client) LeaseRun(ctx context.Context, file ident.Ino) (Lease, error) {
	_, held, err := c.insist(ctx, fsop.LeaseRun, fsop.RunKey(file))
	return held, err
}

// CheckNotRun fails with ETXTBSY if another client is running a file. It needs no message for one that nobody may execute.
func (c *Client) CheckNotRun(ctx context.Context, file *fsop.Attr) error {
	if file.Type() != syscall.S_IFREG || file.Mode&0o111 == 0 {
		return nil
	}
	_, err := call(ctx, c, fsop.CheckNotRun, file.Ino.Shard(), &fsop.InodeRequest{Holder: c.id, Ino: file.Ino})
	return err
}

// LeaseWriting is LeaseSize for the file's WritingKey.
func (c *Client) LeaseWriting(ctx context.Context, file ident.Ino) (Lease, error) {
	_, held, err := c.insist(ctx, fsop.LeaseWriting, fsop.WritingKey(file))
	return held, err
}

// BeginWriting is LeaseWriting that fails with ETXTBSY if another client is running the file, whatever its mode is by now.
func (c *Client) BeginWriting(ctx context.Context, file ident.Ino) (Lease, error) {
	_, held, err := c.insist(ctx, fsop.BeginWriting, fsop.WritingKey(file))
	return held, err
}

// CheckNotWritten fails with ETXTBSY if another mount has the file open for writing.
func (c *Client) CheckNotWritten(ctx context.Context, file ident.Ino) error {
	_, err := call(ctx, c, fsop.CheckNotWritten, file.Shard(), &fsop.InodeRequest{Holder: c.id, Ino: file})
	return err
}

// AwaitFollowers returns once the mounts that use a directory have had their turn to show its new place to their kernels.
func (c *Client) AwaitFollowers(ctx context.Context, dir ident.Ino) error {
	_, err := call(ctx, c, fsop.AwaitFollowers, dir.Shard(), &fsop.InodeRequest{Holder: c.id, Ino: dir})
	return err
}

func (c *Client) insist(ctx context.Context, method wire.Method[fsop.InodeRequest, fsop.StatReply], key fsop.Key) (fsop.Attr, Lease, error) {
	reply, held, err := c.insistBeside(ctx, method, key, 0)
	return reply.Inode.Attr, held, err
}

func (c *Client) insistBeside(ctx context.Context, method wire.Method[fsop.InodeRequest, fsop.StatReply], key fsop.Key, changingAfter ident.Pos) (*fsop.StatReply, Lease, error) {
	reply, granted, err := callLeased(ctx, c, method, key.Ino.Shard(), &fsop.InodeRequest{Holder: c.id, Ino: key.Ino, ChangingAfter: changingAfter},
		func(r *fsop.StatReply) fsop.Grant { return r.Grant })
	if err != nil {
		return &fsop.StatReply{}, Lease{}, err
	}
	keepPacked(&c.meta.contents, &reply.Inode, granted.Lease(fsop.DataKey(key.Ino)))
	return reply, granted.Lease(key), nil
}

// CachedAttr is Stat that sends no message. The lease is none unless the cache may answer.
func (c *Client) CachedAttr(ino ident.Ino) (fsop.Attr, Lease) {
	if packed, held := c.cachedInode(ino); packed != nil {
		return packed.attr.unpack(), held
	}
	return fsop.Attr{}, Lease{}
}
