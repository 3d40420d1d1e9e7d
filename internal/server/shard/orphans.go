package shard

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// openAtOnce bounds the open inodes in one record.
	openAtOnce = 256
	// maxKeepWait is how long a Keep waits for room, or for the bucket, before the orphans stop ageing.
	maxKeepWait = 5 * time.Second
)

// keepOpen notes that a client has inodes open. While it cannot, orphans do not age.
func (o *owner) keepOpen(ctx context.Context, client ident.Client, open []ident.Ino) error {
	if len(open) == 0 {
		return nil
	}
	o.leases.NoteOpen(client, open)
	o.mu.Lock()
	o.liveness.open.note(client, open, o.host.Clock.Now())
	o.mu.Unlock()
	brief, cancel := context.WithTimeout(ctx, maxKeepWait)
	defer cancel()
	for batch := range slices.Chunk(open, openAtOnce) {
		err := o.keepOrphans(brief, client, batch)
		if err != nil && brief.Err() != nil && ctx.Err() == nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.liveness.marked = o.host.Clock.Now().Add(fsop.KeepOpenFor / 2) // by when the client has asked again
			return wire.Errorf(wire.Busy, "shard %d cannot record open files yet", o.id)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (o *owner) keepOrphans(ctx context.Context, client ident.Client, open []ident.Ino) error {
	return o.commits.Propose(ctx, &commit.Proposal{Credit: &commit.Credit{From: client}, Build: func(t *namespace.Txn) error { return t.Keep(client, open) }})
}

// anyClient stands for those in the bucket's list of clients, until the node has read that.
const anyClient = ident.Client(math.MaxUint64)

// untold returns the next value of clientLiveness.untold. The caller holds o.mu.
func (o *owner) untold() map[ident.Client]ident.Pos {
	informed := o.host.Grantor.Informed()
	untold := o.leases.Untold(o.liveness.inherited, o.commits.Last())
	if !informed {
		untold[anyClient] = o.liveness.inherited
	}
	return untold
}

// users is what the leases know of silent clients.
type users struct {
	*lease.Table
	openLists
	grantor *lease.Grantor
	untold  map[ident.Client]ident.Pos
}

// Untold leaves out the clients that had fallen silent before the file was made.
func (u users) Untold(file ident.Ino) (clients []ident.Client) {
	for client, by := range u.untold {
		if file.Born() <= by {
			clients = append(clients, client)
		}
	}
	return clients
}

func (u users) Silent(client ident.Client) bool {
	return client != anyClient && u.grantor.Silent(client)
}

func (o *owner) purge() error {
	var through ident.Pos
	var now clock.Instant
	err := o.commits.Propose(o.ctx, &commit.Proposal{Staged: func() { o.liveness.marked = now }, Build: func(t *namespace.Txn) (err error) {
		if now = o.host.Clock.Now(); now < o.liveness.marked {
			return nil
		}
		// The bound is for a pause of this process that expiryLoop has yet to notice.
		through, err = t.Listened(min(now.Sub(max(o.liveness.since, o.liveness.marked)), 2*purgeEvery))
		return err
	}})
	if err != nil || through == 0 {
		return err
	}
	return o.purgeThrough(through)
}

// purgeThrough passes over the orphans whose metadata cannot be read. The next purge tries them again, since it may be back.
func (o *owner) purgeThrough(through ident.Pos) (damage error) {
	aside := o.purgeOnward
	o.purgeOnward = namespace.Aside{}
	names := storedNames{answered: map[ident.Shard]bool{}}
	for more := true; more && !o.host.namesInDoubt.Load() && names.passedOver <= mostPassedOver; {
		preview := damage == nil // a preview does not say whose block has failed
		err := o.commits.Update(tier.AsScan(o.ctx), func(t *namespace.Txn) (err error) {
			var missing *tier.Cold // one by one, each block would cost a request's wait and a fresh start
			t.PreviewPurge(through, &aside, func(err error) {
				if cold, isCold := errors.AsType[*tier.Cold](err); isCold && preview {
					missing = missing.Join(cold)
				}
			})
			if missing != nil {
				return missing
			} else if err := names.vet(t, through, &aside); err != nil {
				return err
			}
			more, err = t.PurgeExcept(through, users{o.leases, o.liveness.open, o.host.Grantor, o.liveness.untold}, &aside)
			return err
		})
		if errors.Is(err, errNamesUnstored) {
			names.learn(o.ctx, o.host)
		} else if err != nil && (!wire.Is(err, wire.Corrupt) || !preview && aside.AddLast() == 0) {
			return err
		} else if err != nil {
			more, damage = true, err
		}
	}
	if names.passedOver > mostPassedOver {
		o.purgeOnward = aside.Onward()
	}
	return damage
}
