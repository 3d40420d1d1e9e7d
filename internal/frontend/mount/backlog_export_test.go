package mount

import (
	"os"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// Ballast is the bytes of a write that is refused once the gate of that name is open. Thousands can wait there at little cost.
const Ballast = "ballast"

func init() {
	var looking sync.Mutex
	write := operations[fusedev.Write]
	operations[fusedev.Write] = func(fs *fileSystem, r *request, n *node) error {
		if _, data := fusedev.Parse[fuse.WriteIn](r); RuleNoGates.Kept() || string(data) != Ballast {
			return write(fs, r, n)
		}
		looking.Lock()
		defer looking.Unlock()
		for isShut(GatePath(os.Args[1], AtWrite, Ballast)) {
			time.Sleep(time.Millisecond)
		}
		return unix.EIO
	}
}
