package route

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A busy client times an echo from a random node now and then, and tells the next node that it picks. However many
// clients there are, each node is timed about once in timingEvery.
const (
	timingEvery   = 250 * time.Millisecond
	timingTimeout = time.Second
	timingsKept   = 128

	// From worthComparing on, a time counts only if it is slowerBy times that of so many controls, timed just after.
	worthComparing = 10 * time.Millisecond
	slowerBy       = 8
	controls       = 2
)

var timedMethod = wire.Method[timing, wire.Empty]{ID: 104, Name: "timed-echo", Role: creds.ReadOnly, Confined: wire.NoFiles, Borrows: true, Inline: true, Echoes: true}

func (r *Router) timeEchoes() {
	var last timing
	for seen := uint64(0); ; {
		period := timingEvery * time.Duration(r.clientsPerNode())
		if clock.Sleep(r.ctx, retry.Jitter(r.random, period)+period/4) != nil {
			return
		}
		nodes, tries := r.Circle(), r.tries.count()
		if last.Slow = r.untold.Take(); tries == seen && len(last.Slow) == 0 || len(nodes) == 0 {
			last = timing{}
			continue
		}
		at := r.random.IntN(len(nodes))
		took := r.timeEcho(nodes[at].Addr, &last)
		if took >= worthComparing {
			took = r.unlessOthersAreAsSlow(took, slices.Delete(slices.Clone(nodes), at, at+1))
		}
		last, seen = timing{Of: nodes[at].Boot, Took: took}, tries
	}
}

func (r *Router) timeEcho(addr string, tell *timing) time.Duration {
	ctx, cancel := context.WithTimeout(r.ctx, timingTimeout)
	defer cancel()
	began := time.Now()
	if _, _, err := timedMethod.Call(ctx, r.client, addr, tell, Large); err != nil {
		return timingTimeout
	}
	return time.Since(began)
}

// unlessOthersAreAsSlow returns zero for a time that may be this client's own doing, because it is far away or busy.
func (r *Router) unlessOthersAreAsSlow(took time.Duration, others []Node) time.Duration {
	for _, i := range r.random.Perm(len(others))[:min(len(others), controls)] {
		if took < slowerBy*r.timeEcho(others[i].Addr, &timing{}) {
			return 0
		}
	}
	return took
}

// Timing is a client's word on how long a node took to echo.
type Timing struct {
	Of     ident.Boot
	Client uint32 // a hash of its name
	Took   time.Duration
	At     time.Time
}

type timings struct {
	mu     sync.Mutex
	latest []Timing
}

func (r *Router) answerTimed(ctx context.Context, from creds.Identity, last *timing, payload []byte) (*wire.Empty, [][]byte, error) {
	if t := &r.timings; last.Of != 0 && from.Role >= creds.Client { // one who may only read must not cost a node its place
		heard := Timing{last.Of, uint32(xxh3.HashString(wire.CallerName(ctx))), min(max(last.Took, 0), timingTimeout), time.Now()}
		t.mu.Lock()
		t.latest = append(t.latest[max(0, len(t.latest)+1-timingsKept):], heard)
		t.mu.Unlock()
	}
	for _, call := range last.Slow {
		call.Client = wire.CallerName(ctx)
		r.told.Add(call)
	}
	return answerEcho(ctx, from, nil, payload)
}

// Timings returns the latest that clients have told this node.
func (r *Router) Timings() []Timing {
	r.timings.mu.Lock()
	defer r.timings.mu.Unlock()
	return slices.Clone(r.timings.latest)
}
