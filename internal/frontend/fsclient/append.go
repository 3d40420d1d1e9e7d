package fsclient

import (
	"context"
	"math"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// inodeTurns does for a client with no kernel what the inode's lock does for a mount. A long append has its file alone, and
// all other changes share it.
type inodeTurns struct {
	mu      sync.Mutex
	byInode map[ident.Ino]*inodeTurn
}

type inodeTurn struct {
	*semaphore.Weighted
	users int
}

const shared, alone = 1, math.MaxInt64

// hasTurn marks the context of a long append's own changes.
type hasTurn struct{}

func (t *inodeTurns) take(ctx context.Context, ino ident.Ino, weight int64) (leave func(), _ error) {
	t.mu.Lock()
	turn := t.byInode[ino]
	if turn == nil {
		turn = &inodeTurn{Weighted: semaphore.NewWeighted(alone)}
		t.byInode[ino] = turn
	}
	turn.users++
	t.mu.Unlock()
	withdraw := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if turn.users--; turn.users == 0 {
			delete(t.byInode, ino)
		}
	}
	if turn.Acquire(ctx, weight) != nil {
		withdraw()
		return nil, syscall.EINTR
	}
	return func() { turn.Release(weight); withdraw() }, nil
}

// shareTurn keeps a change from coming between the pieces of this client's long append.
func (c *Client) shareTurn(ctx context.Context, change *fsop.Change) (leave func(), _ error) {
	if c.writeLeases.observer != nil || change.LeaseWrites != nil || ctx.Value(hasTurn{}) != nil {
		return func() {}, nil
	}
	return c.turns.take(ctx, change.Subject(), shared)
}

// AppendWhole is Append for a client with no WriteObserver, and lets no other change between its pieces: the turn keeps
// this client's out, and the write lease everyone else's. If a cut costs it the lease and the end moves, it fails with EIO.
func (f *File) AppendWhole(ctx context.Context, user fsop.User, data []byte) (written Written, _ error) {
	if len(data) <= fsop.MaxIO {
		return f.Append(ctx, user, data)
	}
	leave, err := f.client.turns.take(ctx, f.ino, alone)
	if err != nil {
		return written, err
	}
	defer leave()
	ctx = context.WithValue(ctx, hasTurn{}, true)
	defer f.client.releaseWrites(ctx, f.ino) // also a lease that is granted after EINTR
	lease, err := f.LeaseCall(ctx, user)
	for err == nil && written.Bytes < len(data) {
		done, before := lease.Working(), written
		piece, cancel := pieceContext(ctx, before.Bytes > 0)
		written, err = f.Append(piece, user, data[before.Bytes:min(before.Bytes+fsop.MaxIO, len(data))])
		cancel()
		if done(); err != nil {
			return before, err
		}
		if before.Bytes > 0 && written.End != before.End+uint64(written.Bytes) {
			err = syscall.EIO
		}
		written.Bytes += before.Bytes
	}
	return written, err
}

// pieceContext lets an append that has begun outlast its context, for as long as the cluster takes each piece within a lease's term.
func pieceContext(ctx context.Context, begun bool) (context.Context, func()) {
	if !begun {
		return ctx, func() {}
	}
	piece, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		_ = clock.Sleep(piece, clock.LeaseTerm) // or until the piece is over
		cancel()
	})
	return piece, func() { stop(); cancel() }
}

// releaseWrites is Release for whichever lease the inode has.
func (c *Client) releaseWrites(ctx context.Context, ino ident.Ino) {
	c.writeLeases.mu.Lock()
	l := c.writeLeases.byInode[ino]
	if c.writeLeases.mu.Unlock(); l != nil {
		_ = l.Release(ctx) // it is closed all the same
	}
}
