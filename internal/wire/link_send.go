package wire

import (
	"context"
	"runtime"
)

const (
	// backlogLimit is how many bytes may be queued on a link before new calls wait.
	backlogLimit = 8 << 20
	// senderRounds is how many outboxes a sender writes before it leaves the rest to another goroutine.
	senderRounds = 3
)

// send queues a frame, and never waits for the peer.
func (l *link) send(h header, body outgoing) {
	l.mu.Lock()
	l.sendAndUnlock(h, body)
}

// sendAndUnlock is send for a holder of mu. If nobody is writing the sender does it, which saves waking a goroutine.
// Otherwise the frame goes with the writer's next batch.
func (l *link) sendAndUnlock(h header, body outgoing) {
	if l.failure != nil {
		l.mu.Unlock()
		return
	}
	if l.queued == nil {
		l.queued = outboxes.Get().(*outbox)
	}
	l.queued.add(h, body)
	wasWriting := l.writing
	l.writing = true
	l.mu.Unlock()
	if wasWriting {
		return
	}
	if l.crowded.Load() {
		runtime.Gosched() // others are about to send, and one system call can serve all
	}
	if !l.write(false) {
		l.writeInBackground()
	}
}

func (l *link) writeInBackground() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		l.goroutines.Go(func() { l.write(true) })
	}
}

// write sends until nothing is queued or the link fails. Unless it may wait it can stop short, and is then still the
// writer.
func (l *link) write(mayWait bool) (done bool) {
	for round := 0; ; round++ {
		if l.sending == nil && !l.takeQueued() {
			return true
		}
		if !mayWait && round == senderRounds {
			return false
		}
		emptied, err := l.writeOutbox(mayWait)
		if err != nil {
			_ = l.close(err)
			return true
		}
		if !emptied {
			return false
		}
		l.sending.release()
		l.sending = nil
	}
}

// takeQueued gives the writer more to send, or ends its turn.
func (l *link) takeQueued() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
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
		sealed := 0
		for sealed < batchSize {
			piece := l.sending.take(batchSize - sealed)
			if len(piece) == 0 {
				break
			}
			if _, err := l.tls.Write(piece); err != nil {
				return false, err
			}
			sealed += len(piece)
		}
		if sealed == 0 {
			return true, nil
		}
	}
}

// awaitRoom waits until the backlog is within its limit or the link is closed. It lets go of mu only while it waits.
func (l *link) awaitRoom(ctx context.Context) error {
	for l.queued != nil && l.queued.size > backlogLimit {
		if l.room == nil {
			l.room = make(chan struct{})
		}
		room := l.room
		l.mu.Unlock()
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
