package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RulePromptSetattr is for staging a race. Without it, the reply to SETATTR is written a while after it was made.
var RulePromptSetattr = rule.Declare("a chmod is answered at once")

// RulePromptLookup is for staging a race. Without it, the reply to LOOKUP is written a while after it got its timeouts.
var RulePromptLookup = rule.Declare("a look-up is answered at once")

// RulePromptRequests is for staging races. Without it, each WRITE and CREATE is begun a while after the kernel sent it.
var RulePromptRequests = rule.Declare("writes and creates are begun at once")

// RuleDirectReads stands for leaving out --page-cache.
var RuleDirectReads = rule.Declare("reads are direct")

// RequestDelay is that while.
const RequestDelay = 400 * time.Millisecond

func init() {
	for _, op := range []fusedev.Opcode{fusedev.Write, fusedev.Create} {
		prompt := operations[op]
		operations[op] = func(fs *fileSystem, r *request, n *node) error {
			if !RulePromptRequests.Kept() {
				time.Sleep(RequestDelay)
			}
			return prompt(fs, r, n)
		}
	}

	replyToLookup = func(r *request, body []byte, setTimeouts func(clock.Instant) bool) {
		r.ReplyCached(body, func(deadline clock.Instant) bool {
			if !RulePromptLookup.Kept() {
				defer time.Sleep(fusedev.Lateness * 2 / 5)
			}
			return setTimeouts(deadline)
		})
	}

	operations[fusedev.Setattr] = func(fs *fileSystem, r *request, n *node) error {
		attr, err := fs.changeAttr(r, n)
		if !RulePromptSetattr.Kept() {
			time.Sleep(landingLimit / 2)
		}
		if err == nil {
			r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: kernelAttr(&attr)}))
		}
		return err
	}
}
