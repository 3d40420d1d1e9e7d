package disaster

import (
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

// undoARun takes a backup, works on, and copies the backup over the bucket. That leaves the undone run's checkpoints among
// the real ones, for the salvages to pass over.
func (r *run) undoARun() error {
	r.note("taking a backup")
	if err := r.Stop(r.ctx); err != nil {
		return err
	}
	objects, _, err := r.Bucket.List(r.ctx, "", "")
	backup := make([][]byte, len(objects))
	for i := 0; err == nil && i < len(objects); i++ {
		backup[i], _, err = r.Bucket.Get(r.ctx, objects[i].Key, bucket.Range{})
	}
	if r.Start(simcluster.AllNodes); err != nil {
		return err
	}
	workers, err := r.startCrew("worker", r.folders, time.Second)
	if err != nil {
		return err
	}
	for i := 0; err == nil && i < 4; i++ {
		time.Sleep(2 * time.Second)
		err = r.flush(r.ctx)
	}
	_, _, failure := workers.stop()
	if err = errors.Join(err, failure, r.Stop(r.ctx)); err != nil {
		return err
	}

	r.note("restoring the backup")
	left, _, err := r.Bucket.List(r.ctx, "", "")
	if r.undone = map[string][]byte{}; err != nil {
		return err
	}
	for _, object := range left {
		if r.undone[object.Key], _, err = r.Bucket.Get(r.ctx, object.Key, bucket.Range{}); err != nil {
			return err
		}
	}
	for i, object := range objects {
		delete(r.undone, object.Key)
		if _, err := r.Bucket.Put(r.ctx, object.Key, backup[i], bucket.Condition{}); err != nil {
			return err
		}
	}
	r.inodes.Clear()
	r.Wipe(simcluster.AllNodes)
	r.Start(simcluster.AllNodes)
	if err := r.AwaitSettled(r.ctx); err != nil {
		return err
	}
	r.lastOutage = time.Now()
	r.mounted, err = r.Client(r.ctx, "mounted", "a")
	return err
}
