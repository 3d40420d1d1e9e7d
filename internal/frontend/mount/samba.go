package mount

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Samba assumes that no name changes unless it changes that itself. SMB removes and renames open files, and says whether a
// rename may replace one, but Samba makes plain calls by name for all that. This file puts back what its client meant.

func isSamba(r *request) bool { return r.Thread().Runs("smbd") }

// isResourceFork reports whether Samba moves and removes a file along with another, without opening it (vfs_fruit).
func isResourceFork(name string) bool { return strings.HasPrefix(name, "._") }

// needsLink reports whether the caller must be shown a link that a file no longer has. Samba takes a file without links for
// one that does not exist (VALID_STAT), so an open that has just lost a race with a republish would find nothing.
func needsLink(r *request, attr *fsop.Attr) bool {
	return attr.Nlink == 0 && !attr.IsDir() && isSamba(r)
}

// meantFile is the file that a caller means by the name that it removes or moves. The zero value means whichever has the name.
type meantFile struct {
	ino       ident.Ino
	displaced bool  // it does not have the name, so only the replay of a change that was made can succeed
	answer    error // for that case
}

// meantAt finds the file among Samba's descriptors. If those leave a doubt, it chooses so that nothing changes.
func (s *services) meantAt(r *request, at place) (meantFile, error) {
	if !isSamba(r) || isResourceFork(at.name) {
		return meantFile{}, nil
	}
	open, unseen := r.Thread().OpenAs(s.conn.Device(), at.name)
	found, err := s.client.Lookup(r.Context(), at.dir.ino, at.name)
	if err != nil || unseen != nil {
		return meantFile{}, err
	}
	open, surelyHere, err := s.openIn(r, at.dir.ino, open)
	if err != nil {
		return meantFile{}, err
	}
	if i := slices.IndexFunc(open, func(f thread.OpenFile) bool { return f.Ino == uint64(found.Ino) }); i >= 0 {
		for _, f := range open {
			if f.Folder == open[i].Folder && f.Ino != open[i].Ino {
				return meantFile{ident.Ino(f.Ino), true, unix.EBUSY}, nil
			}
		}
		return meantFile{ino: found.Ino}, nil
	}
	meant := meantFile{at.dir.ino, true, unix.ENOENT} // No folder has a name in itself.
	for _, f := range open {
		meant.ino = ident.Ino(f.Ino)
		inode, _, err := s.client.Stat(r.Context(), meant.ino)
		if err != nil && !errors.Is(err, unix.ESTALE) {
			return meantFile{}, err
		} else if inode.Nlink == 0 {
			if r.Op() == fusedev.Unlink { // It has been removed already.
				meant.answer = nil
			}
			return meant, nil
		}
	}
	if found.Type == unix.S_IFLNK && !surelyHere { // Samba has opened what that leads to.
		return meantFile{ino: found.Ino}, nil
	}
	return meant, nil
}

// openIn leaves out the files whose paths lead to another folder than dir, and reports whether any is known to lead to dir.
// It follows them from the top of the share, which is Samba's working directory.
func (s *services) openIn(r *request, dir ident.Ino, open []thread.OpenFile) (kept []thread.OpenFile, surely bool, err error) {
	share, top, known := r.Thread().WorkingFolder(s.conn.Device())
	folders := map[string]ident.Ino{} // so that the files of one folder stay or go together
	for _, f := range open {
		below, inShare := strings.CutPrefix(f.Folder, share)
		if !known || !inShare {
			kept = append(kept, f)
			continue
		}
		if _, followed := folders[below]; !followed {
			if folders[below], err = s.folderBelow(r, ident.Ino(top), below); err != nil {
				return nil, false, err
			}
		}
		if folders[below] == dir {
			kept, surely = append(kept, f), true
		}
	}
	return kept, surely, nil
}

// folderBelow returns zero if the path leads to no folder.
func (s *services) folderBelow(r *request, dir ident.Ino, path string) (ident.Ino, error) {
	for name := range strings.FieldsFuncSeq(path, func(c rune) bool { return c == '/' }) {
		found, err := s.client.Lookup(r.Context(), dir, name)
		if err != nil || found.Ino == 0 || found.Type != unix.S_IFDIR {
			return 0, err
		}
		dir = found.Ino
	}
	return dir, nil
}

// checkMeantLink refuses Samba a hard link to a file that it does not have open, or whose path another open file has had.
func (s *services) checkMeantLink(r *request, ino ident.Ino) error {
	if !isSamba(r) {
		return nil
	}
	if open, unseen := r.Thread().OpenOn(s.conn.Device()); unseen == nil {
		i := slices.IndexFunc(open, func(f thread.OpenFile) bool { return f.Ino == uint64(ino) })
		if i < 0 {
			return unix.ENOENT
		}
		for _, f := range open {
			if f.Folder == open[i].Folder && f.Name == open[i].Name && f.Ino != open[i].Ino {
				return unix.EBUSY
			}
		}
	}
	return nil
}

// only returns the inode to which a change is confined, given another such condition or zero.
func (m meantFile) only(other ident.Ino) (ident.Ino, error) {
	if m.ino != 0 && other != 0 && m.ino != other {
		return 0, unix.ESTALE
	}
	return cmp.Or(m.ino, other), nil
}

// outcome returns the caller's answer, given the result of the change.
func (m meantFile) outcome(err error) error {
	if m.displaced && errors.Is(err, unix.ESTALE) {
		return m.answer
	}
	return err
}

// absences has the last few names that a thread takes for free. Before a rename that may not replace, Samba looks at the new
// name, and then at no more than a few others.
type absences struct {
	mu    sync.Mutex
	slots [8]slot
	next  int
}

// note takes in the answer to a look-up. The caller does not learn what the look-ups within its rename find.
func (a *absences) note(r *request, at slot, exists bool) {
	if exists && (!a.has(at) || isSamba(r) && isRenaming(r)) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := slices.Index(a.slots[:], at); i >= 0 {
		a.slots[i] = slot{}
	}
	if !exists {
		a.slots[a.next], a.next = at, (a.next+1)%len(a.slots)
	}
}

func (a *absences) has(at slot) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Contains(a.slots[:], at)
}

func isRenaming(r *request) bool {
	call, err := r.Thread().AwaitCall(r.Context())
	return err == nil && call.Renames()
}

// forbidReplacing reports whether a rename is Samba's, to a name that it takes for free.
func (a *absences) forbidReplacing(r *request, to place) bool {
	return a.has(to.slot()) && !isResourceFork(to.name) && isSamba(r)
}
