package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RuleDrainReads is what keeps a read through the page cache from mixing two versions.
var RuleDrainReads = rule.Declare("a file's pages change only once running reads have ended")

// RuleAwaitSizes is what keeps a read from being cut at the size in a late reply to a truncate or a write.
var RuleAwaitSizes = rule.Declare("a read passes the gate only once the kernel has acted on the replies to changes")

const (
	// readCPU is far more processor time than the kernel needs to copy the longest atomic read.
	readCPU = 20 * time.Millisecond
	// drainLimit keeps a thread that gets no processor from shutting a file's gate for good.
	drainLimit = 10 * time.Second
)

// readers is who may be reading a file through the page cache. The kernel does not say when such a read ends, so the
// threads are watched through /proc. A process that cannot be watched reads directly.
type readers struct {
	cachedOpens int
	// How often reads have been let through the gate freely, and how many of those times came before the last drain.
	passes, drained uint64
	inside          map[thread.ID]struct{}    // threads that were answered while the gate was shut
	held            map[thread.ID]struct{}    // threads that wait at the gate, or in a direct read
	changers        callers                   // threads whose change has passed the gate, and may yet set the kernel's size
	dictated        atomic.Pointer[fsop.Attr] // the answer to this process's own GETATTR
	late            *lateDrain                // or nil
}

// canWatch reports whether /proc shows what a thread does.
func (fs *fileSystem) canWatch(caller thread.ID) bool {
	fs.mu.RLock()
	watchable, known := fs.watchable[caller]
	fs.mu.RUnlock()
	if known {
		return watchable
	}
	_, err := caller.Call()
	watchable = err == nil || errors.Is(err, thread.ErrRunning)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.watchable[caller] = watchable
	return watchable
}

// hold records that a thread waits at the gate or in a direct read, and so is in no read of the page cache.
func (n *node) hold(caller thread.ID) (release func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.held == nil {
		n.held = map[thread.ID]struct{}{}
	}
	n.held[caller] = struct{}{}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.held, caller)
	}
}

// enter records a thread that the next drain must wait for. It needs n.mu.
func (n *node) enter(caller thread.ID) {
	if caller == 0 || n.cachedOpens == 0 {
		return
	}
	if n.inside == nil {
		n.inside = map[thread.ID]struct{}{}
	}
	n.inside[caller] = struct{}{}
	delete(n.held, caller)
}

// loose reports whether reads may be running unseen. Unless a lease has lapsed, the file is then still at the version
// shown. It needs n.mu.
func (n *node) loose() bool { return n.passes > n.drained && n.cachedOpens > 0 }

func (n *node) mayBeRead() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.loose()
}

// These are variables so that a test can stage a crowded machine.
var (
	threadsHolding = thread.Holding
	threadCPU      = thread.ID.CPU
)

// looseThreads returns the threads that may have passed the gate unseen.
func (fs *fileSystem) looseThreads(n *node) []thread.ID {
	if !n.mayBeRead() {
		return nil
	}
	return threadsHolding(fs.conn.Device(), uint64(n.ino))
}

// drainLoose waits for the reads that passed the gate freely. Call it once the attributes have no timeout.
func (fs *fileSystem) drainLoose(n *node) {
	n.mu.Lock()
	passes := n.passes
	n.mu.Unlock()
	if fs.awaitThreads(n, fs.looseThreads(n)) {
		n.noteDrained(passes)
	}
}

func (n *node) noteDrained(passes uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.attrExpiry == 0 {
		n.drained = max(n.drained, passes)
	}
}

// expectSize records that the kernel will set the size when it gets the request's reply. It needs the gate shut.
func (n *node) expectSize(r *request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.changers == nil {
		n.changers = callers{}
	}
	n.changers[r.Thread()] = r.Answered()
}

