package fsclient

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// Found is the answer to Lookup.
type Found struct {
	fsop.Entry // zero if the name is absent
	// Lease covers Entry. Its Key is the name's, or the directory's ListingKey if a cached listing gave the answer.
	// In that case a change to the name revokes only the ListingKey.
	Lease Lease
	// Inode is set if the owner sent it during this call, which saves a Stat. InodeLease covers it, if there is one.
	Inode      *fsop.Inode
	InodeLease Lease
}

// Lookup returns what a name stands for. An absent name is no error. It does not know "." and "..".
func (c *Client) Lookup(ctx context.Context, dir ident.Ino, name string) (Found, error) {
	found, err := c.lookup(ctx, dir, name)
	c.scout.guesses.confirm(found.Ino)
	c.scout.approach(ctx, dir, found.Entry)
	return found, err
}

func (c *Client) lookup(ctx context.Context, dir ident.Ino, name string) (Found, error) {
	if len(name) > fsop.MaxName {
		return Found{}, syscall.ENAMETOOLONG
	}
	key := fsop.NameKey(dir, name)
	cached := func() (Found, bool) { return c.cachedName(ctx, key, name) }
	if found, hit := cached(); hit {
		return found, nil
	}
	if c.scout.missed(ctx, dir) {
		if found, hit := cached(); hit {
			return found, nil
		}
	}
	if c.listImmutable(ctx, dir) || c.listAhead(ctx, dir) {
		if found, hit := cached(); hit {
			return found, nil
		}
	}
	return merged(ctx, &c.flights, question{method: fsop.Lookup.ID, ino: dir, name: name}, cached,
		func() (Found, error) { return c.fetchName(ctx, key, name) })
}

func (c *Client) cachedName(ctx context.Context, key fsop.Key, wanted string) (Found, bool) {
	found, l := c.meta.name(c.holder, key, wanted)
	if l != nil {
		if l.use.unentered.Load() && l.use.unentered.Swap(false) {
			c.listBelow(l)
		}
		c.scout.used(key.Ino)
		c.statAhead(ctx, key.Ino, l, found.Entry)
	}
	return found, found.Lease.Key != fsop.Key{}
}

// name returns what the cache knows of a name, and the listing that told it, if one did.
func (m *metadata) name(holder *lease.Holder, key fsop.Key, wanted string) (Found, *listing) {
	if n, held := m.names.leased(holder, nameID(key), key); n != nil && n.dir == key.Ino && n.name == wanted {
		return Found{Entry: n.Entry, Lease: held}, nil
	}
	l, held := m.listings.leased(holder, uint64(key.Ino), fsop.ListingKey(key.Ino))
	if l == nil || !l.covers(key.Name) {
		return Found{}, nil
	}
	return Found{Entry: l.find(key.Name, wanted), Lease: held}, l
}

func (c *Client) fetchName(ctx context.Context, key fsop.Key, wanted string) (Found, error) {
	dir := key.Ino
	reply, granted, err := callLeased(ctx, c, fsop.Lookup, dir.Shard(), &fsop.LookupRequest{Holder: c.id, Dir: dir, Name: wanted},
		func(r *fsop.LookupReply) fsop.Grant { return r.Grant })
	if err != nil {
		return Found{}, err
	}
	held := granted.Lease(key)
	c.meta.keepName(fsop.Named{Dir: dir, Name: wanted, Entry: reply.Entry}, held)
	c.meta.keepAccess(&reply.Dir, granted)
	if reply.Inode != nil {
		c.meta.keepInode(reply.Inode, granted)
	}
	c.noteMiss(&reply.Dir)
	return Found{Entry: reply.Entry, Lease: held, Inode: reply.Inode, InodeLease: granted.Lease(fsop.AttrKey(reply.Entry.Ino))}, nil
}
