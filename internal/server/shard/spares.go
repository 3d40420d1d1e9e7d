package shard

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// spareLife is below intentTimeout, so a spare holds up a flush or a stop no longer than any other transaction may.
const spareLife = 80 * time.Millisecond

// spares has inodes that other shards have prepared ahead, each for one client that keeps making such inodes in one folder. Its
// next create then needs only the decision, and so holds its kernel's lock on that folder for one commit.
type spares struct {
	mu    sync.Mutex
	lines [31]spareLine
}

type spareLine struct {
	birth  birth
	lastAt clock.Instant
	next   *spare // or nil
}

// birth is all that the intent for a new inode depends on.
type birth struct {
	client, maker, closer ident.Client
	attr                  fsop.Attr
}

// spare is a transaction whose one participant has been asked to prepare.
type spare struct {
	*transaction
	voted  chan struct{}
	err    error
	expiry *time.Timer
}

// take returns a transaction that has the vote for a plan, or nil. If the client has just made a like inode, it also has the
// plan's other shard prepare the next.
func (s *spares) take(ctx context.Context, o *owner, req *namespace.Request, plan *namespace.Plan) *transaction {
	step := plan.Steps[0]
	if req.Create == nil || step.Birth == nil || req.Background || req.Draws || step.Birth.Project != 0 || !level.Spares.Open(o.host.config.Load().Level) {
		return nil
	}
	b, now := birth{req.Ticket.Client, step.Maker, step.Closer, step.Birth.Attr}, o.host.Clock.Now()
	s.mu.Lock()
	line := &s.lines[(uint64(b.client)+uint64(req.Create.Dir))%uint64(len(s.lines))]
	last := *line
	if *line = (spareLine{birth: b, lastAt: now}); last.birth == b && now.Sub(last.lastAt) < spareLife {
		line.next = prepareSpare(o, b.client, step)
	}
	s.mu.Unlock()
	taken := last.next
	if last.birth != b || taken == nil || !taken.expiry.Stop() {
		return nil
	}
	select {
	case <-taken.voted:
		if taken.err == nil {
			return taken.transaction
		}
	case <-time.After(spareLife):
	case <-ctx.Done():
	}
	go taken.abort(o)
	return nil
}

func prepareSpare(o *owner, client ident.Client, step namespace.Step) *spare {
	shard := step.Ino.Shard()
	s := &spare{transaction: beginTransaction(o, []ident.Shard{shard}), voted: make(chan struct{})}
	s.decision.Spare = true
	s.expiry = time.AfterFunc(spareLife, func() { s.abort(o) })
	go func() {
		defer close(s.voted)
		ctx, cancel := context.WithTimeout(o.ctx, spareLife)
		defer cancel()
		reply, err := ask(ctx, o.host, prepareMethod, shard, &prepareRequest{Shard: shard, Tx: s.decision.Tx, Steps: []namespace.Step{step}, Client: client})
		if s.err = err; err == nil && reply.Raced {
			s.err = namespace.ErrRaced
		} else if err == nil {
			s.decision.Votes[0] = reply.Vote
		}
	}()
	return s
}

func (s *spare) abort(o *owner) {
	<-s.voted
	s.end(o)
}
