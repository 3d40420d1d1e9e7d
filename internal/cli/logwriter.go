package cli

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// logTimeout is how long a line waits to be written. A log that takes longer is no longer waited for.
	logTimeout = 50 * time.Millisecond
	// logBacklog bounds the bytes that are kept for it meanwhile.
	logBacklog = 1 << 20
)

// logWriter keeps a log that nobody reads from stopping the process. While the log keeps up, a line is out by the time
// that Write returns, so a crash loses none.
type logWriter struct {
	out io.Writer
	// reportDropped is told how many lines were dropped, once the log has caught up. It may call Write.
	reportDropped func(lines int)

	mu      sync.Mutex
	backlog []byte
	dropped int
	drained chan struct{} // closed when the backlog has been written; nil if nothing is being written
	stalled bool          // since drained was made
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.backlog) < logBacklog {
		w.backlog = append(w.backlog, line...)
	} else {
		w.dropped += bytes.Count(line, []byte("\n"))
	}
	if w.drained == nil {
		w.drained, w.stalled = make(chan struct{}), false
		go w.drain()
	}
	drained, stalled := w.drained, w.stalled
	if w.mu.Unlock(); stalled {
		return len(line), nil
	}
	select {
	case <-drained:
	case <-time.After(logTimeout):
		w.mu.Lock()
		w.stalled = w.drained == drained
		w.mu.Unlock()
	}
	return len(line), nil
}

func (w *logWriter) drain() {
	w.mu.Lock()
	for len(w.backlog) > 0 {
		lines := w.backlog
		w.backlog = nil
		w.mu.Unlock()
		_, _ = w.out.Write(lines) // there is nowhere to report it
		w.mu.Lock()
	}
	close(w.drained)
	dropped := w.dropped
	w.drained, w.dropped = nil, 0
	if w.mu.Unlock(); dropped > 0 {
		w.reportDropped(dropped)
	}
}
