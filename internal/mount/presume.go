package mount

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// The kernel looks up the names of a create or a rename under the directory's lock, and then sends the change, which the
// owner decides by name. So such a look-up need not be true, provided that
//
//   - it is of the last part of the call's path;
//   - the answer leaves the kernel no reason to refuse the call itself;
//   - the answer has no timeout, and changes nothing that the kernel has.
//
// The mount then presumes the usual case without asking: the new name is absent, and the old one is the file that the
// kernel has there.

// answerPresumed reports whether it has answered a look-up.
func (fs *fileSystem) answerPresumed(r *request, call thread.Call, at place) bool {
	child, presumed := fs.presume(r, call, at)
	if !presumed {
		return false
	}
	var out fuse.EntryOut
	if child != nil {
		out = entryOut(child, new(child.lastAttr()))
	}
	fs.grantName(at.dir, at.name, &fsclient.Found{}, 0, r.Thread(), 0) // records that the name's timeout ends
	r.Reply(fusedev.Bytes(&out))
	return true
}

// presume returns the node to answer a look-up with, referenced, or nil for an absent name.
func (fs *fileSystem) presume(r *request, call thread.Call, at place) (child *node, presumed bool) {
	if path, ok := call.NewPath(); ok {
		return nil, fs.placeOf(path) == at && fs.isVacant(at) && fs.mayChangeIn(r, at.dir, nil)
	}
	fromPath, toPath, ok := call.RenamedPaths()
	if !ok {
		return nil, false
	}
	from, to := fs.placeOf(fromPath), fs.placeOf(toPath)
	moved := fs.occupant(from)
	if at != from && at != to || moved == nil || to.dir == nil || !fs.isVacant(to) {
		return nil, false
	}
	attr := moved.lastAttr()
	if attr.Type() != unix.S_IFREG || !fs.mayChangeIn(r, from.dir, &attr) || to.dir != from.dir && !fs.mayChangeIn(r, to.dir, nil) {
		return nil, false
	}
	if at == to {
		return nil, true
	}
	// The attributes in the reply may be old, so the kernel is made to discard them.
	return moved, moved.forgetSize() && fs.conn.DropAttr(moved.id) == nil && fs.referenceAgain(moved, at)
}

// placeOf follows an absolute path through the directories that the kernel has. It returns no place for a path that goes
// through anything else, such as a symbolic link or "..".
func (fs *fileSystem) placeOf(path string) place {
	path, inside := strings.CutPrefix(path, fs.conn.Dir()+"/")
	if !inside {
		return place{}
	}
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	for dir := fs.nodes[fusedev.RootID]; dir != nil && dir.isDir && !dir.scattered; {
		name, rest, more := strings.Cut(path, "/")
		switch path = rest; {
		case name == "" && more, name == "." && more:
		case name == "", name == ".", name == "..":
			return place{}
		case !more:
			return place{dir, name}
		default:
			dir = fs.placed[place{dir, name}]
		}
	}
	return place{}
}

// isVacant reports whether the kernel has nothing at a place, and no create there has lately found a name taken.
func (fs *fileSystem) isVacant(at place) bool {
	at.dir.mu.Lock()
	defer at.dir.mu.Unlock()
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return fs.placed[at] == nil && !at.dir.hasStrays && leaseClock.Now() >= at.dir.contested
}

// mayChangeIn reports whether the kernel will let the caller add a name to a directory, or take a file out of it.
func (fs *fileSystem) mayChangeIn(r *request, dir *node, leaving *fsop.Attr) bool {
	access, _, err := fs.client.Access(r.Context(), dir.ino)
	if err != nil || leaving != nil && access.Mode&unix.S_ISVTX != 0 && leaving.UID != r.Uid {
		return false
	}
	return asCaller(r, false, func(user fsop.User) error {
		if !user.May(&access, unix.W_OK|unix.X_OK) {
			return unix.EACCES
		}
		return nil
	}) == nil
}

// forgetSize reports whether the kernel's size of a file matters to no page, and has the next read check it.
func (n *node) forgetSize() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cachedOpens > 0 || n.hasPages() {
		return false
	}
	n.sized = false
	return true
}
