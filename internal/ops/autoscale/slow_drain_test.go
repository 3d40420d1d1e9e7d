package autoscale_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
)

func TestASlowDrainKeepsNoDrainedMachineRunning(t *testing.T) {
	var stopped []ident.NodeName
	fleet := &autoscale.Machines{
		Prefix: "n", Zones: []ident.Zone{"a"}, Log: slog.New(slog.DiscardHandler),
		Stop: func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
			stopped = append(stopped, name)
			return nil
		},
		Drain: func(_ context.Context, names ...ident.NodeName) error {
			if slices.Contains(names, "n1") {
				return context.DeadlineExceeded
			}
			return nil
		},
	}
	day := admin.NodeStatus{Name: "n0", State: "active"}
	for _, nodes := range [][]admin.NodeStatus{
		{day, {Name: "n1", State: "active"}, {Name: "n2", State: "active"}},
		{day, {Name: "n1", State: "draining", Leaving: true}},
	} {
		if fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: nodes}, 1) == nil {
			t.Error("the slow drain is not reported")
		}
	}
	if !slices.Equal(stopped, []ident.NodeName{"n2"}) {
		t.Errorf("only n2 has drained, and it has stopped %v", stopped)
	}
}
