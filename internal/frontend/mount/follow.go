package mount

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel answers getcwd and ".." from where it has a directory, and no notification moves one. So when another mount
// does, this one looks the new path up itself. A walk through ".." first checks the directory's attributes, which the move
// has revoked, and waits there. getcwd asks nothing, so the mount also follows as soon as it hears of a change.

// RuleFollow is what takes the programs inside a directory along with it.
var RuleFollow = rule.Declare("the kernel is shown where another mount has moved a directory")

// RuleStacks stands for being root.
var RuleStacks = rule.Declare("the mount can read a caller's kernel stack")

// stageOf is for a caller that has been seen asleep in its call.
func stageOf(r *request) thread.Stage {
	if !RuleStacks.Kept() {
		return thread.StageUnknown
	}
	return r.Thread().Stage()
}

const (
	// followWait is when a caller that may hold a lock which the move needs is sent back to let go of it.
	followWait = time.Second
	// bounceAfter is the same for a rename that has just looked the directory up, and so is likely to hold those locks.
	bounceAfter = 5 * time.Millisecond
	// giveWayFor bounds the pause between a thread's renames while a move needs their lock.
	giveWayFor = 250 * time.Millisecond
	// followFor bounds the wait for a change to show, and the tries to move.
	followFor      = 2 * clock.LeaseTerm
	maxFollowPause = 500 * time.Millisecond
	// moverTimeout bounds a look-up of the mount's own. It holds locks in the kernel, behind which no job can be killed.
	moverTimeout = clock.LeaseTerm

	// An idle mount keeps its leases on the directories that it used last, since a program may be sitting in one.
	recentFolders    = 64
	watchRecentEvery = 5 * time.Second
)

// following is the task that follows one directory.
type following struct {
	again   chan struct{} // holds a wish for a try that starts later
	settled chan struct{} // closed, and replaced, after each try that leaves the directory in its place
	err     error         // of the last try
	waiters int           // callers, for whom it goes on trying
}

// isMover reports whether a request is from a thread of this process that is looking a directory up, to move it.
func (ns *names) isMover(r *request) bool {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	return ns.movers[r.Thread()] != nil
}

// mayHaveMoved follows the revocation of a directory's parent.
func (ns *names) mayHaveMoved(n *node) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.followLocked(n)
}

// awaitParent reports whether the kernel has a directory under the parent that its attributes give, and each directory
// above it likewise. If not, it first waits for the moves. A rename needs them all: the kernel refuses it unasked if, as
// it has the directories, one name is above the other.
func (ns *names) awaitParent(r *request, n *node, attr *fsop.Attr) (bool, error) {
	if !n.isDir {
		return true, nil
	}
	if ns.noteRecent(n); attr.Nlink == 0 {
		return true, nil
	}
	if err := ns.awaitLapsedNames(r.Context(), n.ino); err != nil {
		return false, err
	}
	departed, err := ns.awaitDeparture(r, n, attr.Parent)
	if err != nil {
		return false, err
	}
	worst, err := ns.awaitPlace(r, n, attr.Parent)
	for above := range ns.above(n) {
		if worst == misplaced || err != nil {
			break
		}
		var next standing
		next, err = ns.awaitPlace(r, above, 0)
		worst = min(worst, next)
	}
	return departed && worst == inPlace, err
}

// standing says how true the kernel's place for a directory is.
type standing int

const (
	misplaced standing = iota // and the caller does not wait for the move
	wasThere                  // during the call, so those above it matter
	inPlace
)

// above goes through the directories that the kernel has between one and the root.
func (ns *names) above(n *node) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for at, depth := ns.parentOf(n), 0; at != nil && at.ino != ns.rootIno && depth < unix.PathMax && yield(at); depth++ {
			at = ns.parentOf(at)
		}
	}
}

// leasesAbove returns the leases under which those are in place, or a void one. A directory's attributes get a timeout
// only under them all.
func (ns *names) leasesAbove(n *node) (leases []fsclient.Lease) {
	if !n.isDir {
		return nil
	}
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	leases = make([]fsclient.Lease, 0, 8)
	for at := n.parent; at != nil && at.parent != nil; at = at.parent {
		access, lease := ns.client.CachedAccess(at.ino)
		if access.Parent != at.parent.ino || at.scattered || len(leases) == unix.PathMax {
			return []fsclient.Lease{{}}
		}
		leases = append(leases, lease)
	}
	return leases
}

