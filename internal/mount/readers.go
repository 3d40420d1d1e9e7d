package mount

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RuleDrainReads is what keeps a read through the page cache from mixing two versions.
var RuleDrainReads = rule.Declare("a file's pages change only once running reads have ended")

const (
	// readCPU is far more processor time than the kernel needs to copy the longest atomic read.
	readCPU = 20 * time.Millisecond
	// revokeDrainLimit bounds how long a change waits for reads, which may themselves wait for the change. Those that
	// outlast it are treated as after a lapsed lease.
	revokeDrainLimit = 300 * time.Millisecond
	// drainLimit keeps a thread that gets no processor from shutting a file's gate for good.
	drainLimit = 10 * time.Second
	maxUsers   = 1024
)

// readers is who may be reading a file through the page cache. The kernel does not say when such a read ends, so the
// threads are watched through /proc. A process that cannot be watched reads directly.
type readers struct {
	cachedOpens int
	// How often reads have been let through the gate freely, and how many of those times came before the last drain.
	passes, drained uint64
	users           map[thread.ID]struct{}    // processes that opened the file or came to its gate
	inside          map[thread.ID]struct{}    // threads that were answered while the gate was shut
	held            map[thread.ID]struct{}    // threads that wait at the gate, or in a direct read
	dictated        atomic.Pointer[fsop.Attr] // the answer to this process's own GETATTR
}

// processOf returns a thread's process, or zero if it cannot be watched.
func (fs *fileSystem) processOf(caller thread.ID) thread.ID {
	fs.mu.RLock()
	process, known := fs.processes[caller]
	fs.mu.RUnlock()
	if known {
		return process
	}
	if _, err := caller.Call(); err == nil || errors.Is(err, thread.ErrRunning) {
		process = caller.Process()
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.processes[caller] = process
	return process
}

// addUser needs n.mu.
func (n *node) addUser(process thread.ID) {
	if n.users == nil {
		n.users = map[thread.ID]struct{}{}
	}
	if _, known := n.users[process]; known || process == 0 {
		return
	}
	if len(n.users)%maxUsers == maxUsers-1 {
		maps.DeleteFunc(n.users, func(user thread.ID, _ struct{}) bool { return errors.Is(unix.Kill(int(user), 0), unix.ESRCH) })
	}
	n.users[process] = struct{}{}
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

// looseThreads returns the threads that may have passed the gate unseen.
func (n *node) looseThreads() []thread.ID {
	n.mu.Lock()
	users := slices.Collect(maps.Keys(n.users))
	loose := n.loose()
	n.mu.Unlock()
	if !loose {
		return nil
	}
	return thread.Family(users)
}

// drainLoose waits for the reads that passed the gate freely. Call it once the attributes have no timeout.
func (fs *fileSystem) drainLoose(n *node, limit time.Duration) {
	n.mu.Lock()
	passes := n.passes
	n.mu.Unlock()
	drained := fs.awaitThreads(n, n.looseThreads(), limit)
	n.mu.Lock()
	defer n.mu.Unlock()
	if drained && n.attrExpiry == 0 {
		n.drained = max(n.drained, passes)
	}
}

// drainSeen waits for the threads that were answered while the gate was shut. It needs it shut again.
func (fs *fileSystem) drainSeen(n *node) {
	n.mu.Lock()
	inside := slices.Collect(maps.Keys(n.inside))
	clear(n.inside)
	n.mu.Unlock()
	fs.awaitThreads(n, inside, drainLimit)
}

// awaitThreads waits until each thread has been seen outside any read of the file: asleep elsewhere, held by this process,
// or having run for longer than a read takes. It reports whether that was within the limit.
func (fs *fileSystem) awaitThreads(n *node, threads []thread.ID, limit time.Duration) bool {
	if !RuleDrainReads.Kept() {
		return true
	}
	start := leaseClock.Now()
	firstCPU := map[thread.ID]time.Duration{}
	outside := func(id thread.ID) bool {
		if _, reading := fs.readBy(n, id); !reading {
			return true
		}
		cpu := id.CPU()
		if _, seen := firstCPU[id]; !seen {
			firstCPU[id] = cpu
		}
		return cpu-firstCPU[id] > readCPU
	}
	for threads = slices.DeleteFunc(threads, outside); len(threads) > 0; threads = slices.DeleteFunc(threads, outside) {
		waited := leaseClock.Now().Sub(start)
		if waited > limit {
			if limit == drainLimit {
				fs.log.Warn("a file's pages change under reads that did not end", "inode", n.ino, "threads", threads)
			}
			return false
		}
		// time.Sleep would round a short pause up to a millisecond.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(min(waited/4, 5*time.Millisecond)))), nil)
	}
	return true
}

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
	return slices.ContainsFunc(n.looseThreads(), func(id thread.ID) bool {
		read, reading := fs.readBy(n, id)
		readEnd := read.Offset + read.Length
		if !resized {
			readEnd = min(readEnd, commonSize)
		}
		overlaps := reading && read.Offset < end && readEnd > first
		return overlaps && (read.Offset < first || readEnd > min(end, commonSize))
	})
}
