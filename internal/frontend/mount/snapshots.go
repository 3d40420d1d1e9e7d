package mount

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// snapshots serves fsop.SnapshotsDir and all that is below it. It takes no lease and keeps no handle. The kernel may keep
// everything for ever, except that folder itself and the names of the snapshots in it.
type snapshots struct {
	unchanging
	nodes pastNodes
	acls  *acls
	stamp atomic.Pointer[folderStamp] // or nil
}

// folderStamp is the time that fsop.SnapshotsDir shows, and for how long that may be used.
type folderStamp struct {
	time  fsop.Time
	until clock.Instant
}

// snapshotsAttr describes fsop.SnapshotsDir. A link count of one tells find that it does not count the folders in it.
var snapshotsAttr = fsop.Attr{Ino: pastInode{}.shownIno(), Mode: unix.S_IFDIR | 0o555, Nlink: 1}

// folderAttr adds the times, by which the clients of a gateway tell whether their listing is old. Their second is that of the
// newest snapshot. The rest is a hash of all the numbers, so that a deletion changes it too, and all mounts agree.
func (s *snapshots) folderAttr(ctx context.Context) (*fsop.Attr, error) {
	stamp, now := s.stamp.Load(), leaseClock.Now()
	if stamp == nil || now >= stamp.until {
		all, err := s.client.Snapshots(ctx, "")
		if err != nil {
			return nil, err
		}
		const second = fsop.Time(time.Second)
		var newest fsop.Time
		var numbers []byte
		for _, one := range all {
			newest, numbers = max(newest, one.At), binary.LittleEndian.AppendUint64(numbers, uint64(one.Number))
		}
		stamp = &folderStamp{newest/second*second + fsop.Time(crc32.ChecksumIEEE(numbers))%second, now.Add(fsop.SnapshotNameTerm)}
		s.stamp.Store(stamp)
	}
	attr := snapshotsAttr
	attr.Mtime, attr.Ctime = stamp.time, stamp.time
	return &attr, nil
}

// claims reports whether a request is for the snapshots to answer. A real entry in the root hides them.
func (s *snapshots) claims(r *request) (bool, error) {
	if isPast(r.Node()) {
		return true, nil
	}
	switch r.Op() {
	case fusedev.Lookup, fusedev.Rmdir:
		_, name := fusedev.Parse[fuse.InHeader](r)
		return s.isFolder(r.Context(), r.Node(), name)
	case fusedev.Link:
		in, _ := fusedev.Parse[fuse.LinkIn](r)
		return isPast(fusedev.NodeID(in.Oldnodeid)), nil
	case fusedev.Rename, fusedev.Rename2:
		newDir, _, names := parseRename(r)
		if moves, err := s.isFolder(r.Context(), r.Node(), names); moves || err != nil || isPast(newDir) {
			return true, err
		}
		return s.isFolder(r.Context(), newDir, names[bytes.IndexByte(names, 0)+1:])
	default:
		return false, nil
	}
}

// isFolder reports whether the first of a request's names stands for the folder of snapshots.
func (s *snapshots) isFolder(ctx context.Context, dir fusedev.NodeID, names []byte) (bool, error) {
	if dir != fusedev.RootID || !bytes.HasPrefix(names, []byte(fsop.SnapshotsDir+"\x00")) {
		return false, nil
	}
	found, err := s.client.Lookup(ctx, s.client.Facts().Root, fsop.SnapshotsDir)
	return found.Ino == 0, err
}

// answer answers a request that the snapshots claim, or returns the error to answer it with.
func (s *snapshots) answer(r *request) error {
	switch r.Op() {
	case fusedev.Release, fusedev.Releasedir, fusedev.Flush, fusedev.Fsync:
		return acknowledge(r, nil)
	case fusedev.Setlk, fusedev.Setlkw: // Nobody can have an exclusive lock, so a shared one needs no record.
		if in, _ := fusedev.Parse[fuse.LkIn](r); in.Lk.Typ != unix.F_WRLCK {
			return acknowledge(r, nil)
		}
	case fusedev.Getlk:
		r.Reply(fusedev.Bytes(&fuse.LkOut{Lk: fuse.FileLock{Typ: unix.F_UNLCK}}))
		return nil
	case fusedev.Ioctl:
		return unix.ENOTTY
	case fusedev.CopyRange:
		return unix.EXDEV // The kernel then reads and writes by itself.
	case fusedev.Link:
		if !isPast(r.Node()) {
			return unix.EXDEV
		}
	case fusedev.Lookup, fusedev.Getattr, fusedev.Readlink, fusedev.Open, fusedev.Opendir, fusedev.Read, fusedev.Readdir, fusedev.Lseek, fusedev.Getxattr, fusedev.Listxattr:
		if r.Node() == fusedev.RootID {
			attr, err := s.folderAttr(r.Context())
			if err == nil {
				s.replyWith(r, snapshotsFolder, attr, false)
			}
			return err
		} else if r.Node() == snapshotsFolder {
			return s.readFolder(r)
		} else if n := s.nodes.node(r.Node()); n != nil {
			return s.read(r, n)
		}
		return unix.ESTALE
	default:
	}
	return unix.EROFS
}

