package mount

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// RuleAwaitFollowers is what makes getcwd show another mount's rename at once.
var RuleAwaitFollowers = rule.Declare("a folder's rename waits for the mounts that follow it")

// moves has a folder's rename return only once getcwd shows it on the other mounts. A rename revokes the folder's AccessKey
// before it is made. A mount that uses the folder then takes the lease on its owners, which the renamer has revoked afterwards.
type moves struct {
	*names
	// announcing counts this mount's renames that wait for others. Each keeps locks that the kernel needs to move a folder.
	announcing atomic.Int32
}

// announce follows this mount's own rename of a node, which may be nil.
func (m *moves) announce(ctx context.Context, n *node) {
	if n == nil || !n.isDir || !RuleAwaitFollowers.Kept() {
		return
	}
	m.announcing.Add(1)
	defer m.announcing.Add(-1)
	_ = m.client.AwaitFollowers(ctx, n.ino) // The rename has been made.
	m.expect(n)
}

// expect is for the revocation of a folder's AccessKey. It also follows each move, after which that key is withheld for a while.
func (m *moves) expect(n *node) {
	ctx, cancel := context.WithTimeout(m.ctx, clock.LeaseTerm/3)
	defer cancel()
	m.expectWithin(ctx, n)
}

func (m *moves) expectWithin(ctx context.Context, n *node) {
	m.mu.RLock()
	_, used := m.recent[n]
	used = used && n.parent != nil && !n.movedHere
	if m.mu.RUnlock(); used {
		_, _, _ = m.client.LeaseOwners(ctx, n.ino) // The mount follows by itself in any case.
	}
}

// expectOnEntry is for a GETATTR. A job may be entering a folder whose AccessKey is withheld, as when it has just been made or
// changed, or its owner was slow to answer. No revocation would then tell of its next move or its next owner.
func (m *moves) expectOnEntry(r *request, n *node) {
	m.expectIf(r, n, func(call thread.Call) bool { return call.AsksAccess()&unix.X_OK != 0 })
}

// expectOnLookup is the same for an open with O_PATH, which sends no other request.
func (m *moves) expectOnLookup(r *request, n *node) {
	if !m.isMover(r) {
		m.expectIf(r, n, thread.Call.MayOpenPath)
	}
}

func (m *moves) expectIf(r *request, n *node, holds func(thread.Call) bool) {
	if _, lease := m.client.CachedAccess(n.ino); lease.Until() != 0 {
		return
	} else if call, err := r.Thread().AwaitCall(r.Context()); err == nil && holds(call) {
		m.expectWithin(r.Context(), n)
		m.mayHaveMoved(n) // It may have been renamed since its look-up.
	}
}

// catchUp waits for a try to follow that has begun after the call. It gives up while this mount announces a move, since two
// renames would otherwise wait for each other, and after followWait, since a job may have a lock that the move needs.
func (m *moves) catchUp(n *node) {
	defer m.expect(n)
	giveUp, look := time.After(followWait), time.NewTicker(bounceAfter)
	defer look.Stop()
	for range 2 {
		m.mu.Lock()
		task := m.followLocked(n)
		if task == nil {
			m.mu.Unlock()
			return
		}
		settled := task.settled
		m.mu.Unlock()
		for settled != nil && m.announcing.Load() == 0 {
			select {
			case <-settled:
				settled = nil
			case <-look.C:
			case <-giveUp:
				return
			}
		}
	}
}
