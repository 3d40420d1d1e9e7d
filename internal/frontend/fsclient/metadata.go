package fsclient

import (
	"cmp"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// metadata is the client's caches of everything but file data.
type metadata struct {
	// Each of these is leased under one kind of key.
	inodes   table[packedInode]
	contents table[packedInode]
	access   table[access]
	names    table[name]
	listings table[listing]
	spares   table[struct{}]
	// These belong to one version of an inode, so that inode's lease covers them.
	chunkPages table[chunkPage]
	xattrs     table[xattrs]

	probes table[probe]
	// past has what has been read of snapshots. It needs no lease.
	past table[pastAnswer]
	// coldOpens counts, for each directory, the opens of small files whose bytes were not cached.
	coldOpens table[int]
}

func (m *metadata) setLimit(bytes int64) {
	part := bytes / 32
	m.past.limit = 4 * part // It comes on top, since most clients never read a snapshot.
	m.spares.limit = part   // So does this, since few are far.
	m.inodes.limit, m.contents.limit, m.names.limit, m.listings.limit = 10*part, part, 7*part, 9*part
	m.access.limit, m.chunkPages.limit, m.xattrs.limit, m.probes.limit, m.coldOpens.limit = 2*part, part, part, part/4*3, part/4
}

func (m *metadata) drop(keys []fsop.Key) {
	for _, key := range keys {
		switch key.Kind {
		case fsop.KindAttr:
			m.inodes.remove(uint64(key.Ino))
		case fsop.KindData:
			m.contents.remove(uint64(key.Ino))
		case fsop.KindAccess:
			m.access.remove(uint64(key.Ino))
		case fsop.KindName:
			m.names.remove(nameID(key))
		case fsop.KindSize:
			if RuleRevokeSpares.Kept() {
				m.spares.remove(uint64(key.Ino))
			}
		case fsop.KindListing:
			m.listings.remove(uint64(key.Ino))
		}
	}
}

// packedInode holds the usual inode, a file of one chunk, in one allocation.
type packedInode struct {
	attr  packedAttr
	only  [1]fsop.ChunkRef // zero if there is none
	large *largeInode
}

// packedAttr is fsop.Attr without its padding, which that cannot avoid, since its order is part of the stored format.
type packedAttr struct {
	ino                   ident.Ino
	size, allocated       uint64
	atime, mtime, ctime   fsop.Time
	version, dataVersion  ident.Pos
	rare                  *rareAttr // nil if all of those are zero
	immutableAt           ident.Pos
	project               ident.Project
	mode, nlink, uid, gid uint32
	hasXattrs             bool
	fixed                 fsop.Fixity
}

type rareAttr struct {
	parent          ident.Ino
	undoneAt        ident.Pos
	writer          ident.Client
	reserved        uint64
	rdev            uint32
	acl, defaultACL fsop.ACL
}

func packAttr(a *fsop.Attr) packedAttr {
	var rare *rareAttr
	if r := (rareAttr{a.Parent, a.UndoneAt, a.Writer, a.Reserved, a.Rdev, a.ACL, a.DefaultACL}); r != (rareAttr{}) {
		rare = new(r)
	}
	return packedAttr{
		ino: a.Ino, size: a.Size, allocated: a.Allocated, atime: a.Atime, mtime: a.Mtime, ctime: a.Ctime,
		version: a.Version, dataVersion: a.DataVersion, rare: rare, immutableAt: a.ImmutableAt, fixed: a.Fixed,
		mode: a.Mode, nlink: a.Nlink, uid: a.UID, gid: a.GID, hasXattrs: a.HasXattrs, project: a.Project,
	}
}

func (p *packedAttr) writer() ident.Client { return cmp.Or(p.rare, &rareAttr{}).writer }

func (p *packedAttr) unpack() fsop.Attr {
	rare := cmp.Or(p.rare, &rareAttr{})
	return fsop.Attr{
		Ino: p.ino, Parent: rare.parent, Size: p.size, Allocated: p.allocated, Atime: p.atime, Mtime: p.mtime, Ctime: p.ctime,
		Version: p.version, DataVersion: p.dataVersion, UndoneAt: rare.undoneAt, Writer: rare.writer, ImmutableAt: p.immutableAt, Fixed: p.fixed,
		Mode: p.mode, Nlink: p.nlink, UID: p.uid, GID: p.gid, Rdev: rare.rdev, HasXattrs: p.hasXattrs, Project: p.project,
		ACL: rare.acl, DefaultACL: rare.defaultACL, Reserved: rare.reserved,
	}
}

type largeInode struct {
	target string
	chunks []fsop.ChunkRef
}

func (p *packedInode) unpack() fsop.Inode {
	switch {
	case p.large != nil:
		return fsop.Inode{Attr: p.attr.unpack(), Target: p.large.target, Chunks: p.large.chunks}
	case p.only[0] != fsop.ChunkRef{}:
		return fsop.Inode{Attr: p.attr.unpack(), Chunks: p.only[:]}
	}
	return fsop.Inode{Attr: p.attr.unpack()}
}

func sizeOf[T any](items []T) int { return cap(items) * int(unsafe.Sizeof(*new(T))) }

// keepInode caches what the grant covers of an inode.
func (m *metadata) keepInode(inode *fsop.Inode, granted lease.Granted) {
	if inode.IsDir() {
		m.keepAccess(&inode.Attr, granted)
	}
	keepPacked(&m.inodes, inode, granted.Lease(fsop.AttrKey(inode.Ino)))
}

func keepPacked(inodes *table[packedInode], inode *fsop.Inode, held Lease) {
	if held.Standing() == nil {
		return
	}
	e := &entry[packedInode]{value: packedInode{attr: packAttr(&inode.Attr)}}
	if inode.Target == "" && len(inode.Chunks) <= 1 {
		copy(e.value.only[:], inode.Chunks)
	} else {
		e.value.large = &largeInode{inode.Target, inode.Chunks}
		e.extra = uint32(int(unsafe.Sizeof(largeInode{})) + len(inode.Target) + sizeOf(inode.Chunks))
	}
	e.extra += uint32(len(inode.ACL) + len(inode.DefaultACL))
	inodes.putLeased(uint64(inode.Ino), held, e)
}

type access struct {
	parent         ident.Ino
	mode, uid, gid uint32
	fixed          fsop.Fixity
	immutableAt    ident.Pos
	acl            fsop.ACL
}

func accessOf(dir *fsop.Attr) access {
	return access{dir.Parent, dir.Mode, dir.UID, dir.GID, dir.Fixed, dir.ImmutableAt, dir.ACL}
}

func (a access) attr(dir ident.Ino) fsop.Attr {
	return fsop.Attr{Ino: dir, Parent: a.parent, Mode: a.mode, UID: a.uid, GID: a.gid, Fixed: a.fixed, ImmutableAt: a.immutableAt, ACL: a.acl}
}

func (m *metadata) keepAccess(dir *fsop.Attr, granted lease.Granted) {
	m.access.putLeased(uint64(dir.Ino), granted.Lease(fsop.AccessKey(dir.Ino)), &entry[access]{value: accessOf(dir), extra: uint32(len(dir.ACL))})
}

type name struct {
	dir  ident.Ino
	name string
	fsop.Entry
}

func nameID(key fsop.Key) uint64 { return mix(uint64(key.Ino), uint64(key.Name)) }

type chunkPage struct {
	ino     ident.Ino
	version ident.Pos // the file's DataVersion
	page    uint64
	chunks  []fsop.ChunkRef
}

type xattrs struct {
	version ident.Pos
	all     []fsop.Xattr
}
