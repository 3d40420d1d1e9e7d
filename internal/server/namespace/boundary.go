package namespace

import (
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mayCross fails with EXDEV if a rename would take an inode from one project to another, or between a project and the rest
// of the tree.
func (p *planner) mayCross(r *fsop.Rename, from, to *place) (joins ident.Project, err error) {
	if from.dir.Project == 0 {
		joins, err = to.dir.Project, p.within(&from.dir, to.dir.Project)
	} else {
		joins, err = from.dir.Project, p.within(&to.dir, from.dir.Project)
	}
	if !errors.Is(err, syscall.EXDEV) || r.Exchange {
		return joins, err
	}
	// What is out of place may go home. A repair or an older link can leave a name outside its project, and a move during
	// an adoption can leave one project inside the other.
	moved, unknown := p.learn(Question{Ino: from.entry.Ino})
	home := moved.Attr.Project
	if home.Top() == from.entry.Ino {
		home = 0
	}
	if unknown != nil || moved.Attr.Project != 0 && home == to.dir.Project {
		return home, unknown
	}
	return 0, err
}

// mayLink is mayCross for a link. A file does not say where its names are, so during an adoption any untagged one may join.
func (p *planner) mayLink(file, dir *fsop.Attr) error {
	if file.Project != 0 && file.Project != dir.Project {
		own, err := p.learn(Question{Ino: file.Project.Top(), Adopting: true})
		if err != nil {
			return err
		} else if own.Ended {
			return p.mayClaim(dir.Project)
		}
	}
	if file.Project != 0 || dir.Project == 0 {
		return p.within(dir, file.Project)
	}
	if file.Nlink == 0 { // no adoption can find one that O_TMPFILE has made
		return nil
	}
	return p.mayYetJoin(file, dir.Project)
}

// mayClaim is mayLink for a file whose project has ended. A claim takes no allowance, so only an adoption may make one.
func (p *planner) mayClaim(heir ident.Project) error {
	if heir == 0 {
		return nil
	}
	if top, err := p.learn(Question{Ino: heir.Top(), Adopting: true}); err != nil || top.Adopting {
		return err
	}
	return syscall.EXDEV
}

// mayYetJoin fails with EXDEV if a project's adoption is over, so that an untagged inode is outside it.
func (p *planner) mayYetJoin(untagged *fsop.Attr, id ident.Project) error {
	top, err := p.learn(Question{Ino: id.Top(), Adopting: true})
	if err != nil || top.Adopting {
		return err
	}
	p.pinUntagged(untagged)
	return syscall.EXDEV
}

func (p *planner) pinUntagged(a *fsop.Attr) {
	p.pins = append(p.pins, Step{Ino: a.Ino, Pin: &PinStep{Parent: a.Parent, Untagged: true}})
}

// within fails with EXDEV unless a folder is in a project. If the adoption has yet to come to it, the plan tags it, and the
// folders above it.
func (p *planner) within(dir *fsop.Attr, id ident.Project) error {
	switch {
	case dir.Project == id:
		return nil
	case dir.Project != 0:
		return syscall.EXDEV
	}
	if err := p.mayYetJoin(dir, id); err != nil {
		return err
	}
	var path []fsop.Attr
	at, seen := *dir, map[ident.Ino]bool{ident.Root: true}
	for at.Project == 0 && !seen[at.Ino] {
		path, seen[at.Ino] = append(path, at), true
		above, err := p.learn(Question{Ino: at.Parent})
		if err != nil {
			return err
		}
		at = above.Attr
	}
	for _, below := range path {
		if at.Project != id {
			p.pinUntagged(&below)
		} else if RuleTagThePath.Kept() {
			p.tags = append(p.tags, Step{Ino: below.Ino, Tag: &TagStep{Project: id, Parent: below.Parent}})
		}
	}
	if at.Project != id {
		return syscall.EXDEV
	}
	return nil
}
