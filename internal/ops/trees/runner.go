package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/node"
)

const (
	jobsAtOnce = 8
	// mostBuilds bounds the fresh starts of one run, if earlier runs keep taking its room.
	mostBuilds = 4
	// A runner reads no bytes, so it uses only the quarter of this that is for metadata.
	runnerCacheBytes = 8 << 20
	defaultJobBytes  = 4 << 30
)

// NewRunner is node.Options.NewJobRunner. Each job gets a client of its own, with the node's credential.
func NewRunner(o node.Options, addr string) treejob.Runner {
	turns, memory := semaphore.NewWeighted(jobsAtOnce), newMemory(cmp.Or(o.JobBytes, defaultJobBytes))
	return func(ctx context.Context, run *treejob.Run) error {
		if err := turns.Acquire(ctx, 1); err != nil {
			return err
		}
		defer turns.Release(1)
		client, err := fsclient.Dial(ctx, fsclient.Options{
			Addrs: []string{addr}, Credential: o.Credential, Zone: o.Zone, Network: o.Network, Clock: o.Clock, Random: o.Random, Log: o.Log,
			CacheBytes: runnerCacheBytes, Background: true,
		})
		if err != nil {
			return err
		}
		defer client.Close()
		ctx = client.ActFor(ctx, &fsop.Principal{Actor: run.By, Project: run.Project, Shard: run.Target.Dir.Shard(), Epoch: run.Epoch})
		j := newJob(client, run.User, memory.folders)
		j.project, j.ref = run.Project, treejob.Ref{Dir: run.Target.Dir, ID: run.ID}
		run.Progress(func() (done, total int64) { return j.Done.Load(), j.Total.Load() })
		return (&running{Job: j, run: run, clock: o.Clock, memory: memory, attempt: o.Random.Uint64()}).finish(ctx)
	}
}

// running is one run of a job.
type running struct {
	*Job
	run     *treejob.Run
	clock   clock.Clock
	memory  *memory
	attempt uint64
	target  place
}

func (r *running) finish(ctx context.Context) (err error) {
	if r.target, err = r.enter(ctx, r.live, r.run.Target, treejob.TargetPath); err != nil {
		return err
	}
	switch {
	case r.run.Status.Withdrawn:
		return errors.Join(errors.New("the job was called off"), r.tidy(ctx))
	case r.run.IsRemoval():
		return r.removeTree(ctx)
	}
	return r.cloneTree(ctx)
}

// A copy is made on its source's shards, so the salvage of any shard may lose parts of it. Requests wait through a salvage and
// then succeed, so only the configuration tells of one.
const salvageDoubt = "a salvage may have lost parts of the copy"

func (r *running) cloneTree(ctx context.Context) (err error) {
	if r.run.Switch.Ino == 0 {
		err = r.buildClone(ctx)
		for try := 1; try < mostBuilds && errors.Is(err, syscall.EDQUOT) && r.hasRivalCopy(ctx); try++ {
			err = r.buildClone(ctx)
		}
	}
	if err == nil && !r.run.Salvaged() {
		err = r.target.fail("make", r.makeSwitch(ctx, r.run.Switch.Private, r.target.Name))
	}
	left := r.tidy(ctx)
	if r.run.Salvaged() {
		err = r.errSalvaged(ctx)
	}
	if err != nil {
		return errors.Join(err, left)
	} else if left != nil {
		return fmt.Errorf("the clone is made, but %w", left)
	}
	return nil
}

// errSalvaged says what has become of the copy. The switch may have waited through the salvage, or have been an earlier run's.
func (r *running) errSalvaged(ctx context.Context) error {
	switch at, err := r.beside(ctx, r.target.Name); {
	case err != nil:
		return fmt.Errorf("%s: %w", salvageDoubt, err)
	case at.Ino != 0 && at.Ino == r.run.Switch.Ino:
		return fmt.Errorf("%s, which is at %q: remove that, and clone again", salvageDoubt, r.target.path)
	}
	return errors.New(salvageDoubt + ", so nothing was cloned: try again")
}

// enter checks the folder of a place that the caller has named.
func (r *running) enter(ctx context.Context, tree fsclient.Bulk, named treejob.Place, path string) (place, error) {
	at := place{path: path, DirEntry: fsop.DirEntry{Name: named.Name, Entry: fsop.Entry{Ino: named.Ino}}}
	dir, err := r.open(ctx, tree, place{DirEntry: fsop.DirEntry{Entry: fsop.Entry{Ino: named.Dir}}}, unix.X_OK)
	if err == nil {
		at.dir = &dir.Attr
	}
	return at, at.fail("find", err)
}

// buildClone starts afresh, since an earlier runner may still be changing what it has built.
func (r *running) buildClone(ctx context.Context) error {
	c := &cloning{Job: r.Job, source: r.client.Bulk(r.run.Snapshot), snapshot: r.run.Snapshot, clock: r.clock, givenPath: r.run.Path, lineage: r.run.Lineage}
	source := place{path: treejob.SourcePath, DirEntry: fsop.DirEntry{Entry: fsop.Entry{Ino: r.run.Source.Ino}}}
	err := r.tidy(ctx)
	if errors.Is(err, errUntidy) { // The end of the run tries again.
		err = nil
	}
	if err == nil && r.run.Source.Dir != 0 {
		source, err = r.enter(ctx, c.source, r.run.Source, treejob.SourcePath)
	}
	if err == nil {
		c.allowance = r.memory.allow()
		err = c.copyAll(ctx, source, r.target.dir.Ino, r.privateName())
		c.allowance.release()
	}
	if err != nil {
		return err
	}
	made, err := r.beside(ctx, r.privateName())
	if err != nil || made.Ino == 0 {
		return cmp.Or(err, source.fail("find", syscall.ENOENT))
	}
	return r.logSwitch(ctx, made.Ino)
}

