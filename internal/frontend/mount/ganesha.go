package mount

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func isGanesha(r *request) bool { return r.Thread().Runs("ganesha.nfsd") }

// refuseToGanesha fails if Ganesha is opening an inode with an ACL. It opens files as root, and checks its clients' rights
// itself. Some builds go by the mode alone, and the others mistranslate some ACLs. Both then allow too much.
func (a *acls) refuseToGanesha(r *request, attr *fsop.Attr) error {
	if opens := r.Op() == fusedev.Open || r.Op() == fusedev.Opendir; !opens {
		return nil
	}
	return a.refuseIfGanesha(r, attr)
}

// refuseGaneshasChange is for a change of a file's bytes through a handle, which Ganesha may have kept from before the file's ACL.
// Its maker's handle is served, since a new file may inherit an ACL.
func (a *acls) refuseGaneshasChange(r *request, h *handle) error {
	if h == nil || h.flags&openedByMaker != 0 {
		return nil
	}
	return a.refuseIfGanesha(r, new(h.node.lastAttr()))
}

func (a *acls) refuseIfGanesha(r *request, attr *fsop.Attr) error {
	if attr.ACL == "" || !isGanesha(r) {
		return nil
	}
	a.explain.Do(func() {
		a.log.Warn("files and folders with ACLs give EACCES over NFS, since Ganesha does not enforce ACLs: use SMB or a mount for them")
	})
	return unix.EACCES
}

// inGaneshasTerms replaces the errors that Ganesha takes for worse than they are.
func inGaneshasTerms(r *request, err error) error {
	switch {
	case err == nil:
	case r.Op() == fusedev.Open && (errors.Is(err, unix.EPERM) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.ETXTBSY)):
		// It opens a file with O_RDWR for any lock, and makes do with less only after EACCES.
		if in, _ := fusedev.Parse[fuse.OpenIn](r); in.Flags&unix.O_ACCMODE == unix.O_RDWR && isGanesha(r) {
			return unix.EACCES
		}
	case r.Op() == fusedev.Getxattr && errors.Is(err, unix.EOPNOTSUPP):
		// A build that knows of ACLs serves nothing from a file system that does not.
		_, rest := fusedev.Parse[fuse.GetXAttrIn](r)
		if name, _ := fusedev.CutName(rest); fsop.IsACLName(name) && isGanesha(r) {
			return unix.ENODATA
		}
	}
	return err
}

// ganeshasListing has the entries of the last READDIR by one of Ganesha's threads. That thread then looks each name up, and
// Ganesha 6.5 and older end the whole listing if one is missing. After each look-up, 4.3 opens the file by its handle for its attributes,
// and fails the listing if that is stale.
type ganeshasListing struct {
	entries  sync.Map      // an fsop.Entry for each slot
	unopened atomic.Uint64 // the inode that the listing has last looked up, until the thread's next open
}

// begin returns what takes in the entries of a READDIR, or nil if its caller is not Ganesha.
func (l *ganeshasListing) begin(r *request, dir *node) func(fsop.Cookie, fsop.Entry) {
	if !isGanesha(r) {
		return nil
	}
	l.entries.Clear()
	l.unopened.Store(0)
	return func(cookie fsop.Cookie, entry fsop.Entry) { l.entries.Store(slot{dir, cookie}, entry) }
}

// complete amends a look-up that is part of the listing, if its name has gone since. It finds the file that was listed, or
// else fails with EBUSY, upon which the client lists again. A folder will not do, since the kernel would move that back.
func (l *ganeshasListing) complete(r *request, client *fsclient.Client, at slot, found *fsclient.Found) error {
	stored, _ := l.entries.Load(at)
	entry, listed := stored.(fsop.Entry)
	if !listed || !r.Thread().LooksWhereItLists(r.Context()) {
		return nil
	}
	if l.unopened.Store(uint64(cmp.Or(found.Ino, entry.Ino))); found.Ino != 0 {
		return nil
	}
	if inode, _, err := client.Stat(r.Context(), entry.Ino); err != nil || inode.IsDir() {
		return unix.EBUSY
	}
	*found = fsclient.Found{Entry: entry}
	return nil
}

// listedHandle is that of an open by which a listing gets a removed file's attributes. Nothing can be read or locked through it.
const listedHandle = ownHandle - 2

// opensListed reports whether a request is the one open of an inode that its thread's listing is due.
func (ns *names) opensListed(r *request, n *node) bool {
	known, _ := ns.trails.Load(r.Thread())
	t, _ := known.(*trail)
	if t == nil {
		return false
	}
	due := t.listing.unopened.Swap(0) == uint64(n.ino)
	in, _ := fusedev.Parse[fuse.OpenIn](r)
	return due && r.Op() == fusedev.Open && in.Flags&unix.O_ACCMODE == unix.O_RDONLY
}

func replyListedHandle(r *request) {
	r.Reply(fusedev.Bytes(&fuse.OpenOut{Fh: listedHandle, OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH}))
}

// answerListedHandle reports whether the request was about such a handle.
func answerListedHandle(r *request) bool {
	switch op := r.Op(); op {
	case fusedev.Read, fusedev.Lseek, fusedev.Fsync, fusedev.Getlk, fusedev.Setlk, fusedev.Setlkw, fusedev.Flush, fusedev.Release:
		if handleID(r) != listedHandle {
			return false
		} else if op == fusedev.Flush || op == fusedev.Release {
			r.Reply(nil)
		} else {
			r.Fail(unix.ESTALE)
		}
		return true
	}
	return false
}
