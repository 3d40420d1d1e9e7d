package mount

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

// An exception to names.go: the name of a directory that many paths go through gets a short timeout, under the
// directory's access lease, which every change of that name revokes. It is never dropped. A revocation, or this mount's own
// change, waits until each caller has been seen to start it, and then until it has run out. That takes no lock in the kernel.
//
// A starved caller may start its timeout after the lease has run out. But a walk uses a name only with the parent's
// attributes, which the change of that name outdates too. So those are not given again until the timeout is over.

// RuleAwaitName is what makes a rename of a busy folder show at once.
var RuleAwaitName = rule.Declare("a change to a busy folder's name waits until its timeout has started and run out")

// RuleAwaitLapsedName is the same for a rename that did not wait for this mount.
var RuleAwaitLapsedName = rule.Declare("a folder is not entered while a name in it may have a timeout with no lease")

const (
	// kernelTick covers the kernel's rounding of a timeout.
	kernelTick = 20 * time.Millisecond
	// busyAfter look-ups with no pause of twice the timeout make a directory busy. So renames that queue wait only once.
	busyAfter = 16
	// restFor is how long a directory whose lease was revoked gets no timeout.
	restFor = 2 * time.Second
)

// folderTimeout is longer in some tests.
var folderTimeout = 100 * time.Millisecond

// busyFolder is guarded by node.mu.
type busyFolder struct {
	walks      int
	visits     int // like walks, with longer pauses
	walkedAt   clock.Instant
	restsUntil clock.Instant
	unstarted  int           // timeouts that a caller may not have started yet
	nameExpiry clock.Instant // of all the others
}

// timedName is guarded by names.mu.
type timedName struct {
	timedAt     slot // where the kernel may have taken the name from its cache, which leaves no trail
	timedSerial uint64
}

// lastGrant is guarded by trail.mu.
type lastGrant struct {
	timed   *node // whose name got a timeout in the thread's last reply, which it may not have started
	written bool  // that reply has been
	lasting bool
	grants  uint64
}

// leasesIfBusy counts a look-up. If the reply may have a timeout, it returns the leases for that, the directory's own first.
// It also reports whether the name is worth making last.
func (ns *names) leasesIfBusy(t *trail, n *node, at place) (_ []fsclient.Lease, lasting bool) {
	if !n.isDir || !t.caller.IsVisible() {
		return nil, false
	}
	squashes := ns.client.Facts().SquashRoot
	now := leaseClock.Now()
	n.mu.Lock()
	if n.walks++; now.Sub(n.walkedAt) > 2*folderTimeout {
		n.walks = 0
	}
	if n.visits++; now.Sub(n.walkedAt) > heldFor {
		n.visits = 0
	}
	// A call of access is judged at its look-up if root is squashed or the folder immutable. An immutable parent's attributes are no gate.
	lasting = n.visits >= lastsAfter && ns.voucher.isOn() && !squashes && n.immutableAt.Load() == 0 && at.dir.immutableAt.Load() == 0
	busy := (lasting || n.walks >= busyAfter) && now >= n.restsUntil
	n.walkedAt = now
	n.mu.Unlock()
	if !busy {
		return nil, false
	}
	_, own := ns.client.CachedAccess(n.ino)
	if !squashes {
		return []fsclient.Lease{own}, lasting
	}
	// The kernel would let root use the name unchecked.
	if parent, lease := ns.client.CachedAccess(at.dir.ino); openToAll(&parent, unix.X_OK) {
		return []fsclient.Lease{own, lease}, false
	}
	return nil, false
}

// clearNameTimeout needs ns.mu.
func (ns *names) clearNameTimeout(n *node) {
	if ns.timed[n.timedAt] == n {
		delete(ns.timed, n.timedAt)
	}
	n.timedAt = slot{}
}

// grantName returns the timeout for a name, and records it. A revocation then either shows in a lease, or finds the record.
func (ns *names) grantName(t *trail, n *node, at place, name fsclient.Lease, access []fsclient.Lease, lasting bool, deadline clock.Instant) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.started() // a reply that came too late
	n.mu.Lock()
	defer n.mu.Unlock()
	ns.mu.Lock()
	defer ns.mu.Unlock()
	timeout, tenure := folderTimeout, access[0].Standing()
	for _, lease := range access {
		timeout = timeoutUnder(lease, deadline, timeout)
	}
	if timeout < folderTimeout || name.Until() <= deadline || leaseClock.Now() < n.restsUntil {
		return 0
	}
	if lasting = lasting && ns.voucher.isOn(); !ns.horizon.admit(tenure.Until(), lasting) {
		return 0
	} else if lasting {
		ns.noteLasting(n)
		timeout = forever
	}
	ns.clearNameTimeout(n)
	n.timedAt, n.timedSerial = at.slot(), ns.sightings.Add(1)
	ns.timed[n.timedAt], ns.running[n] = n, tenure
	n.unstarted++
	t.lastGrant = lastGrant{timed: n, lasting: lasting, grants: t.grants + 1}
	t.save()
	return timeout
}

// inheritGrant takes in a timeout that a predecessor gave, under no lease of this process.
func (ns *names) inheritGrant(t *trail, n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	ns.mu.Lock()
	defer ns.mu.Unlock()
	t.lastGrant, ns.running[n] = lastGrant{timed: n, written: true}, nil
	n.unstarted++
}

