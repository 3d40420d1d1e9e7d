package devcluster

import (
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// Office describes the mounts that reach the cluster over one long link.
type Office struct {
	Mounts    int           `json:"mounts"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	LinkSpeed int64         `json:"link_speed"` // of the whole office, each way, in bytes a second; zero is no limit
}

func (o *Office) of(p process) tether.Office {
	return tether.Office{RoundTrip: o.RoundTrip, BytesPerSecond: o.LinkSpeed, Inside: p.kind == officeKind || p.kind == siteCacheKind}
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
