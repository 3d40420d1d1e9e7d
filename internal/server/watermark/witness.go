package watermark

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const witnessTimeout = 5 * time.Second

// Witness tells takeovers how far a log had come by the ledger, which does not go back with the journals' disks.
type Witness struct {
	bucket  bucket.Bucket
	cluster ident.Cluster

	mu      sync.Mutex
	reading *reading // the latest
}

// reading serves all who ask while it runs, and if it succeeds, for as long as the ledger would not have been written again.
type reading struct {
	began  time.Time
	done   chan struct{}
	ledger *Ledger
	err    error
}

// NewWitness returns a Witness that has read nothing yet.
func NewWitness(b bucket.Bucket, cluster ident.Cluster) *Witness {
	return &Witness{bucket: b, cluster: cluster}
}

// Committed returns the last position that the ledger shows a segment to have committed, or zero. A damaged ledger gives an
// error until the planner has replaced it.
func (w *Witness) Committed(ctx context.Context, shard ident.Shard, segment *config.Segment) (ident.Pos, error) {
	r, ours := w.join()
	if ours {
		r.ledger, r.err = w.read(ctx)
		close(r.done)
	}
	select {
	case <-r.done:
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if r.err != nil {
		return 0, r.err
	}
	if last := r.ledger.Series(shard).Committed; last.Epoch == segment.Epoch && last.Owner == segment.Owner {
		return last.Pos, nil
	}
	return 0, nil
}

func (w *Witness) join() (_ *reading, ours bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.reading; r != nil {
		select {
		case <-r.done:
			if r.err == nil && time.Since(r.began) < Every {
				return r, false
			}
		default:
			return r, false
		}
	}
	w.reading = &reading{began: time.Now(), done: make(chan struct{})}
	return w.reading, true
}

func (w *Witness) read(ctx context.Context) (*Ledger, error) {
	ledger, _, err := bucket.Read(ctx, bucket.WithReadTimeout(w.bucket, witnessTimeout), Key(w.cluster), Decode)
	if errors.Is(err, bucket.ErrNotFound) {
		return new(Ledger), nil
	} else if err != nil {
		return nil, fmt.Errorf("reading %s: %w; if that object is gone for good, delete it", Key(w.cluster), err)
	}
	return ledger, nil
}
