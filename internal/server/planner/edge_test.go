package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func numbered[T any](count int, item func(number int) T) (items []T) {
	for i := range count {
		items = append(items, item(i+1))
	}
	return items
}

func TestRequestsAreGrantedUpToTheirLimits(t *testing.T) {
	join := func(addr string) Request {
		return Request{Join: &Join{Name: "new", Zone: "a", Addr: addr, Volume: 1 << 40, Boot: 1 << 40, CacheID: 1}}
	}
	for name, ask := range map[string]func(c *config.Config, over int) Request{
		"revoked credentials": func(_ *config.Config, over int) Request {
			return Request{Revoke: numbered(MaxRevoked+over, func(i int) uint64 { return uint64(i) })}
		},
		"evicted clients": func(_ *config.Config, over int) Request {
			return Request{Evict: numbered(maxEvicted+over, func(i int) string { return fmt.Sprintf("%0*d", longestText, i) })}
		},
		"a client's name": func(_ *config.Config, over int) Request {
			return Request{Evict: []string{strings.Repeat("c", longestText+over)}}
		},
		"an address": func(_ *config.Config, over int) Request { return join(strings.Repeat("a", longestText+over)) },
		"nodes": func(c *config.Config, over int) Request {
			c.Nodes = numbered(MaxNodes-1+over, func(i int) config.Node {
				return config.Node{Name: ident.NodeName(fmt.Sprint("n", i)), Volume: ident.Volume(i), Boot: ident.Boot(i)}
			})
			return join("new:1")
		},
	} {
		for over := range 2 {
			c := &config.Config{Epoch: 2}
			request := ask(c, over)
			if changed, err := request.Apply(c); changed != (over == 0) || (err == nil) != changed {
				t.Errorf("%s, %d over the limit: changed is %v, with %v", name, over, changed, err)
			}
			stored, _ := c.MarshalMsg(nil)
			if _, err := new(config.Config).UnmarshalMsg(stored); err != nil {
				t.Errorf("%s, %d over the limit: %v", name, over, err)
			}
		}
	}
}

func TestOnlyLostVolumesThatNoSegmentNamesAreForgotten(t *testing.T) {
	c := &config.Config{
		Nodes:  []config.Node{{Name: "n", Volume: 1 << 40}},
		Shards: []config.Shard{{Segments: []config.Segment{{Replicas: []config.Replica{{Volume: 1}}}}}},
		Lost:   numbered(lostKept+1, func(i int) ident.Volume { return ident.Volume(i) }),
	}
	if _, err := DeclareLost(c, "n"); err != nil || !slices.Equal(c.Lost[:2], []ident.Volume{1, 3}) || !slices.Contains(c.Lost, 1<<40) {
		t.Errorf("the oldest lost volumes are %v, with %v", c.Lost[:2], err)
	}
}
