package metrics

import (
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

func (s scrape) snapshots(all *config.Snapshots) {
	due := false
	for _, series := range all.Schedule {
		due = due || series.IsDue(time.Now())
	}
	s.gauge("shoal_snapshots", "Snapshots that the tree has.", float64(len(all.Kept)))
	s.flag("shoal_snapshot_due", "1 while a scheduled snapshot has yet to be taken.", due)
	s.gauge("shoal_backup_timestamp_seconds", "When the snapshot of the newest backup was taken, or 0.", time.Duration(all.BackedUp).Seconds())
}
