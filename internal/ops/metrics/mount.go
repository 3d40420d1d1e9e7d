package metrics

import (
	"context"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

// checkTimeout is how long a mount's health check may take.
const checkTimeout = 2 * time.Second

// MountCalls returns a mount.Options.Observe. Call it once.
func (e *Endpoint) MountCalls() func(op string) func(time.Duration) {
	return e.latencies("shoal_mount_call_seconds", "Time to answer a request that the kernel's caches could not.", "op")
}

// NoteStuckCalls is a mount.Options.Stuck.
func (e *Endpoint) NoteStuckCalls(calls int) { e.stuckCalls.Store(int64(calls)) }

// WatchMount adds a mount's figures and health.
func (e *Endpoint) WatchMount(client *fsclient.Client) {
	check := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		// A cached answer counts, since its lease was renewed by the cluster within the last seconds.
		if _, _, err := client.Access(ctx, client.Facts().Root); ctx.Err() != nil {
			return fmt.Errorf("the cluster has not answered in %v", checkTimeout)
		} else if err != nil {
			return fmt.Errorf("the cluster refuses this mount, which may be evicted or have a revoked credential: %w", err)
		}
		if calls := e.stuckCalls.Load(); calls > 0 {
			return fmt.Errorf("%d calls have been waiting for over 10 s: the mount's log and `shoal status` say why", calls)
		}
		return nil
	}
	e.check.Store(&check)
	e.collect(func(s scrape) {
		stats := client.Stats()
		s.flag("shoal_mount_healthy", "1 if /healthz would succeed.", check(context.Background()) == nil)
		s.gauge("shoal_mount_calls_stuck", "Calls that have been waiting for over 10 s, other than for a lock.", float64(e.stuckCalls.Load()))
		s.counter("shoal_mount_requests_total", "Reads and changes that the mount's cache could not answer.", stats.Requests)
		s.counter("shoal_mount_fetched_bytes_total", "File data fetched from the nodes.", stats.FetchedBytes)
		via := client.SiteCacheStats()
		s.counter("shoal_mount_site_cache_bytes_total", "File data read through site caches.", via.HitBytes)
		s.counter("shoal_mount_site_cache_passed_by_total", "Reads that no site cache answered.", via.PassedBy)
		s.gauge("shoal_mount_site_caches_failing", "Site caches that this mount passes by.", float64(via.Failing))
		disk := client.DiskCacheStats()
		s.gauge("shoal_mount_disk_cache_bytes", "The space that the cache on this worker's disk takes.", float64(disk.StoredBytes))
		s.counter("shoal_mount_disk_cache_hit_bytes_total", "File data read from that cache.", disk.HitBytes)
		s.counter("shoal_mount_disk_cache_dropped_bytes_total", "Fetched file data that its disk could not take.", disk.DroppedBytes)
		s.counter("shoal_mount_disk_cache_errors_total", "Failures and stalls of its disk, and damaged blocks.", disk.Errors)
	})
}

// WatchKeeper adds how often a mount's serving process has been replaced.
func (e *Endpoint) WatchKeeper(replaced func() (restarts, crashes uint64)) {
	e.collect(func(s scrape) {
		restarts, crashes := replaced()
		s.counter("shoal_mount_restarts_total", "Planned restarts of the serving process.", restarts)
		s.counter("shoal_mount_crashes_total", "Serving processes that were replaced because they died or stalled.", crashes)
	})
}
