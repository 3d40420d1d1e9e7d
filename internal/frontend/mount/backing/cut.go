package backing

import (
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleTrim is what ends MAP_POPULATE and mlock of a mapping that passes the end of its file.
var RuleTrim = rule.Declare("a fault past the end lowers the size of a backing file")

// RuleTruncate is what takes a changed page away from a private mapping when its file is cut short.
var RuleTruncate = rule.Declare("a mount's own truncation lowers the size of the backing file")

// RuleGrowthAwaitsCut keeps the kernel from discarding private changes to the pages by which a file has just grown.
var RuleGrowthAwaitsCut = rule.Declare("a growth waits until the kernel has finished lowering a backing file's size")

// cut is the lowering of the kernel's size beside mappings. The file's mu guards it.
//
// The kernel sets the size, waits for the locked pages past it, and then discards private copies of those pages
// (truncate_pagecache in mm/truncate.c). So the file must not grow in between, and Reach waits. Its caller has locks that
// fills need. So a cut lands only once the Mapper has no fill of such a page, and later ones are refused without it.
type cut struct {
	to      uint64   // The file's size <= to. It is unbounded if no cut is wanted.
	landing bool     // The kernel may be lowering its size to Bound.
	fills   []uint64 // It has the offset of the last page of each fill that the Mapper has.
	changed sync.Cond
}

// Step is a point at which a test can hold a change of size up.
type Step int

const (
	// Answering is when a look-up has got its size, and has yet to be answered.
	Answering Step = iota
	// Reading is when a fill has locked its pages, and has yet to be looked at.
	Reading
	// Raised is when the kernel has been told of a larger size.
	Raised
	// Opening is when the kernel has asked to open a backing file, and has yet to be looked at.
	Opening
)

// AtStep is set only by tests.
var AtStep = func(Step) {}

// Trim lowers the kernel's size in the background, after a fault past the end. MAP_POPULATE and mlock repeat a refused fill
// until the page lies past that size (__mm_populate in mm/gup.c). It does not block, and does nothing to a nil File.
// The caller must call Reach for each larger size.
func (f *File) Trim(size uint64) {
	if f != nil && RuleTrim.Kept() && f.wantCut(size) {
		go f.makeCut()
	}
}

// Truncate is Trim that closes the channel once the kernel has the size, or the file has outgrown it. Only a lower size
// makes the kernel discard the pages that private mappings have changed.
func (f *File) Truncate(size uint64) <-chan struct{} {
	done := make(chan struct{})
	if RuleTruncate.Kept() {
		f.wantCut(size)
	}
	go func() {
		defer close(done)
		f.makeCut()
	}()
	return done
}

// wantCut reports false if such a cut is under way already.
func (f *File) wantCut(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.cut.to
	f.cut.to = min(before, boundOf(size))
	return f.cut.to < before
}

// makeCut returns once no cut is wanted. It repeats the look-up, since a drop of pages voids the reply.
func (f *File) makeCut() {
	for f.awaitFillsPastCut() {
		f.conn.cutting.Lock()
		f.conn.openers.do(f.landCut)
		f.conn.cutting.Unlock()
	}
}

// awaitFillsPastCut reports whether a cut is still wanted.
func (f *File) awaitFillsPastCut() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.cut.to != unbounded && f.hasFillPastCut() {
		f.cut.changed.Wait()
	}
	return f.cut.to != unbounded
}

// hasFillPastCut needs f.mu.
func (f *File) hasFillPastCut() bool {
	return len(f.cut.fills) > 0 && slices.Max(f.cut.fills) >= min(f.cut.to, f.Bound)
}

// landCut tries once to give the kernel the lower size. It runs on an opener, so that no growth waits for one to be free.
func (f *File) landCut() {
	f.mu.Lock()
	defer f.mu.Unlock()
	to := f.cut.to
	if to == unbounded || f.hasFillPastCut() {
		return
	}
	f.Bound = min(f.Bound, to)
	f.save()
	f.cut.landing = f.Bound != SmallSize // That ends within a page, for whose fill the kernel would wait too.
	f.mu.Unlock()
	size, err := f.conn.openers.sizeOf(nameOf(f.Node))
	f.conn.report("lower the size of", f.Node, err)
	f.mu.Lock()
	if f.cut.landing = false; err != nil || size <= f.cut.to {
		f.cut.to = unbounded
	}
	f.cut.changed.Broadcast()
}

// endCutBelow returns once no cut to less than a size is wanted or landing. It needs f.mu, and may release it meanwhile.
func (f *File) endCutBelow(size uint64) {
	if size > f.cut.to {
		f.cut.to = unbounded
		f.cut.changed.Broadcast()
	}
	for f.cut.landing && size > f.Bound && RuleGrowthAwaitsCut.Kept() {
		f.cut.changed.Wait()
	}
}

// enterFill reports false if a cut takes the fill's last page away. Otherwise leaveFill must follow.
func (f *File) enterFill(last uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last >= f.cut.to || f.cut.landing && last >= f.Bound {
		return false
	}
	f.loose = f.loose || last >= f.Bound
	f.cut.fills = append(f.cut.fills, last)
	return true
}

func (f *File) leaveFill(last uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := slices.Index(f.cut.fills, last)
	f.cut.fills = slices.Delete(f.cut.fills, at, at+1)
	f.cut.changed.Broadcast()
}
