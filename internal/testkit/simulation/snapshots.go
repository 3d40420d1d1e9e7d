package simulation

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/chronicle"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// startSnapshots has half of the seeds take snapshots through all their faults. It has a generator of its own.
func (r *run) startSnapshots(ctx context.Context) error {
	seed := r.shape.load.Seed
	random := ident.SeededRandom(^seed << 28)
	if oneIn(random, 2) {
		return nil
	}
	c, err := r.ClientWith(ctx, "chronicler", fsclient.Options{Zone: simcluster.Zones[0]})
	if err != nil {
		return err
	}
	pace := pick(random, 30*time.Millisecond, 150*time.Millisecond)
	var backUp func(context.Context, string) (bool, error)
	if seed%3 == 0 {
		r.vault = &vault{run: r, bucket: r.NewBucket(), operator: r.Admin(), random: ident.SeededRandom(seed << 28)}
		backUp = r.vault.backUp
	}
	r.chronicle, err = chronicle.Start(ctx, chronicle.Options{
		Client: c, Admin: r.Admin(), Seed: seed, Name: "chronicle", BackUp: backUp,
		MayFail:     func() bool { return r.load.Allowed(syscall.EIO, r.load.Now()-history.StallLimit) },
		ChangeEvery: pace, SnapshotEvery: pick(random, time.Second, 3*time.Second),
	})
	return err
}

func (r *run) endSnapshots(ctx context.Context) (err error) {
	if r.chronicle == nil {
		return nil
	}
	ended := make(chan error, 1)
	stop := func() {
		taken, err := r.chronicle.Stop()
		r.note("%d snapshots were taken", taken)
		ended <- err
	}
	if workload.Within(ctx, stop) != nil {
		return errors.New("the calls on snapshots did not end")
	}
	return <-ended
}

func (r *run) auditSnapshots(ctx context.Context, fresh *fsclient.Client) error {
	if r.chronicle == nil {
		return nil
	}
	return r.chronicle.Audit(ctx, fresh)
}

// fsckSnapshots runs fsck. It then deletes any snapshots, and runs it again until nothing is left of them.
func (r *run) fsckSnapshots() error {
	pastRows, err := r.fsck()
	if err != nil || r.chronicle == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, 5*timeout) // With small limits, each record drops one row and waits for a checkpoint.
	defer cancel()
	err = r.chronicle.DeleteAll(ctx)
	for pause := 3 * time.Second; err == nil && pastRows > 0; pause *= 2 {
		if clock.Sleep(ctx, pause) != nil {
			return fmt.Errorf("every snapshot has been deleted, and %d past rows remain", pastRows)
		}
		pastRows, err = r.fsck()
	}
	return err
}
