package shard

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// silenceTimeout is how long a handoff waits for an old owner that does not answer, before a takeover is asked for.
	silenceTimeout = time.Second

	// connectTimeout bounds the wait for connections, of which a replica that is down would be the last.
	connectTimeout = 100 * time.Millisecond
	// warmTimeout bounds the warming, which only saves time later.
	warmTimeout = 10 * time.Second
	// rewarmTimeout bounds the part of it that falls into the pause.
	rewarmTimeout = time.Second
)

// transferIn takes the shard from the owner of the segment before. That one serves while this one warms up, and then
// pauses for the yield and one commit.
func (o *owner) transferIn(s *assignment, cfg *config.Config, previous config.Segment) error {
	h := o.host
	from, self := cfg.NodeByBoot(previous.Owner), cfg.NodeByBoot(h.Self)
	if from == nil || self == nil {
		return fmt.Errorf("the owner of epoch %d has restarted or left", previous.Epoch)
	}
	req := &handoffRequest{Shard: o.id, From: previous.Epoch, To: o.epoch, Addr: self.Addr}
	o.incoming.began = h.Clock.Now()
	s.previous.Store(&from.Addr)
	defer s.previous.Store(nil)
	connected := connectAhead(o.ctx, h.Peers, cfg, from, cfg.Segment(config.SegmentID{Shard: o.id, Epoch: o.epoch}))
	preview, _, err := callWithRetry(o, previewMethod, from.Addr, req)
	if err == nil && from != self {
		if err := (lender{h, o.id, *from}).takeOn(o.ctx); err != nil {
			o.logger.Debug("not all hot blocks were copied, so the rest will be borrowed", "error", err)
		}
		// A run is missing if the old owner has merged it away meanwhile.
		failure := o.warm(from.Addr, preview.Manifest)
		if wire.Is(failure, wire.Corrupt) {
			failure = nil
		}
		if o.logFailure("warm up", failure); failure != nil || h.BucketFails != nil && h.BucketFails() {
			o.logFailure("copy the working set", h.copyWorkingSet(o.ctx, from.Addr, o.id))
		}
	}
	var leases lease.Copy
	if err == nil && preview.ManyLeases {
		var failure error
		leases, failure = h.fetchLeases(o.ctx, from.Addr, req)
		o.logFailure("copy the leases ahead", failure)
	}
	if err == nil && preview.Large {
		o.logFailure("copy the state ahead", o.fetchCopy(from.Addr, req))
	}
	if err != nil {
		return err
	}
	connected.Wait()
	req.Pollers, req.LeaseCopy, req.Census = h.Grantor.Pollers(), leases.Serial(), h.Grantor.CensusFrom(from.Addr)
	resumed, err := h.pace.pause(o.ctx)
	if err != nil {
		return err
	}
	defer resumed()
	if s.previous.Swap(nil) == nil {
		return errSuperseded
	}

	o.incoming.asked = h.Clock.Now()
	yielded, exported, err := callWithRetry(o, transferMethod, from.Addr, req)
	if err != nil {
		return err
	}
	if yielded.StoreBytes < 0 || yielded.StoreBytes > len(exported) {
		return wire.Errorf(wire.Invalid, "the old owner's state is cut short")
	}
	o.incoming.yielded, o.incoming.bytes = yielded, len(exported)
	for _, record := range yielded.Ages {
		o.history.note(h.Clock.Now().Add(-record.Age), record.Pos)
	}
	o.liveness.open.inherit(yielded.Open, h.Clock.Now())
	if err := o.importState(exported[:yielded.StoreBytes], yielded.OnlyChanges); err != nil {
		return fmt.Errorf("importing the state: %w", err)
	}
	if from != self && !bytes.Equal(yielded.Tail.Checkpoint.Manifest, preview.Manifest) {
		// A checkpoint has since put the busiest rows in a new run. Their changes must not need the bucket, which may be gone.
		ctx, cancel := context.WithTimeout(o.ctx, rewarmTimeout)
		defer cancel()
		var warming sync.WaitGroup
		defer warming.Wait()
		warming.Go(func() { o.logFailure("warm up again", o.commits.Store().Warm(ctx, h.runsAt(from.Addr, o.id))) })
	}
	if o.log, err = h.Journal.Continue(o.ctx, o.id, o.epoch, yielded.Tail); err != nil {
		return fmt.Errorf("continuing the log: %w", err)
	}
	o.leases, err = h.Grantor.OpenOn(leases, o.id, o.log.LeaseUntil, exported[yielded.StoreBytes:])
	return err
}

// connectAhead makes the connections to the old owner and to a segment's replicas, so that no handshake is in the pause.
func connectAhead(ctx context.Context, peers *wire.Client, cfg *config.Config, from *config.Node, segment *config.Segment) *sync.WaitGroup {
	nodes := []*config.Node{from}
	for _, replica := range segment.Replicas {
		nodes = append(nodes, cmp.Or(cfg.NodeByVolume(replica.Volume), from))
	}
	var connected sync.WaitGroup
	for _, node := range nodes {
		connected.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			peers.Connect(ctx, node.Addr, wire.Bulk, wire.Control)
		})
	}
	return &connected
}

// callWithRetry calls the old owner until it answers, refuses, or has been out of reach for too long.
func callWithRetry[Resp any](o *owner, method wire.Method[handoffRequest, Resp], addr string, req *handoffRequest) (*Resp, []byte, error) {
	var giveUp clock.Instant
	for {
		reply, payload, err := method.Call(o.ctx, o.host.Peers, addr, req)
		if err == nil {
			return reply, payload, nil
		}
		now := o.host.Clock.Now()
		if giveUp == 0 {
			giveUp = now.Add(silenceTimeout)
		}
		if !wire.Is(err, wire.Unreachable) && !wire.Is(err, wire.Busy) || now > giveUp || clock.Sleep(o.ctx, 20*time.Millisecond) != nil {
			return nil, nil, fmt.Errorf("asking %s to hand off: %w", addr, err)
		}
	}
}

// warm loads the shard's runs from the old owner, and with them all that starting will read.
func (o *owner) warm(addr string, manifest []byte) error {
	ctx, cancel := context.WithTimeout(tier.WithBackgroundPriority(o.ctx), warmTimeout)
	defer cancel()
	if err := o.host.Tier.Warm(ctx, o.id, manifest, o.host.runsAt(addr, o.id)); err != nil {
		return err
	}
	store, err := o.host.Tier.Open(ctx, o.id, o.epoch, manifest)
	if err != nil {
		return err
	}
	defer store.Close()
	_, err = resume(ctx, store)
	return err
}

func (h *Host) runsAt(addr string, id ident.Shard) tier.RunFetcher {
	return func(ctx context.Context, run chunk.Object, part bucket.Range) ([]byte, error) {
		_, data, err := runMethod.Call(ctx, h.Peers, addr, &runRequest{Shard: id, Run: run, Offset: part.Offset, Length: part.Length})
		return data, err
	}
}
