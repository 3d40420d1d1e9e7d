package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// withdrawWithin allows for a failover.
const withdrawWithin = 10 * time.Second

// Clone has the cluster copy a file or a tree as `cp -a` would, but share the files' bytes. The source may be in a snapshot.
// If it is live, each file is as it was at one moment, though not all at the same.
func (j *Job) Clone(ctx context.Context, from, to string) error {
	c := &cloning{Job: j, source: j.live}
	source, err := c.findSource(ctx, from)
	if err = cmp.Or(err, source.checkSpelling(from)); err != nil {
		return err
	}
	target, err := j.findTarget(ctx, to)
	if err != nil {
		return err
	}
	return target.fail("make", order{j, target, source}.follow(ctx, c.snapshot))
}

// Remove has the cluster remove a file or a tree, immutable or not. That first checks that the user may remove all of it, and
// otherwise changes nothing.
func (j *Job) Remove(ctx context.Context, path string) error {
	names, err := splitPath(path)
	if err != nil {
		return err
	} else if len(names) == 0 {
		return errors.New("the root cannot be removed: name a file or a folder in it")
	} else if strings.HasSuffix(strings.TrimRight(path, "/"), "/.") {
		return fmt.Errorf("%q ends in a dot: leave that out if you mean to remove the folder itself", path)
	}
	if past, err := j.namesSnapshots(ctx, names); past || err != nil {
		return cmp.Or(err, errors.New("a snapshot cannot be changed: `shoal snapshot delete` deletes a whole one"))
	}
	target, err := j.find(ctx, j.live, "", names)
	if err = cmp.Or(err, target.checkSpelling(path)); err != nil {
		return err
	}
	if err = (order{Job: j, target: target}).follow(ctx, 0); errors.Is(err, syscall.ENOENT) {
		return target.fail("find", syscall.ENOENT)
	}
	return target.fail("remove", err)
}

func (p place) ordered() treejob.Place {
	at := treejob.Place{Name: p.Name, Ino: p.Ino}
	if p.dir != nil {
		at.Dir = p.dir.Ino
	}
	return at
}

// order is a job as its caller sees it.
type order struct {
	*Job
	target, source place
}

// ErrDetached is a cause for the end of a context that leaves the cluster to go on with a job, as the caller's death would.
var ErrDetached = errors.New("the command no longer waits for its job")

// follow starts a job, or joins the same one, and follows it to its end. If ctx ends first, it tries to call the job off.
func (j order) follow(ctx context.Context, snapshot ident.Epoch) error {
	if j.client.Facts().ReadOnly {
		return syscall.EROFS
	}
	spec := treejob.Spec{ID: ident.NewRandom().Uint64(), User: j.user, Target: j.target.ordered(), Source: j.source.ordered(), Snapshot: snapshot}
	if len(j.source.path) <= longestPath {
		spec.Path = j.source.path
	}
	for req := (treejob.Request{Spec: spec, WillConfirm: spec.IsRemoval()}); ; req.Follow = true {
		status, err := j.client.AskJob(ctx, new(req))
		if err != nil && errors.Is(context.Cause(ctx), ErrDetached) {
			return context.Cause(ctx)
		} else if err != nil && ctx.Err() != nil {
			return j.withdraw(ctx, req)
		} else if err != nil {
			return err
		} else if req.ID = status.ID; status.Over {
			return j.outcome(ctx, req, status)
		}
		j.Done.Store(status.Done)
		j.Total.Store(status.Total)
	}
}

// outcome says how a job has ended, and tells the cluster that this is known.
func (j order) outcome(ctx context.Context, req treejob.Request, over *treejob.Status) (err error) {
	if req.WillConfirm {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawWithin)
		defer cancel()
		req.ID, req.Follow, req.Withdraw, req.Confirm = over.ID, true, false, true
		_, _ = j.client.AskJob(ctx, &req) // Without it, the next removal of this name is refused once.
	}
	if over.Failure != "" {
		escaped := func(path string) string { return event.Text(path).String() }
		err = errors.New(strings.NewReplacer(treejob.TargetPath, escaped(j.target.path), treejob.SourcePath, escaped(j.source.path),
			treejob.FolderPath, escaped(strings.TrimSuffix(j.target.path, "/"+j.target.Name))).Replace(over.Failure))
	}
	if j.target.Ino != 0 && over.Target != 0 && j.target.Ino != over.Target {
		return errors.Join(fmt.Errorf("an earlier removal of %q is over. What has that name now is something else, and was left alone: "+
			"run the command again only if you mean to remove that too", j.target.path), err)
	}
	j.Done.Store(max(over.Done, over.Total))
	return err
}

func (j order) withdraw(ended context.Context, req treejob.Request) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ended), withdrawWithin)
	defer cancel()
	req.Withdraw = true
	switch status, err := j.client.AskJob(ctx, &req); {
	case err != nil:
		return fmt.Errorf("%w, but the cluster may go on with the job: repeat the command to wait for it", context.Cause(ended))
	case status.Withdrawn:
		return fmt.Errorf("%w, so %q stays as it was", context.Cause(ended), j.target.path)
	case status.Over:
		return j.outcome(ctx, req, status)
	}
	return fmt.Errorf("%w, but too late: the cluster finishes the job by itself", context.Cause(ended))
}