// readFolder answers about fsop.SnapshotsDir itself.
func (s *snapshots) readFolder(r *request) error {
	root := s.client.Facts().Root
	switch r.Op() {
	case fusedev.Lookup:
		_, rest := fusedev.Parse[fuse.InHeader](r)
		name, _ := fusedev.CutName(rest)
		number, err := s.client.FindSnapshot(r.Context(), name)
		if err == nil {
			err = s.replyNode(r, pastInode{number, root}, false)
		}
		if errors.Is(err, unix.ESTALE) { // It has just been deleted, or is older than the project that is mounted.
			return unix.ENOENT
		}
		return err
	case fusedev.Getattr:
		attr, err := s.folderAttr(r.Context())
		if err != nil {
			return err
		}
		s.replyAttr(r, attr)
	case fusedev.Opendir:
		r.Reply(fusedev.Bytes(&fuse.OpenOut{}))
	case fusedev.Readdir:
		all, err := s.client.Snapshots(r.Context(), "")
		if err != nil {
			return err
		}
		in, _ := fusedev.Parse[fuse.ReadIn](r)
		space := r.Space(in.Size)
		out, fits := dirents(space[:0:len(space)]), true
		add := func(name string, ino ident.Ino, offset fsop.Cookie) {
			fits = fits && (offset <= fsop.Cookie(in.Offset) || out.add(name, fsop.Entry{Ino: ino, Type: unix.S_IFDIR}, offset))
		}
		add(".", snapshotsAttr.Ino, afterDot)
		add("..", root, afterDotDot)
		for _, one := range all {
			add(one.Name, pastInode{one.Number, root}.shownIno(), afterDotDot+fsop.Cookie(one.Number))
		}
		r.Reply(out)
	default:
		return replyXattrs(r, s.client, nil)
	}
	return nil
}

// read answers about an inode of a snapshot.
func (s *snapshots) read(r *request, n *pastNode) error {
	if r.Op() == fusedev.Read {
		return s.fill(r.Context(), r, s.nodes.fileOf(n, s.client))
	}
	tree := s.client.Snapshot(n.Snapshot)
	inode, _, err := tree.Stat(r.Context(), n.Ino)
	if err != nil {
		return err
	}
	if err := s.acls.refuseToGanesha(r, &inode.Attr); err != nil {
		return err
	}
	want := accessOfRead(r)
	switch {
	case want&unix.W_OK != 0:
		return unix.EROFS
	case s.client.Facts().SquashRoot && squashingBars(r, &inode.Attr, want):
		return unix.EACCES
	}
	switch r.Op() {
	case fusedev.Lookup:
		return s.lookup(r, n, &inode.Attr)
	case fusedev.Getattr:
		inode.Ino = n.shownIno()
		s.replyAttr(r, &inode.Attr)
	case fusedev.Readlink:
		r.Reply([]byte(inode.Target))
	case fusedev.Open:
		r.Reply(fusedev.Bytes(&fuse.OpenOut{OpenFlags: unchangingFile}))
	case fusedev.Opendir:
		r.Reply(fusedev.Bytes(&fuse.OpenOut{OpenFlags: unchangingFolder}))
	case fusedev.Readdir:
		return replyListing(r, tree, n.Ino, func(ino ident.Ino) ident.Ino { return pastInode{n.Snapshot, ino}.shownIno() }, nil)
	case fusedev.Lseek:
		return replySeek(r, tree, n.Ino, false)
	default:
		xattrs, err := tree.Xattrs(r.Context(), n.Ino)
		if err != nil {
			return err
		}
		return replyXattrs(r, s.client, append(inode.ACLs(), xattrs...))
	}
	return nil
}

// accessOfRead returns the permissions on its node that a request needs.
func accessOfRead(r *request) uint32 {
	switch r.Op() {
	case fusedev.Lookup:
		return unix.X_OK
	case fusedev.Open, fusedev.Opendir:
		in, _ := fusedev.Parse[fuse.OpenIn](r)
		return accessFor(in.Flags)
	case fusedev.Getxattr:
		if _, name := fusedev.Parse[fuse.GetXAttrIn](r); strings.HasPrefix(string(name), "user.") {
			return unix.R_OK
		}
	default:
	}
	return 0
}

func (s *snapshots) lookup(r *request, dir *pastNode, attr *fsop.Attr) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _ := fusedev.CutName(rest)
	if name == "." || name == ".." { // A file handle has outlived its name.
		return unix.ESTALE
	}
	found, err := s.client.Snapshot(dir.Snapshot).Lookup(r.Context(), dir.Ino, name)
	if err != nil {
		return err
	} else if found.Ino == 0 {
		s.replyAbsent(r, attr)
		return nil
	}
	return s.replyNode(r, pastInode{dir.Snapshot, found.Ino}, s.keepsNames(attr))
}

func (s *snapshots) attrTimeout(attr *fsop.Attr) time.Duration {
	if s.keepsAttr(attr) && attr.Ino != snapshotsAttr.Ino {
		return forever
	}
	return 0
}

func (s *snapshots) replyAttr(r *request, attr *fsop.Attr) {
	out := statelessAttr(attr)
	out.SetTimeout(s.attrTimeout(attr))
	r.Reply(fusedev.Bytes(&out))
}

// replyNode answers a look-up that has found an inode.
func (s *snapshots) replyNode(r *request, found pastInode, mayKeepName bool) error {
	inode, _, err := s.client.Snapshot(found.Snapshot).Stat(r.Context(), found.Ino)
	if err == nil {
		err = s.acls.refuseUnchecked(&inode.Attr)
	}
	if err == nil {
		inode.Ino = found.shownIno()
		s.replyWith(r, s.nodes.reference(found), &inode.Attr, mayKeepName)
	}
	return err
}

func (s *snapshots) replyWith(r *request, id fusedev.NodeID, attr *fsop.Attr, mayKeepName bool) {
	out := generation(0).statelessEntry(id, attr)
	if out.SetAttrTimeout(s.attrTimeout(attr)); mayKeepName {
		out.SetEntryTimeout(s.attrTimeout(attr))
	}
	r.Reply(fusedev.Bytes(&out))
}
