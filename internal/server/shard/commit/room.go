package commit

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// backlogPoll is how often a backlogged shard looks again without a Wake, since other shards may make room too.
const backlogPoll = time.Second

// Credit is room in the journal for one record. Every record that is not exempt is admitted at its true size, as it is
// staged. All of a node's shards share the room, so a credit is kept across no wait but a brief load.
type Credit struct {
	// From is the client whose turn a wait for room takes. It is zero for the owners' own work and for a repeated
	// change, which go first.
	From    ident.Client
	bytes   int
	release func()
	ticket  uint64 // It keeps the record's place in a line, through all its waits for a backlog.
}

// GiveBack empties the credit. It may be repeated.
func (c *Credit) GiveBack() {
	if c.release != nil {
		c.release()
	}
	c.bytes, c.release = 0, nil
}

// noRoomError means that a record must wait for its turn, and then be built again.
type noRoomError struct {
	credit *Credit
	bytes  int
	isData bool
}

func (*noRoomError) Error() string { return "the record has not been admitted" }

// ensureCredit makes a proposal's credit enough for its record, if that needs no wait. The caller holds the lock.
func (p *Pipeline) ensureCredit(proposal *Proposal, bytes int) error {
	c, isData := proposal.Credit, len(proposal.Payload) > 0
	if !p.env.Backlogged(isData) {
		if bytes <= c.bytes {
			return nil
		}
		if more := p.log.TryAdmit(bytes - c.bytes); more != nil {
			had := *c
			c.bytes, c.release = bytes, func() { had.GiveBack(); more() }
			return nil
		}
	}
	return &noRoomError{c, bytes + bytes/8, isData} // The record may have grown by the time of its turn.
}

// AwaitRoom fills an empty credit.
func (p *Pipeline) AwaitRoom(ctx context.Context, c *Credit, bytes int, isData bool) (err error) {
	trace := calltrace.From(ctx)
	trace.Mark(calltrace.Work)
	defer trace.Mark(calltrace.Room)
	if p.env.Backlogged(isData) {
		if err := p.awaitBacklog(ctx, c, isData); err != nil {
			return err
		}
	}
	if c.release, err = p.log.Admit(ctx, c.From, bytes); err != nil {
		return p.env.NotOwner()
	}
	c.bytes = bytes
	return nil
}

// awaitBacklog waits in line until the shard is not backlogged. Data has a line of its own, since it may wait for longer.
func (p *Pipeline) awaitBacklog(ctx context.Context, c *Credit, isData bool) error {
	line := &p.metadataLine
	if isData {
		line = &p.dataLine
	}
	first, leave := line.join(&c.ticket)
	defer leave()
	wire.WillWait(ctx)
	if err := p.Await(ctx, first); err != nil {
		return err
	}
	for p.env.Backlogged(isData) {
		p.mu.Lock()
		woken, gone, backlogged := p.woken, p.env.Gone(), p.env.Backlogged(isData)
		p.mu.Unlock()
		if gone {
			return p.env.NotOwner()
		} else if !backlogged {
			break
		}
		if _, err := p.AwaitEither(ctx, woken, time.After(backlogPoll)); err != nil {
			return err
		}
	}
	return nil
}
