package shard

import (
	"context"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
)

// promptStart is how soon after the last owner's lease a takeover must end, for the time without an owner to count as
// the clients' silence. Those that live then have most of a lock's term left in which to renew.
const promptStart = time.Second

// earlyReads are the methods that a new owner answers while the last one's lease still runs. Each sees the state only
// through commit.Pipeline.View.
var earlyReads = map[wire.MethodID]bool{
	fsop.Lookup.ID: true, fsop.Stat.ID: true, fsop.List.ID: true, fsop.Chunks.ID: true, fsop.Xattrs.ID: true,
	fsop.LeasePages.ID: true, fsop.LeaseSize.ID: true, fsop.LeaseOwners.ID: true,
	fsop.Read.ID: true, fsop.Locate.ID: true, fsop.LocateNear.ID: true, fsop.ReadFresh.ID: true, excerptsMethod.ID: true,
}

// takeover is an owner that gets no help from the last one.
type takeover struct {
	*owner
	assignment *assignment
}

// run returns once the owner has loaded its state, and no earlier owner can serve.
func (o takeover) run() error {
	var leasedUntil clock.Instant
	_, err := o.host.Journal.Takeover(o.ctx, o.id, o.epoch, func(log *journal.Log, overlap journal.Overlap) error {
		leasedUntil = overlap.Until
		return o.duringOverlap(log, overlap)
	})
	if err != nil {
		return fmt.Errorf("taking over the log: %w", err)
	}
	if o.host.Clock.Now().Sub(leasedUntil) > promptStart {
		o.log.ForgetSilences()
	}
	return context.Cause(o.ctx)
}

// duringOverlap loads the state, and lets reads in if it can tell which keys the last owner may still hide.
func (o takeover) duringOverlap(log *journal.Log, overlap journal.Overlap) error {
	o.log = log
	o.assignment.begun.Store(true)
	// The keys of a record are known only if it is replayed.
	readable := overlap.Visible != 0 && overlap.Visible >= log.LastCheckpoint().Through && !log.MustSkip()
	if !readable {
		overlap.Visible = log.Last()
	}
	o.commits.BeginOverlap(overlap.Visible)
	if err := o.rebuild(o.assignment); err != nil {
		return err
	}
	err := o.load(o.assignment)
	if err == nil && readable {
		o.assignment.reader = o.owner
		close(o.assignment.readable)
	}
	return err
}

// rebuild makes the state from the last checkpoint and the log.
func (o takeover) rebuild(s *assignment) error {
	err := o.readToStart(s, "opening the checkpoint", func() error {
		store, err := o.host.Tier.Open(o.ctx, o.id, o.epoch, o.log.LastCheckpoint().Manifest)
		o.commits.Adopt(store)
		return err
	})
	if err != nil {
		return err
	}
	err = o.log.Replay(o.ctx, func(pos ident.Pos, header []byte) error {
		if err := o.commits.Replay(pos, header); err != nil {
			return fmt.Errorf("replaying position %d: %w", pos, err)
		}
		o.noteOverlay()
		return nil
	})
	if err != nil {
		return err
	}
	o.leases, err = o.host.Grantor.Open(o.id, o.log.LeaseUntil, nil)
	return err
}
