package fsclient

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Page is a part of a listing, in order of fsop.CookieOf(Name), without "." and "..".
type Page struct {
	Entries []fsop.DirEntry // an entry's Inode is set only if the owner sent it during this call
	More    bool            // go on after the last entry's cookie
}

// listing is a directory's entries from the first on: all of them, unless more is set.
type listing struct {
	version ident.Pos
	entries []fsop.DirEntry
	cookies []fsop.Cookie
	// edits are this client's own changes since, newest last, with no entry for a removal. They are kept apart so that
	// each need not copy a large listing.
	edits   []fsop.Named
	more    bool
	through fsop.Cookie // the last that has been fetched
	names   int         // bytes
	use     *listingUse
}

// listingUse is shared by the copies of one version's listing.
type listingUse struct {
	visits    atomic.Int64 // look-ups of files whose inodes were not cached
	unentered atomic.Bool  // the folder is immutable, and the listing has answered no look-up yet
}

// whichInodes says which inodes are to come with a page.
type whichInodes int

const (
	noInodes      whichInodes = iota
	settledInodes             // as for fsop.ListRequest.Settled
	likelyInodes              // all of them, though only one is wanted yet
	allInodes
)

func (l *listing) covers(cookie fsop.Cookie) bool { return !l.more || cookie <= l.through }

func (l *listing) find(cookie fsop.Cookie, name string) fsop.Entry {
	for _, edit := range slices.Backward(l.edits) {
		if edit.Name == name {
			return edit.Entry
		}
	}
	for i, _ := slices.BinarySearch(l.cookies, cookie); i < len(l.cookies) && l.cookies[i] == cookie; i++ {
		if l.entries[i].Name == name {
			return l.entries[i].Entry
		}
	}
	return fsop.Entry{}
}

// with returns the listing after a change to some names.
func (l listing) with(changed []fsop.Named, version ident.Pos) *listing {
	l.edits, l.version = append(slices.Clip(l.edits), changed...), version
	for _, edit := range changed {
		l.names += len(edit.Name)
	}
	if len(l.edits)*len(l.edits) > len(l.entries) {
		return l.merged()
	}
	return &l
}

// merged returns the listing with its edits among its entries.
func (l listing) merged() *listing {
	if len(l.edits) == 0 {
		return &l
	}
	latest := map[string]fsop.Entry{}
	for _, edit := range l.edits {
		latest[edit.Name] = edit.Entry
	}
	names := slices.SortedFunc(maps.Keys(latest), func(a, b string) int { return cmp.Compare(fsop.CookieOf(a), fsop.CookieOf(b)) })
	old, room := l, len(l.entries)+len(names)
	l.entries, l.cookies, l.edits, l.names = make([]fsop.DirEntry, 0, room), make([]fsop.Cookie, 0, room), nil, 0
	next := 0
	keepThrough := func(cookie fsop.Cookie) {
		for ; next < len(old.entries) && old.cookies[next] <= cookie; next++ {
			line := old.entries[next]
			if old.cookies[next] == cookie {
				if _, edited := latest[line.Name]; edited {
					continue
				}
			}
			l.add(line.Name, line.Entry, old.cookies[next])
		}
	}
	for _, name := range names {
		cookie := fsop.CookieOf(name)
		if keepThrough(cookie); latest[name].Ino != 0 && l.covers(cookie) {
			l.add(name, latest[name], cookie)
		}
	}
	keepThrough(math.MaxUint64)
	return &l
}

func (l *listing) add(name string, found fsop.Entry, cookie fsop.Cookie) {
	l.entries, l.cookies, l.names = append(l.entries, fsop.DirEntry{Name: name, Entry: found}), append(l.cookies, cookie), l.names+len(name)
}

func (l *listing) entry() *entry[listing] {
	return &entry[listing]{extra: uint32(sizeOf(l.entries) + sizeOf(l.cookies) + sizeOf(l.edits) + l.names), value: *l}
}

// page returns the entries after a cookie, without parting names that share one.
func (l *listing) page(after fsop.Cookie) Page {
	from, _ := slices.BinarySearch(l.cookies, after+1)
	to := len(l.cookies)
	if to-from > fsop.MaxDirPage {
		to, _ = slices.BinarySearch(l.cookies, l.cookies[from+fsop.MaxDirPage-1]+1)
	}
	return Page{Entries: l.entries[from:to:to], More: l.more || to < len(l.entries)}
}

