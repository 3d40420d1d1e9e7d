package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// side is one of a job's two trees: a local folder, or one in the cluster. No method follows a symbolic link.
type side interface {
	// list returns a folder's entries, each with its type unless that cannot be found out. With an error it returns those that it has got.
	list(ctx context.Context, dir *node) ([]*node, error)
	// lookup is list for one name. It returns nil if that is absent.
	lookup(ctx context.Context, dir *node, name string) (*node, error)
	// mayFoldNames reports whether lookup may answer with an entry of another spelling.
	mayFoldNames() bool
	// describe fills in the rest of a node.
	describe(ctx context.Context, n *node) error
	// expect says that some files of one folder are about to be read.
	expect(ctx context.Context, files []*node)
	open(ctx context.Context, file *node) (contents, error)

	// vouches reports whether a file is marked as the copy of just this version of an original, and has not been written since.
	vouches(copied, original *node) bool
	// vouch marks it so. If that fails, the next job only compares the bytes.
	vouch(ctx context.Context, copied, original *node)

	// mkdir makes a folder of unfilledMode. near asks for it to be stored with the one above.
	mkdir(ctx context.Context, at place, near bool) (*node, error)
	// put makes anything else. It gets its name only once it is whole and durable. from is nil if there are no bytes.
	put(ctx context.Context, at place, want *node, from *reader) (*node, error)
	// makeEmpty makes a private file without bytes, in one step.
	makeEmpty(ctx context.Context, at place) (*node, error)
	link(ctx context.Context, at place, file *node) error
	// restate gives a node the attributes of another, whose bytes it must have.
	restate(ctx context.Context, have, want *node) error
	remove(ctx context.Context, n *node) error
}

// contents is the bytes of one version of a regular file.
type contents interface {
	// seek finds the next hole or the next data, as lseek does.
	seek(ctx context.Context, offset uint64, hole bool) (uint64, error)
	// read fills buf.
	read(ctx context.Context, buf []byte, offset uint64) error
	// check fails with errChanged unless all that has been read is of the version that the node describes.
	check(ctx context.Context) error
	close()
}

var errChanged = errors.New("it changed while it was read")

// node is a file, a folder or any other inode under one of its names.
type node struct {
	parent *node // It is nil for the top.
	name   string
	// findAgain is set only for a top, and returns what the path that was given leads to now.
	findAgain func(context.Context) (fileID, error)
	device    uint64
	fsop.Inode
	// stated is set once the Inode is filled in. A local file's ACLs come later, with its xattrs.
	stated bool
	xattrs []fsop.Xattr // They are in order of name.
	// timeStep is how coarsely its file system seems to keep times, or zero.
	timeStep fsop.Time
	// unsettled is set by open if the file's bytes may yet change without moving its change time.
	unsettled bool
	// born is when a local inode was made, or zero if its file system does not say.
	born fsop.Time
	// isMountRoot is set for a local folder that is described, if a mount begins there.
	isMountRoot bool
	// isPretended is set for what only a dry run has made. A real folder may have the number zero too, as some FUSE roots do.
	isPretended bool
	// mark is the fingerprint that the copy of a folder is to get with its attributes, or zero.
	mark uint64
}

// fileID tells inodes apart within one side.
type fileID struct {
	device uint64
	ino    ident.Ino
}

func (n *node) id() fileID { return fileID{n.device, n.Ino} }

// path starts at the top, which is ".".
func (n *node) path() string {
	if n.parent == nil {
		return "."
	}
	var names []string
	for ; n.parent != nil; n = n.parent {
		names = append(names, n.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// place is a name in a folder of the target, and what it stood for at the last look, or nil.
type place struct {
	dir  *node
	name string
	old  *node
	// discard removes a partial name from the folder.
	discard func(partial *node)
}

// looksLike reports whether a copy seems to have the contents of an original.
func (n *node) looksLike(other *node) bool {
	return n.Type() == other.Type() && n.Size == other.Size && n.hasTimeOf(other) && n.Target == other.Target && n.Rdev == other.Rdev
}

// timeSteps are those of FAT, old file systems, exFAT, UDF, NTFS and SMB, and all others.
var timeSteps = [...]fsop.Time{2e9, 1e9, 1e7, 1e3, 100, 1}

func roundDown(t, step fsop.Time) fsop.Time { return t - (t%step+step)%step }

// hasTimeOf reports whether a copy has an original's modification time, as nearly as it can.
func (n *node) hasTimeOf(other *node) bool {
	return n.Mtime == roundDown(other.Mtime, max(n.timeStep, 1))
}

// fingerprint tells a file from others, and from itself after any change. No program can put a change time back. The device is
// left out, since each machine numbers those itself. It is zero for a file that has no bytes, or is unsettled.
func (n *node) fingerprint() uint64 {
	if n.IsDir() {
		return n.mark
	} else if !n.hasBytes() || n.unsettled {
		return 0
	}
	return max(hashWords(uint64(n.Ino), uint64(n.Ctime)), 1)
}

func hashWords(words ...uint64) uint64 {
	packed := make([]byte, 0, 24)
	for _, word := range words {
		packed = binary.LittleEndian.AppendUint64(packed, word)
	}
	return xxh3.Hash(packed)
}

func (n *node) hasOwnersOf(other *node) bool { return n.UID == other.UID && n.GID == other.GID }

func (n *node) hasRightsOf(other *node) bool {
	return n.Mode == other.Mode && n.hasOwnersOf(other) && n.ACL == other.ACL
}

func (n *node) hasXattrsOf(other *node) bool {
	return n.ACL == other.ACL && n.DefaultACL == other.DefaultACL &&
		slices.EqualFunc(n.xattrs, other.xattrs, func(a, b fsop.Xattr) bool { return a.Name == b.Name && bytes.Equal(a.Value, b.Value) })
}

func (n *node) hasAttrsOf(other *node) bool {
	return n.Mode == other.Mode && n.hasTimeOf(other) && n.hasOwnersOf(other) && n.hasXattrsOf(other)
}

// xattrsWithACLs returns both in order of name.
func (n *node) xattrsWithACLs() []fsop.Xattr { return sortXattrs(append(n.ACLs(), n.xattrs...)) }

func sortXattrs(xattrs []fsop.Xattr) []fsop.Xattr {
	slices.SortFunc(xattrs, func(a, b fsop.Xattr) int { return strings.Compare(a.Name, b.Name) })
	return xattrs
}

// uncarried has a label that belongs to a machine's policy, a signature of one inode, and the twins under which XFS shows root
// each ACL again. Setting such a twin would bring back an ACL that has been changed since.
var uncarried = []string{"security.selinux", "security.evm", "trusted.SGI_ACL_FILE", "trusted.SGI_ACL_DEFAULT"}

// carries reports whether a job copies an extended attribute. The other namespaces belong to one kind of file system.
func carries(user *fsop.User, name string) bool {
	space, _, _ := strings.Cut(name, ".")
	return space == "user" || user.Privileged() && (space == "trusted" || space == "security") && !slices.Contains(uncarried, name)
}
