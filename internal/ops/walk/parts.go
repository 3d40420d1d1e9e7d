package walk

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// A large folder is listed in up to mostParts at once. Each wastes up to a page, so it gets at least pagesPerPart.
	mostParts, pagesPerPart = 32, 4
	lastCookie              = fsop.Cookie(1<<62 - 1)
)

// part has a folder's entries whose cookies are above after, and at most last.
type part struct{ after, last fsop.Cookie }

// partsAfter divides what follows a folder's first page. Cookies are hashes, so that page tells how many there are.
func partsAfter(first *fsop.PastReply) (parts []part) {
	if first.Next == 0 {
		return nil
	}
	count := min(max(lastCookie/first.Next/pagesPerPart, 1), mostParts)
	width := (lastCookie-first.Next)/count + 1
	for i := range count {
		parts = append(parts, part{first.Next + i*width, first.Next + (i+1)*width})
	}
	return parts
}

// list passes on each page, without the entries of the next part.
func (p part) list(fetch func(after fsop.Cookie) (*fsop.PastReply, error), take func(*fsop.PastReply)) error {
	for p.after != 0 && p.after < p.last {
		page, err := fetch(p.after)
		if err != nil {
			return err
		}
		p.after, page.Entries = page.Next, slices.DeleteFunc(page.Entries, func(e fsop.DirEntry) bool { return fsop.CookieOf(e.Name) > p.last })
		take(page)
	}
	return nil
}

// List returns all of a folder's entries in order, with the inodes that are on its shard, and the newest attributes that a page had.
func (t Turns) List(ctx context.Context, tree fsclient.Bulk, dir ident.Ino) (fsop.Attr, []fsop.DirEntry, error) {
	fetch := func(after fsop.Cookie) (*fsop.PastReply, error) { return tree.PageAndDir(ctx, dir, after) }
	first, err := fetch(0)
	if err != nil {
		return fsop.Attr{}, nil, err
	}
	parts := partsAfter(first)
	pages, failures := make([][]*fsop.PastReply, len(parts)), make([]error, len(parts))
	var tasks sync.WaitGroup
	for i, p := range parts {
		t.Descend(&tasks, func() { failures[i] = p.list(fetch, func(page *fsop.PastReply) { pages[i] = append(pages[i], page) }) })
	}
	tasks.Wait()
	attr, entries := first.Inode.Attr, first.Entries
	for _, page := range slices.Concat(pages...) {
		if entries = append(entries, page.Entries...); page.Inode.Version > attr.Version {
			attr = page.Inode.Attr
		}
	}
	return attr, entries, cmp.Or(failures...)
}
