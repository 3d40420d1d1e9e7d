package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// vault has the backups that a seed takes through its faults.
type vault struct {
	run       *run
	bucket    *bucket.Memory
	operator  *admin.Cluster
	random    *rand.Rand
	hasBackup bool
}

// backUp copies one snapshot in three, and prunes the earlier backups. It may first be killed halfway.
func (v *vault) backUp(ctx context.Context, snapshot string) (bool, error) {
	if !oneIn(v.random, 3) {
		return false, nil
	}
	o := restore.BackupOptions{Cluster: v.operator, Target: v.bucket, Snapshot: snapshot, Random: v.random}
	brief, kill := context.WithTimeout(ctx, between(v.random, 0, time.Second))
	defer kill()
	name, err := restore.Backup(brief, o)
	for ; err != nil; name, err = restore.Backup(ctx, o) { // It must succeed once the faults are over.
		v.run.note("a backup has failed: %v", err)
		if clock.Sleep(ctx, time.Second) != nil {
			return false, err
		}
	}
	v.hasBackup = true
	_, err = restore.Prune(ctx, v.bucket, 1, name)
	return true, err
}

// restoreLastBackup replaces the cluster with one that has only the newest backup, if there is any.
func (r *run) restoreLastBackup() error {
	if r.vault == nil || !r.vault.hasBackup {
		return nil
	}
	r.note("restoring the last backup")
	r.operator.stop()
	ctx, cancel := context.WithTimeout(r.ctx, 2*timeout)
	defer cancel()
	r.Kill(simcluster.AllNodes)
	r.Wipe(simcluster.AllNodes)
	if err := r.Restore(ctx, r.vault.bucket, r.NewBucket()); err != nil {
		return fmt.Errorf("restoring: %w", err)
	}
	r.Start(simcluster.AllNodes)
	if _, err := r.Await(ctx, func(s *admin.Status) bool { return s.Healthy }); err != nil {
		return fmt.Errorf("starting the restored tree: %w", err)
	}
	c, err := r.Client(ctx, "restorer", simcluster.Zones[0])
	if err != nil {
		return err
	}
	_, err = r.fsck()
	return errors.Join(err, r.chronicle.AuditRestored(ctx, c))
}
