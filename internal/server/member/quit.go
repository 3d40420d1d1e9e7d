package member

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// aloneFor is how long a node that cannot leave stays while it hears no other zone, and so serves nothing.
const aloneFor = 10 * time.Second

// ErrAlone is the outcome of a member that was to leave, and had nobody to leave its part to.
var ErrAlone = errors.New("the node could not drain, since it hears from no other zone: keep its journal folder, and start it on that again")

// Quit is Drain for a node whose process has been told to end. If the cluster cannot do without the node, it serves on
// and drains as soon as that changes. Once every living node quits, the cluster stops cleanly.
func (m *Member) Quit(ctx context.Context) error {
	m.quitting.Add(1)
	defer m.quitting.Add(-1)
	return m.insist(ctx, m.Drain)
}

// RestartInTurn is Restart, but waits until the cluster can do without the node.
func (m *Member) RestartInTurn(ctx context.Context) error { return m.insist(ctx, m.Restart) }

// insist repeats a request that is refused, with each new configuration.
func (m *Member) insist(ctx context.Context, leave func(context.Context) error) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for first, alone := true, time.Duration(0); ; first = false {
		_, replaced := m.current()
		err := leave(ctx)
		if !wire.Is(err, wire.Failed) {
			return err
		} else if first {
			m.o.Log.Warn("the node serves on until it can leave, or until every node has been told to stop", "reason", err)
		}
		for changed := false; !changed; {
			select {
			case <-replaced:
				changed = true
			case <-ticker.C:
				if alone += tick; m.Stats().Connected {
					alone = 0
				} else if alone >= aloneFor {
					m.finish(ErrAlone)
				}
			case <-m.finished:
				return m.outcome
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
}
