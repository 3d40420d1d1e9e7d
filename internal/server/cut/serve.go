package cut

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (c *Cutter) serve() {
	handle(c, Create, func(ctx context.Context, req *CreateRequest) (bool, error) {
		if err := config.CheckSnapshotName(req.Name); err != nil {
			return false, wire.Errorf(wire.Failed, "%v", err)
		}
		err := c.take(ctx, config.Snapshot{Name: req.Name, Request: req.Request})
		return c.o.Member.Config().Snapshots.MayBeReused(req.Name), err
	})
	handle(c, Delete, func(ctx context.Context, req *DeleteRequest) (bool, error) {
		return true, c.o.Member.Edit(ctx, func(draft *config.Config) (changed bool, _ error) {
			for _, number := range req.Numbers {
				changed = draft.Snapshots.Delete(number) || changed
			}
			return changed, nil
		})
	})
	handle(c, NoteBackup, func(ctx context.Context, note *BackupNote) (bool, error) {
		return false, c.o.Member.Edit(ctx, func(draft *config.Config) (bool, error) {
			draft.Snapshots.NoteBackup(note.At, c.o.Now())
			return true, nil
		})
	})
	handle(c, Schedule, func(ctx context.Context, req *ScheduleRequest) (bool, error) {
		return false, c.o.Member.Edit(ctx, func(draft *config.Config) (bool, error) {
			err := draft.Snapshots.SetSeries(req.Every, req.Keep)
			return err == nil, err
		})
	})
}

// handle answers a call once clients see what it has changed.
func handle[Req any](c *Cutter, method wire.Method[Req, Done], change func(context.Context, *Req) (outdatesName bool, _ error)) {
	method.Handle(c.o.Server, func(ctx context.Context, _ creds.Identity, req *Req, _ []byte) (*Done, [][]byte, error) {
		outdatesName, err := change(ctx, req)
		if err != nil {
			return nil, nil, err
		}
		done := &Done{Epoch: c.o.Member.Config().Epoch}
		if err = c.awaitRoot(ctx, done.Epoch); err == nil && outdatesName {
			err = clock.Sleep(ctx, fsop.SnapshotNameTerm+clock.DriftMargin)
		}
		return done, nil, err
	})
}

// awaitRoot waits until each node that may own the root has an epoch, since clients get the list of snapshots from there.
func (c *Cutter) awaitRoot(ctx context.Context, epoch ident.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, triesFor)
	defer cancel()
	for backoff := (retry.Backoff{First: time.Millisecond, Longest: 200 * time.Millisecond, Eager: true}); backoff.Wait(ctx) == nil; {
		cfg := c.o.Member.Config()
		nodes, informed, served := owners(cfg, cfg.Shards[ident.Root.Shard()]), 0, false
		for _, reply := range c.ask(ctx, nodes, &PauseRequest{}) {
			if reply.Epoch >= epoch {
				informed++
				served = served || len(reply.Ends) > 0 && reply.Ends[0].Shard == ident.Root.Shard()
			}
		}
		if informed == len(nodes) && served {
			return nil
		}
	}
	return wire.Errorf(wire.Busy, "the change is stored, but the owner of the root has not heard of it")
}
