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

// forkPrefix begins the name of a resource fork, which Samba moves and removes along with its file, unopened (vfs_fruit).
const forkPrefix = "._"

func isResourceFork(name string) bool { return strings.HasPrefix(name, forkPrefix) }

// forked returns the place of the file that a resource fork belongs to.
func forked(fork place) (_ place, ok bool) {
	name, ok := strings.CutPrefix(fork.name, forkPrefix)
	return place{fork.dir, name}, ok && name != "" && name != "." && name != ".."
}

// needsLink reports whether the caller must be shown a link that a file no longer has. Samba takes a file without links for
// one that does not exist (VALID_STAT), so an open that has just lost a race with a republish would find nothing.
func needsLink(r *request, attr *fsop.Attr) bool {
	return attr.Nlink == 0 && !attr.IsDir() && isSamba(r)
}

// fakesSpecialFile reports whether Samba is marking an empty file as a symbolic link, a FIFO or the like. Only its own clients
// would take it for one, and workers would read no bytes.
func fakesSpecialFile(r *request, xattr string) bool { return xattr == "user.SmbReparse" && isSamba(r) }

// meantFile is the file that a caller means by the name that it removes or moves. The zero value means whichever has the name.
type meantFile struct {
	ino       ident.Ino
	displaced bool  // it does not have the name, so only the replay of a change that was made can succeed
	answer    error // for that case
}

// sambaCall is what one of Samba's processes has open as it makes a call.
type sambaCall struct {
	*names
	r      *request
	open   []thread.OpenFile
	routes []routeRecord
}

// sambaCallOf returns nil unless the caller is Samba, and its descriptors can be read.
func (ns *names) sambaCallOf(r *request) *sambaCall {
	if !isSamba(r) {
		return nil
	}
	open, err := r.Thread().OpenOn(ns.conn.Device())
	if err != nil {
		return nil
	}
	return &sambaCall{ns, r, open, ns.trailOf(r.Thread()).routes.of(open)}
}

// openAt returns the open files that Samba may take to have a name. It makes its calls through a descriptor of the folder.
func (c *sambaCall) openAt(at place) (files []ident.Ino) {
	dirs := slices.DeleteFunc(slices.Clone(c.open), func(f thread.OpenFile) bool { return f.Ino != uint64(at.dir.ino) })
	for _, f := range c.open {
		if f.IsNamed(at.name) && f.Ino != uint64(at.dir.ino) && (len(dirs) == 0 || slices.ContainsFunc(dirs, f.IsIn)) {
			files = append(files, ident.Ino(f.Ino))
		}
	}
	path := c.hashOf(at)
	for _, route := range c.routes {
		if route.Path == path && route.Link == 0 {
			files = append(files, route.Ino)
		}
	}
	return files
}

// uses reports whether a descriptor may have come to a file by a kind of route.
func (c *sambaCall) uses(ino ident.Ino, kind func(routeRecord) bool) bool {
	return c != nil && slices.ContainsFunc(c.routes, func(r routeRecord) bool { return r.Ino == ino && kind(r) })
}

// mayMoveLinkTo reports whether a rename may be meant for a symbolic link, since a handle through one may have all rights.
func (c *sambaCall) mayMoveLinkTo(ino ident.Ino, isDir bool) bool {
	isRename := c.r.Op() == fusedev.Rename || c.r.Op() == fusedev.Rename2
	return isRename && (isDir && c.uses(ino, routeRecord.isMisled) || c.uses(ino, routeRecord.isBarred))
}

