package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
)

// Every record is admitted at its true size, where it is appended. Exempt are only the records of whoever has the turn, who
// is emptying the journal or keeps others from doing so, and those that end what an admitted record began.

// credit is room in the journal for one record. All of a node's shards share it, so it is kept across no wait but a brief load.
type credit struct {
	from    ident.Client // whose turn it takes; zero for the owners' own work
	bytes   int
	release func()
}

func (c *credit) giveBack() {
	if c.release != nil {
		c.release()
	}
	c.bytes, c.release = 0, nil
}

// noRoomError means that a record must wait its turn, and then be built again.
type noRoomError struct {
	credit *credit
	bytes  int
	isData bool
}

func (*noRoomError) Error() string { return "the record has not been admitted" }

// ensureCredit makes an edit's credit enough for its record, if that needs no wait. The caller holds o.mu.
func (o *owner) ensureCredit(e *edit, bytes int) error {
	c, isData := e.credit, len(e.payload) > 0
	if !o.backlogged(isData) {
		if bytes <= c.bytes {
			return nil
		}
		if more := o.log.TryAdmit(bytes - c.bytes); more != nil {
			had := *c
			c.bytes, c.release = bytes, func() { had.giveBack(); more() }
			return nil
		}
	}
	return &noRoomError{c, bytes + bytes/8, isData} // it may have grown by its turn
}

// awaitRoom fills an empty credit.
func (o *owner) awaitRoom(ctx context.Context, c *credit, bytes int, isData bool) (err error) {
	trace := calltrace.From(ctx)
	trace.Mark(calltrace.Work)
	defer trace.Mark(calltrace.Room)
	for o.backlogged(isData) {
		o.mu.Lock()
		woken, gone, backlogged := o.woken, o.gone(), o.backlogged(isData)
		o.mu.Unlock()
		if gone {
			return o.notOwnerError()
		} else if !backlogged {
			break
		}
		wire.WillWait(ctx)
		if _, err := o.awaitEither(ctx, woken, time.After(tierEvery)); err != nil { // other shards may make room too
			return err
		}
	}
	if c.release, err = o.log.Admit(ctx, c.from, bytes); err != nil {
		return o.notOwnerError()
	}
	c.bytes = bytes
	return nil
}

// backlogged reports whether records must wait for this shard's own checkpoint or flush. A shard that cannot flush leaves
// the journals to the others. It takes changes of metadata for longer, since removing a file may be the cure.
func (o *owner) backlogged(isData bool) bool {
	if o.tiering.stuck.Load() || o.tiering.trying.Load() {
		if pressure := o.log.Pressure(); pressure > flushpolicy.HighPressure || isData && pressure > flushpolicy.SomePressure {
			return true
		}
	}
	return o.overlayFull()
}
