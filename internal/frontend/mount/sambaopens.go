package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Samba confirms a removal at once, and makes it at the file's last close, in whichever process that is. By then nothing says
// which handle has asked. So a handle that Samba has come to through a symbolic link never gets that far, and every removal
// that does is meant for the name that it has. This file knows each way in which a client can get the right to remove.

const dosAttributes = "user.DOSATTRIB"

// sambaOpen is what a process has done to a file since it last looked that up.
type sambaOpen struct {
	followed bool // it has just read a link that may lead there
	misled   bool // and still has that open
	again    bool // it has looked more than once, and done nothing else
	before   int  // the fewest descriptors that the file had at any of those, if misled
	examined bool // it has read or listed extended attributes
	dosReads int
}

// beginOpen follows each look-up. It needs rs.mu.
func (rs *routes) beginOpen(ino ident.Ino, o sambaOpen, open func() []thread.OpenFile) {
	if o.misled {
		o.before = len(descriptorsOf(open(), ino))
		if earlier := rs.opening[ino]; earlier.misled && !earlier.examined {
			o.again, o.before = true, min(o.before, earlier.before)
		}
	}
	if rs.opening == nil {
		rs.opening = map[ident.Ino]sambaOpen{}
	}
	rs.opening[ino] = o
}

func (rs *routes) openOf(ino ident.Ino) sambaOpen {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.opening[ino]
}

// examine returns the state that it has changed.
func (rs *routes) examine(ino ident.Ino, xattr string) sambaOpen {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	before, ok := rs.opening[ino]
	if after := before; ok {
		if after.examined = true; xattr == dosAttributes {
			after.dosReads++
			rs.following = false
		}
		rs.opening[ino] = after
	}
	return before
}

// checkSambaOpen comes before extended attributes are read or listed. It refuses a client that names the right to remove. Only
// for that does Samba open the file a second time and list them before it reads any (open_streams_for_delete).
func (ns *names) checkSambaOpen(r *request, ino ident.Ino) error {
	if !ns.servesSamba.Load() {
		return nil
	}
	if o := ns.trailOf(r.Thread()).routes.examine(ino, xattrOf(r)); o.again && !o.examined && r.Op() == fusedev.Listxattr {
		if c := ns.sambaCallOf(r); c != nil && len(descriptorsOf(c.open, ino)) >= o.before+2 {
			return unix.EACCES
		}
	}
	return nil
}

// checkSambaRights comes before an OPEN or an OPENDIR. It refuses a client that may have asked for all rights.
func (ns *names) checkSambaRights(r *request, n *node) error {
	if !ns.servesSamba.Load() {
		return nil
	}
	if n.isDir {
		return ns.checkSambaEmptiness(r, n.ino)
	}
	o := ns.trailOf(r.Thread()).routes.openOf(n.ino)
	in, _ := fusedev.Parse[fuse.OpenIn](r)
	// MAXIMUM_ALLOWED reads the DOS attributes a second time, except for root (smbd_calculate_maximum_allowed_access_fsp).
	// GENERIC_ALL looks like any open for reading and writing, but includes the right to run the file.
	if o.misled && (o.dosReads > 1 || in.Flags&unix.O_ACCMODE == unix.O_RDWR && (r.Uid == 0 || n.lastAttr().Mode&0o111 != 0)) {
		return unix.EACCES
	}
	return nil
}

// checkSambaEmptiness keeps Samba from finding a folder empty, as it must before it confirms a removal. It opens the client's
// descriptor anew for that (can_delete_directory_fsp).
func (ns *names) checkSambaEmptiness(r *request, dir ident.Ino) error {
	if !ns.isOpenBy(r, dir, routeRecord.isMisled) || !r.Thread().Reopens(r.Context()) {
		return nil
	}
	page, err := ns.client.List(r.Context(), dir, 0, false)
	if err == nil && len(page.Entries) == 0 && !page.More {
		return unix.EACCES
	}
	return err
}

func isBarredFrom(r *request, attr *fsop.Attr) bool {
	user := userOf(r)
	return !attr.IsDir() && !user.May(attr, unix.R_OK) && !user.May(attr, unix.W_OK)
}

// looksReadOnly reports whether Samba must take a link's target for read-only, which it then does not remove. For a user who
// may neither read nor write that, MAXIMUM_ALLOWED sends no OPEN.
func (ns *names) looksReadOnly(r *request, ino ident.Ino) bool {
	return ns.servesSamba.Load() && xattrOf(r) == dosAttributes && ns.isOpenBy(r, ino, routeRecord.isBarred)
}

func replyReadOnly(r *request) error {
	in, _ := fusedev.Parse[fuse.GetXAttrIn](r)
	return replySized(r, in.Size, []byte("0x1\x00"))
}

// xattrOf returns the name that a GETXATTR asks for, and none for a LISTXATTR.
func xattrOf(r *request) string {
	_, rest := fusedev.Parse[fuse.GetXAttrIn](r)
	name, _ := fusedev.CutName(rest)
	return name
}

// isOpenBy reports whether the caller is Samba, and may have a file open by a kind of route.
func (ns *names) isOpenBy(r *request, ino ident.Ino, kind func(routeRecord) bool) bool {
	return ns.servesSamba.Load() && ns.trailOf(r.Thread()).routes.has(ino, kind) && ns.sambaCallOf(r).uses(ino, kind)
}
