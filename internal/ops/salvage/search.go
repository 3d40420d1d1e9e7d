package salvage

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const readTries = 3

// readShard reads a shard that may be in service. It starts over after a failure, since the owner may have deleted the runs or
// the records that it began with.
func readShard[T any](ctx context.Context, p *Plan, id ident.Shard, read func(*state) (T, error)) (found T, err error) {
	for range readTries {
		var s *state
		if s, err = p.load(ctx, id, 0, nil); err == nil {
			found, err = read(s)
			if s.store.Close(); s.last < s.unusable && p.shard(id) == nil {
				err = s.whyUnusable // What has been read is older than what its owner serves.
			}
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return found, err
}

// searchShards returns the union of the sets that search finds in every shard but those to skip, whether or not they
// need the salvage. If some shard cannot be read, it returns that error together with what the others have.
func searchShards[T comparable](ctx context.Context, p *Plan, skip map[ident.Shard]bool, search func(namespace.View) (map[T]bool, error)) (map[T]bool, error) {
	var mu sync.Mutex
	all := map[T]bool{}
	var group errgroup.Group
	group.SetLimit(shardsAtOnce)
	for id := range ident.Shard(p.AllShards) {
		if skip[id] {
			continue
		}
		group.Go(func() error {
			found, err := readShard(ctx, p, id, func(s *state) (map[T]bool, error) { return search(s.view) })
			if err != nil {
				return fmt.Errorf("shard %d: %w", id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(all, found)
			return nil
		})
	}
	err := group.Wait()
	return all, err
}
