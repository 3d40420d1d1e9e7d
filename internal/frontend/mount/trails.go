package mount

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// With no timeouts, a call that changes names has just looked each of them up. So a thread's last two look-ups say exactly
// what the kernel holds for its rename or rmdir. They are kept in the ledger for as long as the thread lives.

// sighting is the answer to a look-up, with no node if the name was absent.
type sighting struct {
	slot
	name   string // empty if only a predecessor knew it
	id     fusedev.NodeID
	serial uint64
}

// mayBeInUse is false once the directory's lock has been seen in other hands: no rename then holds this answer.
func (s sighting) mayBeInUse() bool {
	return s.id != 0 && s.dir != nil && s.serial > s.dir.freed.Load()
}

// freeUpTo says that the directory's lock was free at some time after a sighting.
func (n *node) freeUpTo(serial uint64) {
	for old := n.freed.Load(); old < serial && !n.freed.CompareAndSwap(old, serial); {
		old = n.freed.Load()
	}
}

// trail is what one thread has been told. Callers without a thread id share one, which has no sightings.
type trail struct {
	caller thread.ID
	record *ledger.Record[trailRecord]

	absent  absences
	routes  routes
	listing ganeshasListing

	mu      sync.Mutex
	last    sighting
	earlier sighting // of the name before, since the kernel looks a name up twice in a row if it has changed
	repeats bool     // its call may have had the one ESTALE that the kernel hides
	asks    *node    // whose attributes its call must ask for next, or nil
	moving  move     // that its last look-up left the kernel to make
	bounce  bounce
	spared  spared
	renamed bool // its last request was a rename
	untold  bool // the reply to its last look-up is being written
	lastGrant
	sentBack uint64   // the serial of its last sighting before a wait for a move last ended with ESTALE
	anyLast  sighting // of the shared trail only: the last that any such caller was told
}

type trailRecord struct {
	Thread  thread.ID
	Repeats bool
	Timed   bool // the last name got a timeout, which the thread may not have started
	Seen    [2]seenRecord
}

type seenRecord struct {
	Dir, ID fusedev.NodeID
	Cookie  fsop.Cookie
}

func (s sighting) record() seenRecord {
	if s.dir == nil {
		return seenRecord{}
	}
	return seenRecord{s.dir.id, s.id, s.cookie}
}

func (ns *names) trailOf(caller thread.ID) *trail {
	known, ok := ns.trails.Load(caller)
	if !ok {
		record := trailRecords.Add(ns.state.ledger, trailRecord{Thread: caller})
		if known, ok = ns.trails.LoadOrStore(caller, &trail{caller: caller, record: record}); ok {
			record.Delete()
		}
	}
	t, _ := known.(*trail)
	return t
}

func (ns *names) restoreTrails() {
	for record, r := range trailRecords.All(ns.state.ledger) {
		seen := func(s seenRecord) sighting {
			return sighting{slot: slot{ns.node(s.Dir), s.Cookie}, id: s.ID, serial: ns.sightings.Add(1)}
		}
		t := &trail{caller: r.Thread, record: record, repeats: r.Repeats, earlier: seen(r.Seen[0]), last: seen(r.Seen[1])}
		if n := ns.node(t.last.id); r.Timed && n != nil && RuleAwaitPredecessor.Kept() {
			ns.inheritGrant(t, n)
		}
		ns.trails.Store(r.Thread, t)
	}
	ns.restoreRoutes()
}

// forgetEndedThreads is the sweep's.
func (ns *names) forgetEndedThreads() {
	for _, known := range ns.trails.Range {
		if t, _ := known.(*trail); t.caller.HasEnded() {
			t.takeMove()
			ns.trails.Delete(t.caller)
			t.record.Delete()
			t.routes.end()
		}
	}
}

// save needs t.mu.
func (t *trail) save() {
	t.record.Update(func(r *trailRecord) {
		r.Repeats, r.Timed, r.Seen[0], r.Seen[1] = t.repeats, t.timed != nil, t.earlier.record(), t.last.record()
	})
}

// saw comes before the reply to a look-up. What an unseen caller is told is kept with the node.
func (ns *names) saw(t *trail, at place, id fusedev.NodeID) {
	seen := sighting{at.slot(), at.name, id, ns.sightings.Add(1)}
	if t.caller == 0 {
		t.mu.Lock()
		t.anyLast = seen
		t.mu.Unlock()
		ns.mu.Lock()
		defer ns.mu.Unlock()
		if n := ns.nodes[id]; n != nil {
			n.unseen = append(slices.DeleteFunc(n.unseen, func(s sighting) bool { return s.slot == seen.slot || !s.mayBeInUse() }), seen)
			at.dir.hasUnseen.Store(true)
			expectAt(ns.client, seen.slot, n)
			n.save()
		} else if isStandIn(id) {
			oust(seen)
		}
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last.slot != seen.slot {
		if t.isBackAtBounce() {
			t.bounce = bounce{}
		}
		t.earlier = t.last
	}
	t.last, t.untold = seen, true
	t.save()
}

// told follows the reply to a look-up.
func (t *trail) told() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.untold = false
}

// awaitFinders returns once each thread whose last look-up found a node has been seen to run after the reply.
func (ns *names) awaitFinders(n *node) { ns.awaitTold(func(s sighting) bool { return s.id == n.id }) }

// awaitTold is the same for the look-ups that pick chooses.
func (ns *names) awaitTold(pick func(sighting) bool) {
	for _, known := range ns.trails.Range {
		t, _ := known.(*trail)
		for hasRun := t.caller.Watch(); ns.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			t.mu.Lock()
			found, untold := pick(t.last) && t.caller.IsVisible(), t.untold
			t.mu.Unlock()
			if !found || !untold && hasRun() {
				break
			}
		}
	}
}

