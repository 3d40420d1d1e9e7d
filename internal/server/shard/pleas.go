package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

var passPleaMethod = wire.Method[fsop.Plea, wire.Empty]{ID: 636, Name: "pass-plea", Role: creds.Node}

// servePleas answers the holders of unsaved writes that are in trouble.
func servePleas(h *Host) {
	fsop.Plead.Handle(h.Server, func(ctx context.Context, _ creds.Identity, plea *fsop.Plea, _ []byte) (*wire.Empty, [][]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, fsop.WriteLeaseTerm)
		defer cancel()
		reply, err := ask(ctx, h, passPleaMethod, plea.Shard, plea)
		return reply, nil, err
	})
	handle(h, passPleaMethod, func(p *fsop.Plea) ident.Shard { return p.Shard }, func(o *owner, _ context.Context, plea *fsop.Plea) (*wire.Empty, error) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.liveness.pleas[plea.Client] = h.Clock.Now()
		return &wire.Empty{}, nil
	})
	handle(h, fsop.LoseWrites, func(l *fsop.WriteLease) ident.Shard { return l.Ino.Shard() }, func(o *owner, ctx context.Context, lease *fsop.WriteLease) (*fsop.FileVersion, error) {
		mark := &fsop.FileVersion{Ino: lease.Ino}
		return mark, o.commits.Propose(ctx, &commit.Proposal{Exempt: true, Build: func(t *namespace.Txn) (err error) {
			mark.Version, err = t.LoseWrites(*lease)
			return err
		}})
	})
}
