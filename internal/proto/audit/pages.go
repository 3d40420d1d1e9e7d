package audit

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A report lists each directory of its shard, which may be more than one reply can carry. So its node keeps the rest,
// for the caller to fetch a page at a time.

// pageKept is how long a page waits to be fetched.
const pageKept = time.Minute

// A page is at most 20 MiB, with names of 255 bytes.
var pageEntries = limit.Declare("names in a page of an audit", 1<<16, 1)

var nextPage = wire.Method[Page, ShardReport]{ID: 655, Name: "audit-page", Role: creds.Admin, Lane: wire.Bulk}

// Pager keeps the unfetched parts of one node's reports.
type Pager struct {
	mu   sync.Mutex
	last uint64
	kept map[Page]*ShardReport
}

// NewPager serves pages. Their numbers follow first, which sets them apart from those of another process.
func NewPager(server *wire.Server, first uint64) *Pager {
	p := &Pager{last: first >> 1, kept: map[Page]*ShardReport{}}
	nextPage.Handle(server, func(_ context.Context, _ creds.Identity, page *Page, _ []byte) (*ShardReport, [][]byte, error) {
		p.mu.Lock()
		kept, found := p.kept[*page]
		delete(p.kept, *page)
		p.mu.Unlock()
		if !found {
			return nil, nil, wire.Errorf(wire.Busy, "the rest of the report has been dropped")
		}
		return p.FirstPage(kept), nil, nil
	})
	return p
}

// FirstPage cuts a report down to what one reply carries.
func (p *Pager) FirstPage(r *ShardReport) *ShardReport {
	names, claims := pageEntries.Cap(len(r.Names)), pageEntries.Cap(len(r.Claims))
	if names == len(r.Names) && claims == len(r.Claims) {
		return r
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last++
	page := Page{p.last}
	p.kept[page] = &ShardReport{Names: r.Names[names:], Claims: r.Claims[claims:]}
	time.AfterFunc(pageKept, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.kept, page)
	})
	r.Names, r.Claims, r.Next = r.Names[:names], r.Claims[:claims], page
	return r
}

// Complete fetches the report's other pages from the node that gave it.
func (r *ShardReport) Complete(ctx context.Context, client *wire.Client, addr string) error {
	for r.Next != (Page{}) {
		more, _, err := nextPage.Call(ctx, client, addr, &r.Next)
		if err != nil {
			return err
		}
		r.Names, r.Claims, r.Next = append(r.Names, more.Names...), append(r.Claims, more.Claims...), more.Next
	}
	return nil
}
