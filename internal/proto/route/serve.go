package route

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// longestPoll is also how long a client may stay with a node that has fallen behind, if nothing fails.
const longestPoll = 10 * time.Second

// historyLimit is how many tables a node keeps as bases for deltas.
var historyLimit = limit.Declare("tables kept for deltas", 64, 1)

var getTable = wire.Method[tableRequest, delta]{ID: 100, Name: "table", Role: creds.ReadOnly, Confined: wire.NoFiles}

// Serve has server answer others' requests for the table.
func (r *Router) Serve(server *wire.Server) {
	r.mu.Lock()
	r.server = server
	r.remember(r.Table())
	r.mu.Unlock()
	getTable.Handle(server, r.answer)
	announceMethod.Handle(server, r.answerAnnouncement)
	echoMethod.Handle(server, answerEcho)
	helloMethod.Handle(server, r.answerHello)
	timedMethod.Handle(server, r.answerTimed)
	vouchMethod.Handle(server, r.answerVouch)
	r.serveIntroductions(server)
}

func (r *Router) answer(ctx context.Context, _ creds.Identity, req *tableRequest, _ []byte) (*delta, [][]byte, error) {
	if req.Wait > 0 {
		calltrace.From(ctx).Excuse()
		ctx, cancel := context.WithTimeout(ctx, min(req.Wait, longestPoll))
		defer cancel()
		_, _ = r.Next(ctx, req.Have) // however the wait ends, the answer is the table as it then is
	}
	v := r.view.Load()
	table, crowd := v.table, max(uint32(r.server.Census().Clients), r.crowd.Load())
	if table.Epoch <= req.Have {
		return &delta{Epoch: table.Epoch, Crowd: crowd, Woken: v.wokenBeyond(int(req.Woken))}, nil, nil
	}
	if !table.follows(req.Have, req.CacheID) {
		return nil, nil, wire.Errorf(wire.Unreachable, "this node serves a copy of the client's file system: mount again to use it")
	}
	d := diff(r.recall(req.Have), table)
	d.Crowd, d.Woken = crowd, v.wokenBeyond(0)
	d.Level = min(d.Level, wire.CallerLevel(ctx)) // A client of 0.5.0 that heard of a level above its own would leave every node.
	return d, nil, nil
}

// remember is called with mu held.
func (r *Router) remember(table *Table) {
	if r.server == nil {
		return
	}
	if historyLimit.Reached(len(r.history)) {
		r.history = slices.Delete(r.history, 0, 1)
	}
	r.history = append(r.history, table)
}

// recall returns the empty table for an epoch that the node has forgotten or skipped.
func (r *Router) recall(epoch ident.Epoch) *Table {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, table := range r.history {
		if table.Epoch == epoch {
			return table
		}
	}
	return new(Table)
}
