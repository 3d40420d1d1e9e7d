package shard

import (
	"context"
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// A change across shards loses its race if a name changes while it is planned, or if another holds one. Left to chance it
// could lose for ever. So from its second try on it reserves its names, and every younger change of them loses instead. The
// oldest thus goes through. Reservations decide only who goes first: they are not logged, and hold back no reader.

// reserveFor outlasts one try, and is how long a name waits for a coordinator that has gone.
const reserveFor = time.Second

// reservation is the oldest change that is waiting for a name.
type reservation struct {
	since fsop.Time
	until clock.Instant
}

// reserveNames fails with ErrRaced if an older change has reserved one of the names that are on this shard. A change on its
// first try has no age, and reserves nothing. The caller holds o.mu.
func (o *owner) reserveNames(names []fsop.Key, since fsop.Time) (err error) {
	now, reserved := o.host.Clock.Now(), o.transactions.reserved
	for _, name := range names {
		if other := reserved[name]; now < other.until && (since == 0 || other.since < since) {
			err = namespace.ErrRaced
		} else if since != 0 && name.Ino.Shard() == o.id {
			maps.DeleteFunc(reserved, func(_ fsop.Key, r reservation) bool { return r.until <= now })
			reserved[name] = reservation{since, now.Add(reserveFor)}
		}
	}
	return err
}

// unreserveAll follows the last try of a change. It takes the inodes for which that has waited.
func (o *owner) unreserveAll(req *namespace.Request, inodes []fsop.Key) {
	for _, key := range append(namesOf(req.Change), inodes...) {
		if end := (&reservationRequest{Key: key, Since: req.Since}); key.Ino.Shard() == o.id {
			_, _ = o.unreserve(o.ctx, end)
		} else {
			go func() {
				ctx, cancel := context.WithTimeout(o.ctx, reserveFor)
				defer cancel()
				_, _ = ask(ctx, o.host, unreserveMethod, key.Ino.Shard(), end) // it runs out by itself too
			}()
		}
	}
}

func (o *owner) unreserve(_ context.Context, req *reservationRequest) (*wire.Empty, error) {
	o.lines.kept(req.Key, req.Since).leave()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.transactions.reserved[req.Key].since == req.Since {
		delete(o.transactions.reserved, req.Key)
	}
	return &wire.Empty{}, nil
}

// namesOf returns the names that a change makes or takes away.
func namesOf(c *fsop.Change) []fsop.Key {
	switch {
	case c.Create != nil && !c.Create.Unnamed:
		return []fsop.Key{fsop.NameKey(c.Create.Dir, c.Create.Name)}
	case c.Link != nil:
		return []fsop.Key{fsop.NameKey(c.Link.Dir, c.Link.Name)}
	case c.Remove != nil:
		return []fsop.Key{fsop.NameKey(c.Remove.Dir, c.Remove.Name)}
	case c.Rename != nil:
		return []fsop.Key{fsop.NameKey(c.Rename.Dir, c.Rename.Name), fsop.NameKey(c.Rename.NewDir, c.Rename.NewName)}
	}
	return nil
}

// namesIn is namesOf for a participant.
func namesIn(steps []namespace.Step) (names []fsop.Key) {
	for _, step := range steps {
		if step.Entry != nil {
			names = append(names, fsop.NameKey(step.Ino, step.Entry.Name))
		}
	}
	return names
}
