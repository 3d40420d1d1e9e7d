package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Samba confirms a removal at once, and makes it at the file's last close, in whichever process that is. By then nothing says
// which handle has asked. So a handle that Samba has come to through a symbolic link never gets that far, and every removal
// that does is meant for the name that it has. This file knows each way in which a client can get the right to remove.

const (
	dosAttributes = "user.DOSATTRIB"

	sambaOpenRecords ledger.Kind[sambaOpenRecord] = 61
)

// sambaOpen is what a process has done to a file since it last looked that up.
type sambaOpen struct {
	version  ident.Pos // of the file at the look-up
	lastRead uint64    // the request that last read the DOS attributes, which counts once even if it is replayed
	before   int32     // the fewest descriptors that the file has had on the way from the link, if misled
	dosReads int32
	followed bool // it has just read a link that may lead there
	misled   bool // and still has that open
	again    bool // it has looked more than once, as before an open for removal
	examined bool // it has read or listed extended attributes
	opened   bool // it has been allowed an OPEN
	emptied  bool // it has truncated the file within an open, which ends with a read of the DOS attributes
}

type sambaOpenRecord struct {
	Thread thread.ID
	Ino    ident.Ino
	Open   sambaOpen
}

// keptOpen outlasts the mount's process if a link may have led to the file.
type keptOpen struct {
	sambaOpen
	walk   int                             // routes.walks at the look-up
	record *ledger.Record[sambaOpenRecord] // nil unless it does
}

// beginOpen follows each look-up. It needs rs.mu.
func (rs *routes) beginOpen(l *ledger.Ledger, next sambaOpenRecord, open func() []thread.OpenFile) {
	o, earlier := &next.Open, rs.opening[next.Ino]
	o.emptied = earlier.emptied
	if o.misled {
		o.before = int32(len(descriptorsOf(open(), next.Ino)))
		// To replace a file with a hard link, Samba reads its DOS attributes, and only then opens it for removal (unlink_internals).
		mayReplace := earlier.walk == rs.walks && earlier.dosReads == 1 && !earlier.opened
		if earlier.misled && (!earlier.examined || mayReplace) {
			o.again, o.before = true, min(o.before, earlier.before)
		}
	}
	var record *ledger.Record[sambaOpenRecord]
	if o.misled || o.followed {
		if record = earlier.record; record == nil {
			record = sambaOpenRecords.Add(l, next)
		}
	} else {
		rs.endOpen(next.Ino)
	}
	rs.keepOpen(next.Ino, keptOpen{*o, rs.walks, record})
}

// keepOpen needs rs.mu.
func (rs *routes) keepOpen(ino ident.Ino, o keptOpen) {
	if rs.opening == nil {
		rs.opening = map[ident.Ino]keptOpen{}
	}
	if rs.opening[ino] = o; o.record != nil {
		o.record.Update(func(saved *sambaOpenRecord) { saved.Open = o.sambaOpen })
	}
}

// endOpen needs rs.mu.
func (rs *routes) endOpen(ino ident.Ino) {
	if record := rs.opening[ino].record; record != nil {
		record.Delete()
	}
	delete(rs.opening, ino)
}

func (rs *routes) openOf(ino ident.Ino) sambaOpen {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.opening[ino].sambaOpen
}

// advance makes a change under rs.mu, and returns the state that it has changed.
func (rs *routes) advance(ino ident.Ino, change func(*sambaOpen)) sambaOpen {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	before, ok := rs.opening[ino]
	if after := before; ok {
		change(&after.sambaOpen)
		rs.keepOpen(ino, after)
	}
	return before.sambaOpen
}

// checkSambaOpen comes before extended attributes are read or listed. It refuses a client that names the right to remove. Only
// for that does Samba open the file a second time and list them before it reads any (open_streams_for_delete).
func (ns *names) checkSambaOpen(r *request, n *node) error {
	if !ns.servesSamba.Load() {
		return nil
	}
	const resent = 1 << 63 // FUSE_UNIQUE_RESEND
	rs, rightsAt := &ns.trailOf(r.Thread()).routes, n.rightsChangedAt()
	o := rs.advance(n.ino, func(o *sambaOpen) {
		if o.examined = true; xattrOf(r) != dosAttributes || o.lastRead == r.Unique&^resent {
			return
		}
		o.dosReads++
		o.lastRead, o.emptied, rs.following = r.Unique&^resent, false, false
		// By now Samba has worked out MAXIMUM_ALLOWED, and perhaps from rights that bar its user.
		if o.misled && o.dosReads == 2 && !o.opened && !n.isDir && rightsAt > o.version {
			rs.bar(n.ino)
		}
	})
	if o.again && (!o.examined || r.Replayed()) && r.Op() == fusedev.Listxattr {
		if c := ns.sambaCallOf(r); c != nil && len(descriptorsOf(c.open, n.ino)) >= int(o.before)+2 {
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
	rs := &ns.trailOf(r.Thread()).routes
	o := rs.openOf(n.ino)
	in, _ := fusedev.Parse[fuse.OpenIn](r)
	// MAXIMUM_ALLOWED reads the DOS attributes a second time, except for root (smbd_calculate_maximum_allowed_access_fsp).
	// GENERIC_ALL looks like any open for reading and writing, but includes the right to run the file.
	mayRun := r.Uid == 0 || n.lastAttr().Mode&0o111 != 0 || n.rightsChangedAt() > o.version
	if o.misled && (o.dosReads > 1 || in.Flags&unix.O_ACCMODE == unix.O_RDWR && mayRun) {
		return unix.EACCES
	}
	rs.advance(n.ino, func(o *sambaOpen) { o.opened = true })
	return nil
}

// noteSambaOverwrite comes before a SETATTR. An open that overwrites a file truncates it, and then removes its streams.
func (ns *names) noteSambaOverwrite(r *request, ino ident.Ino) {
	if in, _ := fusedev.Parse[fuse.SetAttrIn](r); ns.servesSamba.Load() && in.Valid&fuse.FATTR_SIZE != 0 && in.Size == 0 {
		ns.trailOf(r.Thread()).routes.advance(ino, func(o *sambaOpen) { o.emptied = o.opened && o.dosReads == 1 })
	}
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