// hasRivalCopy reports whether an earlier runner has named a copy since this one tidied up.
func (r *running) hasRivalCopy(ctx context.Context) bool {
	left, _ := r.copiesLeft(ctx)
	return slices.ContainsFunc(left, func(at place) bool { return at.Name != r.privateName() })
}

func (r *running) removeTree(ctx context.Context) error {
	if r.run.Switch.Ino == 0 {
		at, err := r.beside(ctx, r.target.Name)
		if err == nil && at.Ino != r.target.Ino {
			err = errors.New("it was moved or replaced meanwhile")
		}
		if err == nil {
			err = r.checkRemovable(ctx, at)
		}
		if err == nil {
			err = r.logSwitch(ctx, at.Ino)
		}
		if err != nil {
			return fmt.Errorf("nothing of %q was removed: %w", r.target.path, err)
		}
	}
	err := r.hideTarget(ctx)
	if err == nil {
		if err = r.removeHidden(ctx, r.run.Switch.Private, r.target.Ino); err != nil {
			err = fmt.Errorf("%w; the rest is at %q", err, treejob.FolderPath+"/"+r.run.Switch.Private)
		}
	}
	switch top, failure := r.live.Stat(ctx, r.target.Ino); {
	case errors.Is(failure, syscall.ESTALE), failure == nil && top.Nlink == 0: // An earlier runner may have finished.
		return nil
	case err == nil && failure == nil && top.IsDir():
		return fmt.Errorf("%q was moved from its hidden name meanwhile, and stays where it is now", r.target.path)
	}
	return err
}

// hideTarget logs that the switch is made. A file's other names outlive the removal, so nothing else would show a later run that.
func (r *running) hideTarget(ctx context.Context) error {
	if r.run.Switch.Made {
		return nil
	}
	if err := r.makeSwitch(ctx, r.target.Name, r.run.Switch.Private); err != nil {
		return r.target.fail("remove", err)
	}
	r.run.Switch.Made = true
	return r.run.Log(ctx, r.run.Switch)
}

// removeHidden removes the tree that has a name beside the target. Only once its top can no longer move does the name prove anything.
func (r *running) removeHidden(ctx context.Context, name string, ino ident.Ino) error {
	at, err := r.beside(ctx, name)
	if err != nil || at.Ino != ino {
		return err
	}
	if err = r.condemn(ctx, at); err == nil {
		at, err = r.beside(ctx, name)
	}
	if err != nil || at.Ino != ino {
		return at.fail("remove", unlessGone(err))
	}
	return r.remove(ctx, at)
}

func (r *running) logSwitch(ctx context.Context, ino ident.Ino) error {
	next := treejob.Switch{Private: r.privateName(), Ino: ino}
	err := r.run.Log(ctx, next)
	if err == nil {
		r.run.Switch = next
	}
	return err
}

// makeSwitch moves the job's inode from one name beside the target to another, unless an earlier runner has.
func (r *running) makeSwitch(ctx context.Context, from, to string) error {
	dir, ino := r.target.dir.Ino, r.run.Switch.Ino
	err := r.client.Rename(ctx, r.user, fsop.Rename{Dir: dir, Name: from, NewDir: dir, NewName: to, NoReplace: true, Only: ino})
	if err == nil || unlessGone(err) != nil {
		return err
	}
	if at, err := r.beside(ctx, to); err != nil || at.Ino == ino {
		return err
	}
	return fmt.Errorf("%q was moved or removed meanwhile", r.target.path)
}

func (r *running) privatePrefix() string {
	return fmt.Sprintf("%s%016x-", fsop.PrivatePrefix, r.run.ID)
}
func (r *running) privateName() string { return fmt.Sprintf("%s%016x", r.privatePrefix(), r.attempt) }

// beside looks a name up in the target's folder.
func (r *running) beside(ctx context.Context, name string) (place, error) {
	found, err := r.live.Lookup(ctx, r.target.dir.Ino, name)
	at := place{treejob.FolderPath + "/" + name, r.target.dir, fsop.DirEntry{Name: name, Entry: found.Entry}}
	if name == r.target.Name {
		at.path = r.target.path
	}
	return at, at.fail("find", err)
}

var errUntidy = errors.New("an unfinished copy is left under a hidden name")

// copiesLeft returns the clones that the job's runs have left under private names.
func (r *running) copiesLeft(ctx context.Context) (left []place, _ error) {
	var mu sync.Mutex // It guards left.
	prefix := r.privatePrefix()
	err := r.each(ctx, r.live, treejob.FolderPath, r.target.dir, func(_ context.Context, at place) error {
		if strings.HasPrefix(at.Name, prefix) {
			mu.Lock()
			defer mu.Unlock()
			left = append(left, at)
		}
		return nil
	})
	return left, err
}

// tidy removes those.
func (r *running) tidy(ctx context.Context) error {
	left, untidy := r.copiesLeft(ctx)
	for _, at := range left {
		if err := r.run.Log(ctx, r.run.Switch); err != nil { // That proves that no later run had begun at the listing.
			return err
		}
		if at.Name == r.run.Switch.Private { // No runner may publish it once it is being taken apart.
			if at.Name += "-failed"; r.makeSwitch(ctx, r.run.Switch.Private, at.Name) != nil {
				continue
			}
		}
		uncounted := *r
		uncounted.Job = r.uncounted()
		untidy = cmp.Or(untidy, uncounted.removeHidden(ctx, at.Name, at.Ino))
	}
	if untidy != nil {
		return fmt.Errorf("%w, which begins with %q: %w", errUntidy, treejob.FolderPath+"/"+r.privatePrefix(), untidy)
	}
	return nil
}
