package namespace

import (
	"maps"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// tally counts a shard's usage afresh, from its rows. The zero value is empty.
type tally struct {
	tree     project.Usage
	projects map[ident.Project]project.Usage
	untagged []localEntry // the entries whose inodes are in no project
	queued   []ident.Ino  // in order
}

func (t *tally) add(node *inode) {
	t.tree = t.tree.Plus(node.charge())
	t.addTo(node.Project, node.charge())
}

func (t *tally) addTo(id ident.Project, amount project.Usage) {
	if t.projects == nil {
		t.projects = map[ident.Project]project.Usage{}
	}
	if id != 0 {
		t.projects[id] = t.projects[id].Plus(amount)
	}
}

// checkUsage compares the stored counts with the rows. The stored accounts have been taken off the tally.
func (a *Auditor) checkUsage() {
	if used := a.summary.Used; a.summary.Counted() && used != a.tally.tree {
		a.wrong(0, "it counts %+v, but its inodes add up to %+v", used, a.tally.tree)
	}
	for _, id := range slices.Sorted(maps.Keys(a.tally.projects)) {
		if missed := a.tally.projects[id]; missed != (project.Usage{}) {
			a.wrong(id.Top(), "its project's inodes on shard %d differ from that shard's count by %+v", a.shard, missed)
		}
	}
}

// checkTags reports the inodes that their folders' adoptions have missed. Only a salvage should leave any.
func (a *Auditor) checkTags() {
	adopted := map[ident.Ino]ident.Project{}
	for i := range a.report.Claims { // which has every directory that has a name
		claim := &a.report.Claims[i]
		if _, claim.Queued = slices.BinarySearch(a.tally.queued, claim.Ino); claim.Project != 0 && !claim.Queued {
			adopted[claim.Ino] = claim.Project
		}
	}
	for _, entry := range a.tally.untagged {
		if id := adopted[entry.dir]; id != 0 && len(a.report.Untagged) < audit.MaxFindings {
			a.report.Untagged = append(a.report.Untagged, audit.Untagged{Ino: entry.Ino, Project: id})
		}
	}
}
