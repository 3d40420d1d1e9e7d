package config

import (
	"context"
	"errors"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// Either of these objects marks a prefix as the target of backups. Their common prefix lets one request find both.
const (
	BackupsKey    = "backup/tree"
	BackupTurnKey = "backup/turn"

	backupMarks = "backup/t"
)

// ErrBackups means that the bucket holds backups. Their objects look like a tree's, whose nodes would delete them.
var ErrBackups = errors.New("the bucket holds backups, and no file system may run on those: make one elsewhere with `shoal restore --from`")

// checkNoBackups is for a bucket that has no configuration.
func (s *Store) checkNoBackups(ctx context.Context) error {
	page, _, err := s.List(ctx, backupMarks, "")
	if slices.ContainsFunc(page, func(o bucket.Object) bool { return o.Key == BackupsKey || o.Key == BackupTurnKey }) {
		return ErrBackups
	}
	return err
}
