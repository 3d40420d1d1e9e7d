package route

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// When a client's connection to a node fails, it asks another node whether that one is up. If it is, and an echo still
// does not get through, the fault is in the way between them. The client then goes through the other node, and keeps
// telling it so, until an echo works again. A node that is only busy gets no detour, which would add to its work, and a
// client that is only busy takes none.
const (
	echoTimeout  = 1500 * time.Millisecond
	vouchTimeout = time.Second
	// lookAgain is the pause after a node could not vouch for the other, and detourRound the pause while one does.
	lookAgain   = 500 * time.Millisecond
	detourRound = 2 * time.Second
	// complaintLasts spans two rounds.
	complaintLasts = 2 * (detourRound + echoTimeout)
)

// vouchMethod succeeds if the node can reach another. Both its messages are large, since it also tests the first leg.
var vouchMethod = wire.Method[vouchRequest, wire.Empty]{ID: 103, Name: "vouch", Role: creds.ReadOnly, Confined: wire.NoFiles, Lane: wire.Bulk, Borrows: true}

// detours is a client's record of the nodes that it is looking for a way to.
type detours struct {
	mu       sync.Mutex // also orders the goroutines and Close
	troubled map[string]bool
	controls singleflight.Group
}

func (r *Router) noteFailure(addr string) {
	d := &r.detours
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.troubled[addr] || r.client.Crowded(addr) || !r.Has(addr) || r.ctx.Err() != nil {
		return
	}
	d.troubled[addr] = true
	r.goroutines.Go(func() {
		r.findWay(addr)
		r.client.SetDetour(addr, "")
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.troubled, addr)
	})
}

// findWay returns once the node can be reached directly, or has left the table.
func (r *Router) findWay(addr string) {
	var via string
	for detoured := false; r.Has(addr); {
		for r.client.Strained() && r.ctx.Err() == nil {
			_ = clock.Sleep(r.ctx, detourRound) // The loop notices the end.
		}
		if !detoured {
			via = r.drawGoBetween()
		}
		pause, vouched := lookAgain, via != "" && r.vouches(via, addr, detoured)
		if (vouched || via == "") && r.reaches(addr) {
			return
		}
		if vouched = vouched && (detoured || !r.client.Strained() && r.reachesQuickly(via)); vouched {
			if pause = detourRound; !detoured {
				r.log.Warn("cannot reach a node that is up, so going through another: check the firewall, the routes and the MTU", "addr", addr, "via", via)
			}
			r.client.SetDetour(addr, via)
		} else {
			r.client.SetDetour(addr, "")
		}
		if detoured = vouched; clock.Sleep(r.ctx, retry.Jitter(r.random, pause)) != nil {
			return
		}
	}
}

func (r *Router) drawGoBetween() string {
	r.detours.mu.Lock()
	defer r.detours.mu.Unlock()
	addrs := slices.DeleteFunc(r.Table().ActiveBut(""), func(addr string) bool { return r.detours.troubled[addr] })
	if len(addrs) == 0 {
		return ""
	}
	if slices.ContainsFunc(addrs, r.InCircle) {
		addrs = slices.DeleteFunc(addrs, func(addr string) bool { return !r.InCircle(addr) })
	}
	return addrs[r.random.IntN(len(addrs))]
}

func (r *Router) vouches(via, addr string, detoured bool) bool {
	ctx, cancel := context.WithTimeout(r.ctx, echoTimeout)
	defer cancel()
	_, _, err := vouchMethod.Call(ctx, r.client, via, &vouchRequest{Addr: addr, Detoured: detoured}, Large)
	if ctx.Err() != nil {
		r.noteFailure(via)
	}
	return err == nil
}

func (r *Router) reaches(addr string) bool {
	ctx, cancel := context.WithTimeout(r.ctx, echoTimeout)
	defer cancel()
	defer r.client.Disconnect(addr, wire.Probe)
	return r.Echo(ctx, addr) == nil || r.client.Crowded(addr)
}

// reachesQuickly is the control for a failure of reaches, which may be this client's own slowness. All who ask at once share it.
func (r *Router) reachesQuickly(addr string) bool {
	quickly, _, _ := r.detours.controls.Do("", func() (any, error) {
		began := time.Now()
		return r.reaches(addr) && time.Since(began) < echoTimeout/2, nil
	})
	return quickly == true
}

// Detour says which clients go through this node to reach another.
type Detour struct {
	Addr    string
	Clients []string // sorted
	Writers int      // those of them whose credentials may write
}

// complaints is a node's record of when each client last said that it goes through it.
type complaints struct {
	mu   sync.Mutex
	last map[complaint]time.Time
}

type complaint struct {
	addr, client string
	writes       bool
}

func (r *Router) answerVouch(ctx context.Context, from creds.Identity, req *vouchRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	if !r.Has(req.Addr) {
		return nil, nil, wire.Errorf(wire.Unreachable, "this node knows of no other at that address")
	}
	asking, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	if _, _, err := echoMethod.Call(asking, r.client, req.Addr, &wire.Empty{}); err != nil {
		return nil, nil, wire.Errorf(wire.Unreachable, "this node cannot reach it either: %v", err)
	}
	if client := wire.CallerName(ctx); req.Detoured && client != "" {
		r.complaints.mu.Lock()
		defer r.complaints.mu.Unlock()
		r.complaints.last[complaint{req.Addr, client, from.Role >= creds.Client}] = time.Now()
	}
	return &wire.Empty{}, [][]byte{Large}, nil
}

var introduceMethod = wire.Method[introduction, wire.Empty]{ID: 105, Name: "introduce", Role: creds.Node}

// serveIntroductions lets the far end of a detour know the client's address, which its audit log needs.
func (r *Router) serveIntroductions(server *wire.Server) {
	introduceMethod.Handle(server, func(_ context.Context, _ creds.Identity, req *introduction, _ []byte) (*wire.Empty, [][]byte, error) {
		server.Expect(req.Client, req.Origin)
		return &wire.Empty{}, nil, nil
	})
	server.IntroduceBy(func(ctx context.Context, addr string, client ident.Client, from string) error {
		_, _, err := introduceMethod.Call(ctx, r.client, addr, &introduction{Client: client, Origin: from})
		return err
	})
}

// Detours returns the detours that lead through this node.
func (r *Router) Detours() (detours []Detour) {
	r.complaints.mu.Lock()
	defer r.complaints.mu.Unlock()
	maps.DeleteFunc(r.complaints.last, func(_ complaint, at time.Time) bool { return time.Since(at) > complaintLasts })
	clients, writers := map[string][]string{}, map[string]int{}
	for c := range r.complaints.last {
		if clients[c.addr] = append(clients[c.addr], c.client); c.writes {
			writers[c.addr]++
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(clients)) {
		slices.Sort(clients[addr])
		detours = append(detours, Detour{addr, clients[addr], writers[addr]})
	}
	return detours
}
