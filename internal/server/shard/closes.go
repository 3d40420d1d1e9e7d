package shard

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// watchFor is how long a WatchLocks is held when there is nothing to ask.
	watchFor = 15 * time.Second
	// closesWithin is how often a wait for a holder to catch up checks whether that has fallen silent.
	closesWithin = time.Second
)

// closeWatch is the line to a client that may hear of a close only after the program has moved on. It lasts while any
// request uses it. The owner's mu guards it.
type closeWatch struct {
	asked, answered uint64
	reads           []fsop.LingeringRead // They come from the last answer.
	changed         chan struct{}        // It is closed and replaced when asked or answered rises.
	users           int
}

func (w *closeWatch) signal() {
	close(w.changed)
	w.changed = make(chan struct{})
}

// watching runs step under o.mu at first and after each change of the client's watch, until it reports that it is done
// or the time is up.
func (o *owner) watching(ctx context.Context, client ident.Client, limit time.Duration, step func(*closeWatch) (done bool)) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := o.liveness.watches[client]
	if w == nil {
		w = &closeWatch{changed: make(chan struct{})}
		o.liveness.watches[client] = w
	}
	w.users++
	defer func() {
		if w.users--; w.users == 0 {
			delete(o.liveness.watches, client)
		}
	}()
	for timeout := time.After(limit); !step(w); {
		changed := w.changed
		o.mu.Unlock()
		late, err := o.commits.AwaitEither(ctx, changed, timeout)
		if o.mu.Lock(); late || err != nil {
			return err
		}
	}
	return nil
}

// watchLocks takes a client's answer to the last check of its closes, and waits until there is another check to send it.
func (o *owner) watchLocks(ctx context.Context, req *fsop.WatchLocksRequest) (*fsop.CloseCheck, error) {
	next := &fsop.CloseCheck{Epoch: o.epoch}
	return next, o.watching(ctx, req.Client, watchFor, func(w *closeWatch) bool {
		if req.Answered.Epoch == o.epoch && req.Answered.Number > w.answered {
			w.answered, w.reads = req.Answered.Number, req.Answered.Reads
			w.signal()
		}
		if w.asked > w.answered {
			next.Number = w.asked
		}
		return next.Number != 0
	})
}

// awaitCloses returns once a holder has given up the locks of a file that was closed before the call, or has fallen silent.
// It keeps asking until the reads of the file that the first answer names have ended.
func (o *owner) awaitCloses(ctx context.Context, h holding) error {
	var mine uint64
	var awaited []fsop.LingeringRead
	for done := false; ; {
		err := o.watching(ctx, h.client, closesWithin, func(w *closeWatch) bool {
			if mine != 0 && w.answered >= mine {
				first := awaited == nil
				awaited = slices.DeleteFunc(slices.Clone(w.reads), func(r fsop.LingeringRead) bool {
					return r.Ino != h.ino || !first && !slices.Contains(awaited, r)
				})
				if done, mine = len(awaited) == 0, 0; done {
					return true
				}
			}
			if mine == 0 {
				o.liveness.checks++
				mine = o.liveness.checks
			}
			if w.asked < mine {
				w.asked = mine
				w.signal()
			}
			return false
		})
		o.mu.Lock()
		silent := isSilent(o.locksLeft(h))
		if o.mu.Unlock(); err != nil || done || silent {
			return err
		}
	}
}