func (t *trail) noteWritten(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.written = t.written || t.timed == n
}

// started follows any sign that the thread has acted on its last reply. It needs t.mu.
func (t *trail) started() {
	if n := t.timed; n != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.unstarted--
		if t.timed = nil; !t.lasting {
			n.nameExpiry = leaseClock.Now().Add(folderTimeout + kernelTick)
		}
	}
}

// hasStarted reports whether the thread has no timeout of a directory, or of any if that is nil, left to start.
func (t *trail) hasStarted(n *node, hasRun func() bool) bool {
	t.mu.Lock()
	grant := t.lastGrant
	t.mu.Unlock()
	if grant.timed == nil || n != nil && grant.timed != n {
		return true
	}
	if !grant.written || !hasRun() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.grants == grant.grants {
		t.started()
	}
	return true
}

// awaitName returns once the kernel asks before each use of a directory's name.
func (ns *names) awaitName(ctx context.Context, n *node) error {
	n.mu.Lock()
	n.restsUntil = leaseClock.Now().Add(restFor)
	n.mu.Unlock()
	if err := ns.endLasting(ctx, n); err != nil {
		return err
	}
	n.mu.Lock()
	expiry := n.nameExpiry
	n.mu.Unlock()
	return sleepUntil(ctx, max(expiry, ns.inheritedNames))
}

// awaitStarts returns once each caller that has been given a timeout for a directory's name has started it.
func (ns *names) awaitStarts(ctx context.Context, n *node) error {
	n.mu.Lock()
	unstarted := n.unstarted
	n.mu.Unlock()
	for _, known := range ns.trails.Range {
		if unstarted == 0 {
			break
		}
		t, _ := known.(*trail)
		for hasRun := t.caller.Watch(); !t.hasStarted(n, hasRun); {
			if clock.Sleep(ctx, time.Millisecond) != nil {
				return unix.EINTR
			}
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, end clock.Instant) error {
	if left := end.Sub(leaseClock.Now()); left > 0 && clock.Sleep(ctx, left) != nil {
		return unix.EINTR
	}
	return nil
}

// awaitNames is awaitName for the directories that pick chooses, under ns.mu, from those that may have a timeout.
func (ns *names) awaitNames(ctx context.Context, pick func(*node, *fsclient.Tenure) bool) error {
	var picked []*node
	ns.mu.RLock()
	for n, tenure := range ns.running {
		if pick(n, tenure) {
			picked = append(picked, n)
		}
	}
	ns.mu.RUnlock()
	for _, n := range picked {
		if err := ns.awaitName(ctx, n); err != nil {
			return err
		}
	}
	return sleepUntil(ctx, ns.inheritedNames)
}

// awaitNamesUnder returns once no name has a timeout under a directory's access lease, or the mount has stopped.
func (ns *names) awaitNamesUnder(dir *node) {
	if RuleAwaitName.Kept() && ns.awaitName(ns.ctx, dir) == nil && ns.client.Facts().SquashRoot {
		_ = ns.awaitNames(ns.ctx, func(n *node, _ *fsclient.Tenure) bool { return n.parent == dir })
	}
}

// awaitLapsedNames comes between reading a directory's attributes and giving them to the kernel. It waits out the timeouts
// that have outlived their lease, of the names in the directory and of its own, which would go along if it were moved.
func (ns *names) awaitLapsedNames(ctx context.Context, dir ident.Ino) error {
	if ns.horizon.leasesStand() {
		return sleepUntil(ctx, ns.inheritedNames)
	}
	now := leaseClock.Now()
	return ns.awaitNames(ctx, func(n *node, tenure *fsclient.Tenure) bool {
		return tenure.Until() <= now && (n.ino == dir || n.parent != nil && n.parent.ino == dir) && RuleAwaitLapsedName.Kept()
	})
}

// forgetEndedNames is the sweep's.
func (ns *names) forgetEndedNames() {
	for _, known := range ns.trails.Range {
		t, _ := known.(*trail)
		t.hasStarted(nil, t.caller.Watch())
	}
	ns.mu.RLock()
	running := slices.Collect(maps.Keys(ns.running))
	ns.mu.RUnlock()
	for _, n := range running {
		n.mu.Lock()
		ns.mu.Lock()
		ns.dropIfEnded(n)
		ns.mu.Unlock()
		n.mu.Unlock()
	}
}

// dropIfEnded needs n.mu and ns.mu.
func (ns *names) dropIfEnded(n *node) {
	if n.unstarted == 0 && n.nameExpiry < leaseClock.Now() && n.lasting.record == nil {
		delete(ns.running, n)
	}
}

// foundElsewhere makes a sighting of a timeout that has ended, since a rename may still hold what it took from the cache.
func (ns *names) foundElsewhere(ino ident.Ino, at place) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for _, n := range ns.inodes[ino] {
		if from := n.timedAt; from.dir != nil && from != at.slot() {
			n.unseen = append(n.unseen, sighting{slot: from, id: n.id, serial: ns.sightings.Add(1)})
			n.timedAt = slot{}
			go func() {
				ns.awaitDirLock(from.dir)
				ns.mu.Lock()
				defer ns.mu.Unlock()
				if ns.timed[from] == n && n.timedAt != from {
					delete(ns.timed, from)
				}
			}()
		}
	}
}
