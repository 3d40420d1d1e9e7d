package cache

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// opinionTimeout outlasts the one request that the other node makes.
const opinionTimeout = 3 * time.Second

// othersMayRead asks a node in each zone whether the store takes its keys for an object.
func (s *Service) othersMayRead(ctx context.Context, key string) bool {
	ctx, cancel := context.WithTimeout(ctx, opinionTimeout)
	defer cancel()
	all := s.placements.current().all
	mayRead := make(chan bool, len(all))
	var zones []ident.Zone
	for _, m := range all {
		if m.name != s.self.name && !slices.Contains(zones, m.zone) && s.watchdog.trusts(m.addr) {
			zones = append(zones, m.zone)
			go func() {
				_, _, err := mayReadMethod.Call(ctx, s.peers, m.addr, &mayReadRequest{Key: key})
				mayRead <- err == nil
			}()
		}
	}
	for range zones {
		if <-mayRead {
			return true
		}
	}
	return false
}

func (s *Service) handleMayRead(ctx context.Context, _ creds.Identity, request *mayReadRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	if s.tier.Refuses(ctx, request.Key) {
		return nil, nil, wire.Errorf(wire.Busy, "the store refuses the keys of node %s too", s.self.name)
	}
	return &wire.Empty{}, nil, nil
}