// dropAttrBelow follows the loss of the lease on a directory's parent.
func (attrs *attributes) dropAttrBelow(top *node) {
	attrs.mu.RLock()
	below := slices.Collect(maps.Keys(top.below))
	for i := 0; i < len(below); i++ {
		if below[i] != top { // the records may hold a loop for a while
			below = slices.AppendSeq(below, maps.Keys(below[i].below))
		}
	}
	attrs.mu.RUnlock()
	for _, n := range below {
		attrs.dropAttr(n)
	}
}

// awaitPlace waits until the kernel has a directory under its parent, which is zero for one further up. Time never decides
// that a caller goes on with the wrong parent.
func (ns *names) awaitPlace(r *request, n *node, parent ident.Ino) (standing, error) {
	var wait *moveWait
	furtherUp, first := parent == 0, parent
	for {
		if wait != nil || furtherUp {
			access, _, err := ns.client.Access(r.Context(), n.ino)
			if errors.Is(err, unix.ESTALE) {
				return inPlace, nil
			} else if err != nil {
				return misplaced, err
			}
			parent, first = access.Parent, cmp.Or(first, access.Parent)
		}
		ns.mu.RLock()
		right, isMover := n.parent == nil || n.parent.ino == parent && !n.scattered, ns.movers[r.Thread()] != nil
		wasRight := !right && n.parent.ino == first && !n.scattered // at some time during this call
		ns.mu.RUnlock()
		switch {
		case right:
			return inPlace, nil
		case isMover:
			return misplaced, nil
		case wasRight:
			return wasThere, nil
		case wait == nil:
			var unmoved standing
			if wait, unmoved = ns.planWait(r, n, furtherUp); wait == nil {
				ns.mayHaveMoved(n)
				return unmoved, nil
			}
		}
		if again, err := ns.awaitTry(r, n, wait); errors.Is(err, errCannotFollow) && furtherUp {
			return misplaced, nil
		} else if !again {
			return misplaced, err
		}
	}
}

// moveWait says how a caller waits for a move.
type moveWait struct {
	lockless bool             // the caller is known to hold no lock
	sendBack <-chan time.Time // or nil
	bounces  bool             // it is a rename that has just looked the directory up
}

// planWait returns nil for a caller that need not wait. The kernel checks permissions both in a walk and under a change's
// locks, which keep it from moving a directory, and the requests look alike. Only a walk needs the move. Where the caller's
// stack does not tell which it is, it is sent back to let go of its locks.
func (ns *names) planWait(r *request, n *node, furtherUp bool) (*moveWait, standing) {
	t := ns.trailOf(r.Thread())
	call, err := r.Thread().AwaitCall(r.Context())
	renames := err == nil && call.Renames()
	if err == nil && furtherUp && !renames { // a directory further up matters to no other call
		return nil, misplaced
	}
	stage := thread.StageUnknown
	if err == nil && !call.MayLock() {
		stage = thread.Walking
	} else if err == nil {
		stage = stageOf(r)
	}
	switch passed := t.hasPassed(r.Node()); {
	case stage == thread.Changing:
		return nil, misplaced
	case ns.isStillNamed(r, n):
		return nil, wasThere
	case stage == thread.Walking:
		return &moveWait{lockless: true}, misplaced
	case (renames || err != nil) && passed && t.hasRepeatedRename(): // all that it holds was found during this call
		return nil, misplaced
	case renames && passed && !t.mayRepeat():
		return &moveWait{sendBack: time.After(bounceAfter), bounces: true}, misplaced
	}
	_, _ = ns.pathOf(n) // the cluster's time does not count, and the follower meets any error again
	return &moveWait{sendBack: time.After(followWait)}, misplaced
}

