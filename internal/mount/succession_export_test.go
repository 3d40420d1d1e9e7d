package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/rule"
)

// AskForRestart is Restart on the caller's own thread.
var AskForRestart = askForRestart

// RulePromptSecondLookup is for staging a race. Without it, a look-up of SlowName first waits for SlowFor.
var RulePromptSecondLookup = rule.Declare("a rename's second look-up is prompt")

const (
	SlowName = "taken"
	SlowFor  = time.Second
)

func init() {
	lookup := operations[fusedev.Lookup]
	operations[fusedev.Lookup] = func(fs *fileSystem, r *request, dir *node) error {
		if _, name := fusedev.Parse[fuse.InHeader](r); !RulePromptSecondLookup.Kept() && string(name) == SlowName+"\x00" {
			time.Sleep(SlowFor)
		}
		return lookup(fs, r, dir)
	}
}
