package mount

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

const (
	// These bound how long a change waits for reads. Those that outlast it are treated as after a lapsed lease. A read
	// may itself wait for a rename, but never for a change of bytes.
	attrDrainLimit = 300 * time.Millisecond
	dataDrainLimit = time.Second
	// confirmWithin bounds that wait together with the search for the readers. A holder that lets its lease run out is
	// never told to purge.
	confirmWithin = clock.LeaseTerm / 2
)

// lateDrain is a drain that has outlasted its revocation. The file may change meanwhile, and no page is filled: old bytes
// would be stale for a mapping, and new ones could tear a read.
type lateDrain struct {
	passes uint64 // that it covers
	ended  chan struct{}
}

// drainInTime is drainLoose for a revocation. If that can wait no longer, the drain goes on as the node's late one.
func (fs *fileSystem) drainInTime(n *node, limit time.Duration) {
	n.mu.Lock()
	drain := &lateDrain{passes: n.passes, ended: make(chan struct{})}
	covered := n.late != nil && n.late.passes == drain.passes
	n.mu.Unlock()
	if covered { // a revocation may be repeated, with no more time
		return
	}
	patience, overdue := context.WithTimeout(context.Background(), confirmWithin)
	defer overdue()
	fs.background.Go(func() {
		defer overdue()
		fs.drainRevoked(n, drain.passes, limit, overdue)
		n.mu.Lock()
		defer n.mu.Unlock()
		if close(drain.ended); n.late == drain {
			n.late = nil
		}
	})
	<-patience.Done()
	n.mu.Lock()
	defer n.mu.Unlock()
	select {
	case <-drain.ended:
	default:
		if n.late == nil || n.late.passes < drain.passes {
			n.late = drain
		}
	}
}

// drainRevoked waits for the reads of so many passes. After the limit it calls overdue, and goes on for threads that only
// lack a processor. It gives up on a read that is asleep, which may be waiting for a page.
func (fs *fileSystem) drainRevoked(n *node, passes uint64, limit time.Duration, overdue func()) {
	threads, outside := fs.looseThreads(n), fs.outsideReads(n)
	stuck := func(id thread.ID) bool { return id.Asleep() && !outside(id) }
	for range drainLimit / limit {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		threads = awaitEach(ctx, threads, outside)
		cancel()
		if len(threads) == 0 {
			n.noteDrained(passes)
			return
		}
		n.mu.Lock()
		needless := !n.loose() || n.passes > passes // the gate has drained them, or lets reads in under a new lease
		n.mu.Unlock()
		if needless || slices.ContainsFunc(threads, stuck) {
			return
		}
		overdue()
	}
}

// lockAfterLateDrain takes n.mu once no drain is late, for a fill that ends at end. It does not hold it after an error.
func (fs *fileSystem) lockAfterLateDrain(ctx context.Context, n *node, end uint64) error {
	n.mu.Lock()
	for n.late != nil {
		ended := n.late.ended
		n.mu.Unlock()
		// A purge goes in order, and will get no further than this fill's locked pages.
		fs.background.Go(func() { _ = fs.conn.DropPagesFrom(n.id, end) })
		select {
		case <-ended:
		case <-ctx.Done():
			return unix.EINTR
		}
		n.mu.Lock()
	}
	return nil
}
