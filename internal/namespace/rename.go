package namespace

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RuleOneMove is the rule that keeps two renames from making a loop between them.
var RuleOneMove = rule.Declare("directories change parent one at a time")

var movesQuestion = Question{Ino: ident.Root, Moves: true}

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
		return &Plan{Steps: steps}, err
	}
	// To do nothing is an answer too, and the facts behind it may never have been true together.
	steps = []Step{from.becomes(from.entry), to.becomes(to.entry)}
	if seen, asked := p.req.Facts[movesQuestion]; asked {
		steps = append(steps, Step{Ino: ident.Root, Move: &MoveStep{Seen: seen.Moves}})
	}
	return &Plan{Steps: steps, Refusal: err}, nil
}

func (p *planner) renameSteps(r *fsop.Rename, from, to *place) ([]Step, error) {
	replaces := to.entry.Ino != 0
	switch {
	case r.NoReplace && replaces:
		return nil, syscall.EEXIST
	case from.entry.Ino == to.entry.Ino:
		return nil, nil
	}

	var steps []Step
	if r.Dir != r.NewDir && (from.isDir() || r.Exchange && to.isDir()) && RuleOneMove.Kept() {
		seen, err := p.learn(movesQuestion)
		if err != nil {
			return nil, err
		}
		steps = append(steps, Step{Ino: ident.Root, Move: &MoveStep{Seen: seen.Moves}})
	}
	moved, err := p.move(from, to)
	if err != nil {
		return nil, err
	}
	steps = append(steps, moved, to.becomes(from.entry))
	switch {
	case r.Exchange:
		back, err := p.move(to, from)
		return append(steps, back, from.becomes(to.entry)), err
	case replaces:
		if err := to.fits(from.isDir()); err != nil {
			return nil, err
		}
		// Emptiness is checked before any other step can change the directory that is replaced.
		steps = append([]Step{to.unlinks()}, steps...)
	}
	return append(steps, from.becomes(fsop.Entry{})), nil
}

// move checks that the inode at one place may go to another, and returns the step for the inode itself.
func (p *planner) move(from, to *place) (Step, error) {
	step := Step{Ino: from.entry.Ino, Links: &LinksStep{}}
	reparents := from.isDir() && from.dir.Ino != to.dir.Ino
	if reparents {
		step.Links.Parent = to.dir.Ino
		if err := p.outside(to.dir.Ino, from.entry.Ino); err != nil {
			return step, err
		}
	}
	if err := p.mayChange(from); err != nil {
		return step, err
	}
	if err := p.mayChange(to); err != nil || !reparents || p.user.UID == 0 {
		return step, err
	}
	moved, err := p.learn(Question{Ino: from.entry.Ino})
	if err == nil && !p.user.May(&moved.Attr, unix.W_OK) { // its ".." changes
		return step, syscall.EACCES
	}
	return step, err
}

// outside checks that dir is neither tree nor below it.
func (p *planner) outside(dir, tree ident.Ino) error {
	for visited := map[ident.Ino]bool{}; dir != ident.Root; {
		if dir == tree {
			return syscall.EINVAL
		}
		if visited[dir] { // the facts are from different moments
			return ErrRaced
		}
		visited[dir] = true
		fact, err := p.learn(Question{Ino: dir})
		if err != nil {
			return err
		}
		dir = fact.Attr.Parent
	}
	return nil
}
