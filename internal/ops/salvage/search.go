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
			var found map[T]bool
			s, err := p.load(ctx, id, 0, nil)
			if err == nil {
				defer s.store.Close()
				found, err = search(s.view)
			}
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