// isStillNamed reports whether a directory's name is where the kernel has it, whatever parent its inode gives. It has moved
// back, or a salvage has kept half of its move, and then no move is to come.
func (ns *names) isStillNamed(r *request, n *node) bool {
	ns.mu.RLock()
	parent, name, known := n.parent, n.name, n.parent != nil && n.cookie == fsop.CookieOf(n.name) && !n.scattered
	ns.mu.RUnlock()
	if !known {
		return false
	}
	found, err := ns.client.Lookup(r.Context(), parent.ino, name)
	return err == nil && found.Ino == n.ino
}

// awaitTry waits until the follower has put a directory somewhere, and reports whether it is worth looking again.
func (ns *names) awaitTry(r *request, n *node, wait *moveWait) (again bool, _ error) {
	ns.mu.Lock()
	task := ns.followLocked(n)
	if task == nil {
		ns.mu.Unlock()
		return false, nil
	}
	settled := task.settled
	task.waiters++
	ns.mu.Unlock()
	if !wait.bounces {
		ns.starving.Add(1)
		defer ns.starving.Add(-1)
	}
	defer func() {
		ns.mu.Lock()
		defer ns.mu.Unlock()
		task.waiters--
	}()
	select {
	case <-settled:
		ns.mu.RLock()
		err, gaveUp, forgotten := task.err, n.following != task, ns.nodes[n.id] != n
		ns.mu.RUnlock()
		// ESTALE is for a lock that somebody else will let go. ENOENT may last, as when another file system covers the new path.
		if isBusy(err) && gaveUp && (!wait.lockless || !errors.Is(err, unix.ESTALE)) {
			ns.trailOf(r.Thread()).setRepeats(true)
			return false, unix.ESTALE
		}
		if errors.Is(err, unix.EACCES) || errors.Is(err, fusedev.ErrNoWayIn) {
			return false, errCannotFollow
		}
		return (err == nil || isBusy(err)) && !forgotten, nil
	case <-r.Context().Done():
		return false, unix.EINTR
	case <-wait.sendBack:
		t := ns.trailOf(r.Thread())
		if t.mayRepeat() { // a repeat looks each name up, so it holds no lock before it has passed the directory
			wait.sendBack = nil
			return !t.hasPassed(r.Node()), nil
		}
		t.bounceRename()
		return false, unix.ESTALE
	}
}

// giveWayToMoves holds up the first request after a rename between directories while a caller waits for a move. Renames that
// queue pass their lock straight on, and the kernel only tries it for a move, which would then never be made.
func (ns *names) giveWayToMoves(r *request) {
	if r.Thread() == 0 || !ns.trailOf(r.Thread()).swapRenamed(false) {
		return
	}
	for end := leaseClock.Now().Add(giveWayFor); ns.starving.Load() > 0 && leaseClock.Now() < end; {
		time.Sleep(time.Millisecond)
	}
}

// followLocked returns nil if there is nothing to follow. It needs ns.mu.
func (ns *names) followLocked(n *node) *following {
	if n.parent == nil || n.movedHere || !RuleFollow.Kept() {
		return nil
	}
	if n.following == nil {
		task := &following{again: make(chan struct{}, 1), settled: make(chan struct{})}
		n.following = task
		go ns.follow(n, task)
		return task
	}
	select {
	case n.following.again <- struct{}{}:
	default:
	}
	return n.following
}

// follow goes on until the directory is in its place under a lease: only then has the change that it awaits been seen.
func (ns *names) follow(n *node, task *following) {
	pause, end := time.Millisecond, leaseClock.Now().Add(followFor)
	for {
		lease, err := ns.relocate(n)
		ns.refreshOwners(n)
		busy := isBusy(err)
		ns.mu.Lock()
		n.pathLease, task.err = lease, err
		_, used := ns.recent[n] // with no lease, only asking shows its next move
		awaited := busy && task.waiters > 0 && leaseClock.Now() < end
		done := err == nil && lease.Until() != 0 || err != nil && !busy || leaseClock.Now() > end && (busy || !used) || ns.nodes[n.id] != n
		if done = done && len(task.again) == 0 || ns.ctx.Err() != nil; done {
			n.following = nil
		}
		if done || !busy {
			close(task.settled)
			task.settled = make(chan struct{})
		}
		if errors.Is(err, errRemoved) {
			delete(ns.recent, n)
		}
		if ns.mu.Unlock(); done {
			return
		}
		select {
		case <-task.again:
			pause, end = time.Millisecond, leaseClock.Now().Add(followFor)
		case <-time.After(pause):
			if pause = min(pause*3/2, maxFollowPause); awaited {
				pause = min(pause, bounceAfter)
			}
		case <-ns.ctx.Done():
		}
	}
}

