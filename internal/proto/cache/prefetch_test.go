package cache

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func TestAPrefetchGivesWayToQueuedClients(t *testing.T) {
	const files, sender, holder = 30, 0, 1
	for _, queuedAt := range []int{-1, sender, holder} {
		withCluster(t, 3, func(t *testing.T, c *cluster, _ *Reader) {
			c.flush(0, files, 512)
			c.queued.Store(queuedAt, true)
			var entries []chunk.PackEntry
			for n := range files {
				place, _ := c.places.Load(testName(n))
				entries = append(entries, chunk.PackEntry{Name: testName(n), Location: place.(chunk.Location)})
			}
			c.services[sender].Prefetch(t.Context(), 0, entries)
			time.Sleep(time.Second)
			for n := range files {
				best := c.services[sender].placement().caching.best(placeHash(testName(n)), anyMember)
				at := slices.IndexFunc(c.services, func(s *Service) bool { return s.self.name == best.name })
				if want := queuedAt != sender && queuedAt != at; c.services[at].local.has(testName(n)) != want {
					t.Errorf("with clients queued at node %d, file %d for node %d has arrived: %v", queuedAt, n, at, !want)
				}
			}
		})
	}
}
