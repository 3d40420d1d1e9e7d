package fusedev

import (
	"cmp"
	"errors"
	"math"
	"path"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// The kernel gives the root of every FUSE file system the same file handle. So a mount whose root needs a handle of its own is
// a bind mount of the only folder in an outer root, which is mounted nowhere. A Handler still knows that folder as RootID.

const (
	topName = ".shoal-top"
	// outerRoot is what this package calls the kernel's own root then. No node has this id.
	outerRoot NodeID = 0
)

// RuleDiscardOutdated keeps a folder's old mode from coming back, and a made-up one from coming at all.
var RuleDiscardOutdated = rule.Declare("the kernel discards attributes that were not current during their request")

// Top is the node as which the kernel knows the mount's root. The zero value stands for the kernel's own root.
type Top struct {
	ID         NodeID
	Generation uint32
}

// Outward returns the id and the generation by which the kernel knows a node.
func (c *Conn) Outward(id NodeID, generation uint32) (NodeID, uint32) {
	if id == RootID && c.top.ID != 0 {
		return c.top.ID, c.top.Generation
	}
	return id, generation
}

func (c *Conn) kernelsID(id NodeID) uint64 {
	id, _ = c.Outward(id, 0)
	return uint64(id)
}

// Inward returns the node that an id in the request stands for.
func (r *Request) Inward(id NodeID) NodeID {
	switch top := r.conn.top.ID; {
	case top == 0:
	case id == top:
		return RootID
	case id == RootID:
		return outerRoot
	}
	return id
}

// ReplyEntry answers a look-up that may have found the root.
func (r *Request) ReplyEntry(out fuse.EntryOut) {
	id, generation := r.conn.Outward(NodeID(out.NodeId), uint32(out.Generation))
	out.NodeId, out.Generation = uint64(id), uint64(generation)
	r.ReplySmall(Bytes(&out))
}

// FolderOf returns the path that a mount or a bind mount shows, from the root that a Handler knows.
func FolderOf(m *mountinfo.Info) string {
	if below, ok := strings.CutPrefix(m.Root+"/", "/"+topName+"/"); ok {
		return path.Join("/", below)
	}
	return m.Root
}

// answerOuter reports whether a request was about the outer root. Nothing can be done there but to walk to the top.
func (c *Conn) answerOuter(r *Request) bool {
	const forever = math.MaxInt32
	switch {
	case c.top.ID == 0 || NodeID(r.NodeId) != RootID:
		return false
	case r.Op() == Getattr:
		r.Reply(Bytes(&fuse.AttrOut{AttrValid: forever, Attr: fuse.Attr{Ino: uint64(RootID), Mode: unix.S_IFDIR | 0o111, Nlink: 2}}))
	case r.Op() == Getxattr:
		r.Fail(unix.ENODATA)
	case isLookupOfTop(r):
		if RuleDiscardOutdated.Kept() {
			_ = c.DropAttr(RootID) // These attributes are made up. If the kernel lacks the top, it asks before it uses them.
		}
		r.ReplyEntry(fuse.EntryOut{NodeId: uint64(RootID), EntryValid: forever, Attr: fuse.Attr{Ino: c.rootIno, Mode: unix.S_IFDIR, Nlink: 1}})
	default:
		r.Fail(unix.ESTALE)
	}
	return true
}

func isLookupOfTop(r *Request) bool {
	_, name := Parse[fuse.InHeader](r)
	return r.Op() == Lookup && string(name) == topName+"\x00"
}

// bindTop puts the top in its place, and takes the outer root from its landing.
func (c *Conn) bindTop(opts Options) error {
	bound := make(chan error)
	go func() {
		err := unix.Mount(path.Join(opts.Landing, topName), cmp.Or(opts.Via, opts.Dir), "", unix.MS_BIND, "")
		bound <- errors.Join(err, unix.Unmount(opts.Landing, unix.MNT_DETACH))
	}()
	r := c.newRequest(c.inbox.cells.take())
	defer c.enlist(r)()
	for found := false; !found && r.receive() == nil; r.releaseBuffer() { // If the bind fails first, the connection ends.
		if found = isLookupOfTop(r); !c.answerOuter(r) {
			r.Fail(unix.EAGAIN) // It is an interrupt.
		}
	}
	return <-bound
}

// enterTop takes a descriptor of the kernel's own root, and returns one of the mount's.
func (c *Conn) enterTop(root int) (int, error) {
	if c.top.ID == 0 {
		return root, nil
	}
	defer func() { _ = unix.Close(root) }()
	return unix.Openat(root, topName, unix.O_PATH|unix.O_CLOEXEC, 0)
}
