// Package fsop defines what clients ask of the owner of a shard, and what it answers.
package fsop

import (
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Attr Inode ChunkRef Entry DirEntry User IDRange Xattr
//msgp:limit arrays:65536

// Limits. Past them a call is refused with the errno that Linux uses.
const (
	MaxName       = 255
	MaxTarget     = 4095
	MaxIO         = 1 << 20 // one write, or one read from the owner; each is atomic
	MaxFileSize   = 1 << 46
	MaxLinks      = 65000 // to one file; a directory may have any number of subdirectories
	MaxXattrValue = 64 << 10
	MaxXattrBytes = 256 << 10 // all names and values of one inode
	MaxFileLocks  = 4096      // on one inode
	MaxSlots      = 256       // changes that one client has in flight
	MaxMoveDepth  = 2048      // levels from where a directory moves to, up to an ancestor of where it was
	MaxDirPage    = 1024
	ChunksPerPage = 256
)

// Time is nanoseconds since 1970.
type Time int64

// ACL is a POSIX ACL, as the entries of its extended attribute. The empty one stands for none.
type ACL string

// Attr is what stat shows, and the versions behind it.
type Attr struct {
	Ino                 ident.Ino
	Mode                uint32 // type and permissions, as in st_mode
	Nlink               uint32
	UID, GID            uint32
	Rdev                uint32
	Size                uint64
	Allocated           uint64 // bytes that chunks hold, for st_blocks
	Atime, Mtime, Ctime Time
	Version             ident.Pos // of the last change of any kind
	DataVersion         ident.Pos // of the last change to a file's bytes or size, or to a directory's entries
	Parent              ident.Ino // of a directory; the root is its own parent
	HasXattrs           bool
	Writer              ident.Client // who has a regular file's write lease, or has had it lately, or zero
	UndoneAt            ident.Pos    // where a salvage last undid a write to the file, or zero
	// Project never changes once it is set.
	Project     ident.Project
	Fixed       uint8     // a Fixity
	ImmutableAt ident.Pos // where it last got FixedContents or FixedAttrs, or a later salvage that left those; or zero
	// ACL is empty unless it says more than the mode, which then has its mask in the group's place.
	ACL, DefaultACL ACL
	// Reserved is the least that st_blocks shows, after fallocate. It holds no room, counts against no quota, and may be dropped.
	Reserved uint64
}

// Type returns the S_IFMT bits of the mode.
func (a *Attr) Type() uint32 { return a.Mode & syscall.S_IFMT }

// IsDir reports whether the inode is a directory.
func (a *Attr) IsDir() bool { return a.Type() == syscall.S_IFDIR }

// LeasedAgainst reports whether another client may have newer bytes of the file than its chunks hold.
func (a *Attr) LeasedAgainst(client ident.Client) bool { return a.Writer != 0 && a.Writer != client }

// Inode is all that a holder of an inode's lease needs to start reading it.
type Inode struct {
	Attr
	Target string // of a symbolic link
	// Chunks lists the chunks with an index below ChunksPerPage. Ask with Chunks for later pages.
	Chunks []ChunkRef
	// Original is as in SetAttr, or zero.
	Original uint64
	// Snapshot is the one in which a client has read the inode, or zero. It is never sent.
	Snapshot ident.Epoch `msg:"-"`
}

// ChunkRef is one chunk of a file. Where a file has no chunk, and past a chunk's Length, it reads as zeros.
type ChunkRef struct {
	Index   uint64
	Version ident.Pos
	Length  uint32
	// Fresh invites this client to use ReadFresh. It is only a hint, and few clients get it for any one file.
	Fresh bool
}

// Entry is what a name stands for. The zero Entry means that the name is absent.
type Entry struct {
	Ino  ident.Ino
	Type uint32 // S_IFMT bits
}

// DirEntry is one line of a listing.
type DirEntry struct {
	Name string
	Entry
	Inode *Inode // if asked for, and on the directory's shard
}

// User is who makes a change. The client's machine is trusted to say so.
type User struct {
	UID, GID uint32
	Groups   []uint32
	// Checked says that the client's kernel has checked modes and groups for a caller whom the client cannot see.
	Checked bool
	// NotRoot is set by Squashed. No check then counts that the kernel may have passed for user or group 0.
	NotRoot bool
	// Caps are the caller's capabilities. User 0 has them all, unless it is Limited to these.
	Caps    uint8
	Limited bool
	// CapUIDs and CapGIDs, unless empty, are the ids in the caller's user namespace. Caps count only for their inodes.
	CapUIDs, CapGIDs []IDRange
	// IDsOnly says that the caller's groups and capabilities have not been read. It then has no access but to what it owns.
	IDsOnly bool
}

// IDRange is a run of users or groups.
type IDRange struct{ First, Count uint32 }

// Xattr is one extended attribute.
type Xattr struct {
	Name  string
	Value []byte
}

// XattrsFit reports whether one inode can hold some extended attributes.
func XattrsFit(all []Xattr) bool {
	size, names := 0, 0
	for _, x := range all {
		size += len(x.Name) + len(x.Value)
		names += len(x.Name) + 1
	}
	return size <= MaxXattrBytes && names <= MaxXattrValue // listxattr(2) returns no more than one value's size
}
