package kernelsize_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/kernelsize"
)

const (
	seeds = 3000
	steps = 120
	sizes = 4 // There are few, so that a file often returns to a size that it has had.
)

// world is one file as its owner, a kernel and a mount have it. Whatever the mount or the kernel does without a lock is a step of
// its own, and steps of different activities interleave at random.
type world struct {
	*rand.Rand
	tracker kernelsize.Tracker[change]
	slip    string // The mount leaves this call out, to show that the checks can fail.

	size    uint64 // The owner has this size and version.
	version ident.Pos

	kernel      uint64 // The kernel has this size.
	attrVersion int    // The kernel discards the reply to a GETATTR if this has risen since the request.
	locked      bool
	unique      uint64
	filled      bool

	raises  int // These have begun and not returned.
	pushing bool
	running [][]step
	trace   []event
	broken  string
}

type step struct {
	name string
	do   func()
}

type event struct {
	name    string
	kernel  uint64
	tracker kernelsize.Tracker[change]
}

// change is one of this mount's own.
type change struct {
	kernelsize.Reply
	raisedTo uint64 // This is the largest raise that has begun since its reply was expected.
}

func (w *world) start(activity ...step) { w.running = append(w.running, activity) }

func (w *world) check(holds bool, invariant string) {
	if !holds && w.broken == "" {
		w.broken = invariant
	}
}

func (w *world) setKernel(size uint64) {
	w.kernel = size
	w.attrVersion++
}

// resizeElsewhere is another mount's change. The news of it may be overtaken.
func (w *world) resizeElsewhere() {
	w.size, w.version = w.Uint64N(sizes), w.version+1
	size, version := w.size, w.version
	w.start(step{"the mount hears of another's change", func() {
		if w.slip == "Learn" && size > w.tracker.Newest() {
			w.tracker.Assume(size)
		}
		w.tracker.Learn(size, version, 0)
	}})
}

// changeHere is a write, a truncation, a chmod, a link or a create. Only an asynchronous overwrite lets go of the lock before its reply.
func (w *world) changeHere() {
	if w.locked {
		return
	}
	w.unique++
	c, async, truncates := &change{Reply: kernelsize.Reply{Unique: w.unique}}, false, false
	switch w.IntN(4) {
	case 0, 1:
		c.Op, c.Reach, c.MayNotReach = kernelsize.Write, w.Uint64N(sizes), w.IntN(2) == 0
		async = c.MayNotReach && c.Reach <= w.kernel
	case 2:
		c.Op, c.SetsSize, truncates = kernelsize.Setattr, true, w.IntN(2) == 0
	case 3:
		c.SetsSize, c.UnderFolderLock = true, w.IntN(2) == 0
	}
	w.locked = !async
	var size uint64
	var version ident.Pos
	w.start(step{"the owner makes the change", func() {
		if truncates {
			w.size, w.version = w.Uint64N(sizes), w.version+1
		} else if c.Op == kernelsize.Write {
			w.size, w.version = max(w.size, c.Reach), w.version+1
		}
		size, version = w.size, w.version
	}}, step{"the mount answers", func() {
		if w.tracker.Overtaken(c.Reply) {
			w.tracker.Learn(size, version, 0)
			return
		} else if w.tracker.Landing() != nil {
			w.tracker.Landed()
		}
		w.tracker.Expect(c, c.Reply, func() kernelsize.Pages {
			w.tracker.Learn(size, version, 0)
			return kernelsize.Pages{EverFilled: w.filled}
		})
		size = w.tracker.Newest()
	}}, step{"the reply lands", func() {
		if async {
			return
		} else if w.locked = false; c.SetsSize {
			w.check(c.UnderFolderLock || size >= c.raisedTo, "a late reply undoes a raise")
			w.setKernel(size)
		} else {
			w.setKernel(max(w.kernel, c.Reach))
		}
	}}, step{"the caller is seen to run", func() {
		w.tracker.CallerRan(c)
	}}, step{"the mount gets the lock", func() {
		if w.tracker.Landing() == c {
			w.tracker.Landed()
		}
	}})
}

func (w *world) raise() {
	raise, now := w.tracker.Growth()
	if !now {
		return
	}
	if c := w.tracker.Landing(); c != nil {
		c.raisedTo = max(c.raisedTo, raise.Size())
	}
	w.raises++
	w.attrVersion++
	w.start(step{"the kernel takes a raise", func() {
		w.setKernel(max(w.kernel, raise.Size()))
		w.start(step{"the raise shows", func() { w.tracker.RaiseShown(raise) }})
		w.start(step{"the raise returns", func() {
			if w.raises--; w.slip != "RaiseReturned" {
				w.tracker.RaiseReturned(raise)
			}
		}})
	}})
}

