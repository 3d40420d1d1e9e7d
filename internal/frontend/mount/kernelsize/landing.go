package kernelsize

import "github.com/shoal-fs/shoal/internal/base/rule"

// RuleAwaitLanding keeps a late reply to a chmod from undoing the size that another mount's append has set.
var RuleAwaitLanding = rule.Declare("a size is set again once the kernel has acted on the reply to a change")

// Op tells apart the requests whose replies the kernel treats differently.
type Op uint8

// After the reply to a Write the kernel clears nothing. After that to a Setattr it drops the pages that it has cleared.
const (
	Other Op = iota
	Write
	Setattr
)

// Reply says what the kernel does with the reply to a change. The caller holds a lock until that has landed.
type Reply struct {
	Op     Op
	Unique uint64 // The kernel numbers its requests in order.
	// SetsSize means that the kernel takes the size in the reply. Otherwise it only raises its own to Reach.
	SetsSize bool
	Reach    uint64
	// MayNotReach is for a write that may be asynchronous. The kernel raises no size for one that it took for an overwrite.
	MayNotReach bool
	// UnderFolderLock means that the caller holds a folder's lock, and not the inode's own.
	UnderFolderLock bool
}

// landing is a reply that the kernel may not have acted on. Its Reach is the size that it sets or raises to.
type landing[C any] struct {
	Reply
	change *C   // It is nil if no reply is on its way, and all else is then zero.
	ran    bool // The caller has run since the reply, and so has set the size, though it may yet wait for a page.
	raises bool // Nothing else gives the kernel its size. This is only so for a write that reached Newest.
	idle   bool // The kernel had the reply's size before it, and so has no page to clear.
}

// Pages is what a transition must know of the kernel's pages of the file.
type Pages struct {
	EverFilled bool
	Zeroed     bool // The kernel may have cleared bytes of the file in a page, and kept that page.
}

// Landing returns the change whose reply may not have landed, or nil.
func (t *Tracker[C]) Landing() *C { return t.landing.change }

// Replies returns a count that rises whenever a reply is expected or has landed.
func (t *Tracker[C]) Replies() uint64 { return t.replies }

// Overtaken reports whether a reply is that to an asynchronous write, and a later request's is on its way. It then counts the
// reply, which must not be expected.
func (t *Tracker[C]) Overtaken(r Reply) bool {
	if t.landing.change == nil || r.Op != Write || t.landing.Unique <= r.Unique {
		return false
	}
	t.replies++
	return true
}

// Expect comes before the reply to a change, and after the last has landed. It calls learn, which must Learn the change's result.
// A reply that sets the size must then carry Newest.
func (t *Tracker[C]) Expect(change *C, r Reply, learn func() Pages) {
	t.assert(change != nil && t.landing.change == nil, "one reply is on its way at a time")
	t.assert(r.Op != Write || !r.SetsSize, "the reply to a write carries no size")
	before, tooSmall, tooLarge := t.newest, t.tooSmall, t.tooLarge
	pages := learn()
	if r.SetsSize {
		r.Reach, t.tooLarge = t.newest, false
	} else {
		t.tooLarge = tooLarge || max(before, r.Reach) > t.newest
	}
	// A page that is filled before the size is raised may be cleared past the old end. So only the reply to a write is left to
	// raise it, and only until the first fill.
	grows := tooSmall || before < t.newest
	raises := grows && r.Op == Write && r.Reach >= t.newest && !pages.EverFilled && !r.MayNotReach
	t.tooSmall = grows && !raises
	idle := !r.UnderFolderLock && !tooLarge && !t.stuck && !pages.Zeroed && before <= t.newest
	t.landing = landing[C]{Reply: r, change: change, raises: raises, idle: idle}
	t.replies++
}

// FirstFill comes before the kernel gets its first page of the file. From then on no growth is left to a reply.
func (t *Tracker[C]) FirstFill() { t.tooSmall = t.tooSmall || t.landing.raises }

// CallerRan says that the caller of a change has run since its reply was sent.
func (t *Tracker[C]) CallerRan(change *C) {
	if t.landing.change == change {
		t.landing.ran = true
	}
}

// HasRun reports whether the caller has run whose reply is on its way.
func (t *Tracker[C]) HasRun() bool { return t.landing.ran }

// IsIdle reports whether the reply that is on its way leaves the kernel no page to clear.
func (t *Tracker[C]) IsIdle() bool { return t.landing.idle && !t.tooLarge }

// MayLandOld reports whether the reply that is on its way may leave the kernel another size than Newest.
func (t *Tracker[C]) MayLandOld() bool {
	return t.landing.Reach > t.newest || t.landing.SetsSize && t.landing.Reach < t.newest
}

// MayClear reports whether the reply that is on its way may lower the kernel's size, and so clear bytes before an end.
func (t *Tracker[C]) MayClear(end uint64) bool {
	return t.landing.SetsSize && !t.IsIdle() && min(end, t.newest) > t.landing.Reach
}

// Landed says that the kernel has acted on the reply. It reports whether that may have cleared bytes of the file in pages that the
// kernel has kept.
func (t *Tracker[C]) Landed() (zeroed bool) {
	l := t.landing
	t.assert(l.change != nil, "only a reply that is on its way can land")
	lowered := l.SetsSize && l.Reach < t.newest
	t.tooSmall, t.tooLarge = t.tooSmall || lowered, t.tooLarge || l.Reach > t.newest
	if lowered {
		t.resized++
	}
	t.landing = landing[C]{}
	t.replies++
	return lowered && l.Op != Setattr
}
