package restore

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// SetLevelOfBackups rewrites each catalog as if an earlier release had stored it.
func SetLevelOfBackups(ctx context.Context, b bucket.Bucket, to level.Level) error {
	v, err := openVault(ctx, b)
	if err != nil {
		return err
	}
	names, err := v.backups(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		c, err := v.read(ctx, keptPrefix+name)
		if err != nil {
			return err
		}
		c.Level = to
		if err := v.keep(ctx, c, c.unchanged); err != nil {
			return err
		}
	}
	return nil
}
