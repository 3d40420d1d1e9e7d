package warm

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A full cache evicts at random among its older chunks, and so drops a few of even a small tree's. Those are loaded again
// for as long as each round leaves at most one part in leastProgress of them. So few that chance decides get some more rounds.
const leastProgress, fewChunks, mostRounds = 2, 4, 16

// siteChunk has been loaded into a site cache.
type siteChunk struct {
	path string
	tree tree
	name chunk.Name
	ref  fsop.ChunkRef
}

// checkSites fails unless the site caches still have all that was loaded.
func (w *warmer) checkSites(ctx context.Context) error {
	for round, sent := 0, w.progress.LoadedBytes; len(w.atSite) > 0; round++ {
		gone, bytes, err := w.takeEvicted(ctx)
		if err != nil || len(gone) == 0 {
			return err
		} else if few := len(gone) <= fewChunks && round < mostRounds; !few && bytes > sent/leastProgress {
			return fmt.Errorf("the site caches have no room for the other %s: give them a larger --cache-disk, free some space if their disks are full, or load less", humanize.IBytes(uint64(bytes)))
		}
		sent = bytes
		err = w.run(ctx, func(ctx context.Context) (err error) {
			for i := 0; i < len(gone) && err == nil; i++ {
				err = w.fetch(ctx, gone[i].path, gone[i].tree, gone[i].name.Ino, gone[i].ref)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// takeEvicted no longer counts as loaded what the caches have dropped.
func (w *warmer) takeEvicted(ctx context.Context) (gone []siteChunk, bytes int64, _ error) {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(entriesAtOnce)
	all, has := w.atSite, make([]bool, len(w.atSite))
	for i, c := range all {
		asking.Go(func() (err error) {
			has[i], err = w.Via.Has(ctx, c.name, c.ref)
			if isStale(err) { // Loading it again tells why.
				return nil
			}
			return w.tolerate(c.path, err)
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, 0, err
	}
	w.atSite = all[:0]
	for i, c := range all {
		if has[i] {
			w.atSite = append(w.atSite, c)
		} else {
			gone, bytes = append(gone, c), bytes+int64(c.ref.Length)
		}
	}
	w.update(func(p *Progress) { p.LoadedBytes -= bytes })
	return gone, bytes, nil
}
