package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RulePromptTruncate is for staging a race. Without it, the reply to SETATTR waits a while for a READ, and overtakes it.
var RulePromptTruncate = rule.Declare("a truncate is answered at once")

// RulePromptLookup is for staging a race. Without it, the reply to LOOKUP is written a while after it got its timeouts.
var RulePromptLookup = rule.Declare("a look-up is answered at once")

// RulePromptSearch is for staging a crowded machine. Without it, the search for a file's readers outlasts a lease.
var RulePromptSearch = rule.Declare("the search for readers is quick")

// RuleThreadsRun is for staging a crowded machine. Without it, no thread seems to get a processor for a lease's length.
var RuleThreadsRun = rule.Declare("threads get a processor")

// ConfirmWithin is how long a revocation waits for a drain.
const ConfirmWithin = confirmWithin

func init() {
	threadsHolding = func(device, ino uint64) []thread.ID {
		if !RulePromptSearch.Kept() {
			time.Sleep(2 * clock.LeaseTerm)
		}
		return thread.Holding(device, ino)
	}
	firstLook := sync.OnceValue(time.Now)
	threadCPU = func(id thread.ID) time.Duration {
		if !RuleThreadsRun.Kept() && time.Since(firstLook()) < clock.LeaseTerm {
			return 0
		}
		return id.CPU()
	}

	replyToLookup = func(r *request, body []byte, setTimeouts func(clock.Instant) bool) {
		r.ReplyCached(body, func(deadline clock.Instant) bool {
			if !RulePromptLookup.Kept() {
				defer time.Sleep(fusedev.Lateness * 2 / 5)
			}
			return setTimeouts(deadline)
		})
	}

	setattr, read := operations[fusedev.Setattr], operations[fusedev.Read]
	reading := make(chan struct{})
	operations[fusedev.Setattr] = func(fs *fileSystem, r *request, n *node) error {
		if RulePromptTruncate.Kept() {
			return setattr(fs, r, n)
		}
		defer n.serveResize(r.Thread())()
		attr, err := fs.changeAttr(r, n)
		if err != nil {
			return err
		}
		select {
		case <-reading:
		case <-time.After(3 * time.Second):
		}
		r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: kernelAttr(&attr)}))
		return nil
	}
	operations[fusedev.Read] = func(fs *fileSystem, r *request, n *node) error {
		select {
		case reading <- struct{}{}:
			time.Sleep(500 * time.Millisecond)
		default:
		}
		return read(fs, r, n)
	}
}
