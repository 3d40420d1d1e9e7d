// Package kernelsize tracks what a mount can know of the size that the kernel has of a file. It does no I/O, takes no lock and
// reads no clock. The mount reports each event, and asks what it may do next.
//
// Three things set the kernel's size, and the kernel confirms none of them:
//
//   - The reply to a change lands whenever its caller wakes, whatever has happened since. See Expect and Landed.
//   - A raise is a notification, which can only make the size larger. See Growth.
//   - A push is a GETATTR of the mount's own, and the only way to lower the size. See BeginPush.
//
// docs/internals/mount.md says why the size matters.
package kernelsize

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Tracker is the state of one file. C is what the mount keeps of a change until its reply has landed. The zero Tracker is for an
// empty file whose size the kernel has.
//
// These hold between any two calls. The third is asserted. The others depend on the kernel, so a test checks them against a model of it.
//
//  1. If the kernel's size is below Newest, then TooSmall holds, or a reply has yet to be reported as landed.
//  2. If it is above Newest, then TooLarge or Stuck holds, or such a reply or a raise is under way.
//  3. At most one reply is on its way.
//  4. No raise begins while a reply that sets a smaller size under the inode's lock is on its way.
//  5. Once the file has had a page, no push raises the size, and no growth is left to a reply alone.
type Tracker[C any] struct {
	newest  uint64
	version ident.Pos // The DataVersion of newest. It falls only in Relearn.

	tooSmall, tooLarge bool
	stuck              bool // It takes the place of tooLarge while no push can be made.

	landing landing[C]
	replies uint64 // It rises whenever a reply is expected or has landed.

	// The mount reports what it has seen of the kernel's size some time after it has looked. These counts show whether that may be
	// out of date, even if the file is back at the size that it had.
	resized    uint64 // It rises when newest changes, or a reply has lowered the kernel's size below that.
	overstated uint64 // It rises when something else may have raised the kernel's size above newest.
}

// Known returns the state of a file that the kernel is about to hear of for the first time.
func Known[C any](size uint64, version ident.Pos) Tracker[C] {
	return Tracker[C]{newest: size, version: version}
}

// Newest returns the newest size that the mount knows, which is the one that the kernel should have.
func (t *Tracker[C]) Newest() uint64 { return t.newest }

// Version returns the DataVersion that Newest is known from.
func (t *Tracker[C]) Version() ident.Pos { return t.version }

// TooSmall reports whether the kernel's size may be below Newest.
func (t *Tracker[C]) TooSmall() bool { return t.tooSmall }

// TooLarge reports whether the kernel's size may be above Newest, and a push should lower it.
func (t *Tracker[C]) TooLarge() bool { return t.tooLarge }

// Stuck reports whether the kernel's size may stay above Newest, since the mount has found no way to the file.
func (t *Tracker[C]) Stuck() bool { return t.stuck }

// Unsettled reports whether the size needs a raise or a push.
func (t *Tracker[C]) Unsettled() bool { return t.tooSmall || t.tooLarge }

// MayBeLess reports whether the kernel's size may be below Newest, now or once a reply has landed.
func (t *Tracker[C]) MayBeLess() bool { return t.tooSmall || t.MayLandOld() }

// MayBeMore reports whether the kernel's size may be above Newest, now or once a reply has landed.
func (t *Tracker[C]) MayBeMore() bool { return t.tooLarge || t.stuck || t.MayLandOld() }

// Learn takes in the size that the owner has reported at a version, and the end of the writes that have been answered but are not
// yet saved. It reports false, and changes nothing, if neither is news.
func (t *Tracker[C]) Learn(size uint64, version ident.Pos, unsavedEnd uint64) bool {
	switch {
	case version > t.version:
		size, t.version = max(size, unsavedEnd), version
	case unsavedEnd > t.newest:
		size = unsavedEnd
	default:
		return false
	}
	t.tooSmall, t.tooLarge = t.tooSmall || size > t.newest, t.tooLarge || size < t.newest
	if size != t.newest {
		t.newest = size
		t.resized++
	}
	return true
}

// Relearn makes the present version news again, since Newest has counted writes that were lost.
func (t *Tracker[C]) Relearn() { t.version = max(t.version, 1) - 1 }

