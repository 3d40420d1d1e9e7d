package cli

import (
	"strings"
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

func TestTheResizeCommandIsToldTheZoneAndTheSize(t *testing.T) {
	set := resizeHook(`test "$SHOAL_ZONE $SHOAL_SIZE" = "b 8" || { echo no capacity; exit 1; }`)
	if err := set(t.Context(), "b", 8); err != nil {
		t.Error(err)
	}
	if err := set(t.Context(), "b", 0); err == nil || !strings.Contains(err.Error(), "no capacity") {
		t.Errorf("one that fails gives %v", err)
	}
}

func TestANodeTakesOnlyAHostsNameThatIsItsOwn(t *testing.T) {
	for host, good := range map[string]bool{"ip-10-0-1-5.ec2.internal": true, "localhost": false, "localhost.localdomain": false, "(none)": false, "": false} {
		if name, err := nameOfHost(host, nil); (err == nil) != good || good && string(name) != host {
			t.Errorf("the host %q gives %q, %v", host, name, err)
		}
	}
}
