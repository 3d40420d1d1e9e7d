package fsclient

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// Page is a part of a listing, in order of fsop.CookieOf(Name), without "." and "..".
type Page struct {
	Entries []fsop.DirEntry // an entry's Inode is set only if the owner sent it during this call
	More    bool            // go on after the last entry's cookie
	Lease   Lease           // under the directory's ListingKey
}

// listing is a directory's entries from the first on: all of them, unless more is set.
type listing struct {
	version ident.Pos
	entries []fsop.DirEntry
	cookies []fsop.Cookie
	more    bool
	names   int           // bytes
	visits  *atomic.Int64 // look-ups of files whose inodes were not cached
}

// last returns the cookie after which the listing goes on.
func (l *listing) last() fsop.Cookie {
	if len(l.cookies) == 0 {
		return 0
	}
	return l.cookies[len(l.cookies)-1]
}

func (l *listing) covers(cookie fsop.Cookie) bool { return !l.more || cookie <= l.last() }

func (l *listing) find(cookie fsop.Cookie, name string) fsop.Entry {
	for i, _ := slices.BinarySearch(l.cookies, cookie); i < len(l.cookies) && l.cookies[i] == cookie; i++ {
		if l.entries[i].Name == name {
			return l.entries[i].Entry
		}
	}
	return fsop.Entry{}
}

// page returns the entries after a cookie, without parting names that share one.
func (l *listing) page(after fsop.Cookie, held Lease) Page {
	from, _ := slices.BinarySearch(l.cookies, after+1)
	to := len(l.cookies)
	if to-from > fsop.MaxDirPage {
		to, _ = slices.BinarySearch(l.cookies, l.cookies[from+fsop.MaxDirPage-1]+1)
	}
	return Page{Entries: l.entries[from:to:to], More: l.more || to < len(l.entries), Lease: held}
}

// List returns entries with a cookie above after, which is zero at first. With inodes, a page that has to be fetched
// brings its files' inodes into the cache. Without, the client fetches them once it sees the names being looked up.
func (c *Client) List(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes bool) (Page, error) {
	cached := func() (Page, bool) {
		if l, held := c.cachedListing(dir); l != nil && l.covers(after+1) {
			return l.page(after, held), true
		}
		return Page{}, false
	}
	if page, hit := cached(); hit {
		return page, nil
	}
	return merged(ctx, &c.flights, question{method: fsop.List.ID, ino: dir, page: uint64(after)}, cached,
		func() (Page, error) { return c.fetchPage(ctx, dir, after, inodes) })
}

func (c *Client) cachedListing(dir ident.Ino) (*listing, Lease) {
	return c.meta.listings.leased(c.holder, uint64(dir), fsop.ListingKey(dir))
}

func (c *Client) fetchPage(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes bool) (Page, error) {
	req := &fsop.ListRequest{Holder: c.id, Dir: dir, After: after, Limit: fsop.MaxDirPage, Inodes: inodes}
	reply, granted, err := callLeased(ctx, c, fsop.List, dir.Shard(), req, func(r *fsop.ListReply) fsop.Grant { return r.Grant })
	if err != nil {
		return Page{}, err
	}
	c.meta.keepInode(&fsop.Inode{Attr: reply.Dir}, granted)
	for _, line := range reply.Entries {
		if line.Inode != nil {
			c.meta.keepInode(line.Inode, granted)
		}
	}
	held := granted.Lease(fsop.ListingKey(dir))
	c.meta.keepPage(after, reply, held)
	return Page{Entries: reply.Entries, More: reply.More, Lease: held}, nil
}

// keepPage starts a listing with a page, or extends the one that the page continues.
func (m *metadata) keepPage(after fsop.Cookie, reply *fsop.ListReply, held Lease) {
	m.listings.update(uint64(reply.Dir.Ino), func(old *entry[listing]) *entry[listing] {
		tenure := held.Standing()
		if tenure == nil {
			return nil
		}
		l := listing{version: reply.Dir.DataVersion, more: true, visits: new(atomic.Int64)}
		if old != nil && old.value.version == l.version {
			l = old.value
		}
		switch {
		case l.more && after == l.last():
			// Readers of the old entry see only its length, so the arrays can be shared.
			l.entries, l.cookies = slices.Grow(l.entries, len(reply.Entries)), slices.Grow(l.cookies, len(reply.Entries))
			for _, line := range reply.Entries {
				l.entries = append(l.entries, fsop.DirEntry{Name: line.Name, Entry: line.Entry})
				l.cookies = append(l.cookies, fsop.CookieOf(line.Name))
				l.names += len(line.Name)
			}
			l.more = reply.More
		case l.more && len(l.entries) == 0:
			return nil
		}
		return &entry[listing]{tenure: tenure, extra: uint32(sizeOf(l.entries) + sizeOf(l.cookies) + l.names), value: l}
	})
}
