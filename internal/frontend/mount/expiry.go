package mount

import (
	"maps"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/suspend"
)

// The kernel starts a timeout when the caller wakes, which may be any time later. So the mount ends each timeout itself when it
// is due. The kernel then discards the reply too, if it has the inode, and so the reply that brings an inode has no timeout.

// RuleExpireAttr is what keeps a starved caller from attributes whose lease has run out.
var RuleExpireAttr = rule.Declare("attributes are dropped when their timeout is due")

// RuleUntimedFirst lets a drop always find the inode.
var RuleUntimedFirst = rule.Declare("the reply that brings an inode gives it no timeout")

// RuleUntimedAttrs is for a mount that stalls together with its caller, and so drops nothing. Tests of the other rules on timeouts
// leave it out, so that a file stands for a folder.
var RuleUntimedAttrs = rule.Declare("the attributes of files and of open folders get no timeout")

// mayHaveTimeout is true only for a folder. Without those timeouts, each step of a path would cost another request. A program gets one
// only from a mount that cannot vouch, and not for an open folder. A squashed root's access to an open folder is judged by the mount.
func (attrs *attributes) mayHaveTimeout(n *node, vouched bool) bool {
	switch {
	case attrs.suspending.Load():
		return false
	case vouched:
		return attrs.voucher.isOn() && (!n.hasOpens.Load() || attrs.timesOpenFolders())
	case n.isDir && attrs.voucher.state.Load() != vouchesNot && RuleVouch.Kept():
		return false
	}
	return n.isDir && !n.hasOpens.Load() || !RuleUntimedAttrs.Kept()
}

func (attrs *attributes) timesOpenFolders() bool {
	return attrs.voucher.isOn() && !attrs.client.Facts().SquashRoot
}

// expiryMargin is how long before its lease a timeout is due, which leaves time to drop it.
const expiryMargin = 2 * watchEvery

// RuleShutBeforeSuspend is for the kernel's timeouts, which do not count the time that the machine sleeps.
var RuleShutBeforeSuspend = rule.Declare("all timeouts of attributes end before a suspend")

// watchSuspends is where tests stand in for systemd.
var watchSuspends = suspend.Watch

// shutBeforeSuspends leaves every gate shut through a suspend. A mount that would not hear of one keeps no names.
func (attrs *attributes) shutBeforeSuspends() {
	awake := func() { attrs.suspending.Store(false) }
	err := watchSuspends(attrs.ctx, "The kernel's caches of the tree must not outlast their leases.", attrs.shutAllGates, awake)
	if err != nil && attrs.voucher.isOn() {
		attrs.log.Warn("the kernel will ask about each name, which is slower, since the mount would not hear of a suspend", "error", err)
		attrs.keepNoNames()
	}
	awake()
}

// shutAllGates needs no lock of the kernel's. That discards the replies which are still on their way.
func (attrs *attributes) shutAllGates() {
	if !RuleShutBeforeSuspend.Kept() {
		return
	}
	attrs.suspending.Store(true)
	attrs.mu.RLock()
	nodes := slices.Collect(maps.Values(attrs.nodes))
	attrs.mu.RUnlock()
	for _, n := range nodes {
		if n.isDir {
			attrs.dropAttr(n)
		}
	}
}

// expiries has the nodes whose attributes have had a timeout since they were last expired.
type expiries struct {
	mu    sync.Mutex // may be taken under a node's lock
	nodes []*node
}

// add needs n.mu.
func (e *expiries) add(n *node) {
	if !n.expiring {
		n.expiring = true
		e.mu.Lock()
		defer e.mu.Unlock()
		e.nodes = append(e.nodes, n)
	}
}

func (e *expiries) take() (nodes []*node) {
	e.mu.Lock()
	defer e.mu.Unlock()
	nodes, e.nodes = e.nodes, nil
	return nodes
}

func (attrs *attributes) expireAttrs() {
	for clock.Sleep(attrs.ctx, watchEvery) == nil {
		for _, n := range attrs.expiries.take() {
			n.mu.Lock()
			expiry := n.attrExpiry
			due := expiry <= leaseClock.Now()
			if n.expiring = false; !due {
				attrs.expiries.add(n)
			}
			if n.mu.Unlock(); due && expiry != 0 && RuleExpireAttr.Kept() {
				_ = attrs.conn.DropAttr(n.id) // the kernel may have let it go
			}
		}
	}
}
