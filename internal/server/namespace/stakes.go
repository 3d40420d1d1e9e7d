package namespace

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// A file that has several names when a project tags or claims it gets a stake, which lists its names in that project. It leaves
// with the last of them. A count would not do during an adoption, which may meet a name twice, or only after its removal.
// Without a stake a file stays until the project ends, which is right if all its names are there. Where that is in doubt, the
// shard has its files relisted (relist.go).

// mostStaked bounds the sum of a file's stakes and their names. The stake that would pass it comes back as a count.
const mostStaked = 1024

// vacated holds the claims on the files that have left their projects. The root is no project, so that counts as ended.
const vacated = ident.Project(ident.Root)

func (n *inode) stakeOf(id ident.Project) (_ stake, found bool) {
	for _, s := range n.Stakes {
		if s.Project == id {
			return s, true
		}
	}
	return stake{}, false
}

func (n *inode) hasLeft(id ident.Project) bool {
	s, found := n.stakeOf(id)
	return found && len(s.Names) == 0 && s.Count == 0
}

// dropStake copies the list, which other readers of the inode may share.
func (n *inode) dropStake(id ident.Project) {
	n.Stakes = slices.DeleteFunc(slices.Clone(n.Stakes), func(s stake) bool { return s.Project == id })
}

// setStake leaves none if the names are all that the file has. It also leaves none, and reports false, if they do not fit.
func (n *inode) setStake(id ident.Project, names []project.NameID) (fits bool) {
	n.dropStake(id)
	staked := 1 + len(names)
	for _, s := range n.Stakes {
		staked += 1 + len(s.Names)
	}
	if len(names) >= int(n.Nlink) {
		return true
	} else if staked > mostStaked && len(names) > 0 {
		return false
	}
	n.Stakes = append(n.Stakes, stake{Project: id, Names: names})
	return true
}

func (n *inode) setCount(id ident.Project, count uint32) {
	if n.dropStake(id); count < n.Nlink {
		n.Stakes = append(n.Stakes, stake{Project: id, Count: count})
	}
}

// noteName takes in a name that a file has in a project, which is zero if it is unknown. It reports whether the inode has changed.
func (t *Txn) noteName(node *inode, id ident.Project, name project.NameID, isFirst bool) bool {
	switch s, found := node.stakeOf(id); {
	case !found && (!isFirst || node.IsDir() || !level.Stakes.Open(t.Level())), slices.Contains(s.Names, name):
		return false
	case name == 0, s.Count > 0: // A count cannot tell whether it has this name already.
		node.dropStake(id)
		t.doubt(node)
	case !node.setStake(id, append(slices.Clip(s.Names), name)):
		t.doubt(node)
	}
	return true
}

// followProjects comes after a step has changed the inode's count of links.
func (t *Txn) followProjects(node *inode, step *LinksStep) {
	joined, _ := node.stakeOf(step.Joins)
	for _, s := range node.Stakes {
		if s.Count > 0 {
			if s.Project == step.Joins {
				s.Count++
			}
			if s.Project == step.Leaves {
				s.Count--
			}
			node.setCount(s.Project, s.Count)
		} else if i := slices.Index(s.Names, step.Loses); i >= 0 && !node.setStake(s.Project, slices.Concat(s.Names[:i], s.Names[i+1:])) {
			t.doubt(node)
		}
	}
	if step.Joins != 0 && RuleTagOnMove.Kept() && (joined.Count == 0 || node.Project == 0) {
		t.join(node, step.Joins, step.Gains)
	}
	t.leaveIfNameless(node)
}

func (t *Txn) leaveIfNameless(node *inode) {
	if node.hasLeft(node.Project) {
		t.vacateClaims(node)
		node.Project = 0
	}
}
