package namespace

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// A file that has several names when a project tags or claims it gets a stake, which lists its names in that project. It leaves
// with the last of them. A count would not do, since an adoption may meet a name twice, or only after its removal.
// Without a stake a file stays until the project ends, which is right if all its names are there.

// mostStaked bounds the sum of a file's stakes and their names. The stake that would pass it is given up.
const mostStaked = 1024

// vacated holds the claims on the files that have left their projects. The root is no project, so that counts as ended.
const vacated = ident.Project(ident.Root)

func (n *inode) stakeOf(id ident.Project) (names []project.NameID, found bool) {
	for _, s := range n.Stakes {
		if s.Project == id {
			return s.Names, true
		}
	}
	return nil, false
}

func (n *inode) hasLeft(id ident.Project) bool {
	names, found := n.stakeOf(id)
	return found && len(names) == 0
}

// dropStake copies the list, which other readers of the inode may share.
func (n *inode) dropStake(id ident.Project) {
	n.Stakes = slices.DeleteFunc(slices.Clone(n.Stakes), func(s stake) bool { return s.Project == id })
}

func (n *inode) setStake(id ident.Project, names []project.NameID) {
	n.dropStake(id)
	staked := 1 + len(names)
	for _, s := range n.Stakes {
		staked += 1 + len(s.Names)
	}
	if staked <= mostStaked && len(names) < int(n.Nlink) {
		n.Stakes = append(n.Stakes, stake{id, names})
	}
}

// noteName takes in a name that a file has in a project, which is zero if it is unknown. It reports whether the inode has changed.
func (t *Txn) noteName(node *inode, id ident.Project, name project.NameID, isFirst bool) bool {
	switch names, found := node.stakeOf(id); {
	case !found && (!isFirst || node.IsDir() || !level.Stakes.Open(t.Level())), slices.Contains(names, name):
		return false
	case name == 0:
		node.dropStake(id)
	default:
		node.setStake(id, append(slices.Clip(names), name))
	}
	return true
}

// followProjects comes after a step has changed the inode's count of links.
func (t *Txn) followProjects(node *inode, step *LinksStep) {
	for _, s := range node.Stakes {
		if i := slices.Index(s.Names, step.Loses); i >= 0 {
			node.setStake(s.Project, slices.Concat(s.Names[:i], s.Names[i+1:]))
		}
	}
	if step.Joins != 0 && RuleTagOnMove.Kept() {
		t.join(node, step.Joins, step.Gains)
	}
	if node.hasLeft(node.Project) {
		t.vacateClaims(node)
		node.Project = 0
	}
}
