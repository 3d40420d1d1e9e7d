package mount

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// RuleRoomyPages is left out by tests, so that a few pages pass the bound.
var RuleRoomyPages = rule.Declare("a mount may have gigabytes of pages")

const (
	// mibDropTime is about how long one slow processor takes to drop a MiB of pages. A file takes fileDropTime besides.
	mibDropTime  = 400 * time.Microsecond
	fileDropTime = 100 * time.Microsecond
	// mostPagesEach is what one processor drops within lapseMargin and mostHeadStart, even if the watch has just gone by.
	mostPagesEach = 2 << 30
	// A file with no more than fewPages takes longer to come to than to drop.
	fewPages = 1 << 20
	// fewFiles can all lapse at once, each by itself.
	fewFiles = 32
)

// pageBudget lets a mount that is cut off drop the pages of all its files before their leases run out.
type pageBudget struct {
	headStart time.Duration // belongs to the watch
	lapsing   atomic.Int32  // drops of lapsed files that are under way
}

// droppable returns how many bytes of pages the kernel may have. It needs n.mu.
func (n *node) droppable() uint64 { return min(n.filledBytes, n.size.Newest()) }

// hasTimeFor reports whether a file's pages can stay until the next watch. It needs n.mu.
func (b *pageBudget) hasTimeFor(n *node) bool {
	return n.mayFill() && lasts(n.reliedOnUntil().Add(-b.headStart))
}

// budgetFor begins each watch. It gives a lapse a head start for the pages of all the open files, and drops those of the largest if
// no head start would do.
func (p *pages) budgetFor(open []*node) {
	type filled struct {
		*node
		bytes uint64
	}
	var files []filled
	var due []*node
	var total uint64
	for _, n := range open {
		n.mu.Lock()
		if !n.clear {
			files, total = append(files, filled{n, n.droppable()}), total+n.droppable()
			if !n.lapsed && n.droppable() <= fewPages && !p.budget.hasTimeFor(n) {
				due = append(due, n)
			}
		}
		n.mu.Unlock()
	}
	if len(due) > fewFiles {
		p.sweep(due)
	}
	p.budget.headStart = min(time.Duration(total>>20)*mibDropTime+time.Duration(len(files))*fileDropTime, mostHeadStart)
	most := uint64(runtime.NumCPU()) * mostPagesEach
	if !RuleRoomyPages.Kept() {
		most = 1 << 20
	}
	if total <= most {
		return
	}
	slices.SortFunc(files, func(a, b filled) int { return cmp.Compare(b.bytes, a.bytes) })
	for ; total > most; total, files = total-files[0].bytes, files[1:] {
		n := files[0].node
		p.background.Go(func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.dropping == 0 && n.writeLease == nil { // a drop could lose a read into a writable mapping
				p.drop(n)
			}
		})
	}
}

// sweep drops the clean pages of many files on one real-time thread, ahead of their lapses. It may run into a fill that is held, so
// the lapses do not count on it, nor wait long for it.
func (p *pages) sweep(files []*node) {
	swept := make(chan struct{})
	p.background.Go(func() {
		defer close(swept)
		_ = thread.Unovertaken(func(thread.ID) error { // it returns this function's error
			beforeDropping()
			for _, n := range files {
				p.sweepFile(n)
			}
			return nil
		})
	})
	select {
	case <-swept:
	case <-time.After(watchEvery):
	}
}

func (p *pages) sweepFile(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.writeLease != nil || len(n.fills) > 0 {
		return
	}
	file, began, all := n.backing, leaseClock.Now(), span{0, outOfReach}
	if n.mu.Unlock(); file != nil {
		file.DropPages(all.from, all.to)
	}
	p.dropSpan(n, all)
	n.mu.Lock()
	n.late.sweptFrom, n.late.sweptBy = began, leaseClock.Now()
}

// yield holds a lapsed file's request for a lease back while pages are being dropped. Thousands of such requests, each with its
// retries, would take the processors that the drops need.
func (b *pageBudget) yield(ctx context.Context) {
	const step = watchEvery / 2
	for waited := time.Duration(0); b.lapsing.Load() > fewFiles && waited < lapseMargin && clock.Sleep(ctx, step) == nil; waited += step {
		continue
	}
}
