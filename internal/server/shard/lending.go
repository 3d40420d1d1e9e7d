package shard

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// borrowTimeout is about what the bucket would take. A lender that has failed is left alone for lenderRest.
	borrowTimeout = 200 * time.Millisecond
	lenderRest    = 2 * time.Second
	// borrowFor is about how long a former owner's cache keeps blocks that it no longer uses.
	borrowFor = 6 * time.Hour
	// hotCopyTimeout bounds what a handoff spends on copying blocks that it could also borrow.
	hotCopyTimeout = 3 * time.Second
)

var (
	// hotBlocksMethod has a tier.BlockIDs as its reply's payload.
	hotBlocksMethod = wire.Method[hotBlocksRequest, previewReply]{ID: 643, Name: "hot-blocks", Role: creds.Node, Lane: wire.Background}
	// borrowMethod takes such a payload, and answers as tier.Tier.Lend. copyBlocksMethod is the same for blocks that no call waits for.
	borrowMethod     = wire.Method[workingSetPage, wire.Empty]{ID: 644, Name: "borrow-blocks", Role: creds.Node, Lane: wire.Bulk}
	copyBlocksMethod = wire.Method[workingSetPage, wire.Empty]{ID: 645, Name: "copy-blocks", Role: creds.Node, Lane: wire.Background}
)

func (h *Host) serveLending() {
	lend := func(_ context.Context, _ creds.Identity, req *workingSetPage, ids []byte) (*wire.Empty, [][]byte, error) {
		page, err := h.Tier.Lend(req.Shard, ids)
		return &wire.Empty{}, [][]byte{page}, err
	}
	borrowMethod.Handle(h.Server, lend)
	copyBlocksMethod.Handle(h.Server, lend)
	hotBlocksMethod.Handle(h.Server, func(ctx context.Context, _ creds.Identity, req *hotBlocksRequest, _ []byte) (*previewReply, [][]byte, error) {
		o, err := h.owner(ctx, req.Shard)
		if err != nil {
			return nil, nil, err
		}
		return &previewReply{Manifest: o.log.LastCheckpoint().Manifest}, [][]byte{h.Tier.HotBlocks(req.Shard, req.MostBytes)}, nil
	})
}

// lender is a node that owns a shard, or has owned it, as the shard's next owner sees it.
type lender struct {
	host  *Host
	shard ident.Shard
	node  config.Node
}

// copyHot copies as many of the shard's hot blocks as this node will have memory for, and returns the shard's manifest.
func (l lender) copyHot(ctx context.Context) (manifest []byte, _ error) {
	h := l.host
	req := &hotBlocksRequest{Shard: l.shard, MostBytes: h.Tier.MemoryShare(h.config.Load().ShardsOfEach())}
	reply, ids, err := hotBlocksMethod.Call(ctx, h.Peers, l.node.Addr, req)
	if err != nil {
		return nil, err
	}
	return reply.Manifest, h.Tier.CopyBlocks(ctx, l.shard, ids, func(ctx context.Context, ids tier.BlockIDs) []byte {
		return l.ask(ctx, copyBlocksMethod, ids)
	})
}

func (l lender) ask(ctx context.Context, method wire.Method[workingSetPage, wire.Empty], ids tier.BlockIDs) (page []byte) {
	if _, page, err := method.Call(ctx, l.host.Peers, l.node.Addr, &workingSetPage{Shard: l.shard}, bytes.Clone(ids)); err == nil {
		return page
	}
	return nil
}

// onDemand returns the tier.Lender for calls that wait. It asks only while the node is in the cluster and answers promptly.
func (l lender) onDemand() tier.Lender {
	h := l.host
	until := h.Clock.Now().Add(borrowFor)
	var restsUntil atomic.Int64
	return func(ctx context.Context, ids tier.BlockIDs) []byte {
		now, node := h.Clock.Now(), h.config.Load().NodeByBoot(l.node.Boot)
		if node == nil || !node.InService() || now > until || now < clock.Instant(restsUntil.Load()) {
			return nil
		}
		limited, cancel := context.WithTimeout(ctx, borrowTimeout)
		defer cancel()
		page := l.ask(limited, borrowMethod, ids)
		if page == nil && ctx.Err() == nil {
			restsUntil.Store(int64(h.Clock.Now().Add(lenderRest)))
		}
		return page
	}
}

// takeOn has the shard borrow from the node, and copies its hot blocks unless the node is in a hurry to be rid of it.
func (l lender) takeOn(ctx context.Context) error {
	l.host.Tier.BorrowFrom(l.shard, l.onDemand())
	if _, due := l.host.pace.timeLeft(); due || !l.node.InService() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, hotCopyTimeout)
	defer cancel()
	_, err := l.copyHot(ctx)
	return err
}
