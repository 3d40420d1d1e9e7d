package namespace

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A file keeps fsop.WhenReadOnly until all its names are known to be outside the folders that pass it on. When a folder gets
// that fixity later, the file must tell whether its names there were counted as outside. It never knows all its folders. But
// at first its names are all on one side, so it can list the folders of those that come to be on the other.

// mostListed bounds that list. Past it, a file may count too many names as outside, and so stay mutable.
const mostListed = 32

// outsideAfter returns how many names a file is known to have outside after a step.
func (n *inode) outsideAfter(step *LinksStep) int64 {
	outside, inherited := int64(n.Outside), n.Fixed&fsop.WhenReadOnly != 0
	if !inherited {
		outside = int64(n.Nlink)
	}
	if step.Add <= 0 && (!inherited || !step.WasWhenReadOnly) {
		outside = max(outside-1, 0)
	}
	if step.Add >= 0 && !step.WhenReadOnly {
		outside++
	}
	return outside
}

// startList begins the list afresh if the file's names are all on one side.
func (n *inode) startList() {
	if allOutside := n.Fixed&fsop.WhenReadOnly == 0; allOutside || n.Outside == 0 {
		n.Listed, n.ListsInside = nil, allOutside
	}
}

// list adds a folder, which is zero if it is unknown. A list of the inside is of use only while it is whole.
func (n *inode) list(folder ident.Ino) {
	if folder != 0 && len(n.Listed) < mostListed {
		n.Listed = append(slices.Clip(n.Listed), folder)
	} else if n.ListsInside {
		n.Listed, n.ListsInside = nil, false
	}
}

func (n *inode) listedBut(folder ident.Ino) []ident.Ino {
	return slices.DeleteFunc(slices.Clone(n.Listed), func(listed ident.Ino) bool { return listed == folder })
}

// listStep comes before the step has changed the file.
func (n *inode) listStep(step *LinksStep) {
	n.startList()
	if i := slices.Index(n.Listed, step.From); i >= 0 {
		n.Listed = slices.Concat(n.Listed[:i], n.Listed[i+1:])
	}
	if step.Add >= 0 && step.WhenReadOnly == n.ListsInside {
		n.list(step.To)
	}
}

// countInside takes in the names that a walk has met. It comes before the file gets fsop.WhenReadOnly, and can be repeated.
func (n *inode) countInside(met *fsop.Fix) {
	if n.startList(); n.Fixed&fsop.WhenReadOnly == 0 {
		n.Outside = n.Nlink
	}
	elsewhere, inside := n.listedBut(met.Folder), max(met.Inside, 1)
	if listed := uint32(len(n.Listed) - len(elsewhere)); n.ListsInside {
		here := max(met.InFolder, listed, 1)
		if met.Folder != 0 {
			inside = max(inside, here+uint32(len(elsewhere)))
		}
		for ; listed < here && n.ListsInside; listed++ {
			n.list(met.Folder)
		}
	} else {
		n.Listed, n.Outside = elsewhere, n.Outside-min(n.Outside, listed)
	}
	n.setOutside(min(n.Outside, n.Nlink-min(n.Nlink, inside)))
}

func (n *inode) setOutside(names uint32) {
	if n.Outside = names; names == 0 {
		n.Listed, n.ListsInside = nil, false
	}
}
