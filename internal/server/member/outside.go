package member

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// View returns what the planner sees, unless another node is the one to plan.
func (m *Member) View() (c *config.Config, view planner.View, planning bool) {
	stored, view, planning := m.view()
	return stored.Config, view, planning
}

func (m *Member) answerReread(_ context.Context, _ creds.Identity, stored *control.Known, _ []byte) (*wire.Empty, [][]byte, error) {
	if m.Config().Epoch < stored.Epoch {
		if err := m.read(); err != nil {
			return nil, nil, wire.Errorf(wire.Busy, "%v", err)
		}
	}
	return &wire.Empty{}, nil, nil
}

// answerLookIfCurrent has a node that has yet to join read the bucket first. No peer tells it of new epochs, and a command
// that took its word for a stop would call journals safe to delete that are in use.
func (m *Member) answerLookIfCurrent(ctx context.Context, from creds.Identity, has *control.Known, payload []byte) (*control.Survey, [][]byte, error) {
	if joined, _ := m.knows(m.o.Boot); !joined {
		if err := m.read(); err != nil {
			return nil, nil, wire.Errorf(wire.Busy, "node %s has not joined, and cannot read the configuration: %v", m.o.Name, err)
		}
	}
	return m.answerLook(ctx, from, has, payload)
}
