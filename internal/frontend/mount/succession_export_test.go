package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// AskForRestart is Restart on the caller's own thread.
func AskForRestart(dir string) error { return askForRestart(dir, nil) }

// RulePromptSecondLookup is for staging a race. Without it, a look-up of SlowName first waits for SlowFor.
var RulePromptSecondLookup = rule.Declare("a rename's second look-up is prompt")

const (
	SlowName = "taken"
	SlowFor  = time.Second
)

// Spin is an extended attribute. After a request for it the server runs for a while, and gets nothing done.
const Spin = "user.test-spin"

func init() {
	getxattr := operations[fusedev.Getxattr]
	operations[fusedev.Getxattr] = func(fs *fileSystem, r *request, n *node) error {
		_, rest := fusedev.Parse[fuse.GetXAttrIn](r)
		if name, _ := fusedev.CutName(rest); name != Spin {
			return getxattr(fs, r, n)
		}
		fs.mu.Lock()
		defer fs.mu.Unlock()
		r.Reply(nil)
		for began := time.Now(); time.Since(began) < 3*clock.LeaseTerm; {
			continue
		}
		return nil
	}

	lookup := operations[fusedev.Lookup]
	operations[fusedev.Lookup] = func(fs *fileSystem, r *request, dir *node) error {
		if _, name := fusedev.Parse[fuse.InHeader](r); !RulePromptSecondLookup.Kept() && string(name) == SlowName+"\x00" {
			time.Sleep(SlowFor)
		}
		return lookup(fs, r, dir)
	}
}
