package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A dead client's place holds the next write lease up for leastPatience. One that has been slow to answer gets more.
const leastPatience, mostPatience = time.Second, 8 * time.Second

// rival is a request that meets write leases. Once it has recalled one, it goes before every later lease on the file. A change
// would otherwise always lose: the holder's writes have overtaken it, so it must ask its caller first, and a request for a lease need not.
type rival struct {
	*owner
	since     fsop.Time
	place     *place        // It is nil until the request has met a lease or a line.
	roundTrip time.Duration // It is how long the caller last took to answer.
}

// stand takes the request's place in a file's line, for as long as it waits here.
func (r *rival) stand(file ident.Ino) {
	if r.since == 0 {
		r.since = fsop.Time(r.host.Clock.Wall().UnixNano())
	}
	earlier := r.place
	r.place = r.lines.join(fsop.DataKey(file), r.since)
	earlier.leave()
}

// recallInTurn is recall, after which the place is kept for the next try.
func (r *rival) recallInTurn(ctx context.Context, lease fsop.WriteLease) error {
	r.stand(lease.Ino)
	err := r.recall(ctx, lease)
	r.place.keepFor(min(max(2*r.roundTrip, leastPatience), mostPatience))
	return err
}

// awaitTurn holds a request for a new lease back until the older rivals have had the file. A repeated one may have its lease already.
func (r *rival) awaitTurn(ctx context.Context, c *fsop.Change) error {
	asked := c.LeaseWrites
	if asked == nil || asked.Grant != 0 || c.Ticket.Retry || !r.lines.hasOlder(fsop.DataKey(asked.Ino), r.since) {
		return nil
	}
	r.stand(asked.Ino)
	wire.WillWait(ctx)
	err := r.commits.Await(ctx, r.place.first)
	r.place.keepFor(leastPatience)
	return err
}

// askCaller is wire.Confirm or wire.AwaitWanted.
func (r *rival) askCaller(ctx context.Context, ask func(context.Context) error) error {
	asked := r.host.Clock.Now()
	err := ask(ctx)
	r.roundTrip = r.host.Clock.Now().Sub(asked)
	return err
}

func (r *rival) leave() { r.place.leave() }
