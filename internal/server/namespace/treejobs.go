package namespace

import (
	"cmp"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

const (
	mostJobs = 256
	// keepOutcomesFor is how long a command may be cut off, and still learn how its job has ended.
	keepOutcomesFor = 5 * time.Minute
	// keepUnheardFor is how much later the repeat of a killed removal may come.
	keepUnheardFor = 30 * 24 * time.Hour
	// AgeOutcomesEvery is also how much of its first ageing can be from before an outcome.
	AgeOutcomesEvery = time.Hour
)

func jobKey(id uint64) string { return key(classJob, id) }

// Jobs returns the shard's jobs that are not over, and drops a batch of old outcomes. An unheard one keeps a new tree from a
// repeat, so no calendar ends it: it ages only by the steady time that its owners say has passed.
func (t *Txn) Jobs(calendar *clock.Calendar, passed time.Duration) (running []treejob.Job, _ error) {
	var old []string
	var aged []treejob.Job
	err := each(t.Map, key(classJob), key(classJob+1), func(key string, job treejob.Job) bool {
		switch {
		case !job.Status.Over:
			running = append(running, job)
		case batchSize.Reached(len(old) + len(aged)):
		case job.Unheard && job.Waited <= keepUnheardFor+AgeOutcomesEvery:
			if job.Waited += passed; passed > 0 {
				aged = append(aged, job)
			}
		case job.Unheard || calendar.Distance(time.Unix(0, int64(job.EndedAt))) > keepOutcomesFor:
			old = append(old, key)
		}
		return true
	})
	for _, job := range aged {
		t.put(jobKey(job.ID), &job)
	}
	for _, key := range old {
		t.delete(key)
		t.Summary.Jobs--
	}
	return running, err
}

// checkNoJobIn fails with EBUSY if a job has its target in a folder, whose entries it must yet change.
func (t *Txn) checkNoJobIn(dir ident.Ino) error {
	if t.Summary.Jobs == 0 {
		return nil
	}
	var busy error
	err := each(t.Map, key(classJob), key(classJob+1), func(_ string, job treejob.Job) bool {
		if !job.Status.Over && job.Target.Dir == dir {
			busy = syscall.EBUSY
		}
		return busy == nil
	})
	return cmp.Or(err, busy)
}

// Job fails if the shard does not know of the job.
func (v View) Job(id uint64) (treejob.Job, error) {
	job, found, err := get[treejob.Job](v.Map, jobKey(id))
	if err == nil && !found {
		err = wire.Errorf(wire.Stale, "the cluster no longer knows how the job has ended: look at its path")
	}
	return job, err
}

// AddJob stores a job, unless the shard has it or one that it repeats. It returns the ID to follow.
func (t *Txn) AddJob(job *treejob.Job) (uint64, error) {
	if _, err := t.Job(job.ID); !wire.Is(err, wire.Stale) {
		return job.ID, err
	}
	var repeated *treejob.Job
	running := 0
	err := each(t.Map, key(classJob), key(classJob+1), func(_ string, other treejob.Job) bool {
		if repeats(job, &other) {
			repeated = &other
		} else if !other.Status.Over {
			running++
		}
		return repeated == nil
	})
	switch {
	case err != nil:
		return 0, err
	case repeated != nil && !job.Unheard && job.Target.Ino != 0 && job.Target.Ino != repeated.Target.Ino: // Its caller would report success.
		return 0, wire.Errorf(wire.Invalid, "an earlier removal of this path is still running, so what is there now is left alone")
	case repeated != nil:
		return repeated.ID, nil
	case job.IsRemoval() && job.Target.Ino == 0:
		return 0, syscall.ENOENT
	case running >= mostJobs:
		return 0, wire.Errorf(wire.Invalid, "%d clones and removals are waiting in this folder's shard: let some finish", running)
	}
	t.put(jobKey(job.ID), job)
	t.Summary.Jobs++
	return job.ID, nil
}

// repeats reports whether a job is what the same command would ask for, once an earlier one has begun.
func repeats(job, earlier *treejob.Job) bool {
	switch {
	case job.Project != earlier.Project || earlier.Status.Withdrawn || job.Source.Ino != earlier.Source.Ino || job.Snapshot != earlier.Snapshot,
		job.Target.Dir != earlier.Target.Dir || job.Target.Name != earlier.Target.Name:
		return false
	case earlier.Status.Over:
		return earlier.Unheard && job.Unheard && job.Target.Ino != earlier.Target.Ino
	case job.Target.Ino != 0 && job.Target.Ino != earlier.Target.Ino: // The name has been used again. A repeat may come through sudo.
		return true
	}
	return job.User.UID == earlier.User.UID
}

// NoteJobHeard records that a command has learnt how a job has ended.
func (t *Txn) NoteJobHeard(id uint64) error {
	job, err := t.Job(id)
	if err == nil && job.Status.Over && job.Unheard {
		job.Unheard = false
		t.put(jobKey(id), &job)
	}
	return err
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