// meantAt finds the file that a removal or a rename means among Samba's descriptors. If those leave a doubt, it chooses so that
// nothing changes.
func (c *sambaCall) meantAt(at place) (meantFile, error) {
	if c == nil {
		return meantFile{}, nil
	}
	if file, ok := forked(at); ok && c.openAt(file) != nil {
		if meant, err := c.meantAt(file); err != nil || meant.displaced {
			return meantFile{at.dir.ino, true, unix.ENOENT}, err
		}
	}
	open := c.openAt(at)
	if open == nil && isResourceFork(at.name) {
		return meantFile{}, nil
	}
	found, err := c.client.Lookup(c.r.Context(), at.dir.ino, at.name)
	if err != nil {
		return meantFile{}, err
	}
	meant := meantFile{at.dir.ino, true, unix.ENOENT} // No folder has a name in itself.
	switch {
	case c.mayMoveLinkTo(found.Ino, found.Type == unix.S_IFDIR):
		meant.answer = unix.EACCES
	case slices.Contains(open, found.Ino), open == nil && found.Type == unix.S_IFLNK:
		if open == nil { // Before 4.22, Samba opens only what a link leads to.
			open = c.linksAt(at)
		}
		if !slices.ContainsFunc(open, func(ino ident.Ino) bool { return ino != found.Ino }) {
			return meantFile{ino: found.Ino}, nil
		}
		meant.answer = unix.EBUSY
	case c.r.Op() == fusedev.Unlink:
		for _, ino := range open {
			if inode, _, err := c.client.Stat(c.r.Context(), ino); err != nil && !errors.Is(err, unix.ESTALE) {
				return meantFile{}, err
			} else if inode.Nlink == 0 { // It has been removed already.
				return meantFile{ino, true, nil}, nil
			}
		}
	}
	if i := slices.IndexFunc(open, func(ino ident.Ino) bool { return ino != found.Ino }); i >= 0 {
		meant.ino = open[i]
	}
	return meant, nil
}

// linksAt returns the symbolic links of one path through which Samba may have opened files.
func (c *sambaCall) linksAt(at place) (links []ident.Ino) {
	path := c.hashOf(at)
	for _, route := range c.routes {
		if route.Path == path {
			links = append(links, route.Link)
		}
	}
	return links
}

// checkTarget refuses a rename for which Samba has followed a symbolic link at the new name. It would replace the link's
// target, or take the link's name in the folder of a missing one.
func (c *sambaCall) checkTarget(moved ident.Ino, to place) error {
	if c == nil {
		return nil
	}
	if file, ok := forked(to); ok && moved == 0 {
		to = file
	}
	found, err := c.client.Lookup(c.r.Context(), to.dir.ino, to.name)
	if err != nil {
		return err
	}
	isElsewhere := func(f thread.OpenFile) bool {
		return f.IsLink && f.IsNamed(to.name) && f.Ino != uint64(moved) && f.Ino != uint64(found.Ino) && len(descriptorsOf(c.open, ident.Ino(f.Ino))) > 1
	}
	if found.Ino != moved && c.uses(found.Ino, routeRecord.isMisled) || slices.ContainsFunc(c.open, isElsewhere) {
		return unix.EACCES
	}
	return nil
}

// sharesPath reports whether another open file has had a path of this one.
func (c *sambaCall) sharesPath(ino ident.Ino) bool {
	for _, f := range c.open {
		if f.Ino == uint64(ino) && slices.ContainsFunc(c.open, func(o thread.OpenFile) bool { return o.Path == f.Path && o.Ino != f.Ino }) {
			return true
		}
	}
	return slices.ContainsFunc(c.routes, func(r routeRecord) bool {
		return r.Ino == ino && r.Link == 0 && slices.ContainsFunc(c.routes, func(o routeRecord) bool { return o.Path == r.Path && o.Link == 0 && o.Ino != ino })
	})
}

// checkMeantLink refuses Samba a hard link to a file that it does not have open, or whose path another open file has had.
func (ns *names) checkMeantLink(r *request, ino ident.Ino) error {
	switch c := ns.sambaCallOf(r); {
	case c == nil:
	case descriptorsOf(c.open, ino) == nil:
		return unix.ENOENT
	case c.sharesPath(ino):
		return unix.EBUSY
	}
	return nil
}

// checkMeantStream keeps the streams of a file that meantAt would spare. Samba removes those first, and opens the name anew for
// each. To remove a stream that its client has named, it uses that stream's own descriptor, whose open has read the DOS attributes.
func (ns *names) checkMeantStream(r *request, n *node, xattr string) error {
	if !strings.HasPrefix(xattr, "user.DosStream") && xattr != "user.org.netatalk.Metadata" {
		return nil
	}
	c := ns.sambaCallOf(r)
	if c == nil {
		return nil
	}
	if o := ns.trailOf(r.Thread()).routes.openOf(n.ino); o.dosReads == 0 && (o.followed && !o.emptied || c.sharesPath(n.ino)) {
		return unix.EBUSY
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