func (w *world) push() {
	if w.pushing || !w.tracker.Unsettled() {
		return
	}
	w.pushing = true
	push, askedAt, answered, shows := w.tracker.BeginPush(), 0, false, false
	w.start(step{"the kernel sends the push's request", func() {
		askedAt = w.attrVersion
	}}, step{"the mount answers the push", func() {
		answered = w.tracker.MayAnswer(push) || w.slip == "MayAnswer"
		w.check(!answered || !w.filled || w.kernel >= push.Size(), "a push raises the size of a file with pages")
	}}, step{"the kernel takes the push", func() {
		if answered && askedAt == w.attrVersion {
			w.setKernel(push.Size())
		}
	}}, step{"the mount looks at the kernel's size", func() {
		shows = w.kernel == push.Size()
	}}, step{"the push ends", func() {
		if w.pushing = false; shows {
			w.tracker.PushShown(push)
		}
	}})
}

func (w *world) lapse() {
	if w.slip != "BecomeTooLarge" {
		w.tracker.BecomeTooLarge()
	}
	w.setKernel(max(w.kernel, sizes))
}

func (w *world) fill() {
	if !w.filled && w.slip != "FirstFill" {
		w.tracker.FirstFill()
	}
	w.filled = true
}

func (w *world) giveUp() {
	if !w.pushing {
		w.tracker.BecomeStuck()
	}
}

func (w *world) take(s step) {
	s.do()
	t := &w.tracker
	w.trace = append(w.trace, event{s.name, w.kernel, *t})
	w.check(w.kernel >= t.Newest() || t.TooSmall() || t.Landing() != nil, "the size is too small, unknown to the mount")
	w.check(w.kernel <= t.Newest() || t.TooLarge() || t.Stuck() || t.Landing() != nil || w.raises > 0, "the size is too large, unknown to the mount")
	w.check(w.kernel >= t.Newest() || t.MayBeLess() || !w.filled, "the size of a file with pages is left for a reply to raise")
}

func (w *world) advance() {
	i := w.IntN(len(w.running))
	s := w.running[i][0]
	if w.running[i] = w.running[i][1:]; len(w.running[i]) == 0 {
		w.running = slices.Delete(w.running, i, i+1)
	}
	w.take(s)
}

// run plays one history, and then lets the mount settle the size undisturbed.
func run(seed uint64, slip string) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), slip: slip, size: 1, version: 1, kernel: 1}
	w.tracker = kernelsize.Known[change](w.size, w.version)
	if w.IntN(4) == 0 {
		w.kernel = w.Uint64N(sizes + 1)
		w.tracker.BecomeUnknown()
	}
	raise, push := step{"a raise is due", w.raise}, step{"a push is due", w.push}
	common := []step{{"another mount resizes", w.resizeElsewhere}, {"a program makes a change", w.changeHere}, raise, push}
	rare := []step{{"a lease lapses", w.lapse}, {"a page is filled", w.fill}, {"the file is out of reach", w.giveUp}}
	for i := 0; i < steps && w.broken == ""; i++ {
		if dice := w.IntN(20); dice == 0 {
			w.take(rare[w.IntN(len(rare))])
		} else if dice < 8 || len(w.running) == 0 {
			w.take(common[w.IntN(len(common))])
		} else {
			w.advance()
		}
	}
	for _, s := range []step{{"all is quiet", func() {}}, raise, push} {
		for w.take(s); len(w.running) > 0 && w.broken == ""; {
			w.advance()
		}
	}
	w.check(w.tracker.Newest() == w.size && !w.tracker.Unsettled(), "one raise and one push do not settle the size")
	w.check(w.kernel == w.size || w.kernel > w.size && w.tracker.Stuck(), "the kernel ends with a wrong size")
	return w
}

func TestTheInvariantsHoldAgainstAModelOfTheKernel(t *testing.T) {
	for seed := range uint64(seeds) {
		if w := run(seed, ""); w.broken != "" {
			for _, e := range w.trace {
				t.Logf("%s: the kernel has %d, and the mount %+v", e.name, e.kernel, e.tracker)
			}
			t.Fatalf("with seed %d, %s", seed, w.broken)
		}
	}
}

