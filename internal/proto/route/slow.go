package route

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
)

// Traced runs one call of a client. If that is slow, some node is told with the next timed echo.
func (r *Router) Traced(ctx context.Context, call func(context.Context) error) error {
	var trace calltrace.Trace
	err := call(trace.Begin(ctx))
	if account, isSlow := trace.End(calltrace.ForClient); isSlow {
		r.untold.Add(account)
	}
	return err
}

// SlowCalls has those that clients have told this node of.
func (r *Router) SlowCalls() *calltrace.Log { return &r.told }
