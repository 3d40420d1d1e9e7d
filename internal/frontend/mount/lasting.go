package mount

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// A lasting name is a busy folder's name whose timeout does not run out. Where busyfolders.go would wait for that, the voucher ends
// it. So it is under the same lease and the same rules, and it is given only while the voucher holds the folder.

var (
	// RuleEndLastingName is what makes a rename of a folder show on a mount that has been using it.
	RuleEndLastingName = rule.Declare("a folder's lasting name is ended before it changes")
	// RuleHorizon is for a mount that freezes with one lease about to run out, after which a chown need not wait for it.
	RuleHorizon = rule.Declare("no timeout of attributes outlasts the lease of a lasting name")
)

// lastsAfter look-ups with no pause of heldFor make a folder's name last. It is larger in some tests.
var lastsAfter = 2

// lastingRecords has each folder from before its name lasts until that has been ended.
const lastingRecords ledger.Kind[fusedev.NodeID] = 81

// lastingName is guarded by names.mu.
type lastingName struct {
	record *ledger.Record[fusedev.NodeID] // nil unless the name may last
	grants uint64
	ending bool // in the background
}

// horizon keeps the timeouts of all folders' attributes within the leases of all names that have a timeout.
type horizon struct {
	mu    sync.Mutex    // may be taken under any other lock
	names clock.Instant // no such lease ends before this
	attrs clock.Instant // no such timeout ends after this
}

// admit takes in the lease of a name. It refuses that of a lasting one which would end too soon.
func (h *horizon) admit(until clock.Instant, lasting bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if lasting && until < h.attrs && RuleHorizon.Kept() {
		return false
	}
	h.names = min(h.names, until)
	return true
}

// limit returns as much as is allowed of a timeout that starts by some time.
func (h *horizon) limit(start clock.Instant, timeout time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if RuleHorizon.Kept() {
		timeout = max(0, min(timeout, h.names.Sub(start)))
	}
	h.attrs = max(h.attrs, start.Add(timeout))
	return timeout
}

// renew needs names.mu, so that no name is admitted between the look at the leases and this.
func (h *horizon) renew(names clock.Instant) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.names = names
}

func (h *horizon) leasesStand() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return leaseClock.Now() < h.names
}

// noteLasting comes before the reply that makes a folder's name last. It needs ns.mu.
func (ns *names) noteLasting(n *node) {
	if n.lasting.grants++; n.lasting.record == nil {
		n.lasting.record = lastingRecords.Add(ns.state.ledger, n.id)
	}
}

func (ns *names) mayLast(n *node) bool {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	return n.lasting.record != nil
}

// forgetLasting needs names.mu.
func (n *node) forgetLasting() {
	if n.lasting.record != nil {
		n.lasting.record.Delete()
		n.lasting.record = nil
	}
}

// restoreLasting takes in a predecessor's names as ones whose leases have lapsed. It needs ns.mu.
func (ns *names) restoreLasting() {
	for record, id := range lastingRecords.All(ns.state.ledger) {
		if n := ns.nodes[id]; n != nil && n.lasting.record == nil && RuleInheritNames.Kept() {
			n.lasting.record, ns.running[n] = record, nil
		} else {
			record.Delete()
		}
	}
}

// endLasting returns once each timeout that a folder's name has been given so far has started, and the name does not last by any of them.
func (ns *names) endLasting(ctx context.Context, n *node) error {
	ns.mu.RLock()
	before := n.lasting
	ns.mu.RUnlock()
	if err := ns.awaitStarts(ctx, n); err != nil || before.record == nil || !RuleEndLastingName.Kept() {
		return err
	} else if err := ns.voucher.expireName(n); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n.lasting.grants == before.grants {
		n.forgetLasting()
		ns.dropIfEnded(n)
	}
	return nil
}

// tendNames keeps the leases of lasting names running. It ends those that are no longer used, or whose leases are about to run out.
func (ns *names) tendNames() {
	unmounted, stop := ns.conn.WatchUnmount()
	defer stop()
	for ; ns.ctx.Err() == nil; time.Sleep(watchEvery) {
		on, idleSince := ns.voucher.isOn(), leaseClock.Now().Add(-heldFor)
		if ns.voucher.hasRoot.Load() {
			all := !on || unmounted() // The file system cannot end while the voucher holds anything.
			ns.voucher.release(time.After(watchEvery), func(n *node) bool { return all || clock.Instant(n.usedAt.Load()) < idleSince })
		}
		tenures, lasting := ns.tendLasting()
		for _, tenure := range tenures {
			tenure.Keep()
		}
		if on {
			ns.gates.shed(0.75)
		} else if ns.gates.shed(0); lasting == 0 && ns.gates.count.Load() == 0 {
			ns.voucher.state.CompareAndSwap(vouchesLast, vouchesNot)
		}
	}
}

// tendLasting returns the tenures of the names that are to go on lasting, and the number of all that last.
func (ns *names) tendLasting() (_ []*fsclient.Tenure, lasting int) {
	tenures, earliest := map[*fsclient.Tenure]struct{}{}, never
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for n, tenure := range ns.running {
		if earliest = min(earliest, tenure.Until()); n.lasting.record == nil {
			continue
		}
		if lasting++; lasts(tenure.Until()) && ns.voucher.holds(n) {
			tenures[tenure] = struct{}{}
		} else if !n.lasting.ending && RuleAwaitLapsedName.Kept() {
			n.lasting.ending = true
			go func() {
				_ = ns.endLasting(ns.ctx, n) // It fails only once the mount stops.
				ns.mu.Lock()
				defer ns.mu.Unlock()
				n.lasting.ending = false
			}()
		}
	}
	ns.horizon.renew(earliest)
	return slices.Collect(maps.Keys(tenures)), lasting
}

// keepNoNames has the mount end all the names that the kernel keeps for it, and keep no more.
func (ns *names) keepNoNames() {
	if ns.voucher.state.Load() == vouches {
		ns.voucher.state.CompareAndSwap(vouches, vouchesLast)
	}
}

// startVoucher comes before any request or revocation. It fails if the kernel keeps names that this process could not end.
func (ns *names) startVoucher(wanted bool) error {
	err := ns.voucher.start()
	inherits := false
	for range lastingRecords.All(ns.state.ledger) {
		if inherits = true; ns.voucher.calls == nil {
			return fmt.Errorf("end the names that the kernel keeps: %w", err)
		}
	}
	for range absentRecords.All(ns.state.ledger) {
		inherits = true
	}
	if err == nil && wanted {
		ns.voucher.state.Store(vouches)
	} else if inherits {
		ns.voucher.state.Store(vouchesLast)
	}
	if err != nil && wanted {
		ns.log.Info("the kernel will ask about each name, which is slower", "cause", err)
	}
	return nil
}
