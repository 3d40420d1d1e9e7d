package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// RuleUnwatched keeps inotify from reporting a file that may yet be lost.
var RuleUnwatched = rule.Declare("a create is answered before its commit only in a folder that nobody watches")

const (
	// A folder is crowded once leastCrowd creates have each come within queuedWithin of the answer to another thread's.
	leastCrowd   = 4
	queuedWithin = 5 * time.Millisecond
	// searchEvery finds out that a watcher has gone. A thread that was seen to add a watch has done so by then.
	searchEvery = 5 * time.Second
	// restsAfterSearch bounds the share of one processor that searches take.
	restsAfterSearch = 20
)

// crowd follows the threads that make files in a folder, and whether anybody watches it. The node's lock guards it.
//
// A search of /proc finds the watches that exist. To add one, a program needs to read the folder, so the kernel checks its
// permissions. That takes a GETATTR for as long as the attributes have no timeout. A search thus holds until either happens.
type crowd struct {
	maker    thread.ID // of the last create
	answered clock.Instant
	queued   int // creates that followed another thread's at once, less those that did not

	search     *watchSearch // the one that is under way or holds; or nil
	nextSearch clock.Instant
	births     int // that have been allowed, and are not over
}

// watchSearch is a folder's part in one search.
type watchSearch struct{ unwatched bool }

// crowds decides which creates are answered before their commits.
type crowds struct {
	*services
	// checksNewFiles is set once the kernel has been seen to send a GETATTR within an open that has made a file.
	checksNewFiles atomic.Bool

	mu      sync.Mutex
	waiting map[*watchSearch]*node // for the next search; nil unless searchAll is running
}

// admit reports whether a CREATE may be answered before its commit. If so, leave must follow once that is over.
func (cs *crowds) admit(r *request, dir *node) bool {
	now := leaseClock.Now()
	dir.mu.Lock()
	c := &dir.crowd
	if c.maker != r.Thread() && now.Sub(c.answered) < queuedWithin {
		c.queued = min(c.queued+1, 4*leastCrowd)
	} else {
		c.queued = max(c.queued-1, 0)
	}
	c.maker = r.Thread()
	crowded := c.queued >= leastCrowd
	if crowded && now >= c.nextSearch && dir.attrExpiry == 0 {
		c.nextSearch = now.Add(searchEvery)
		if c.search == nil {
			c.search = &watchSearch{}
		}
		cs.request(c.search, dir)
	}
	admitted := crowded && (c.search != nil && c.search.unwatched || !RuleUnwatched.Kept()) && cs.checksNewFiles.Load()
	if admitted {
		c.births++
	}
	dir.mu.Unlock()
	if admitted && !isOpening(r) {
		dir.leaveCrowd()
		return false
	}
	return admitted
}

func isOpening(r *request) bool {
	call, err := r.Thread().WaitingCall()
	return err == nil && call.OpensPath()
}

// noteAnswer follows each CREATE in a folder.
func (n *node) noteAnswer() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.crowd.answered = leaseClock.Now()
}

func (n *node) leaveCrowd() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.crowd.births--; n.crowd.births == 0 {
		n.wake()
	}
}

// noteCheck is given the first GETATTR of a new file, if its creator has sent that.
func (cs *crowds) noteCheck(r *request) {
	if !cs.checksNewFiles.Load() && isOpening(r) {
		cs.checksNewFiles.Store(true)
	}
}

// noteTimeout comes before a folder's attributes get one.
func (c *crowd) noteTimeout() {
	if c.search != nil {
		c.search, c.nextSearch = nil, 0
	}
}

// holdWatcher is given each GETATTR of a folder. If the caller may be adding a watch, it returns once no create there is in doubt.
func (n *node) holdWatcher(r *request) error {
	n.mu.Lock()
	relied := n.crowd.search != nil || n.crowd.births > 0
	if n.mu.Unlock(); !relied {
		return nil
	}
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil && !call.MayAddWatch() {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.crowd.search, n.crowd.nextSearch = nil, leaseClock.Now().Add(searchEvery)
	for n.crowd.births > 0 {
		if err := n.await(r.Context()); err != nil {
			return err
		}
	}
	return nil
}

// request has a folder take part in the next search that begins.
func (cs *crowds) request(search *watchSearch, dir *node) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting == nil {
		cs.waiting = map[*watchSearch]*node{}
		cs.background.Go(cs.searchAll)
	}
	cs.waiting[search] = dir
}

func (cs *crowds) searchAll() {
	for {
		cs.mu.Lock()
		taken := cs.waiting
		if cs.waiting = (map[*watchSearch]*node{}); len(taken) == 0 {
			cs.waiting = nil
			cs.mu.Unlock()
			return
		}
		cs.mu.Unlock()
		began := time.Now()
		watches, err := thread.FindWatches()
		if err != nil {
			cs.log.Debug("creates wait for their commits under the folder's lock, since its watchers cannot be found", "error", err)
		}
		for search, dir := range taken {
			dir.mu.Lock()
			search.unwatched = err == nil && !watches.MayCover(uint64(dir.ino))
			dir.mu.Unlock()
		}
		if clock.Sleep(cs.ctx, restsAfterSearch*time.Since(began)) != nil {
			return
		}
	}
}
