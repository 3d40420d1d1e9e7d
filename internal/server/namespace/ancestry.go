package namespace

import (
	"errors"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A directory may move only to a place outside itself. The move proves that from a few directories' parents, and pins
// those until it is over. Pins are shared, so two moves conflict only if one takes a directory that the other has pinned.

// RulePinAncestors is the rule that keeps two renames from making a loop between them.
var RulePinAncestors = rule.Declare("a directory's move pins the parents from which it ruled out a loop")

// pinKey lets an intent keep a directory from changing parent. Nobody leases it, and it holds back no reader.
func pinKey(dir ident.Ino) fsop.Key { return fsop.Key{Ino: dir} }

// ascent is a directory and its nearest ancestors, in order.
type ascent struct {
	dirs  []ident.Ino
	index map[ident.Ino]int
	// looped is set if the last of dirs is there twice. Then the facts are from different moments, or the tree is damaged.
	looped bool
	// project is the top folder of one that it has climbed past, or zero.
	project ident.Ino
}

func ascendFrom(dir *fsop.Attr) *ascent {
	return &ascent{dirs: []ident.Ino{dir.Ino}, index: map[ident.Ino]int{dir.Ino: 0}}
}

func (a *ascent) top() ident.Ino { return a.dirs[len(a.dirs)-1] }

// climb adds the parent of the top. start has the attributes of the first directory.
func (p *planner) climb(a *ascent, start *fsop.Attr) error {
	at := start
	if len(a.dirs) > 1 {
		fact, err := p.learn(Question{Ino: a.top()})
		if err != nil {
			return err
		}
		at = &fact.Attr
	}
	parent := at.Parent
	if at.Project.Top() == at.Ino {
		a.project = at.Ino
	}
	if _, a.looped = a.index[parent]; !a.looped {
		a.index[parent] = len(a.dirs)
	}
	a.dirs = append(a.dirs, parent)
	return nil
}

// outside checks that the directory of one place is neither the inode at another, nor below it. It climbs from both
// until they meet, since what is above the moving directory cannot be below it. So a move within a shot pins nothing
// outside that shot.
func (p *planner) outside(to, from *place) error {
	target, source := ascendFrom(&to.dir), ascendFrom(&from.dir)
	for {
		var refusal error
		switch {
		case target.top() == from.entry.Ino:
			refusal = syscall.EINVAL
		case target.looped:
			refusal = syscall.ELOOP
		case len(target.dirs) > fsop.MaxMoveDepth+1:
			refusal = syscall.ENAMETOOLONG
		}
		isBeingAdopted := target.project != 0 && to.dir.Project == 0 && RuleNoFolderEnters.Kept()
		if isBeingAdopted && source.looped {
			refusal = syscall.ELOOP
		}
		if refusal != nil || target.top() == ident.Root && !isBeingAdopted {
			p.pin(target, len(target.dirs)-1)
			return refusal
		}
		for _, common := range []ident.Ino{target.top(), source.top()} {
			i, aboveTarget := target.index[common]
			if j, aboveSource := source.index[common]; aboveTarget && aboveSource {
				p.pin(target, i)
				if p.pin(source, j); isBeingAdopted && target.index[target.project] < i {
					return syscall.EXDEV
				}
				return nil
			}
		}
		next, start := target, &to.dir
		if (len(source.dirs) < len(target.dirs) || target.top() == ident.Root) && source.top() != ident.Root && !source.looped {
			next, start = source, &from.dir
		}
		if err := p.climb(next, start); err != nil {
			return err
		}
	}
}

// pin makes the plan depend on each of an ascent's first directories having the next as its parent.
func (p *planner) pin(a *ascent, count int) {
	for i := 0; i < count && RulePinAncestors.Kept(); i++ {
		p.pins = append(p.pins, Step{Ino: a.dirs[i], Pin: &PinStep{Parent: a.dirs[i+1], InProject: a.project != 0}})
	}
}

// pinSteps returns each pin once. An exchange climbs twice.
func (p *planner) pinSteps() []Step {
	seen := map[ident.Ino]ident.Ino{}
	return slices.DeleteFunc(slices.Clone(p.pins), func(s Step) bool {
		repeated := seen[s.Ino] == s.Pin.Parent
		seen[s.Ino] = s.Pin.Parent
		return repeated
	})
}

func (t *Txn) confirmParent(dir ident.Ino, step *PinStep) error {
	node, err := t.inode(fsop.AccessKey(dir))
	if errors.Is(err, syscall.ESTALE) || err == nil && (node.Parent != step.Parent || step.Untagged && node.Project != 0) {
		return ErrRaced
	} else if err != nil || step.InProject || !RuleNoFolderEnters.Kept() {
		return err
	}
	becomesProject := node.Project.Top() == dir
	if !becomesProject && t.Summary.Tagging > 0 {
		becomesProject, err = t.adopting(ident.Project(dir))
	}
	if becomesProject {
		return ErrRaced
	}
	return err
}
