package metrics

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
)

// WatchSiteCache adds a site cache's figures and health.
func (e *Endpoint) WatchSiteCache(server *sitecache.Server) {
	check := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		if err := server.Check(ctx); err != nil {
			return fmt.Errorf("the cluster does not let this cache serve, so mounts pass it by: %w", err)
		}
		if err := server.DiskTrouble(); err != nil {
			return fmt.Errorf("this cache keeps nothing that it fetches: %w", err)
		}
		return nil
	}
	e.check.Store(&check)
	e.collect(func(s scrape) {
		stats := server.Stats()
		s.flag("shoal_site_cache_healthy", "1 if /healthz would succeed.", check(context.Background()) == nil)
		s.counter("shoal_site_cache_served_bytes_total", "File data sent to mounts.", stats.ServedBytes)
		s.counter("shoal_site_cache_fetched_bytes_total", "File data fetched from the nodes.", stats.FetchedBytes)
		s.counter("shoal_site_cache_refusals_total", "Calls that the cluster has not allowed, or not in time.", stats.Refusals)
		s.gauge("shoal_site_cache_disk_bytes", "The space that the cache takes.", float64(stats.Disk.StoredBytes))
		s.counter("shoal_site_cache_dropped_bytes_total", "Fetched file data that its disk could not take.", stats.Disk.DroppedBytes)
		s.counter("shoal_site_cache_disk_errors_total", "Failures and stalls of its disk, and damaged blocks.", stats.Disk.Errors)
	})
}