// List returns entries with a cookie above after, which is zero at first. With inodes, a page that has to be fetched
// brings its files' inodes into the cache. Without, the client fetches them once it sees the names being looked up.
func (c *Client) List(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes bool) (Page, error) {
	if l, _ := c.cachedListing(dir); l != nil {
		c.scout.used(dir)
	} else if after == 0 {
		c.scout.missed(ctx, dir)
	}
	guess := noInodes
	if access, _ := c.CachedAccess(dir); inodes {
		return c.list(ctx, dir, after, allInodes)
	} else if c.removals.inTree(c.clock.Now()) { // A kernel looks each name up before it removes it.
		guess = allInodes
	} else if access.IsImmutable() {
		guess = settledInodes
	} else if !c.flights.has(pageQuestion(dir, after)) { // or else it would join what may be a guess
		return c.list(ctx, dir, after, noInodes)
	}
	if page, listed := c.guessPage(ctx, dir, after, guess); listed {
		return page, nil
	}
	return c.fetchPage(ctx, dir, after, noInodes)
}

func pageQuestion(dir ident.Ino, after fsop.Cookie) question {
	return question{method: fsop.List.ID, ino: dir, page: uint64(after)}
}

func (c *Client) list(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes whichInodes) (Page, error) {
	cached := func() (Page, bool) { return c.cachedPage(dir, after) }
	if page, hit := cached(); hit {
		return page, nil
	}
	return merged(ctx, &c.flights, pageQuestion(dir, after), cached, func() (Page, error) { return c.fetchPage(ctx, dir, after, inodes) })
}

func (c *Client) cachedPage(dir ident.Ino, after fsop.Cookie) (Page, bool) {
	l, held := c.cachedListing(dir)
	if l == nil || !l.covers(after+1) {
		return Page{}, false
	}
	if len(l.edits) > 0 {
		l = l.merged()
		c.meta.listings.putLeased(uint64(dir), held, l.entry())
	}
	page := l.page(after)
	return page, len(page.Entries) > 0 || !page.More
}

func (c *Client) cachedListing(dir ident.Ino) (*listing, Lease) {
	return c.meta.listings.leased(c.holder, uint64(dir), fsop.ListingKey(dir))
}

func (c *Client) fetchPage(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes whichInodes) (Page, error) {
	req := &fsop.ListRequest{Holder: c.id, Dir: dir, After: after, Limit: fsop.MaxDirPage, Inodes: inodes >= likelyInodes, Settled: inodes == settledInodes}
	reply, granted, err := callLeased(ctx, c, fsop.List, dir.Shard(), req, func(r *fsop.ListReply) fsop.Grant { return r.Grant })
	if err != nil {
		return Page{}, err
	}
	c.meta.keepInode(&fsop.Inode{Attr: reply.Dir}, granted)
	for _, line := range reply.Entries {
		if line.Inode == nil {
			continue
		}
		if inodes != allInodes {
			c.scout.guessUnlessCached(line.Entry)
		}
		c.meta.keepInode(line.Inode, granted)
	}
	c.meta.keepPage(after, reply, granted.Lease(fsop.ListingKey(dir)))
	return Page{Entries: reply.Entries, More: reply.More}, nil
}

// keepPage starts a listing with a page, or extends the one that the page continues.
func (m *metadata) keepPage(after fsop.Cookie, reply *fsop.ListReply, held Lease) {
	m.listings.update(uint64(reply.Dir.Ino), func(old *entry[listing]) *entry[listing] {
		tenure := held.Standing()
		if tenure == nil {
			return nil
		}
		l := listing{version: reply.Dir.DataVersion, more: true, use: new(listingUse)}
		l.use.unentered.Store(reply.Dir.IsImmutable())
		if old != nil && old.value.version == l.version {
			l = *old.value.merged()
		}
		switch {
		case l.more && after == l.through:
			// Readers of the old entry see only its length, so the arrays can be shared.
			l.entries, l.cookies = slices.Grow(l.entries, len(reply.Entries)), slices.Grow(l.cookies, len(reply.Entries))
			for _, line := range reply.Entries {
				l.through = fsop.CookieOf(line.Name)
				l.add(line.Name, line.Entry, l.through)
			}
			l.more = reply.More
		case l.more && len(l.entries) == 0:
			return nil
		}
		e := l.entry()
		e.tenure = tenure
		return e
	})
}
