package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// RuleNoGates is for staging races. Without it, a request or a reply waits at any gate that a test has shut.
var RuleNoGates = rule.Declare("no test holds a request up")

// RuleShortFolderTimeout is for staging races. Without it, a busy folder's name gets LongFolderTimeout.
var RuleShortFolderTimeout = rule.Declare("a busy folder's timeout is short")

// RuleLastSoon is for staging a look-up of a folder. Without it, a name lasts only from when it would be busy.
var RuleLastSoon = rule.Declare("a folder's name lasts after a few look-ups")

// RuleTicksGoOn is left out for a machine that has just been paused. The kernel's timeouts of attributes then last a minute longer.
var RuleTicksGoOn = rule.Declare("the kernel's ticks keep up with the boot clock")

// RuleKeepNames stands for leaving out --ask-names.
var RuleKeepNames = rule.Declare("the kernel keeps names")

// LongFolderTimeout is long enough for a test on a busy machine to see a name in the kernel's cache.
const LongFolderTimeout = time.Second

// WalksToBusy is how many look-ups in a row make the next one give a folder's name a timeout.
const WalksToBusy = busyAfter

// The points at which a gate can be. A gate is a file beside the mount, and the request that waits at it makes a second.
const (
	AtStart      = "start"       // before a serving process takes over, with the name "server"
	AtLookup     = "lookup"      // before a look-up of the gate's name
	AtChange     = "change"      // before an unlink, rmdir or rename of it
	AtFallocate  = "fallocate"   // before any, with the name "file"
	AtRun        = "run"         // before the reply to the open of a start, with the name "file"
	AtWrite      = "write"       // before a write, with its offset for a name
	AtReply      = "reply"       // between making the reply to a look-up and writing it, which is like a caller that wakes late
	AtTimedReply = "timed-reply" // the same, for a reply that gives the name a timeout
	AtMiss       = "miss"        // between finding a name absent and recording that the kernel keeps it
	AtKeptMiss   = "kept-miss"   // between that and the reply
	AtVouch      = "vouch"       // before the voucher asks for the attributes of a folder, with its inode's number for a name
)

// AfterRelease is no gate. Its file, with the name "file", is made whenever a release is over.
const AfterRelease = "released"

// AtSuspend is no gate. Its file, with the name "machine", announces a suspend, and is removed once the mount is ready.
const AtSuspend = "suspend"

// RuleHearOfSuspends stands for systemd-logind.
var RuleHearOfSuspends = rule.Declare("the mount hears of a suspend")

// Tally is no gate. If its file exists, each look-up of its name adds a byte.
const Tally = "tally"

// GatePath returns the file of a gate of the mount on a folder.
func GatePath(mountDir, point, name string) string {
	return fmt.Sprint(mountDir, ".", point, ".", name)
}

