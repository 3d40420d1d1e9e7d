package tier

import (
	"context"
	"math"
	"sync"
)

// loadLocks makes those who want the same block take turns, so that only the first asks the bucket.
type loadLocks struct {
	mu   sync.Mutex
	held map[loadID]*loadTurn
}

// loadID keeps a client from waiting for a chore or a scan that wants the same block.
type loadID struct {
	block    BlockID
	priority priority
}

type loadTurn struct {
	locks   *loadLocks
	id      loadID
	ended   chan struct{}
	fetched bool // may be set by the turn's holder
}

func (t *loadTurn) end() {
	t.locks.mu.Lock()
	defer t.locks.mu.Unlock()
	delete(t.locks.held, t.id)
	close(t.ended)
}

func (l *loadLocks) lock(ctx context.Context, block BlockID) (unlock func(), err error) {
	turn, err := l.awaitTurn(ctx, block, math.MaxInt)
	return turn.end, err
}

// awaitTurn returns no turn once it has waited out so many that have fetched.
func (l *loadLocks) awaitTurn(ctx context.Context, block BlockID, patience int) (*loadTurn, error) {
	for id := (loadID{block, priorityOf(ctx)}); patience > 0; {
		l.mu.Lock()
		turn, taken := l.held[id]
		if !taken {
			turn = &loadTurn{locks: l, id: id, ended: make(chan struct{})}
			l.held[id] = turn
		}
		l.mu.Unlock()
		if !taken {
			return turn, nil
		}
		select {
		case <-turn.ended:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if turn.fetched {
			patience--
		}
	}
	return nil, nil
}