// before returns the sighting of the name that the thread has looked up before it came to a place.
func (t *trail) before(at place) sighting {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last.slot == at.slot() {
		return t.earlier
	}
	return t.last
}

// heldName is what the kernel holds at a name that the caller is changing.
type heldName struct {
	*node             // nil unless that may be a directory
	sure   bool       // it is that node
	rivals []sighting // the directories that it may be instead
}

// heldAt must come before changeNames, after which the directory's lock counts as having been free.
func (ns *names) heldAt(caller thread.ID, at place) heldName {
	t := ns.trailOf(caller)
	t.mu.Lock()
	seen := []sighting{t.last, t.earlier}
	t.mu.Unlock()
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	timed := ns.timed[at.slot()]
	for _, s := range seen {
		if s.slot == at.slot() && (timed == nil || s.serial > timed.timedSerial) {
			return heldName{node: ns.nodes[s.id], sure: true}
		}
	}
	if timed != nil && caller != 0 {
		return heldName{node: timed, sure: true}
	}
	// The caller's own look-up is one of those since the lock was last free.
	held := heldName{node: ns.placed[at.slot()]}
	held.rivals = slices.DeleteFunc(slices.Clone(at.dir.ousted), func(s sighting) bool {
		return s.slot != at.slot() || !s.mayBeInUse() || held.node != nil && s.id == held.id
	})
	held.sure = held.node != nil && len(held.rivals) == 0 && !held.unnamed && !held.scattered
	return held
}

// oust records an answer to an unseen caller other than the directory that is placed there. It needs names.mu.
func oust(s sighting) {
	s.dir.ousted = append(slices.DeleteFunc(s.dir.ousted, func(old sighting) bool {
		return !old.mayBeInUse() || old.slot == s.slot && (old.id == s.id || isStandIn(old.id) && isStandIn(s.id))
	}), s)
}

// fileAt returns the node that the caller's last look-up found at a place, or nil if that was no file there.
func (ns *names) fileAt(caller thread.ID, at place) *node {
	t := ns.trailOf(caller)
	t.mu.Lock()
	seen := t.last
	if caller == 0 {
		seen = t.anyLast
	}
	t.mu.Unlock()
	if n := ns.node(seen.id); n != nil && !n.isDir && seen.slot == at.slot() {
		return n
	}
	return nil
}

// hasPassed reports whether one of the thread's last two look-ups found a directory, or was made in it. Those from before it
// was sent back do not count, since it has let go of all that it held.
func (t *trail) hasPassed(id fusedev.NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc([]sighting{t.last, t.earlier}, func(s sighting) bool {
		return s.serial > t.sentBack && (s.id == id || s.dir != nil && s.dir.id == id)
	})
}

// bounce is the last two look-ups of a rename that has been sent back with ESTALE.
type bounce struct {
	source, target slot
	serial         uint64 // of the second, or zero for none
}

// bounceRename says that the thread's rename is about to be sent back.
func (t *trail) bounceRename() {
	t.setRepeats(true)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bounce, t.sentBack = bounce{t.earlier.slot, t.last.slot, t.last.serial}, t.last.serial
}

// isBackAtBounce reports whether the thread has made the same two look-ups again, and nothing since. It needs t.mu.
func (t *trail) isBackAtBounce() bool {
	same := func(a, b slot) bool {
		return a.dir != nil && b.dir != nil && a.dir.ino == b.dir.ino && a.cookie == b.cookie
	}
	return t.bounce.serial != 0 && t.earlier.serial > t.bounce.serial && t.earlier.id != 0 &&
		same(t.earlier.slot, t.bounce.source) && same(t.last.slot, t.bounce.target)
}

func (t *trail) hasRepeatedRename() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isBackAtBounce()
}

// spared is a call that has been sent back, since it would have had the kernel take a living directory for dead.
type spared struct {
	at   slot
	call thread.Call
}

// noteSpared must follow setRepeats.
func (t *trail) noteSpared(ctx context.Context, at place) {
	if call, err := t.caller.AwaitCall(ctx); err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.spared = spared{at.slot(), call}
	}
}

// isRemovingAgain reports whether a look-up is from the repeat of such a call, which cannot be sent back again.
func (t *trail) isRemovingAgain(ctx context.Context, at place) bool {
	t.mu.Lock()
	before := t.spared
	t.mu.Unlock()
	if before.at != at.slot() {
		return false
	}
	call, err := t.caller.AwaitCall(ctx)
	return err == nil && call == before.call
}

// swapRenamed records whether the thread's last request was a rename, and returns what was recorded before.
func (t *trail) swapRenamed(renamed bool) (was bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	was, t.renamed = t.renamed, renamed
	return was
}

func (t *trail) mayRepeat() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.repeats
}

func (t *trail) setRepeats(repeats bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bounce, t.spared = (bounce{}), (spared{}); t.caller != 0 && t.repeats != repeats {
		t.repeats = repeats
		t.save()
	}
}

// leaveMove says that the kernel is about to try a move, and to repeat the call if that fails.
func (t *trail) leaveMove(m move) {
	t.setRepeats(true)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.moving = m
}

// awaitQuestion keeps timeouts from a node's attributes until the thread's next request, however late that comes, or its end.
func (t *trail) awaitQuestion(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.asks == nil { // Each look-up has begun with takeMove.
		t.asks = n
		n.expectQuestions(1)
	}
}

// takeMove is for each sign that the thread has acted on its last reply.
func (t *trail) takeMove() (m move) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.started(); t.asks != nil {
		t.asks.expectQuestions(-1)
		t.asks = nil
	}
	m, t.moving = t.moving, move{}
	return m
}