// passGate makes the first request that comes to a gate wait until it is opened. So does that request if it is replayed.
func passGate(r *request, point string, nameAt int) {
	if RuleNoGates.Kept() {
		return
	}
	name := "file"
	if _, rest := fusedev.Parse[fuse.InHeader](r); point == AtWrite {
		in, _ := fusedev.Parse[fuse.WriteIn](r)
		name = fmt.Sprint(in.Offset)
	} else if point != AtFallocate && point != AtRun {
		name, _ = fusedev.CutName(rest[nameAt:])
	}
	gate, unique := GatePath(os.Args[1], point, name), fmt.Sprint(r.Unique)
	if point == AtChange {
		_ = os.WriteFile(gate+".request-"+unique, nil, 0o644)
	}
	if point == AtLookup {
		if tally, err := os.OpenFile(GatePath(os.Args[1], Tally, name), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			_, _ = tally.WriteString("+")
			_ = tally.Close()
		}
	}
	if !isShut(gate) {
		return
	}
	_ = os.Symlink(unique, gate+".reached")
	if first, _ := os.Readlink(gate + ".reached"); first == unique {
		for isShut(gate) && r.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
}

// PassStart is the gate AtStart.
func PassStart(mountDir string) {
	for !RuleNoGates.Kept() && isShut(GatePath(mountDir, AtStart, "server")) {
		time.Sleep(time.Millisecond)
	}
}

func isShut(gate string) bool {
	_, err := os.Stat(gate)
	return err == nil
}

func init() {
	for op, at := range map[fusedev.Opcode]struct {
		point  string
		nameAt int
	}{
		fusedev.Lookup: {AtLookup, 0}, fusedev.Unlink: {AtChange, 0}, fusedev.Rmdir: {AtChange, 0}, fusedev.Rename: {AtChange, 8},
		fusedev.Fallocate: {AtFallocate, 0}, fusedev.Write: {AtWrite, 0},
	} {
		answer := operations[op]
		operations[op] = func(fs *fileSystem, r *request, dir *node) error {
			passGate(r, at.point, at.nameAt)
			return answer(fs, r, dir)
		}
	}

	beforeVouching = func(dir *node) {
		if RuleNoGates.Kept() {
			return
		}
		for gate := GatePath(os.Args[1], AtVouch, fmt.Sprint(uint64(dir.ino))); isShut(gate); time.Sleep(time.Millisecond) {
			_ = os.Symlink("voucher", gate+".reached")
		}
	}

	inTicks = func(timeout time.Duration) time.Duration {
		if timeout > 0 && !RuleTicksGoOn.Kept() {
			return timeout + time.Minute
		}
		return timeout
	}

	afterStart = func(r *request) { passGate(r, AtRun, 0) }

	aroundKeeping = func(r *request, keep func() bool) bool {
		passGate(r, AtMiss, 0)
		kept := keep()
		if kept {
			passGate(r, AtKeptMiss, 0)
		}
		return kept
	}

	watchSuspends = func(ctx context.Context, _ string, before, _ func()) error { // No test uses the machine's own systemd.
		if !RuleHearOfSuspends.Kept() {
			return errors.New("this test's mount is deaf")
		}
		for !RuleNoGates.Kept() && clock.Sleep(ctx, 10*time.Millisecond) == nil {
			if gate := GatePath(os.Args[1], AtSuspend, "machine"); isShut(gate) {
				before()
				_ = os.Remove(gate)
			}
		}
		return nil
	}

	release := operations[fusedev.Release]
	operations[fusedev.Release] = func(fs *fileSystem, r *request, n *node) error {
		err := release(fs, r, n)
		if !RuleNoGates.Kept() {
			_ = os.WriteFile(GatePath(os.Args[1], AfterRelease, "file"), nil, 0o644)
		}
		return err
	}

	reply := replyToLookup
	replyToLookup = func(r *request, body []byte, setTimeouts func(clock.Instant) bool) {
		_, name := fusedev.Parse[fuse.InHeader](r)
		isShutAt := func(point string) bool {
			return !RuleNoGates.Kept() && isShut(GatePath(os.Args[1], point, strings.TrimSuffix(string(name), "\x00")))
		}
		if !isShutAt(AtReply) && !isShutAt(AtTimedReply) {
			reply(r, body, setTimeouts)
			return
		}
		if setTimeouts(leaseClock.Now().Add(fusedev.Lateness)); (*fuse.EntryOut)(unsafe.Pointer(&body[0])).EntryTimeout() > 0 {
			passGate(r, AtTimedReply, 0)
		}
		passGate(r, AtReply, 0)
		r.Reply(body)
	}

	if slices.Contains(os.Args, RuleShortFolderTimeout.Name()) {
		folderTimeout, lastsAfter = LongFolderTimeout, busyAfter
	} else if slices.Contains(os.Args, RuleLastSoon.Name()) {
		lastsAfter = busyAfter
	}
}

// HeldFor is the pause after which a folder's look-ups are counted afresh.
const HeldFor = heldFor
