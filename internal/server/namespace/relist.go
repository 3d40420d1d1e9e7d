package namespace

import (
	"errors"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// A file has no right stake if it joined before level.Stakes, has too many names, or has been through a salvage or a repair.
// Only a search of the folders can then find its names. The result counts if none has changed from before that search until after it.

// HasUnlisted reports whether the shard may have such files.
func (s Summary) HasUnlisted() bool { return s.HasAccounts && s.Listed <= max(s.Doubted, s.SalvagedAt) }

// mayBeShared is false for a file that has only ever had one name.
func (n *inode) mayBeShared() bool {
	return !n.IsDir() && n.Nlink > 0 && (n.Nlink > 1 || n.Named != 0) && (n.Project != 0 || len(n.Stakes) > 0)
}

func (t *Txn) doubt(node *inode) {
	if node.mayBeShared() && level.Stakes.Open(t.Level()) {
		t.Summary.Doubted = t.pos
	}
}

// Unlisted answers project.Unlisted, and changes nothing.
func (t *Txn) Unlisted(from ident.Ino, all bool) (*project.UnlistedPage, error) {
	page, seen := &project.UnlistedPage{}, 0
	if !t.Summary.HasUnlisted() && (!all || !t.Summary.HasAccounts) {
		return page, nil
	}
	page.AsOf = t.pos
	return page, each(t.Map, string(inodeKey(from)), key(classInode+1), func(_ string, node inode) bool {
		if seen++; batchSize.Exceeded(seen) {
			page.From = node.Ino
		} else if node.mayBeShared() {
			page.Files = append(page.Files, project.File{Ino: node.Ino, Named: node.Named})
		}
		return page.From == 0
	})
}

// Relist gives a batch of files their stakes, and returns the rest. It passes over the outdated, and says since when their names
// have stood still.
func (t *Txn) Relist(files []project.File, settled []ident.Project) (outdated, rest []project.File, _ error) {
	err := t.preload(batchSize.Cap(len(files)), func(i int) error { _, err := t.Map.Get(string(inodeKey(files[i].Ino))); return err })
	if err != nil {
		return nil, files, err
	}
	for i, file := range files {
		node, err := t.inode(fsop.AttrKey(file.Ino))
		switch _, held := errors.AsType[*HeldError](err); {
		case held && i > 0 || batchSize.Reached(i) || t.draft.bytes > mostTaggedBytes:
			return outdated, files[i:], nil
		case err != nil && !errors.Is(err, syscall.ESTALE):
			return nil, files, err
		case !node.mayBeShared():
		case node.Named != file.Named || int(node.Nlink) != len(file.Names):
			outdated = append(outdated, project.File{Ino: file.Ino, Named: node.Named})
		default:
			t.restake(node, file.Names, settled)
		}
	}
	return outdated, nil, nil
}

// NoteListed ends the doubts from before a record.
func (t *Txn) NoteListed(asOf ident.Pos) { t.Summary.Listed = max(t.Summary.Listed, asOf) }

func (t *Txn) restake(node inode, names []project.Name, settled []ident.Project) {
	was := node
	in := map[ident.Project][]project.NameID{}
	projects := []ident.Project{node.Project}
	for _, name := range names {
		if name.Found && name.In == 0 {
			name.In = node.Project
		}
		if in[name.In] = append(in[name.In], name.ID); len(in[name.In]) == 1 {
			projects = append(projects, name.In)
		}
	}
	for _, s := range node.Stakes {
		projects = append(projects, s.Project)
	}
	for _, c := range t.claimsOn(&node) {
		projects = append(projects, c.heir)
	}
	slices.Sort(projects)
	for _, id := range slices.Compact(projects) {
		if !slices.Contains(settled, id) {
			continue
		}
		if !node.setStake(id, in[id]) {
			node.setCount(id, uint32(len(in[id])))
		}
		if len(in[id]) > 0 && node.Project == 0 { // A wrong stake has made it leave.
			t.tag(&node, id)
		} else if len(in[id]) > 0 {
			t.addClaim(&node, id)
		}
	}
	if t.leaveIfNameless(&node); node.Project != was.Project {
		node.Version, t.Summary.LastChange = t.pos, t.pos
	}
	if node.Project != was.Project || len(node.Stakes)+len(was.Stakes) > 0 {
		t.putInode(&node)
	}
}
