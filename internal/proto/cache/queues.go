package cache

// queue is a part of a cache, in memory or on disk, that is evicted oldest first.
type queue int

const (
	// probation has what has been used only once, so that a scan pushes out nothing but other scans.
	probation queue = iota
	// protected has what was used again while it was in another queue.
	protected
	// expected has what is about to be read: it has just been written, or comes next in a sequence.
	expected
	// metadata has run blocks.
	metadata

	queues
)

// shares says, as one part in so many, how much of a full cache a queue keeps. Protected gets what the others leave.
var shares = queueShares{probation: 10, expected: 5, metadata: 2}

// sharesBeforeADisk are those of a memory whose proven chunks cost little more to read from its disk.
var sharesBeforeADisk = queueShares{probation: 10, expected: 2}

type queueShares [queues]int64

// nextToEvict returns the queue that is furthest over its share, or else protected. If that is empty, so that nothing
// can be gained from it, it returns the fullest for its share.
func (shares queueShares) nextToEvict(capacity int64, bytes func(queue) int64) queue {
	next, most := protected, int64(0)
	if bytes(protected) > 0 {
		most = capacity
	}
	for q := range queues {
		if over := bytes(q) * shares[q]; over > most {
			next, most = q, over
		}
	}
	return next
}
