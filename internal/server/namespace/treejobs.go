package namespace

import (
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

const (
	mostJobs = 256
	// keepOutcomesFor is how long a command may be cut off, and still learn how its job has ended.
	keepOutcomesFor = 5 * time.Minute
)

func jobKey(id uint64) string { return key(classJob, id) }

// Jobs returns the shard's jobs that are not over, and drops a batch of old outcomes.
func (t *Txn) Jobs() (running []treejob.Job, _ error) {
	var old []string
	err := each(t.Map, key(classJob), key(classJob+1), func(key string, job treejob.Job) bool {
		if !job.Status.Over {
			running = append(running, job)
		} else if time.Duration(t.now-job.EndedAt).Abs() > keepOutcomesFor && !batchSize.Reached(len(old)) {
			old = append(old, key)
		}
		return true
	})
	for _, key := range old {
		t.delete(key)
		t.Summary.Jobs--
	}
	return running, err
}

// Job fails if the shard does not know of the job.
func (v View) Job(id uint64) (treejob.Job, error) {
	job, found, err := get[treejob.Job](v.Map, jobKey(id))
	if err == nil && !found {
		err = wire.Errorf(wire.Stale, "the cluster no longer knows how the job has ended: look at its path")
	}
	return job, err
}

// AddJob stores a job, unless the shard has it or a running one that does the same. It returns the ID to follow.
func (t *Txn) AddJob(job *treejob.Job) (uint64, error) {
	if err := level.Snapshots.Check(t.Level()); err != nil {
		return 0, err
	}
	if _, err := t.Job(job.ID); !wire.Is(err, wire.Stale) {
		return job.ID, err
	}
	running, err := t.Jobs()
	switch same := slices.IndexFunc(running, func(other treejob.Job) bool { return repeats(job, &other) }); {
	case err != nil:
		return 0, err
	case same >= 0:
		return running[same].ID, nil
	case job.IsRemoval() && job.Target.Ino == 0:
		return 0, syscall.ENOENT
	case len(running) >= mostJobs:
		return 0, wire.Errorf(wire.Invalid, "%d clones and removals are waiting in this folder's shard: let some finish", len(running))
	}
	t.put(jobKey(job.ID), job)
	t.Summary.Jobs++
	return job.ID, nil
}

// repeats reports whether a job is what the same command would ask for, once an earlier one has begun.
func repeats(job, earlier *treejob.Job) bool {
	return job.Project == earlier.Project && job.User.UID == earlier.User.UID && !earlier.Status.Withdrawn &&
		job.Source.Ino == earlier.Source.Ino && job.Snapshot == earlier.Snapshot &&
		job.Target.Dir == earlier.Target.Dir && job.Target.Name == earlier.Target.Name && (job.Target.Ino == 0 || job.Target.Ino == earlier.Target.Ino)
}

// EditJob changes a job that is not over.
func (t *Txn) EditJob(id uint64, edit func(*treejob.Job)) error {
	job, err := t.Job(id)
	if err != nil || job.Status.Over {
		return err
	}
	if edit(&job); job.Status.Over {
		job.EndedAt = t.now
	}
	t.put(jobKey(id), &job)
	return nil
}
