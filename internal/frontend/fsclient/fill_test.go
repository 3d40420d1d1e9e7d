package fsclient_test

import (
	"context"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Each append gives the chunk a new version, so what is fetched beyond the page is of no use.
func TestAPageOfAGrowingFileIsFetchedAlone(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const pages = 64
		log := p.create(ctx, "log", randomBytes(fsop.MaxIO))
		mapped, page := p.b.Open(log.Ino()), make([]byte, chunk.PageSize)
		for i := range uint64(pages) {
			must(log.Append(ctx, root, []byte("x")))
			must(p.b.LeasePages(ctx, log.Ino()))
			must(mapped.Fill(ctx, page, i*chunk.PageSize))
		}
		if fetched := p.b.Stats().FetchedBytes; fetched == 0 || fetched > 8*pages*chunk.PageSize {
			p.Errorf("%d pages have fetched %d bytes", pages, fetched)
		}
	})
}