func isBusy(err error) bool { return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) }

// errCannotFollow is for a user's mount that may not walk to a directory's new place. It lasts until a program has done so.
var errCannotFollow = fmt.Errorf("the kernel has the directory under its old parent: %w", unix.ESTALE)

var errRemoved = errors.New("the directory has been removed")

// errNameless is for what a salvage can leave of a move. The kernel's place is then as good as any.
var errNameless = errors.New("the directory's parent has no name for it")

// step is one name on the way from the root.
type step struct {
	parent ident.Ino
	name   string
}

// relocate has the kernel put a directory where it is now, and returns the lease on that.
func (ns *names) relocate(n *node) (fsclient.Lease, error) {
	last, lease, err := ns.locate(n.ino)
	if err != nil {
		return fsclient.Lease{}, err
	}
	ns.mu.Lock()
	right := n.parent.ino == last.parent && n.cookie == fsop.CookieOf(last.name) && !n.scattered && !n.unnamed && !n.unwalked
	if right {
		n.name = last.name
	}
	needless, from := right || ns.nodes[n.id] != n, n.parent
	ns.mu.Unlock()
	if needless {
		return lease, nil
	}
	// A caller that has been told of the old place has that lock until it has acted. If the walk overtook it, it would have
	// to move the directory back, which can fail, and the kernel does not repeat a call that creates a name.
	if from.ino != last.parent && !ns.awaitDirLockUntil(from, time.After(followWait)) { // its holder may be waiting for this move
		return lease, unix.ESTALE
	}
	path, err := ns.pathOf(n)
	if err != nil {
		return fsclient.Lease{}, unix.ESTALE
	}
	own, err := ns.walkTo(n, path)
	if err == nil {
		_ = unix.Close(own)
	}
	return lease, err
}

// pathOf returns the way from the root to a directory.
func (ns *names) pathOf(n *node) (path []step, err error) {
	for above := (step{parent: n.ino}); above.parent != ns.rootIno; path = append(path, above) {
		if len(path) == unix.PathMax { // the steps were not all true at once
			return nil, unix.ESTALE
		}
		if above, _, err = ns.locate(above.parent); err != nil {
			return nil, err
		}
	}
	slices.Reverse(path)
	return path, nil
}

// locate finds a directory's name, which only its parent knows.
func (ns *names) locate(ino ident.Ino) (step, fsclient.Lease, error) {
	access, lease, err := ns.client.Access(ns.ctx, ino)
	if errors.Is(err, unix.ESTALE) {
		err = errRemoved
	}
	if err != nil {
		return step{}, lease, err
	}
	var names []string
	ns.mu.RLock()
	for _, n := range ns.inodes[ino] {
		if n.name != "" {
			names = append(names, n.name)
		}
	}
	ns.mu.RUnlock()
	for _, name := range names {
		if found, err := ns.client.Lookup(ns.ctx, access.Parent, name); err != nil || found.Ino == ino {
			return step{access.Parent, name}, lease, err
		}
	}
	parent, _, parentErr := ns.client.Stat(ns.ctx, access.Parent)
	inode, _, err := ns.client.Stat(ns.ctx, ino)
	if err != nil || inode.Nlink == 0 {
		return step{}, lease, cmp.Or(err, errRemoved)
	}
	for after, more := fsop.Cookie(0), true; more; {
		page, err := ns.client.List(ns.ctx, access.Parent, after, false)
		if err != nil {
			return step{}, lease, err
		}
		for _, entry := range page.Entries {
			if after = fsop.CookieOf(entry.Name); entry.Ino == ino {
				return step{access.Parent, entry.Name}, lease, nil
			}
		}
		more = page.More
	}
	if parentErr == nil && inode.Parent == access.Parent {
		if now, _, err := ns.client.Stat(ns.ctx, access.Parent); err == nil && now.Version == parent.Version {
			return step{}, lease, errNameless
		}
	}
	return step{}, lease, unix.ENOENT // it has moved again
}

