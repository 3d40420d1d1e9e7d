// Package inventory turns what a walk finds into the sizes of folders, and into records of files.
package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/walk"
)

// Total is what the regular files at and below a path take. Each counts once, however many names it has there.
type Total struct {
	Name
	*Owner          // It is nil unless the totals are by user.
	Bytes     Bytes `json:"bytes"`
	Allocated Bytes `json:"allocated_bytes"`
	Files     int64 `json:"files"`
}

// Usage adds up a walk. It keeps the totals, and the numbers of the files that have several names.
type Usage struct {
	// Depth is that of the deepest folders that get totals.
	Depth  int
	ByUser bool

	totals  map[account]*Total
	counted map[linkedFile]struct{}
	// unseen has how many names the walk has yet to see of a file, if any.
	unseen map[ident.Ino]uint32
	owners Owners
}

type account struct {
	path string
	uid  uint32
}

type linkedFile struct {
	ino ident.Ino
	in  *Total
}

// Wants is for walk.Walk.
func (*Usage) Wants(_ string, fileType uint32) bool {
	return fileType == syscall.S_IFREG || fileType == syscall.S_IFDIR || fileType == syscall.S_IFLNK
}

// Add is walk.Walk.Found.
func (u *Usage) Add(e *walk.Entry) error {
	if u.totals == nil {
		u.totals, u.counted, u.unseen = map[account]*Total{}, map[linkedFile]struct{}{}, map[ident.Ino]uint32{}
	}
	switch {
	case e.Type() == syscall.S_IFREG:
		u.addFile(e)
	case e.Parent == nil && !e.IsDir():
		return fmt.Errorf("%q is a symbolic link: give the path that it leads to", e.Path)
	case e.IsDir() && e.Depth <= u.Depth && !u.ByUser:
		u.totalOf(e.Path, 0)
	}
	return nil
}

func (u *Usage) addFile(file *walk.Entry) {
	if file.Nlink > 1 {
		if u.unseen[file.Ino] = cmp.Or(u.unseen[file.Ino], file.Nlink) - 1; u.unseen[file.Ino] == 0 {
			delete(u.unseen, file.Ino)
		}
	}
	for at := cmp.Or(file.Parent, file); at != nil; at = at.Parent {
		if at.Depth > u.Depth {
			continue
		}
		total := u.totalOf(at.Path, file.UID)
		if _, again := u.counted[linkedFile{file.Ino, total}]; again {
			return // So it is in all above.
		} else if file.Nlink > 1 {
			u.counted[linkedFile{file.Ino, total}] = struct{}{}
		}
		total.Bytes.add(file.Size)
		total.Allocated.add(file.Allocated)
		total.Files++
	}
}

func (u *Usage) totalOf(path string, uid uint32) *Total {
	if !u.ByUser {
		uid = 0
	}
	total := u.totals[account{path, uid}]
	if total == nil {
		if total = (&Total{Name: NameOf(path)}); u.ByUser {
			total.Owner = new(u.owners.Of(uid))
		}
		u.totals[account{path, uid}] = total
	}
	return total
}

// Totals returns each folder before its subfolders, and the users of one in order of their numbers.
func (u *Usage) Totals() []*Total {
	slashFirst := func(a account) string { return strings.ReplaceAll(a.path, "/", "\x00") }
	all := make([]*Total, 0, len(u.totals))
	for _, a := range slices.SortedFunc(maps.Keys(u.totals), func(a, b account) int {
		return cmp.Or(strings.Compare(slashFirst(a), slashFirst(b)), cmp.Compare(a.uid, b.uid))
	}) {
		all = append(all, u.totals[a])
	}
	return all
}

// LinkedElsewhere returns how many of the files also have names that the walk has not seen.
func (u *Usage) LinkedElsewhere() int { return len(u.unseen) }

// Bytes is a sum of sizes. It stops at the largest int64, which a few sparse files can pass.
type Bytes int64

func (b *Bytes) add(size uint64) { *b += Bytes(min(size, uint64(1<<63-1-*b))) }
