package disaster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// undoARun takes a backup, works on, and then restores the backup as a new tree, in which the run goes on.
func (r *run) undoARun() error {
	kept, err := r.work(nil)
	if err != nil {
		return err
	}
	held := !oneIn(r.errands, 3)
	r.note("taking a backup, of a stop that holds: %v", held)
	if held {
		err = r.Stop(r.ctx)
	} else {
		err = r.shutDown()
	}
	if err != nil {
		return err
	}
	backup := r.NewBucket()
	if err := simcluster.CopyBucket(r.ctx, r.Bucket, backup); err != nil {
		return err
	}
	r.Start(simcluster.AllNodes)
	undone, err := r.work(func() (err error) {
		for i := 0; err == nil && i < 4; i++ {
			time.Sleep(2 * time.Second)
			err = r.flush(r.ctx)
		}
		return err
	})
	if err == nil {
		err = r.restore(backup)
	}
	if err != nil {
		return err
	}
	if r.mounted, err = r.Client(r.ctx, "mounted", "a"); err != nil {
		return err
	}
	for _, f := range undone {
		r.inodes.Delete(f.ino)
	}
	r.undone = append(r.undone, undone...)
	return r.demandWhole(kept)
}

// shutDown is a signal to every node.
func (r *run) shutDown() error {
	var quitting errgroup.Group
	for _, name := range r.Names(simcluster.AllNodes) {
		quitting.Go(func() error { return r.Joined(name).Quit(r.ctx) })
	}
	return quitting.Wait()
}

// restore follows the manual, but may be interrupted and repeated, and the nodes may first be started with their old disks.
func (r *run) restore(backup bucket.Bucket) error {
	stops, emptiesFirst := !oneIn(r.errands, 3), oneIn(r.errands, 2)
	r.note("restoring the backup: stops %v, empties the journals first %v", stops, emptiesFirst)
	if stops {
		if err := r.Stop(r.ctx); err != nil {
			return err
		}
	}
	r.Kill(simcluster.AllNodes)
	if err := r.restoreWithInterruptions(backup); err != nil {
		return err
	}
	r.strays = nil // no state names them, so they are not copied
	if all := r.Names(simcluster.AllNodes); !emptiesFirst {
		calm := r.rebootAtRandom(all)
		time.Sleep(between(r.errands, 0, 5*time.Second))
		calm()
		if err := r.demandOut(all...); err != nil {
			return err
		}
	}
	r.Wipe(simcluster.AllNodes)
	return r.startAfterStop()
}

func (r *run) restoreWithInterruptions(backup bucket.Bucket) error {
	target := r.NewBucket()
	for patience := between(r.errands, time.Millisecond, 3*time.Second); ; patience *= 2 {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		err := r.Restore(ctx, backup, target)
		if cancel(); err == nil || !errors.Is(ctx.Err(), context.DeadlineExceeded) || r.ctx.Err() != nil {
			return err
		}
		if made, err := admin.Config(r.ctx, target); err == nil { // only the last step was cut short
			return errors.Join(target.Delete(r.ctx, []string{config.RestoringKey}), r.Adopt(target, made.Cluster))
		}
	}
}

func (r *run) demandUndoneAbsent() error {
	for _, f := range r.undone {
		dir, name := f.dir, f.name
		if f.renamed != nil {
			dir, name = f.newDir, f.newName()
		}
		if found, err := r.mounted.Lookup(r.ctx, dir, name); err != nil || found.Ino != 0 {
			return errors.Join(fmt.Errorf("file %s of an undone run is back", name), err)
		}
	}
	return nil
}
