package route

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	shortestBackoff = time.Millisecond
	longestBackoff  = 100 * time.Millisecond
	// The pauses of a crowd grow further, to backoffEach for each client. A new table ends any of them.
	backoffEach, crowdsBackoff = 125 * time.Microsecond, waits.Retry
	// hintsInARow is how many hints are followed between two pauses, since nodes can point at each other.
	hintsInARow = 2
)

var errNoOwner = wire.Errorf(wire.NotOwner, "the shard has no owner")

// Do calls try with the address of the shard's owner, until it gives anything but Unreachable, NotOwner or Busy, or
// ctx ends. A try that hangs at a node which has lost the shard has its context ended, with an Unreachable cause.
// That context also ends when try returns.
func (r *Router) Do(ctx context.Context, shard ident.Shard, try func(ctx context.Context, addr string) error) error {
	if err := r.Ready(ctx); err != nil {
		return err
	}
	v := r.view.Load()
	if int(shard) >= v.table.Shards() {
		return wire.Errorf(wire.Invalid, "there is no shard %d: the file system has %d", shard, v.table.Shards())
	}
	addr, hintsFollowed, grace := v.addr(shard), 0, hungAge
	longest := min(max(longestBackoff, backoffEach*time.Duration(r.Crowd())), crowdsBackoff)
	backoff := retry.Backoff{First: shortestBackoff, Longest: longest, Random: r.random}
	for retried := false; ; retried = true {
		var err error = errNoOwner
		if addr != "" {
			err = r.tries.run(ctx, shard, addr, grace, try)
		}
		failure := retryable(err)
		if failure == nil {
			if retried && ctx.Err() == nil && addr != r.Addr(shard) && r.Table().sameOwners(v.table, shard) {
				r.Hint(shard, addr)
			}
			return err
		}
		if failure == errMoved {
			grace *= 2 // a slow call must still get through if it is the table that is behind
		}
		if failure.Code != wire.Busy {
			r.view.Load().dropHint(shard, addr)
			r.Refresh()
		}
		hinted := failure.Code == wire.NotOwner && failure.Addr != "" && failure.Addr != addr
		if hinted && hintsFollowed < hintsInARow && ctx.Err() == nil {
			addr, v = failure.Addr, r.view.Load()
			hintsFollowed++
			continue
		}
		err = r.pause(ctx, v, backoff.Next())
		if calltrace.From(ctx).Mark(calltrace.Owner); err != nil {
			return err
		}
		v, hintsFollowed = r.view.Load(), 0
		addr = v.addrAfter(shard, addr, failure.Code)
	}
}

// Call is Do for one call that has no payload either way.
func Call[Req, Resp any](ctx context.Context, r *Router, c *wire.Client, method wire.Method[Req, Resp], shard ident.Shard, req *Req) (reply *Resp, _ error) {
	err := r.Do(ctx, shard, func(ctx context.Context, addr string) (err error) {
		reply, _, err = method.Call(ctx, c, addr, req)
		return err
	})
	return reply, err
}

// IsAnswer reports whether Do would return an error, and not try again.
func IsAnswer(err error) bool { return retryable(err) == nil }

// retryable returns nil if err is an answer.
func retryable(err error) *wire.Error {
	if err == nil {
		return nil
	}
	failure, ok := errors.AsType[*wire.Error](err)
	if ok && (failure.Code == wire.Unreachable || failure.Code == wire.NotOwner || failure.Code == wire.Busy) {
		return failure
	}
	return nil
}

// addrAfter picks where to try after a failure. During a handoff it alternates between the two owners.
func (v *view) addrAfter(shard ident.Shard, failed string, code wire.Code) string {
	next := v.addr(shard)
	if _, coming := v.table.Owners(shard); next == failed && code != wire.Busy && coming != "" {
		return coming
	}
	return next
}

// pause waits for d, or until a table newer than v has come.
func (r *Router) pause(ctx context.Context, v *view, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-v.replaced:
	case <-ctx.Done():
	case <-r.ctx.Done():
		return errClosed
	}
	return context.Cause(ctx)
}