// walkTo opens a path on the mount itself with O_PATH, which moves each directory on it that the kernel has elsewhere.
func (ns *names) walkTo(n *node, path []step) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := thread.ID(unix.Gettid())
	ns.mu.Lock()
	ns.movers[self] = n
	ns.mu.Unlock()
	defer func() {
		ns.mu.Lock()
		defer ns.mu.Unlock()
		delete(ns.movers, self)
	}()

	at, err := ns.conn.OpenRoot()
	for i := 0; err == nil && i < len(path); i++ {
		above, serial := at, ns.sightings.Load()
		if at, err = ns.takeStep(above, path[i]); err == nil {
			ns.confirmPlace(ns.kernelID(at), ns.kernelID(above), path[i].name, serial)
		}
		_ = unix.Close(above)
	}
	return at, err
}

// takeStep opens a directory. If that look-up is given up, it waits for the cluster with no lock, and tries again.
func (ns *names) takeStep(above int, next step) (int, error) {
	for {
		fd, err := unix.Openat(above, next.name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if !errors.Is(err, unix.EINTR) || clock.Sleep(ns.ctx, giveWayFor) != nil {
			return fd, err
		}
		if found, err := ns.client.Lookup(ns.ctx, next.parent, next.name); err == nil && found.Ino != 0 {
			_, _, _ = ns.client.Stat(ns.ctx, found.Ino) // the next try meets any error again
		}
	}
}

// kernelID returns the node behind a descriptor, which its file handle holds, or zero. The kernel may have taken another
// thread's answer for the same name.
func (ids nodeIDs) kernelID(fd int) fusedev.NodeID {
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil || handle.Size() < 8 {
		return 0
	}
	high, low := binary.NativeEndian.Uint32(handle.Bytes()), binary.NativeEndian.Uint32(handle.Bytes()[4:])
	return ids.idOf(ident.Ino(high)<<32 | ident.Ino(low)) // A project's top may have its own handle.
}

// confirmPlace says where the kernel has just had a directory. It may since have been told of another place.
// A walk that a rename has overtaken proves nothing: the kernel checks a name without a lock, and keeps the entry wherever that has gone.
func (ns *names) confirmPlace(id, parent fusedev.NodeID, name string, after uint64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n := ns.nodes[id]; n != nil && n.isDir && n.parent != nil && n.carriedAt <= after {
		n.seenAt = sighting{slot: place{ns.nodes[parent], name}.slot(), serial: after}
		n.scattered, n.unwalked = n.slot() != n.seenAt.slot, false
		n.save()
	}
}

// noteRecent follows each use of a directory that the mount sees.
func (ns *names) noteRecent(n *node) {
	now := leaseClock.Now()
	if last := clock.Instant(n.usedAt.Load()); now.Sub(last) < sweepEvery {
		return
	}
	n.usedAt.Store(int64(now))
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.nodes[n.id] == n {
		n.save()
		ns.addRecent(n)
	}
}

// addRecent needs ns.mu.
func (ns *names) addRecent(n *node) {
	if ns.recent[n] = struct{}{}; len(ns.recent) < 2*recentFolders {
		return
	}
	byAge := slices.SortedFunc(maps.Keys(ns.recent), func(a, b *node) int { return cmp.Compare(a.usedAt.Load(), b.usedAt.Load()) })
	for _, old := range byAge[:recentFolders] {
		delete(ns.recent, old)
	}
}

// watchRecent makes sure that the mount hears of a move of the directories that it used last.
func (ns *names) watchRecent() {
	for clock.Sleep(ns.ctx, watchRecentEvery) == nil {
		idleSince := leaseClock.Now().Add(-watchRecentEvery)
		ns.mu.Lock()
		for n := range ns.recent {
			if tenure := n.pathLease.Standing(); tenure != nil && tenure.Until() > leaseClock.Now() {
				tenure.Keep()
			} else if clock.Instant(n.usedAt.Load()) < idleSince {
				ns.followLocked(n)
			}
		}
		ns.mu.Unlock()
	}
}
