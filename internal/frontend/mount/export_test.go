package mount

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// RulePromptLookup is for staging a race. Without it, the reply to LOOKUP is written a while after it got its timeouts.
var RulePromptLookup = rule.Declare("a look-up is answered at once")

// RulePromptForAll is the same for one caller: without it, a thread named LateLookups or LateRenames gets those late.
var RulePromptForAll = rule.Declare("all callers are answered alike")

const (
	LateLookups = "late look-ups"
	LateRenames = "late renames"
	lateBy      = 400 * time.Millisecond
)

// RuleUntimedFiles stands for what lookup does. Without it, a late look-up gives a file's name a timeout.
var RuleUntimedFiles = rule.Declare("a file's name gets no timeout")

// RulePromptRequests is for staging races. Without it, a write waits for a store, and a create for its name to be taken.
var RulePromptRequests = rule.Declare("writes and creates are begun at once")

// RuleRefuseStores stands for leaving out --writable-mappings.
var RuleRefuseStores = rule.Declare("writable shared mappings are refused")

// RuleDirectReads stands for leaving out --page-cache.
var RuleDirectReads = rule.Declare("reads are direct")

func init() {
	write, create := operations[fusedev.Write], operations[fusedev.Create]
	operations[fusedev.Write] = func(fs *fileSystem, r *request, n *node) error {
		if !RulePromptRequests.Kept() && r.Pid != 0 {
			n.poll(func() bool { return !n.clear && len(n.fills) == 0 })
			time.Sleep(100 * time.Millisecond)
		}
		return write(fs, r, n)
	}
	operations[fusedev.Create] = func(fs *fileSystem, r *request, dir *node) error {
		_, rest := fusedev.Parse[fuse.CreateIn](r)
		name, _ := fusedev.CutName(rest)
		for !RulePromptRequests.Kept() {
			if found, err := fs.client.Lookup(r.Context(), dir.ino, name); err != nil || found.Ino != 0 {
				break
			}
		}
		return create(fs, r, dir)
	}

	rename := operations[fusedev.Rename]
	operations[fusedev.Rename] = func(fs *fileSystem, r *request, dir *node) error {
		if isLate(r, LateRenames) {
			time.Sleep(lateBy)
		}
		return rename(fs, r, dir)
	}

	lookup := lookupHeld
	lookupHeld = func(fs *nameOps, r *request, held place) (fsclient.Found, error) {
		if isLate(r, LateLookups) {
			time.Sleep(lateBy)
		}
		return lookup(fs, r, held)
	}

	replyToLookup = func(r *request, body []byte, setTimeouts func(clock.Instant) bool) {
		if isLate(r, LateLookups) {
			setTimeouts(leaseClock.Now().Add(2 * lateBy))
			if out := (*fuse.EntryOut)(unsafe.Pointer(&body[0])); !RuleUntimedFiles.Kept() && out.IsRegular() {
				out.SetEntryTimeout(LongFolderTimeout)
			}
			time.Sleep(lateBy)
			r.Reply(body)
			return
		}
		r.ReplyCached(body, func(deadline clock.Instant) bool {
			if !RulePromptLookup.Kept() {
				defer time.Sleep(fusedev.Lateness * 2 / 5)
			}
			return setTimeouts(deadline)
		})
	}
}

func isLate(r *request, threadName string) bool {
	if RulePromptForAll.Kept() {
		return false
	}
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", r.Pid))
	return string(name) == threadName+"\n"
}

// poll waits until something that n.mu guards is true.
func (n *node) poll(met func() bool) {
	for done := false; !done; time.Sleep(time.Millisecond) {
		n.mu.Lock()
		done = met()
		n.mu.Unlock()
	}
}
