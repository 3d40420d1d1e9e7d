package cache

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// traffic sums what the cache nodes have sent.
func (c *cluster) traffic() (total wire.ReadTraffic) {
	for _, server := range c.servers {
		sent := server.ReadTraffic()
		total.Bytes += sent.Bytes
		total.UnzonedBytes += sent.UnzonedBytes
		total.CrossZoneBytes += sent.CrossZoneBytes
	}
	return total
}

func TestBytesAreCountedByTheZoneOfTheirReader(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster, near *Reader) {
		c.flush(0, 1, 1000)
		far := c.newReader(zoneOf(1))
		for _, r := range []*Reader{near, near, near, near, far, far, c.newReader("")} {
			c.cost(r, 0, 1)
		}
		each := uint64(chunk.StoredSize(1000))
		if got, want := c.traffic(), (wire.ReadTraffic{Bytes: 7 * each, UnzonedBytes: each, CrossZoneBytes: 2 * each}); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
