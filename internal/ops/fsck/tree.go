package fsck

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
)

// tree holds the directories, and the files that have a name outside their own shard.
type tree struct {
	names  map[ident.Ino][]audit.Name
	claims map[ident.Ino]audit.Claim
}

func newTree() tree { return tree{map[ident.Ino][]audit.Name{}, map[ident.Ino]audit.Claim{}} }

func (t tree) add(report *audit.ShardReport) {
	for _, name := range report.Names {
		t.names[name.Ino] = append(t.names[name.Ino], name)
	}
	for _, claim := range report.Claims {
		t.claims[claim.Ino] = claim
	}
}

// disagreement says how an inode's names differ from its claim, or returns "".
func disagreement(claim audit.Claim, names []audit.Name) string {
	if int64(len(names)) != claim.Names {
		return fmt.Sprintf("it should have %d names, but has %d", claim.Names, len(names))
	}
	for _, name := range names {
		if name.Type != claim.Type {
			return fmt.Sprintf("an entry gives it the type %o, but its inode has %o", name.Type, claim.Type)
		}
		if claim.Type == syscall.S_IFDIR && name.Dir != claim.Parent {
			return fmt.Sprintf("it is in directory %d, but its inode says %d", name.Dir, claim.Parent)
		}
	}
	return ""
}

// suspects returns the inodes that disagree with their names, and the directories that are their own ancestors.
func (t tree) suspects() (inos []ident.Ino) {
	for ino := range t.names {
		if _, claimed := t.claims[ino]; !claimed {
			inos = append(inos, ino)
		}
	}
	reachedFrom := map[ident.Ino]ident.Ino{}
	for ino, claim := range t.claims {
		if disagreement(claim, t.names[ino]) != "" {
			inos = append(inos, ino)
		}
		dir := claim.Parent
		for ; dir != 0 && reachedFrom[dir] == 0; dir = t.claims[dir].Parent {
			reachedFrom[dir] = ino
		}
		for ; dir != 0 && reachedFrom[dir] == ino; dir = t.claims[dir].Parent { // this walk has met itself
			inos, reachedFrom[dir] = append(inos, dir), ident.Root
		}
	}
	slices.Sort(inos)
	return slices.Compact(inos)
}

// paths returns every path of an inode, or one that stands in for them.
func (t tree) paths(ino ident.Ino) (paths []string) {
	switch {
	case ino == 0:
		return []string{""}
	case ino == ident.Root:
		return []string{"/"}
	case len(t.names[ino]) == 0:
		return []string{fmt.Sprintf("(inode %d)", ino)}
	}
	for _, name := range t.names[ino] {
		paths = append(paths, t.path(name))
	}
	return paths
}

func (t tree) path(name audit.Name) string {
	path, dir := "/"+name.Name, name.Dir
	for seen := map[ident.Ino]bool{name.Ino: true}; dir != ident.Root && len(t.names[dir]) > 0 && !seen[dir]; dir = t.names[dir][0].Dir {
		path, seen[dir] = "/"+t.names[dir][0].Name+path, true
	}
	if dir != ident.Root {
		return fmt.Sprintf("(inode %d)%s", dir, path)
	}
	return path
}
