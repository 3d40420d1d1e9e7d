package node

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestAQuittingNodeHurriesOnlyTheOwnersOfThePreviousRelease(t *testing.T) {
	type asked = map[ident.NodeName]int
	for name, test := range map[string]struct {
		level   level.Level
		leaving bool
		want    asked
	}{
		"during an upgrade":          {level.Oldest, true, asked{"old": 3, "silent": 1}},
		"while the drain is refused": {level.Oldest, false, asked{}},
		"after the upgrade":          {level.Current, true, asked{}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := &config.Config{Level: test.level, Nodes: []config.Node{
					{Name: "leaver", Volume: 1, Boot: 1, State: config.Draining, Knows: level.Current, Leaving: test.leaving},
					{Name: "new", Volume: 2, Boot: 2, State: config.Active, Knows: level.Current},
					{Name: "silent", Volume: 3, Boot: 3, State: config.Active},
					{Name: "old", Volume: 4, Boot: 4, State: config.Active},
					{Name: "down", Volume: 5, Boot: 5, State: config.Down},
				}}
				ctx, cancel := context.WithTimeout(t.Context(), 2*hurryEvery+hurryEvery/2)
				defer cancel()
				var mu sync.Mutex
				got := asked{}
				hurryOldOwners(ctx, 1, func() *config.Config { return c }, func(ctx context.Context, owner config.Node) {
					mu.Lock()
					got[owner.Name]++
					mu.Unlock()
					if owner.Name == "silent" {
						<-ctx.Done()
					}
				})
				if !maps.Equal(got, test.want) {
					t.Errorf("the flushes that were asked for are %v, want %v", got, test.want)
				}
			})
		})
	}
}
