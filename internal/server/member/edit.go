package member

import (
	"context"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// Edit has this node store a change of the configuration, which is as planner.Request.Apply. A refusal is a wire.Failed.
func (m *Member) Edit(ctx context.Context, change func(draft *config.Config) (changed bool, _ error)) error {
	_, _, err := m.answerRequest(ctx, &planner.Request{Edit: change})
	return err
}

// Planning reports whether this node runs the planner. For a moment, two nodes may both think so.
func (m *Member) Planning() bool { return m.Stats().Planning }
