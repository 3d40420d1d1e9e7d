package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// jobs counts each program's requests while an operator watches, and delays those of whoever has been slowed.
type jobs struct {
	fs     *fileSystem
	rounds sync.Map     // It has a *jobRound for each window that is open.
	open   atomic.Int32 // counts those, so that a request need not look while nobody watches
	brakes brakes
}

type jobRound struct {
	programs sync.Map // It has an fsop.Job without counts for each thread.ID.

	mu     sync.Mutex
	counts map[fsop.Job]*fsop.Job
}

// admit comes before each request is handled.
func (j *jobs) admit(r *request) { j.charge(r, workOf) }

// admitCopied comes after each step of a copy.
func (j *jobs) admitCopied(r *request, bytes int) {
	j.charge(r, func(*request) (fsop.Job, bool) { return fsop.Job{Written: uint64(bytes)}, true })
}

func (j *jobs) charge(r *request, workOf func(*request) (work fsop.Job, mayWait bool)) {
	counting, slowing := j.open.Load() > 0, len(j.fs.client.Policy().Slowings) > 0
	if !counting && !slowing || r.Pid == 0 {
		return
	}
	work, mayWait := workOf(r)
	for _, round := range j.rounds.Range {
		round.(*jobRound).add(r, j.folderOf(r), &work)
	}
	if slowing && !isOwn(r) {
		j.brakes.apply(j.fs, r, int(work.Read+work.Written), mayWait)
	}
}

// workOf also reports whether the request may be delayed. Others may be waiting for a step of a path, a page or a lock.
func workOf(r *request) (work fsop.Job, mayWait bool) {
	switch work.Calls = 1; r.Op() {
	case fusedev.Read:
		in, _ := fusedev.Parse[fuse.ReadIn](r)
		work.Read = uint64(in.Size)
		return work, in.ReadFlags&fuse.READ_LOCKOWNER != 0 // which a fill of pages lacks
	case fusedev.Write:
		in, _ := fusedev.Parse[fuse.WriteIn](r)
		work.Changes, work.Written = 1, uint64(in.Size)
		return work, in.WriteFlags&fuse.WRITE_CACHE == 0
	case fusedev.Open, fusedev.Opendir:
		return work, true
	case fusedev.Create, fusedev.Tmpfile, fusedev.Mknod, fusedev.Mkdir, fusedev.Symlink, fusedev.Link, fusedev.Unlink, fusedev.Rmdir,
		fusedev.Rename, fusedev.Rename2, fusedev.Setattr, fusedev.Setxattr, fusedev.Removexattr, fusedev.Fallocate, fusedev.CopyRange:
		work.Changes = 1
		return work, true
	default:
		return work, false
	}
}

func (j *jobs) folderOf(r *request) ident.Ino {
	n := j.fs.node(r.Node())
	if n != nil && !n.isDir {
		n = j.fs.parentOf(n)
	}
	if n == nil {
		return 0
	}
	return n.ino
}

func (round *jobRound) add(r *request, folder ident.Ino, work *fsop.Job) {
	job := round.programOf(r.Thread())
	job.User, job.Folder = r.Uid, folder
	key := job
	key.PID = 0
	round.mu.Lock()
	defer round.mu.Unlock()
	if round.counts[key] == nil {
		round.counts[key] = new(job)
	}
	round.counts[key].Add(work)
}

func (round *jobRound) programOf(caller thread.ID) fsop.Job {
	known, found := round.programs.Load(caller)
	if !found {
		process := caller.Process()
		known, _ = round.programs.LoadOrStore(caller, fsop.Job{Program: process.Name(), PID: uint32(process)})
	}
	return known.(fsop.Job)
}

// count is the client's fsclient.JobCounter. A program's lesser folders are added up, so that none hides by using many.
func (j *jobs) count(ctx context.Context, window uint64, length time.Duration) (all []fsop.Job) {
	round := &jobRound{counts: map[fsop.Job]*fsop.Job{}}
	if _, counting := j.rounds.LoadOrStore(window, round); counting {
		return nil
	}
	j.open.Add(1)
	_ = clock.Sleep(ctx, length) // nobody is told if ctx has ended
	j.open.Add(-1)
	j.rounds.Delete(window)
	round.mu.Lock()
	defer round.mu.Unlock()
	for _, job := range round.counts {
		all = append(all, *job)
	}
	all = fsop.MergeJobs(all, func(rank int, job fsop.Job) fsop.Job {
		if rank < fsop.MaxJobs/2 {
			return job
		}
		return fsop.Job{User: job.User, Program: job.Program}
	})
	return all[:min(len(all), fsop.MaxJobs)]
}
