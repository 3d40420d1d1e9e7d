package node

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// Spent has the time that clients' calls have taken on this node, by method.
func (n *Node) Spent() map[string]*calltrace.Totals { return n.parts.server.Spent() }

func (p *parts) listSlowCalls(_ context.Context, _ creds.Identity, window *control.Window, _ []byte) (*control.SlowCalls, [][]byte, error) {
	named := func(log *calltrace.Log) (calls []control.NamedCall) {
		for _, call := range log.Within(window.Length) {
			calls = append(calls, control.NamedCall{Method: p.server.MethodName(wire.MethodID(call.Request.Method)), Call: call})
		}
		return calls
	}
	return &control.SlowCalls{Answered: named(p.server.SlowCalls()), Told: named(p.router.SlowCalls())}, nil, nil
}
