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
	queued   []ident.Ino // in order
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
		a.findings.add(0, "it counts %+v, but its inodes add up to %+v", used, a.tally.tree)
	}
	for _, id := range slices.Sorted(maps.Keys(a.tally.projects)) {
		if missed := a.tally.projects[id]; missed != (project.Usage{}) {
			a.findings.add(id.Top(), "its project's inodes on shard %d differ from that shard's count by %+v", a.shard, missed)
		}
	}
}

// checkTags reports the span's inodes that their folders' adoptions have missed. Only a salvage should leave any.
func (a *Auditor) checkTags() {
	isQueued := func(dir ident.Ino) bool {
		_, found := slices.BinarySearch(a.tally.queued, dir)
		return found
	}
	for i := a.firstClaim; i < len(a.report.Claims); i++ {
		a.report.Claims[i].Queued = isQueued(a.report.Claims[i].Ino)
	}
	for _, entry := range a.untagged {
		if id := a.projects[entry.dir]; id != 0 && !isQueued(entry.dir) && len(a.report.Untagged) < audit.MaxFindings {
			a.report.Untagged = append(a.report.Untagged, audit.Untagged{Ino: entry.Ino, Project: id})
		}
	}
}
