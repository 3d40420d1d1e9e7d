package mount

import (
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// RuleNoStagedLapse is for staging the end of a lapse. Without it, fsync raises the kernel's size, and a write of AfterLapse finds
// the mount as a lapse leaves it.
var RuleNoStagedLapse = rule.Declare("only a lapse raises a size past the file's end")

const AfterLapse = "after a lapse"

// AtRaise is the gate before each raise of the kernel's size, with the name "file".
const AtRaise = "raise"

func init() {
	beforeRaising = func() {
		for !RuleNoGates.Kept() && isShut(GatePath(os.Args[1], AtRaise, "file")) {
			time.Sleep(time.Millisecond)
		}
	}
	fsync, write := operations[fusedev.Fsync], operations[fusedev.Write]
	operations[fusedev.Fsync] = func(fs *fileSystem, r *request, n *node) error {
		if !RuleNoStagedLapse.Kept() {
			if err := fs.conn.RaiseSize(n.id, headroom); err != nil {
				return err
			}
		}
		return fsync(fs, r, n)
	}
	operations[fusedev.Write] = func(fs *fileSystem, r *request, n *node) error {
		if _, data := fusedev.Parse[fuse.WriteIn](r); !RuleNoStagedLapse.Kept() && string(data) == AfterLapse {
			n.mu.Lock()
			n.size.BecomeTooLarge()
			n.ends.noteRaise(headroom)
			n.mu.Unlock()
		}
		return write(fs, r, n)
	}
}
