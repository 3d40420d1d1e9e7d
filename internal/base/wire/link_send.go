package wire

import (
	"context"
	"runtime"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/limit"
)

// senderRounds is how many outboxes a sender writes before it leaves the rest to another goroutine.
const senderRounds = 3

// backlogLimit is how many bytes may be queued on a link before new calls wait.
var backlogLimit = limit.Declare("bytes queued on a link", 8<<20, 8<<10)

// send queues a frame, and never waits for the peer.
func (l *link) send(h header, body outgoing) {
	l.mu.Lock()
	l.sendAndUnlock(h, body)
}

// sendAndUnlock is send for a holder of mu. If nobody is writing the sender does it, which saves waking a goroutine.
// Otherwise the frame goes with the writer's next batch. It returns where the frame ends in the link's stream.
func (l *link) sendAndUnlock(h header, body outgoing) (end int64) {
	end = l.enqueue(h, body)
	l.writeAndUnlock(l.crowded.Load())
	return end
}

// sendNowAndUnlock is sendAndUnlock for a goroutine that others wait for, and that must therefore not yield. On a
// crowded link it leaves the write to another, so that the frames which it sends next can share the system call.
func (l *link) sendNowAndUnlock(h header, body outgoing) {
	l.enqueue(h, body)
	l.writeNowAndUnlock()
}

func (l *link) writeNowAndUnlock() {
	if l.writing || l.queued == nil || !l.crowded.Load() {
		l.writeAndUnlock(false)
		return
	}
	l.writing = true
	l.mu.Unlock()
	l.writeInBackground()
}

// postAndUnlock is sendAndUnlock for when the reading goroutine is busy. Less than a record's worth stays queued until
// that has nothing more to read, or somebody else sends.
func (l *link) postAndUnlock(h header, body outgoing) {
	l.enqueue(h, body)
	if l.queued != nil && l.queued.size < recordSize {
		l.posted.Store(true)
		l.mu.Unlock()
		return
	}
	l.writeAndUnlock(false)
}

// sendPosted is called by the reading goroutine before it waits for the peer.
func (l *link) sendPosted() {
	if l.posted.Swap(false) {
		l.mu.Lock()
		l.writeAndUnlock(false)
	}
}

// enqueue drops the frame if the link is closed. mu is held.
func (l *link) enqueue(h header, body outgoing) (end int64) {
	if l.failure != nil {
		return 0
	}
	if l.queued == nil {
		l.queued = outboxes.Get().(*outbox)
	}
	h.stamp = l.stamp()
	l.queuedBytes += int64(l.queued.add(h, body))
	return l.queuedBytes
}

// writeAndUnlock sends what is queued, unless somebody is writing already.
func (l *link) writeAndUnlock(yield bool) {
	if l.writing || l.queued == nil {
		l.mu.Unlock()
		return
	}
	l.writing = true
	l.mu.Unlock()
	if yield {
		runtime.Gosched() // others are about to send, and one system call can serve all
	}
	if !l.write(false) {
		l.writeInBackground()
	}
}

// reclaim returns once the link no longer refers to the payload of a call whose frame ends at end. That has nearly
// always been sent; otherwise what is left of it is copied.
func (l *link) reclaim(call callID, end int64) {
	if l.sealedBytes.Load() >= end {
		return
	}
	l.sealing.Lock()
	defer l.sealing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sending.copyPieces(call)
	l.queued.copyPieces(call)
}

func (l *link) writeInBackground() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		l.goroutines.Add(1)
		l.workers.start((*backgroundWriter)(l))
	}
}

// backgroundWriter is the job of writing what a link has queued. TLS would make a new goroutine grow its stack each time.
type backgroundWriter link

func (w *backgroundWriter) run() {
	defer w.goroutines.Done()
	(*link)(w).write(true)
}

// write sends until nothing is queued or the link fails. Unless it may wait it can stop short, and is then still the
// writer.
func (l *link) write(mayWait bool) (done bool) {
	if l.sending == nil && !l.takeQueued() {
		return true
	}
	for round := 0; mayWait || round < senderRounds; round++ {
		emptied, err := l.writeOutbox(mayWait)
		if err != nil {
			_ = l.close(err)
			return true
		}
		if !emptied {
			return false
		}
		if !l.takeQueued() {
			return true
		}
	}
	return false
}

// takeQueued gives the writer more to send, or ends its turn.
func (l *link) takeQueued() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sending != nil {
		l.sending.release()
		l.flushedBytes.Store(l.sealedBytes.Load())
	}
	l.sending, l.queued = l.queued, nil
	l.writing = l.sending != nil
	l.announceRoom()
	return l.writing
}

func (l *link) writeOutbox(mayWait bool) (emptied bool, err error) {
	for {
		if done, err := l.socket.flush(mayWait); !done {
			return false, err
		}
		if l.sending.size == 0 {
			return true, nil
		}
		if err := l.sealBatch(); err != nil {
			return false, err
		}
	}
}

var recordBuffers = sync.Pool{New: func() any { return new([recordSize]byte) }}

// sealBatch encrypts as much of sending as one system call takes.
func (l *link) sealBatch() (err error) {
	scratch := recordBuffers.Get().(*[recordSize]byte)
	defer recordBuffers.Put(scratch)
	l.sealing.Lock()
	defer l.sealing.Unlock()
	sealed := 0
	for sealed < batchSize && l.sending.size > 0 && err == nil {
		record := l.sending.takeRecord(scratch[:])
		_, err = l.tls.Write(record)
		sealed += len(record)
	}
	if l.sealedBytes.Add(int64(sealed)); sealed >= recordSize {
		l.flow.sent.Add(uint64(sealed))
	}
	return err
}

func (l *link) backlogged() bool { return l.queued != nil && backlogLimit.Exceeded(l.queued.size) }

// awaitRoom waits until the backlog is within its limit or the link is closed. It lets go of mu only while it waits.
func (l *link) awaitRoom(ctx context.Context) error {
	return l.awaitWriter(ctx, func() bool { return !l.backlogged() })
}

// awaitWriter asks done again each time that the writer has sent an outbox, or the link is closed. mu is held, as for awaitRoom.
func (l *link) awaitWriter(ctx context.Context, done func() bool) error {
	for !done() {
		if l.room == nil {
			l.room = make(chan struct{})
		}
		room := l.room
		l.writeAndUnlock(false) // what is queued may only have been posted
		select {
		case <-room:
		case <-ctx.Done():
		}
		l.mu.Lock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (l *link) announceRoom() {
	if l.room != nil {
		close(l.room)
		l.room = nil
	}
}