// Assume is Learn for a size that the kernel needs no help with: that of a folder, a link or a file that can never change.
func (t *Tracker[C]) Assume(size uint64) { t.newest = size }

// BecomeUnknown is for a file that a successor inherits. The kernel may have any size.
func (t *Tracker[C]) BecomeUnknown() { t.tooSmall, t.tooLarge = true, true }

// BecomeFinal is for an inherited file that can never change, and whose size a predecessor has settled.
func (t *Tracker[C]) BecomeFinal() { t.tooSmall, t.tooLarge = false, false }

// BecomeTooLarge comes before the kernel is given a size past the end, or after it has shown that it has one.
func (t *Tracker[C]) BecomeTooLarge() {
	t.tooLarge = true
	t.overstated++
}

// BecomeStuck gives up lowering the size, until a later push is confirmed. It reports whether that is news.
func (t *Tracker[C]) BecomeStuck() bool {
	news := t.tooLarge && !t.stuck
	t.stuck, t.tooLarge = t.stuck || t.tooLarge, false
	return news
}

// Raise is a notification that is to make the kernel's size no smaller than some size.
type Raise struct {
	size    uint64
	resized uint64
}

// Size returns what to raise the kernel's size to.
func (r Raise) Size() uint64 { return r.size }

// Growth returns the raise that the kernel's size needs, and whether it needs one and may have it now.
func (t *Tracker[C]) Growth() (_ Raise, now bool) {
	return Raise{t.newest, t.resized}, t.tooSmall && !t.GrowthWaits()
}

// GrowthWaits reports whether the size needs a raise, but must stand still. The reply that is on its way would lower it again,
// and the kernel would clear the pages in between.
func (t *Tracker[C]) GrowthWaits() bool {
	return t.tooSmall && t.MayLandOld() && t.landing.SetsSize && !t.landing.UnderFolderLock && RuleAwaitLanding.Kept()
}

// RaiseShown says that the kernel's size has been no smaller than a raise's. The notification may still be blocked.
func (t *Tracker[C]) RaiseShown(r Raise) { t.tooSmall = t.tooSmall && t.resized != r.resized }

// RaiseReturned says that a raise's notification is over. The file may have shrunk meanwhile.
func (t *Tracker[C]) RaiseReturned(r Raise) {
	if t.newest < r.size {
		t.BecomeTooLarge()
	}
}

// Push is a GETATTR of the mount's own, whose reply is to set the kernel's size.
type Push struct {
	size   uint64
	lowers bool
	events uint64
}

// Size returns the size to set.
func (p Push) Size() uint64 { return p.size }

// Lowers reports whether the push may lower the size, so that the kernel goes on to clear what lies past it.
func (p Push) Lowers() bool { return p.lowers }

// BeginPush returns a push of Newest.
func (t *Tracker[C]) BeginPush() Push { return Push{t.newest, t.tooLarge, t.events()} }

// events rises with everything but a push that may leave the kernel another size than Newest.
func (t *Tracker[C]) events() uint64 { return t.replies + t.resized + t.overstated }

// MayAnswer reports whether the reply to a push may set the size. None may raise it: the kernel would go on to clear what lies
// past that, which no drop waits for unless the push lowers. Nor may a late reply land after it, but for that to a write whose
// caller has run, after which the kernel clears nothing.
func (t *Tracker[C]) MayAnswer(p Push) bool {
	return p.size == t.newest && !t.tooSmall && (!t.MayLandOld() || t.landing.ran && t.landing.Op == Write)
}

// PushShown says that the kernel has been seen to have exactly a push's size. That settles it, unless it is old news.
func (t *Tracker[C]) PushShown(p Push) {
	if p.size == t.newest && p.events == t.events() {
		t.tooSmall, t.tooLarge, t.stuck = false, false, false
	}
}

// assert panics at a call that would break an invariant, which is a bug in the mount.
func (t *Tracker[C]) assert(holds bool, invariant string) {
	if !holds {
		panic(fmt.Sprintf("kernelsize: %s, but the state is %+v", invariant, *t))
	}
}
