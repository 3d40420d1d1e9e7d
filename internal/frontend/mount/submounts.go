package mount

import (
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// RuleMoveFirst keeps what is mounted below a directory that another mount renames.
var RuleMoveFirst = rule.Declare("a walk through a directory's old name is answered once the kernel has moved it")

// holdForMove delays the news that a name no longer stands for the directory which the kernel has there. The kernel would detach the
// mounts below that (d_invalidate in fs/dcache.c), which some builds of Linux 7.3 do not if the entry has moved meanwhile. A caller that
// is seen in a call which may hold a lock that the move needs is not delayed. An unseen one that does waits in vain.
func (ns *names) holdForMove(r *request, at place, found ident.Ino) {
	ns.mu.RLock()
	n := ns.placed[at.slot()]
	ns.mu.RUnlock()
	if n == nil || n.ino == found || isOwn(r) || !RuleMoveFirst.Kept() || !hasSubmounts(ns.conn.Device()) {
		return
	}
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil && call.MayLock() && stageOf(r) != thread.Walking {
		return
	}
	ns.mu.Lock()
	task := ns.followLocked(n)
	if task == nil {
		ns.mu.Unlock()
		return
	}
	settled := task.settled
	ns.mu.Unlock()
	select {
	case <-settled:
	case <-r.Context().Done():
	case <-time.After(clock.LeaseTerm):
	}
}

// hasSubmounts reports whether this process sees anything mounted on a folder of a device.
func hasSubmounts(device uint64) bool {
	mounts, _ := mountinfo.GetMounts(nil) // without the table it sees none
	ours := map[int]bool{}
	for _, m := range mounts {
		ours[m.ID] = unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device
	}
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return ours[m.Parent] })
}
