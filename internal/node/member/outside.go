package member

import (
	"context"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/node/control"
	"github.com/shoal-fs/shoal/internal/planner"
	"github.com/shoal-fs/shoal/internal/wire"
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
