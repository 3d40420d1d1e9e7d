package shard

import (
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

var (
	// A full page takes about 100 KB.
	mostSharedPages = limit.Declare("shared pages of listings", 128, 2)
	leastShared     = limit.Declare("entries in a page that is worth sharing", 32, 1)
)

// sharedPages has the pages of listings that a node has lately built, since a farm lists one folder all at once.
type sharedPages struct {
	mu    sync.RWMutex
	pages map[pageID]fsop.ListReply
}

// pageID names a page's content for good: whatever changes a folder's entries also changes its versions.
type pageID struct {
	dir                  ident.Ino
	epoch                ident.Epoch
	version, dataVersion ident.Pos
	after                fsop.Cookie
	most                 int
}

// list is v.List for the owner of an epoch. The reply's entries are shared, and must not be changed.
func (s *sharedPages) list(v commit.View, epoch ident.Epoch, dir ident.Ino, after fsop.Cookie, most int) (*fsop.ListReply, error) {
	attr, err := v.Attr(dir)
	if err != nil {
		return nil, err
	}
	id := pageID{dir, epoch, attr.Version, attr.DataVersion, after, most}
	s.mu.RLock()
	shared, found := s.pages[id]
	s.mu.RUnlock()
	if shared.Dir = attr; found {
		return &shared, nil
	}
	page, err := v.List(dir, after, most)
	if err == nil && leastShared.Reached(len(page.Entries)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pages == nil || mostSharedPages.Reached(len(s.pages)) {
			s.pages = map[pageID]fsop.ListReply{}
		}
		s.pages[id] = *page
	}
	return page, err
}
