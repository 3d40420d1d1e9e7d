package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel takes a reply's attributes unless it has taken or dropped any since it sent the request, timeout or not. It then
// discards those of all requests that are under way, and judges their callers by these. So its copy never goes back in time as
// long as each reply that it takes was current at some time after its request came. Every reply with attributes is made here,
// which a test checks.

// currency is what is known of a reply's attributes.
type currency int

const (
	// unwanted attributes may be from before the request, are made up, or must not be taken for some other reason.
	unwanted currency = iota
	// current ones have been read, or seen to be leased, since the request came. For a file, the newest that the mount has had will do.
	current
	// pushed ones are those that pushAccess is giving the kernel.
	pushed
)

// currencyOf is for attributes that were read before their request came, as the voucher's are.
func currencyOf(shown *leasedAttr) currency {
	if shown.lease.Until() > leaseClock.Now() || !fusedev.RuleDiscardOutdated.Kept() {
		return current
	}
	return unwanted
}

// outward returns a node's attributes for a reply. It has the kernel discard unwanted ones, and otherwise sees to it that
// n.confirmed is zero or all that the kernel may have. It must not be called under n.mu.
func (s *services) outward(n *node, attr *fsop.Attr, are currency) fuse.Attr {
	if are == current || are == unwanted && s.conn.DropAttr(n.id) != nil { // If the kernel lacks the inode, it asks before it uses them.
		n.mu.Lock()
		n.mayTake(attr)
		n.mu.Unlock()
	}
	return kernelAttr(attr)
}

// attrOut describes a node, without a timeout.
func (s *services) attrOut(n *node, attr *fsop.Attr, are currency) fuse.AttrOut {
	return fuse.AttrOut{Attr: s.outward(n, attr, are)}
}

// replyAttrs answers with that.
func (s *services) replyAttrs(r *request, n *node, attr *fsop.Attr, are currency) {
	r.ReplySmall(fusedev.Bytes(new(s.attrOut(n, attr, are))))
}

// entryOut describes a node that a name or a handle leads to, without timeouts.
func (calls *selfCalls) entryOut(n *node, attr *fsop.Attr, are currency) fuse.EntryOut {
	return fuse.EntryOut{NodeId: uint64(n.id), Generation: uint64(calls.identity.Generation.of(n.id)), Attr: calls.outward(n, attr, are)}
}

// statelessAttr is attrOut for a stand-in or an inode of a snapshot. Those have no node, and are read anew for each request.
func statelessAttr(attr *fsop.Attr) fuse.AttrOut { return fuse.AttrOut{Attr: kernelAttr(attr)} }

// statelessEntry is the same for entryOut.
func (g generation) statelessEntry(id fusedev.NodeID, attr *fsop.Attr) fuse.EntryOut {
	return fuse.EntryOut{NodeId: uint64(id), Generation: uint64(g.of(id)), Attr: kernelAttr(attr)}
}
