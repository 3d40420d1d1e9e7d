package lease

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// One heartbeat from each holder to each node would grow as their product. So a holder with many nodes sends all its
// heartbeats to a contact in a heartbeat batch, and that relay sends each node those of all its holders together.
//
// A relay keeps no lease and decides nothing. The grantor answers as it would the holder, who counts from before the
// heartbeat batch was sent, so a slow or dead relay costs only time. The holder then asks directly.
const (
	relayFrom           = 4 // nodes
	heartbeatBatchEvery = 750 * time.Millisecond
	// leastRelayedLease leaves time for the next heartbeat batch to go astray, and for a direct heartbeat after that.
	leastRelayedLease = 2 * time.Second

	heartbeatBatchGathers = 10 * time.Millisecond
	batchGathers          = 100 * time.Millisecond
	relayTimeout          = 300 * time.Millisecond
	heartbeatBatchTimeout = 450 * time.Millisecond
)

// heartbeatBatch is heartbeats that travel together. Replies is set, or left nil, before done is closed.
type heartbeatBatch struct {
	renewals
	renewed
	done chan struct{}
}

func (p *heartbeatBatch) add(req *renewRequest) (index int) {
	p.Requests = append(p.Requests, *req)
	return len(p.Requests) - 1
}

// deliver asks each node in turn, as the one before fails or is slow, and returns the first to answer. A slow one may
// still be that: if all are busy, to give up on them would only turn one message into many.
func (p *heartbeatBatch) deliver(ctx context.Context, method wire.Method[renewals, renewed], client *wire.Client, addrs ...string) (answered string) {
	var calls sync.WaitGroup
	var first sync.Once
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i := 0; i < len(addrs) && ctx.Err() == nil; i++ {
		turn, pass := context.WithTimeout(ctx, heartbeatBatchTimeout)
		calls.Go(func() {
			defer pass()
			if answer, _, err := method.Call(ctx, client, addrs[i], &p.renewals); err == nil && len(answer.Replies) == len(p.Requests) {
				first.Do(func() { p.renewed, answered = *answer, addrs[i] })
				cancel()
			}
		})
		<-turn.Done()
	}
	calls.Wait()
	return answered
}

// reply returns the reply to one request, or nil if there is none yet.
func (p *heartbeatBatch) reply(index int) *renewReply {
	select {
	case <-p.done:
		if p.Replies != nil {
			return p.Replies[index]
		}
	default:
	}
	return nil
}

// Relay passes holders' heartbeats on to other nodes.
type Relay struct {
	peers   *wire.Client
	isNode  func(addr string) bool
	life    context.Context //nolint:containedctx // the relay's lifetime
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex                 // guards batches, and orders running.Go against Close
	batches map[string]*heartbeatBatch // being gathered, by node
}

// NewRelay registers the handler that holders call. It relays only to addresses for which isNode is true.
func NewRelay(server *wire.Server, peers *wire.Client, isNode func(addr string) bool) *Relay {
	r := &Relay{peers: peers, isNode: isNode, batches: map[string]*heartbeatBatch{}}
	r.life, r.stop = context.WithCancel(context.Background())
	relayMethod.Handle(server, r.serve)
	return r
}

// Close drops the heartbeats that are on their way.
func (r *Relay) Close() {
	r.mu.Lock()
	r.stop()
	r.mu.Unlock()
	r.running.Wait()
}

func (r *Relay) serve(ctx context.Context, _ creds.Identity, many *renewals, _ []byte) (*renewed, [][]byte, error) {
	if len(many.Addrs) != len(many.Requests) {
		return nil, nil, wire.Errorf(wire.Invalid, "a parcel has %d heartbeats and %d addresses", len(many.Requests), len(many.Addrs))
	}
	batches, indexes := make([]*heartbeatBatch, len(many.Addrs)), make([]int, len(many.Addrs))
	r.mu.Lock()
	for i, addr := range many.Addrs {
		if batches[i] = r.batchFor(addr); batches[i] != nil {
			indexes[i] = batches[i].add(&many.Requests[i])
		}
	}
	r.mu.Unlock()

	calltrace.From(ctx).Excuse() // a batch gathers on purpose
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	answer := &renewed{Replies: make([]*renewReply, len(batches))}
	for i, batch := range batches {
		if batch != nil {
			select {
			case <-batch.done:
			case <-ctx.Done():
			}
			answer.Replies[i] = batch.reply(indexes[i])
		}
	}
	return answer, nil, nil
}

// batchFor returns the batch that is being gathered for a node, or nil if there can be none. The caller holds mu.
func (r *Relay) batchFor(addr string) *heartbeatBatch {
	if r.batches[addr] == nil && r.life.Err() == nil && r.isNode(addr) {
		batch := &heartbeatBatch{done: make(chan struct{})}
		r.batches[addr] = batch
		r.running.Go(func() {
			_ = clock.Sleep(r.life, batchGathers) // the call sees the close
			r.mu.Lock()
			delete(r.batches, addr)
			r.mu.Unlock()
			ctx, cancel := context.WithTimeout(r.life, heartbeatBatchTimeout)
			defer cancel()
			batch.deliver(ctx, renewManyMethod, r.peers, addr)
			close(batch.done)
		})
	}
	return r.batches[addr]
}
