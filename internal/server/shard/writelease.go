package shard

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// renewalDelay is how long a renewal waits for a recall that it can carry back.
const renewalDelay = 500 * time.Millisecond

// renewWrites renews a write lease, and waits a while for a recall to carry back. It reads the latest state, since a close
// that is in the log will come. It waits for no hidden record, because those are mostly the holder's own write-backs.
func (o *owner) renewWrites(ctx context.Context, req *fsop.RenewWritesRequest) (*fsop.RenewWritesReply, error) {
	reply := &fsop.RenewWritesReply{}
	mine := holding{req.Lease.Client, req.Lease.Ino}
	for delay, first := time.After(renewalDelay), true; ; first = false {
		var woken <-chan struct{}
		answered := func() {}
		if first {
			answered = o.beginRenewal(mine.client, o.liveness.writers, mine.ino)
		}
		err := o.commits.View(ctx, func(commit.View) error {
			open, err := namespace.View{Map: o.commits.Store()}.IsOpen(req.Lease)
			woken, reply.Closed, reply.Recalled = o.commits.Woken(), !open, o.liveness.recalled[req.Lease] > 0
			return err
		})
		reply.Stalled = o.host.stalledWrites.Load() > 0
		if answered(); err != nil || req.AtOnce || reply.Closed || reply.Recalled && !req.Recalled {
			return reply, err
		}
		if req.AtOnce, err = o.commits.AwaitEither(ctx, woken, delay); err != nil {
			return nil, err
		}
	}
}

// releaseWrites closes a write lease whose holder has written its pages back.
func (o *owner) releaseWrites(ctx context.Context, lease *fsop.WriteLease) (*wire.Empty, error) {
	return &wire.Empty{}, o.commits.Propose(ctx, &commit.Proposal{Exempt: true, Published: o.commits.Wake, Build: func(t *namespace.Txn) error { return t.CloseWrites(*lease) }})
}

// abandonWrites closes a write lease whose holder could not write its pages back.
func (o *owner) abandonWrites(ctx context.Context, lease *fsop.WriteLease) (*wire.Empty, error) {
	return &wire.Empty{}, o.commits.Propose(ctx, &commit.Proposal{Exempt: true, Published: o.commits.Wake, Build: func(t *namespace.Txn) error { return t.BreakWrites(*lease) }})
}

// write is change for bytes. It counts the writes that wait, since the holder of a lease must tell that from a broken link.
func (h *Host) write(ctx context.Context, from creds.Identity, c *fsop.Change, payload []byte, reply func(*fsop.Reply, error)) {
	ended := h.watchForStall()
	h.change(ctx, from, c, payload, func(answer *fsop.Reply, err error) {
		ended()
		reply(answer, err)
	})
}

// watchForStall counts a call among the stalled writes, from when it has waited a while until it has ended.
func (h *Host) watchForStall() (ended func()) {
	stalls := time.AfterFunc(renewalDelay, func() { h.stalledWrites.Add(1) })
	return func() {
		if !stalls.Stop() {
			h.stalledWrites.Add(-1)
		}
	}
}

// recall returns once the close of a write lease is visible. Its holder closes it, or else has lapsed. A close needs no
// admission: there is at most one for each grant, and reads must not wait for a full journal.
func (o *owner) recall(ctx context.Context, lease fsop.WriteLease) error {
	wire.WillWait(ctx)
	o.mu.Lock()
	if o.liveness.recalled[lease]++; o.liveness.recalled[lease] == 1 {
		o.commits.Wake()
	}
	o.mu.Unlock()
	defer func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		decrement(o.liveness.recalled, lease)
	}()
	for {
		var open bool
		var left time.Duration
		var woken <-chan struct{}
		err := o.commits.Propose(ctx, &commit.Proposal{Exempt: true, Published: o.commits.Wake, Build: func(t *namespace.Txn) (err error) {
			silent, pleading, err := t.TermOf(lease)
			if err != nil {
				return err
			}
			held, pleaLeft := holding{lease.Client, lease.Ino}, o.termRemaining(fsop.WriteLeaseTerm, o.liveness.pleas[lease.Client])
			woken, left = o.commits.Woken(), max(o.writeLeaseLeft(held, silent), min(o.writeLeaseLeft(held, pleading), pleaLeft))
			if left <= 0 && pleading > fsop.WriteLeaseTerm { // Renewals and pleas may be stuck behind the holder's own bytes.
				if ago, crawls := o.host.Server.SinceCrawl(lease.Client); crawls {
					left = pleading - ago
				}
			}
			if left <= 0 || !RuleCloseWaits.Kept() {
				open = false
				return t.BreakWrites(lease)
			}
			open, err = t.IsOpen(lease)
			return err
		}})
		if err != nil || !open {
			return err
		}
		if _, err := o.commits.AwaitEither(ctx, woken, time.After(left)); err != nil {
			return err
		}
	}
}

// viewBytes runs a read that tells a client of a file's bytes. It first recalls any other client's write lease on the file.
func (o *owner) viewBytes(ctx context.Context, read func(commit.View) error) error {
	rival := rival{owner: o}
	defer rival.leave()
	for {
		err := o.commits.View(ctx, read)
		leased, is := errors.AsType[*namespace.WriteLeasedError](err)
		if !is {
			return err
		}
		if err := rival.recallInTurn(ctx, leased.Lease); err != nil {
			return err
		}
	}
}
