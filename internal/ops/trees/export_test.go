package trees

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// CloneLate clones to a name in the root, as if the source had long waited for its turn after it was listed.
func (j *Job) CloneLate(ctx context.Context, from, name string, meanwhile func()) error {
	c := &cloning{Job: j, source: j.live}
	listed, err := c.findSource(ctx, from)
	if err != nil {
		return err
	}
	meanwhile()
	return c.copy(ctx, listed, j.client.Facts().Root, name)
}

// BeforeCopying has all jobs call a function between the listing and the copy of each path, until the result is called.
func BeforeCopying(hook func(path string)) (restore func()) {
	testHookListed.Store(&hook)
	return func() { testHookListed.Store(nil) }
}

// BeforeAsking has all clones call a function before they ask some folders for their arrivals, until the result is called.
func BeforeAsking(hook func()) (restore func()) {
	testHookAsking.Store(&hook)
	return func() { testHookAsking.Store(nil) }
}

// ResumeRemoval is the next run of a removal in the root. logged is the stored switch, which earlier runs have left.
func (j *Job) ResumeRemoval(ctx context.Context, name string, logged *treejob.Switch) error {
	run := &treejob.Run{Log: func(_ context.Context, next treejob.Switch) error { *logged = next; return nil }}
	run.Target, run.Switch = treejob.Place{Dir: ident.Root, Name: name, Ino: logged.Ino}, *logged
	return (&running{Job: j, run: run}).finish(ctx)
}

// ResumeCloneAfterASalvage is the next run of a clone to a name in the root. An earlier run has logged the switch of its copy.
func (j *Job) ResumeCloneAfterASalvage(ctx context.Context, name, private string, made ident.Ino) error {
	run := &treejob.Run{Log: func(context.Context, treejob.Switch) error { return nil }, Salvaged: func() bool { return true }}
	run.Source.Ino, run.Target, run.Switch = ident.Root, treejob.Place{Dir: ident.Root, Name: name}, treejob.Switch{Private: private, Ino: made}
	return (&running{Job: j, run: run}).finish(ctx)
}
