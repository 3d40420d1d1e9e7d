package devcluster

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// Office describes the mounts, and their site cache, that reach the cluster over one long link.
type Office struct {
	Mounts    int           `json:"mounts"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	LinkSpeed int64         `json:"link_speed"` // of the whole office, each way, in bytes a second; zero is no limit
	CacheDisk int64         `json:"cache_disk"` // of its site cache
}

func (o *Office) of(p process) tether.Office {
	return tether.Office{RoundTrip: o.RoundTrip, BytesPerSecond: o.LinkSpeed, Inside: p.kind == officeKind || p.kind == siteCacheKind}
}

// arrangeSiteCache comes before the office's mounts, which are given its address.
func (c *Cluster) arrangeSiteCache(ctx context.Context, wanted bool) error {
	p := c.siteCache()
	if !wanted && !exists(p.tetherPath()) {
		return nil
	}
	err := c.whileUp(ctx, func(s *state) error {
		if !wanted {
			return p.kill()
		}
		c.report("starting the site cache")
		return p.start(ctx, s)
	})
	if err != nil || !wanted {
		return err
	}
	return p.await(ctx, tether.Ready)
}

// OfficeMounts returns the office's mount points.
func (c *Cluster) OfficeMounts() []string {
	s, err := c.load()
	if err != nil {
		return nil
	}
	return mountPoints(firstOf(s.Options.Office.Mounts, c.officeMount))
}

// officeStatus returns nil for a cluster without an office.
func (c *Cluster) officeStatus() (status *admin.OfficeStatus, _ error) {
	if len(c.OfficeMounts()) == 0 {
		return nil, nil
	}
	err := c.siteCache().withTether(func(hub *tether.Tether) error {
		status = &admin.OfficeStatus{BytesIn: hub.BytesIn(), SiteCache: hub.Addr()}
		return nil
	})
	return status, err
}
