package fsclient

import (
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// LeaseUnsaved is LeaseCall for a caller that wants to answer writes before they are saved.
func (f *File) LeaseUnsaved(ctx context.Context, user fsop.User) (*WriteLease, error) {
	if c, addr := f.client, f.client.router.Addr(f.ino.Shard()); addr != "" {
		c.spawn(func() { c.wire.Connect(c.life, addr, wire.Saving) })
	}
	return f.leaseWrites(ctx, user, fsop.LeaseWrites{Unmapped: true, Unsaved: true})
}

// AllowsUnsaved reports whether no other client can learn even the file's size without a recall of this lease.
func (l *WriteLease) AllowsUnsaved() bool { return l.allowsUnsaved }

// AttrAtGrant returns the file as it was when the lease began. It is zero for one that was adopted.
func (l *WriteLease) AttrAtGrant() fsop.Attr { return l.attr }

// Numbered is a write under a lease that AllowsUnsaved. Number, After and Fresh are as in fsop.Write.
type Numbered struct {
	User                  fsop.User
	Offset, Number, After uint64
	Fresh                 bool
	// Sent, unless it is nil, is called at least once, when a write that begins later can no longer overtake this one. It must not block.
	Sent func()
}

// Superseded reports whether the owner has heard of a lost write under the lease, and has found nothing to mark.
func (l *WriteLease) Superseded() bool { return l.superseded.Load() }

// WriteNumbered returns once at most fsop.MaxIO bytes are durable. Once the lease is closed, it fails with EIO.
// After any refusal but OutOfTurn, nobody can rename or link the file until its bytes change.
func (l *WriteLease) WriteNumbered(ctx context.Context, w Numbered, data []byte) (fsop.Attr, error) {
	defer l.Working()()
	defer l.client.wire.BePatient()()
	if w.Sent != nil {
		defer w.Sent()
		queued := &queuedWrite{l, w.Sent}
		leave, err := queued.join(ctx, l.client.tickets.slots.of(l.name.Ino.Shard()).unhurried)
		if err != nil {
			return fsop.Attr{}, err
		}
		defer leave()
		ctx = context.WithValue(ctx, queuedKey{}, queued)
	}
	op := &fsop.Write{Ino: l.name.Ino, Offset: w.Offset, Sum: chunk.Sum(data), Grant: l.name.Grant, Number: w.Number, After: w.After, Fresh: w.Fresh}
	result, err := l.client.change(ctx, &fsop.Change{User: w.User, Write: op}, data)
	if errors.Is(err, fsop.Fenced) {
		err = syscall.EIO
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, fsop.OutOfTurn) {
		// The mark counts as a write, so the client tells of it again if a salvage loses it.
		if mark, untold := call(ctx, l.client, fsop.LoseWrites, l.name.Ino.Shard(), &l.name); untold == nil && mark.Version != 0 {
			l.client.drafts.wrote(*mark)
		} else if untold == nil {
			l.superseded.Store(true)
		} else if errors.Is(untold, syscall.EACCES) {
			l.client.OweLoss(l.name)
		}
	}
	l.client.forecast.wrote(l.name.Ino, result.Attr.Size)
	return result.Attr, err
}