func TestTheModelFindsEachSlip(t *testing.T) {
	want := func(slip, broken string) {
		t.Helper()
		for seed := range uint64(seeds) {
			if run(seed, slip).broken == broken {
				return
			}
		}
		t.Errorf("without %s, no seed finds that %s", slip, broken)
	}
	want("RaiseReturned", "the size is too large, unknown to the mount")
	want("BecomeTooLarge", "the size is too large, unknown to the mount")
	want("Learn", "the size is too small, unknown to the mount")
	want("FirstFill", "the size of a file with pages is left for a reply to raise")
	want("MayAnswer", "a push raises the size of a file with pages")
	defer kernelsize.RuleAwaitLanding.Omit()()
	want("RuleAwaitLanding", "a late reply undoes a raise")
}

func TestALateReportSettlesNothing(t *testing.T) {
	type tracker = kernelsize.Tracker[change]
	growDuringCreate := func(k *tracker) {
		k.Expect(new(change), kernelsize.Reply{SetsSize: true, UnderFolderLock: true}, func() kernelsize.Pages { return kernelsize.Pages{} })
		k.Learn(20, 2, 0)
	}
	for name, story := range map[string]func(*tracker) (inDoubt bool){
		"a raise, after the file has shrunk and grown again": func(k *tracker) bool {
			k.Learn(20, 2, 0)
			raise, _ := k.Growth()
			k.Learn(0, 3, 0)
			k.Learn(20, 4, 0)
			k.RaiseShown(raise)
			return k.TooSmall()
		},
		"a raise, after an unsaved write": func(k *tracker) bool {
			k.Learn(20, 2, 0)
			raise, _ := k.Growth()
			k.Learn(20, 2, 30)
			k.RaiseShown(raise)
			return k.TooSmall()
		},
		"a raise, after the reply to a create has undone it": func(k *tracker) bool {
			growDuringCreate(k)
			raise, _ := k.Growth()
			k.Landed()
			k.RaiseShown(raise)
			return k.TooSmall()
		},
		"a push, after a lapse": func(k *tracker) bool {
			k.Learn(5, 2, 0)
			push := k.BeginPush()
			k.BecomeTooLarge()
			k.PushShown(push)
			return k.TooLarge()
		},
		"a push, after an earlier raise has come late": func(k *tracker) bool {
			k.Learn(20, 2, 0)
			raise, _ := k.Growth()
			k.Learn(5, 3, 0)
			push := k.BeginPush()
			k.RaiseReturned(raise)
			k.PushShown(push)
			return k.TooLarge()
		},
	} {
		if !story(new(kernelsize.Known[change](10, 1))) {
			t.Errorf("the size is taken for right on the report of %s", name)
		}
	}
}

func TestUnsavedWritesCountUntilTheyAreLost(t *testing.T) {
	tracker := kernelsize.Known[change](10, 5)
	if !tracker.Learn(10, 5, 30) || tracker.Newest() != 30 || !tracker.TooSmall() {
		t.Errorf("an unsaved write leaves %+v", tracker)
	}
	if !tracker.Learn(20, 6, 30) || tracker.Newest() != 30 || tracker.Learn(20, 6, 0) {
		t.Errorf("the saving of a part leaves %+v", tracker)
	}
	if tracker.Relearn(); !tracker.Learn(20, 6, 0) || tracker.Newest() != 20 || !tracker.TooLarge() {
		t.Errorf("the loss of the rest leaves %+v", tracker)
	}
}

func TestACallOutOfTurnPanics(t *testing.T) {
	expect := func(tracker *kernelsize.Tracker[change], r kernelsize.Reply) {
		tracker.Expect(new(change), r, func() kernelsize.Pages { return kernelsize.Pages{} })
	}
	for name, call := range map[string]func(*kernelsize.Tracker[change]){
		"a landing of nothing": func(tracker *kernelsize.Tracker[change]) { tracker.Landed() },
		"a second reply": func(tracker *kernelsize.Tracker[change]) {
			expect(tracker, kernelsize.Reply{})
			expect(tracker, kernelsize.Reply{})
		},
		"a write that sets the size": func(tracker *kernelsize.Tracker[change]) {
			expect(tracker, kernelsize.Reply{Op: kernelsize.Write, SetsSize: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it is allowed")
				}
			}()
			call(new(kernelsize.Tracker[change]))
		})
	}
}
