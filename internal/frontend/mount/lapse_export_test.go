package mount

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// AtDrop is the gate, with the name "pages", before each drop of pages at an ordinary priority. It stands for busy processors.
const AtDrop = "drop"

// AtOwnCall is the gate, with the name "file", before the mount answers its own call for an inode's lock.
const AtOwnCall = "own"

// RulePromptOpens is for staging a race. Without it, an open goes by attributes from before its file became immutable.
var RulePromptOpens = rule.Declare("an open knows that its file is immutable")

// IsRealTime reports that of the calling thread.
func IsRealTime() bool {
	now, err := unix.SchedGetAttr(0, 0)
	return err == nil && now.Policy == unix.SCHED_FIFO
}

func init() {
	beforeDropping = func() {
		for !RuleNoGates.Kept() && !IsRealTime() && isShut(GatePath(os.Args[1], AtDrop, "pages")) {
			time.Sleep(100 * time.Millisecond)
		}
	}

	remove := operations[fusedev.Removexattr]
	operations[fusedev.Removexattr] = func(fs *fileSystem, r *request, n *node) error {
		for gate := GatePath(os.Args[1], AtOwnCall, "file"); !RuleNoGates.Kept() && isOwn(r) && isShut(gate); time.Sleep(10 * time.Millisecond) {
			_ = os.WriteFile(gate+".reached", nil, 0o644)
		}
		return remove(fs, r, n)
	}

	open := operations[fusedev.Open]
	operations[fusedev.Open] = func(fs *fileSystem, r *request, n *node) error {
		if !RulePromptOpens.Kept() {
			n.mu.Lock()
			n.inode.Fixed = 0
			n.mu.Unlock()
		}
		return open(fs, r, n)
	}
}
