package fsclient

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Witnessed is what a client knows of a shard's log, and a successor needs to notice that it has gone back. It has no pointers.
type Witnessed struct {
	// Latest is the last position that it has seen committed. Untold is its evidence, or zero.
	Latest, Untold ident.Pos
}

// Witnessing keeps what a client has witnessed of one shard for a successor. It must not block, or call the client.
type Witnessing func(shard ident.Shard, update func(*Witnessed))

// evidence holds, for each shard whose log may have gone back, the last position that the client saw committed before that.
// Only the shard's owner can tell whether it is lost.
type evidence struct {
	held      atomic.Int32 // the length of positions, for a check without the lock
	mu        sync.Mutex
	positions map[ident.Shard]ident.Pos
	save      Witnessing // may be nil
}

// inheritWitnessed takes on what a predecessor has seen. None of it counts as recent.
func (t *tickets) inheritWitnessed(witnessed map[ident.Shard]Witnessed, now clock.Instant) {
	for shard, w := range witnessed {
		t.since[shard] = heardPos{w.Latest, now.Add(-fsop.KeepRepliesFor)}
		if w.Untold != 0 {
			t.evidence.keep(shard, w.Untold)
		}
	}
}

func (e *evidence) saveLatest(shard ident.Shard, pos ident.Pos) {
	if e.save != nil {
		e.save(shard, func(w *Witnessed) { w.Latest = pos })
	}
}

// saveUntold needs mu.
func (e *evidence) saveUntold(shard ident.Shard) {
	if pos := e.positions[shard]; e.save != nil {
		e.save(shard, func(w *Witnessed) { w.Untold = pos })
	}
}

// keep holds a position, unless one that is older has yet to be told.
func (e *evidence) keep(shard ident.Shard, pos ident.Pos) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.positions == nil {
		e.positions = map[ident.Shard]ident.Pos{}
	}
	if _, held := e.positions[shard]; !held {
		e.positions[shard] = pos
		e.held.Add(1)
		e.saveUntold(shard)
	}
}

func (e *evidence) of(shard ident.Shard) (pos ident.Pos, held bool) {
	if e.held.Load() == 0 {
		return 0, false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	pos, held = e.positions[shard]
	return pos, held
}

// drop forgets a position that has been told.
func (e *evidence) drop(shard ident.Shard, told ident.Pos) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if pos, held := e.positions[shard]; held && pos == told {
		delete(e.positions, shard)
		e.held.Add(-1)
		e.saveUntold(shard)
	}
}

// testify gives a shard's owner any evidence about it. If that shows a loss it fails, as all calls on the shard then do until
// a salvage. The owners take no word from a client that may only read.
func (c *Client) testify(ctx context.Context, shard ident.Shard, addr string) error {
	pos, held := c.tickets.evidence.of(shard)
	if !held {
		return nil
	}
	if !c.facts.ReadOnly {
		if _, _, err := fsop.Testify.Call(ctx, c.wire, addr, &fsop.Testimony{Shard: shard, Committed: pos}); err != nil {
			return err
		}
	}
	c.tickets.evidence.drop(shard, pos)
	return nil
}
