package shard

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/config"
)

// fenceReadEvery bounds the reads of the configuration that all of a node's deleters make.
const fenceReadEvery = time.Second

// fenceReads lets the shards of a node share a read of the configuration that has yet to begin.
type fenceReads struct {
	mu      sync.Mutex
	next    *fenceRead
	allowed clock.Instant // when the next may begin
}

type fenceRead struct {
	done   chan struct{}
	config *config.Config
	err    error
}

// readFence returns the configuration from a read of the bucket that begins after the call.
func (h *Host) readFence(ctx context.Context) (*config.Config, error) {
	f := &h.fenceReads
	f.mu.Lock()
	read := f.next
	if read == nil {
		read = &fenceRead{done: make(chan struct{})}
		now := h.Clock.Now()
		wait := max(0, f.allowed.Sub(now))
		f.next, f.allowed = read, now.Add(wait+fenceReadEvery)
		h.goroutines.Go(func() {
			defer close(read.done)
			_ = clock.Sleep(h.ctx, wait) // the read meets the end of ctx again
			f.mu.Lock()
			f.next = nil
			f.mu.Unlock()
			read.config, read.err = h.ReadConfig(h.ctx)
		})
	}
	f.mu.Unlock()
	select {
	case <-read.done:
		return read.config, read.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