// awaitSizes waits until the kernel has acted on those replies. One that came late would put the size of an older
// version under a read. It needs the gate shut again.
func (n *node) awaitSizes() {
	n.mu.Lock()
	changers := n.changers
	n.changers = nil
	n.mu.Unlock()
	if len(changers) == 0 || !RuleAwaitSizes.Kept() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainLimit)
	defer cancel()
	var cpu cpuMeter
	awaitEach(ctx, slices.Collect(maps.Keys(changers)), func(id thread.ID) bool { return changers[id].Load() && cpu.woken(id) })
}

// drainSeen waits for the threads that were answered while the gate was shut. It needs it shut again.
func (fs *fileSystem) drainSeen(n *node) {
	n.awaitSizes()
	n.mu.Lock()
	inside := slices.Collect(maps.Keys(n.inside))
	clear(n.inside)
	n.mu.Unlock()
	fs.awaitThreads(n, inside)
}

// awaitThreads waits until each thread has been seen outside any read of the file, and reports whether that was in time.
func (fs *fileSystem) awaitThreads(n *node, threads []thread.ID) bool {
	ctx, cancel := context.WithTimeout(context.Background(), drainLimit)
	defer cancel()
	drained := len(awaitEach(ctx, threads, fs.outsideReads(n))) == 0
	if !drained {
		fs.log.Warn("a file's pages change under reads that did not end", "inode", n.ino)
	}
	return drained
}

// outsideReads returns a test of whether a thread is in no read of the file that was running when it first met it: it is
// asleep elsewhere, is held by this process, or has run for longer than a read takes.
func (fs *fileSystem) outsideReads(n *node) func(thread.ID) bool {
	var cpu cpuMeter
	return func(id thread.ID) bool {
		_, reading := fs.readBy(n, id)
		return !reading || cpu.used(id) > readCPU || !RuleDrainReads.Kept()
	}
}

// awaitEach polls until each thread has once been done, and returns those that are left if ctx ends first.
func awaitEach(ctx context.Context, threads []thread.ID, done func(thread.ID) bool) (left []thread.ID) {
	start := leaseClock.Now()
	for threads = slices.DeleteFunc(threads, done); len(threads) > 0; threads = slices.DeleteFunc(threads, done) {
		if ctx.Err() != nil {
			return threads
		}
		thread.Pause(min(leaseClock.Now().Sub(start)/4, 5*time.Millisecond))
	}
	return nil
}

// cpuMeter has the processor time of threads when it first met them.
type cpuMeter struct{ first map[thread.ID]time.Duration }

func (m *cpuMeter) used(id thread.ID) time.Duration {
	cpu := threadCPU(id)
	if m.first == nil {
		m.first = map[thread.ID]time.Duration{}
	}
	if _, met := m.first[id]; !met {
		m.first[id] = cpu
	}
	return cpu - m.first[id]
}

// woken reports whether a thread that has been sent a reply has acted on it.
func (m *cpuMeter) woken(id thread.ID) bool { return id.Asleep() || m.used(id) > wakeCPU }

// readBy reports whether a thread may be in the middle of reading the file, and where, if it is asleep there.
func (fs *fileSystem) readBy(n *node, id thread.ID) (read thread.Read, reading bool) {
	n.mu.Lock()
	_, held := n.held[id]
	n.mu.Unlock()
	if held {
		return read, false
	}
	call, err := id.Call()
	if err != nil {
		return read, errors.Is(err, thread.ErrRunning)
	}
	return call.ReadOf(fs.conn.Device(), uint64(n.ino))
}

// readSpans reports whether a sleeping read needs some of the pages from first to end and also something else of the
// version that they replace: other pages, or the size, if that has changed and lies at commonSize or beyond.
func (fs *fileSystem) readSpans(n *node, first, end, commonSize uint64, resized bool) bool {
	return slices.ContainsFunc(fs.looseThreads(n), func(id thread.ID) bool {
		read, reading := fs.readBy(n, id)
		readEnd := read.Offset + read.Length
		if !resized {
			readEnd = min(readEnd, commonSize)
		}
		overlaps := reading && read.Offset < end && readEnd > first
		return overlaps && (read.Offset < first || readEnd > min(end, commonSize))
	})
}
