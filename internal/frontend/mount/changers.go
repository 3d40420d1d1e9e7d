package mount

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// RuleChangersWait keeps a close from confirming writes that a salvage is giving up.
var RuleChangersWait = rule.Declare("a close by whoever may have changed the file waits for a lease")

// maxChangers bounds the processes that are told apart. A shared log can have any number of writers.
const maxChangers = 64

// changers knows who may have changed a file's bytes while it has been open for writing. The kernel names a process by its
// lock owner, which stands for its table of descriptors, and does so even for one that the mount cannot see.
type changers struct {
	mu     sync.Mutex
	open   bool // some handle can write the file
	anyone bool // the maker of some change is not known
	owners []uint64
}

// setOpen forgets every changer once no handle can write the file.
func (c *changers) setOpen(open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open = open; !open {
		c.anyone, c.owners = false, nil
	}
}

// add notes a change. Its maker is known only if the kernel has named the owner.
func (c *changers) add(owner uint64, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !c.open, c.anyone, known && slices.Contains(c.owners, owner):
	case known && len(c.owners) < maxChangers:
		c.owners = append(c.owners, owner)
	default:
		c.anyone, c.owners = true, nil
	}
}

// addAnyone notes a change that the kernel names no owner for, or that an earlier serving process may have made.
func (c *changers) addAnyone() { c.add(0, false) }

func (c *changers) mayInclude(owner uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return (c.anyone || slices.Contains(c.owners, owner)) && RuleChangersWait.Kept()
}

// notingChanger wraps the handler of a request that can change a file's bytes or its size.
func notingChanger(handler func(*fileSystem, *request, *node) error) func(*fileSystem, *request, *node) error {
	return func(fs *fileSystem, r *request, n *node) error {
		var through uint64
		switch r.Op() {
		case fusedev.Write: // The write-back of a mapping has no owner.
			in, _ := fusedev.Parse[fuse.WriteIn](r)
			through = in.Fh
			n.changers.add(in.LockOwner, in.WriteFlags&fuse.WRITE_LOCKOWNER != 0)
		case fusedev.Setattr:
			if in, _ := fusedev.Parse[fuse.SetAttrIn](r); in.Valid&fuse.FATTR_SIZE != 0 {
				through, _ = in.GetFh()
				n.changers.add(in.LockOwner, in.Valid&fuse.FATTR_LOCKOWNER != 0)
			}
		default:
			through = handleID(r)
			n.changers.addAnyone()
		}
		if err := fs.acls.refuseGaneshasChange(r, fs.handle(through)); err != nil {
			return err
		}
		return handler(fs, r, n)
	}
}
