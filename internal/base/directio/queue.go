package directio

import "sync"

// depth bounds the reads that a Queue has in the kernel. A fast drive needs about half of that.
const depth = 256

// endedTogether is how many reads one goroutine ends. Their callers may do all their work there, which must not be left to one processor.
const endedTogether = 8

// Queue passes reads to the kernel, as many in one call as have gathered meanwhile. It has goroutines only while reads are
// under way, and no caller ever waits for the kernel. Its zero value is ready for use.
type Queue struct {
	mu         sync.Mutex // guards the rest
	kernel     *ring      // nil before the first read, after Close, and where the kernel offers none
	opened     bool
	reads      [depth]read // by their slots
	free       []slot
	waiting    []slot // not yet submitted
	submitting bool
	reaping    bool
	inKernel   int // It is below zero while reads have ended that their submitter has yet to count.
	running    sync.WaitGroup
}

type slot uint16

type read struct {
	file   *File // held until done is called
	into   []byte
	offset int64
	done   func(n int, err error)
}

// outcome is how the read in a slot has ended: with so many bytes, or with less than none if it failed.
type outcome struct {
	slot  slot
	bytes int
}

// Start begins File.ReadAt, and takes over one hold of the file. done must not block.
func (q *Queue) Start(file *File, into []byte, offset int64, done func(n int, err error)) {
	r := read{file, into, offset, done}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.opened {
		q.open()
	}
	if q.kernel == nil || len(q.free) == 0 {
		go r.onThread()
		return
	}
	s, kernel := q.free[len(q.free)-1], q.kernel
	kernel.prepare(s, &r)
	q.reads[s], q.free, q.waiting = r, q.free[:len(q.free)-1], append(q.waiting, s)
	if !q.submitting {
		q.submitting = true
		q.running.Go(func() { q.submit(kernel) })
	}
}

// open needs mu. Without a ring, as once the machine's processes have used up fs.aio-max-nr, each read takes a thread.
func (q *Queue) open() {
	q.opened = true
	q.kernel, _ = newRing()
	for s := range slot(depth) {
		q.free = append(q.free, s)
	}
}

// Close waits for the reads that are in the kernel. Later ones take a thread each.
func (q *Queue) Close() {
	q.mu.Lock()
	kernel := q.kernel
	q.opened, q.kernel = true, nil
	q.mu.Unlock()
	if q.running.Wait(); kernel != nil {
		kernel.close()
	}
}

func (r read) onThread() { r.end(r.file.ReadAt(r.into, r.offset)) }

func (r read) end(n int, err error) {
	r.file.Release()
	r.done(n, err)
}

func (q *Queue) submit(kernel *ring) {
	var batch []slot
	for {
		q.mu.Lock()
		batch, q.waiting = q.waiting, batch[:0]
		if q.submitting = len(batch) > 0; !q.submitting {
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		for rest := batch; len(rest) > 0; {
			taken := kernel.submit(rest)
			if taken == 0 {
				q.finish([]outcome{{rest[0], -1}})
			}
			rest = rest[max(taken, 1):]
			q.expect(kernel, taken)
		}
	}
}

// expect counts reads that the kernel has taken, and sees to it that somebody awaits them.
func (q *Queue) expect(kernel *ring, taken int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.inKernel += taken; q.inKernel > 0 && !q.reaping {
		q.reaping = true
		q.running.Go(func() { kernel.reap(q.reaped) })
	}
}

// reaped ends some reads, and reports whether more are to come.
func (q *Queue) reaped(outcomes []outcome) (more bool) {
	rest := outcomes
	for ; len(rest) > endedTogether; rest = rest[endedTogether:] {
		some := [endedTogether]outcome(rest)
		q.running.Go(func() { q.finish(some[:]) })
	}
	q.finish(rest)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.inKernel -= len(outcomes)
	q.reaping = q.inKernel > 0
	return q.reaping
}

// finish repeats on a thread each read that failed, which then waits for the disk or gives the true error.
func (q *Queue) finish(outcomes []outcome) {
	for _, o := range outcomes {
		q.mu.Lock()
		r := q.reads[o.slot]
		q.reads[o.slot], q.free = read{}, append(q.free, o.slot)
		q.mu.Unlock()
		if o.bytes == len(r.into) {
			r.end(o.bytes, nil)
		} else {
			go r.onThread()
		}
	}
}
