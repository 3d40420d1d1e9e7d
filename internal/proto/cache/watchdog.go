package cache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	// A call that has taken pingAfter gets its node pinged, and again each pingEvery.
	pingAfter = 40 * time.Millisecond
	pingEvery = 200 * time.Millisecond
	// A call is given up when neither a ping nor any data has come for slowPingThreshold, or it has taken callTimeout
	// beyond its wait on a full link.
	slowPingThreshold = 150 * time.Millisecond
	callTimeout       = 3 * time.Second

	// farSilence is added on a long link, where a queue or a lost packet silences a sound node for several round trips.
	farSilence = 1500 * time.Millisecond

	pingTimeout  = 5 * time.Second
	watchedNodes = 4096
)

// watchdog gives up calls to nodes that have gone silent, and remembers them until they answer again. A cold fetch is
// slow too, but its node still answers pings, so it is left to finish.
type watchdog struct {
	ctx      context.Context // of its pings, which also end when the client is closed
	client   *wire.Client
	router   *route.Router // is nil for site caches, which are in no table
	suspects atomic.Int32
	far      func() bool // or nil

	mu    sync.Mutex // guards nodes and their fields
	nodes map[string]*watched
}

type watched struct {
	suspect  bool
	ping     chan struct{} // closed when the running ping ends; nil if there is none
	pingedAt time.Time     // when the last one ended
	lanes    readLanes
}

func newWatchdog(ctx context.Context, client *wire.Client, router *route.Router) *watchdog {
	return &watchdog{ctx: ctx, client: client, router: router, nodes: map[string]*watched{}}
}

// call runs a call to addr. Both patiences are multiplied by stretch, so that a caller who is slow itself gets through.
func (w *watchdog) call(ctx context.Context, addr string, stretch int, call func(context.Context) error) error {
	return w.callIn(ctx, addr, wire.Bulk, stretch, call)
}

// callIn is call for one that may wait behind the replies in a lane.
func (w *watchdog) callIn(ctx context.Context, addr string, lane wire.Lane, stretch int, call func(context.Context) error) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watching := time.AfterFunc(pingAfter, func() {
		ctx, cancel, silence := w.patience(ctx, addr, lane, stretch)
		defer cancel()
		for was := w.inService(addr); ctx.Err() == nil; {
			if was && !w.inService(addr) || w.silent(ctx, addr, silence) {
				giveUp(wire.Errorf(wire.Unreachable, "cache node %s does not answer", addr))
			}
			_ = clock.Sleep(ctx, pingEvery) // the loop sees ctx end
		}
		giveUp(wire.Errorf(wire.Busy, "cache node %s is taking too long", addr))
	})
	defer watching.Stop()
	err := call(ctx)
	if wire.Is(err, wire.Unreachable) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.mark(w.node(addr), true)
	}
	return err
}

// patience returns the limits on a call's time and on its node's silence. A far client's connections share one link, on which
// one that has lost packets can stand still for seconds while the others fill it.
func (w *watchdog) patience(ctx context.Context, addr string, lane wire.Lane, stretch int) (_ context.Context, cancel context.CancelFunc, silence time.Duration) {
	limit, silence := callTimeout*time.Duration(stretch), slowPingThreshold*time.Duration(stretch)
	if w.far != nil && w.far() {
		ctx, cancel = w.client.WithIdleTimeout(ctx, limit)
		return ctx, cancel, silence + farSilence
	}
	ctx, cancel = w.client.WithPatience(ctx, addr, lane, limit)
	return ctx, cancel, silence
}

// inService reports whether the table has the node, and does not call it slow. Bytes that trickle from one that has just been
// taken out would otherwise keep each call that has begun waiting.
func (w *watchdog) inService(addr string) bool {
	return w.router != nil && slices.ContainsFunc(w.router.Table().Nodes, func(n route.Node) bool { return n.Addr == addr && !n.Slow })
}

func (w *watchdog) silent(ctx context.Context, addr string, timeout time.Duration) bool {
	if w.client.Crowded(addr) { // It is alive, and a ping would only add to its queue.
		return false
	}
	w.mu.Lock()
	node := w.node(addr)
	ping := w.startPing(addr, node)
	w.mu.Unlock()
	if ping == nil {
		return false
	}
	received := w.client.ReceivedData(addr)
	select {
	case <-ping:
		w.mu.Lock()
		defer w.mu.Unlock()
		return node.suspect
	case <-time.After(timeout):
		return !w.client.Crowded(addr) && w.client.ReceivedData(addr) == received
	case <-ctx.Done():
		return false
	}
}

// trusts reports whether addr answered when last tried. If it did not, it is pinged in the background.
func (w *watchdog) trusts(addr string) bool {
	if w.suspects.Load() == 0 {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	node := w.nodes[addr]
	if node == nil || !node.suspect {
		return true
	}
	w.startPing(addr, node)
	return false
}

// startPing returns the channel of the running ping, or nil if one has just ended. It and what follows need mu.
func (w *watchdog) startPing(addr string, node *watched) <-chan struct{} {
	if node.ping == nil && time.Since(node.pingedAt) >= pingEvery/2 {
		node.ping = make(chan struct{})
		go func() {
			ctx, cancel := context.WithTimeout(w.ctx, pingTimeout)
			defer cancel()
			_, _, err := pingMethod.Call(ctx, w.client, addr, &wire.Empty{})
			w.mu.Lock()
			defer w.mu.Unlock()
			w.mark(node, err != nil && !wire.Is(err, wire.Busy))
			close(node.ping)
			node.ping, node.pingedAt = nil, time.Now()
		}()
	}
	return node.ping
}

func (w *watchdog) node(addr string) *watched {
	if w.nodes[addr] == nil {
		for old, node := range w.nodes {
			if len(w.nodes) < watchedNodes {
				break
			}
			if node.ping == nil {
				w.mark(node, false)
				delete(w.nodes, old)
			}
		}
		w.nodes[addr] = &watched{}
	}
	return w.nodes[addr]
}

func (w *watchdog) mark(node *watched, suspect bool) {
	switch {
	case suspect && !node.suspect:
		w.suspects.Add(1)
	case !suspect && node.suspect:
		w.suspects.Add(-1)
	}
	node.suspect = suspect
}
