package restore

import (
	"context"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// indexesAtOnce bounds the packs of one shard whose indexes are being read.
const indexesAtOnce = 16

// selectUsers adds the inodes that may use some packs. A chunk's checksum covers its inode's number, so a pack is of use only to
// the inodes that its own index names, and through their pieces.
func selectUsers(ctx context.Context, inodes *namespace.Selection, objects *tier.Tier, id ident.Shard, sizes map[chunk.Object]int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexesAtOnce)
	for pack, size := range sizes {
		group.Go(func() error {
			entries, err := objects.ReadPackIndex(ctx, id, pack, size)
			for _, e := range entries {
				inodes.Add(e.Name.Ino)
			}
			return err
		})
	}
	return group.Wait()
}

// extractSelected returns what a snapshot needs of each pack for some inodes.
func (p *Plan) extractSelected(ctx context.Context, store *tier.Store, snapshot ident.Epoch, inodes *namespace.Selection) (map[chunk.Object][]namespace.Placement, error) {
	ranges := inodes.Rows()
	release, err := p.roomFor(ctx, covering(store, ranges))
	if err != nil {
		return nil, err
	}
	defer release()
	rows, err := walkRanges(ctx, store, ranges)
	if err == nil {
		ranges, err = inodes.Pieces(rows.walk)
	}
	if err != nil {
		return nil, err
	}
	pieces, err := walkRanges(ctx, store, ranges)
	if err != nil {
		return nil, err
	}
	rows = append(rows, pieces...)
	slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.key, b.key) })
	return namespace.ExtractSelected(rows.walk, store.Waiting(ctx), snapshot)
}

// covering returns the runs that may have a key in some ranges, which are in order.
func covering(store *tier.Store, ranges []namespace.KeyRange) *tier.Snapshot {
	return store.Snapshot().Covering(func(first, last string) bool {
		i := sort.Search(len(ranges), func(i int) bool { return ranges[i].To > first })
		return i < len(ranges) && ranges[i].From <= last
	})
}

func walkRanges(ctx context.Context, store *tier.Store, ranges []namespace.KeyRange) (rows sortedRows, _ error) {
	damage, err := covering(store, ranges).Walk(ctx, "", "", func(key string, value []byte) {
		for len(ranges) > 0 && ranges[0].To <= key {
			ranges = ranges[1:]
		}
		if len(ranges) > 0 && ranges[0].From <= key {
			rows = append(rows, row{key, value})
		}
	})
	if err == nil && slices.ContainsFunc(damage, tier.RunDamage.LosesKeys) {
		err = errKeysLost
	}
	return rows, err
}
