package namespace

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (p *planner) rename(r *fsop.Rename) (*Plan, error) {
	from, err := p.find(r.Dir, r.Name)
	if err != nil {
		return nil, err
	}
	to, err := p.find(r.NewDir, r.NewName)
	if err != nil {
		return nil, err
	}
	switch {
	case r.Exchange && r.NoReplace:
		return nil, syscall.EINVAL
	case from.entry.Ino == 0, r.Exchange && to.entry.Ino == 0:
		return nil, syscall.ENOENT
	}
	steps, err := p.renameSteps(r, from, to)
	_, refused := errors.AsType[syscall.Errno](err)
	if len(p.req.Facts) == 0 || !refused && (err != nil || len(steps) > 0) {
		return &Plan{Steps: slices.Concat(p.pinSteps(), steps, p.tags)}, err
	}
	// To do nothing is an answer too, and the facts behind it may never have been true together.
	steps = append(p.pinSteps(), from.becomes(from.entry), to.becomes(to.entry))
	return &Plan{Steps: steps, Refusal: err}, nil
}

func (p *planner) renameSteps(r *fsop.Rename, from, to *place) ([]Step, error) {
	replaces := to.entry.Ino != 0
	switch {
	case r.Only != 0 && r.Only != from.entry.Ino:
		return nil, syscall.ESTALE
	case r.NoReplace && replaces:
		return nil, syscall.EEXIST
	case r.Replaces != 0 && r.Replaces != to.entry.Ino:
		return nil, syscall.ESTALE
	case from.entry.Ino == to.entry.Ino:
		return nil, nil
	}

	joins, err := p.mayCross(r, from, to)
	if err != nil {
		return nil, err
	}
	moved, err := p.move(from, to)
	if err != nil {
		return nil, err
	}
	moved.Links.Wrote, moved.Links.Joins = r.Wrote.Of(moved.Ino), joins
	moved.Links.Hides = r.Only != 0 && (strings.HasPrefix(r.NewName, fsop.PrivatePrefix) || p.req.For != nil && r.NoReplace && moved.Links.Wrote == 0)
	steps := []Step{moved, to.becomes(from.entry)}
	switch {
	case r.Exchange:
		back, err := p.move(to, from)
		back.Links.Wrote, back.Links.Joins = r.Wrote.Of(back.Ino), joins
		return append(steps, back, from.becomes(to.entry)), err
	case replaces:
		if err := to.fits(from.isDir()); err != nil {
			return nil, err
		}
		moved.Links.Publishes = !from.isDir()
		// Emptiness is checked before any other step can change the directory that is replaced.
		steps = append([]Step{to.unlinks()}, steps...)
	}
	return append(steps, from.becomes(fsop.Entry{})), nil
}

// move checks that the inode at one place may go to another, and returns the step for the inode itself.
func (p *planner) move(from, to *place) (step Step, err error) {
	step = Step{Ino: from.entry.Ino, Links: &LinksStep{WhenReadOnly: to.passesFixityOn(), WasWhenReadOnly: from.passesFixityOn(), From: from.dir.Ino, To: to.dir.Ino}}
	step.Links.Loses, step.Links.Gains, step.Links.Leaves = from.id(), to.id(), from.dir.Project
	if from.dir.Ino.Shard() != to.dir.Ino.Shard() {
		step.Links.RemovedIn = from.dir.Ino
	}
	if !from.isDir() {
		step.Links.Folder = to.dir.Ino
	} else if step.Links.Outlived, err = p.checkReprieved(step.Ino); err != nil {
		return step, err
	}
	reparents := from.isDir() && from.dir.Ino != to.dir.Ino
	if reparents {
		step.Links.Parent = to.dir.Ino
		if err := p.outside(to, from); err != nil {
			return step, err
		}
	}
	if err := p.mayChange(from); err != nil {
		return step, err
	}
	step.Links.Owner = from.owner
	leavesPublishing := from.passesFixityOn() && !to.passesFixityOn()
	if err := p.mayChange(to); err != nil || !reparents || p.user.Privileged() && !leavesPublishing {
		return step, err
	}
	moved, err := p.learn(Question{Ino: from.entry.Ino})
	switch {
	case err != nil:
	case !p.user.May(&moved.Attr, unix.W_OK): // its ".." changes
		err = syscall.EACCES
	case leavesPublishing && !moved.Attr.IsImmutable(): // All that is below it would keep fsop.WhenReadOnly, which a copy does not.
		err = syscall.EXDEV
	}
	return step, err
}
