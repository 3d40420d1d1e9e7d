package cli

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
)

func TestAHookIsToldWhichNodesAreSpot(t *testing.T) {
	machines := autoscale.Machines{Prefix: "store", FirstSpot: 6}
	for name, want := range map[ident.NodeName]string{"store5": "false", "store6": "true", "store59": "true"} {
		if err := shellHook(`test "$SHOAL_SPOT" = `+want, false, machines.Spot)(t.Context(), name, "a"); err != nil {
			t.Errorf("SHOAL_SPOT is not %s for %s: %v", want, name, err)
		}
	}
}
