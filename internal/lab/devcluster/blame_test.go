package devcluster_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestNoSoundNodeIsBlamedWhenAZoneDiesJustAfterACrash(t *testing.T) {
	devtest.Costly(t)
	for try := range 8 {
		t.Run(fmt.Sprint(try), func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			c := devtest.Start(t, devcluster.Options{Nodes: 6, Shards: 1024, Hardware: &devcluster.Hardware{ZoneRoundTrip: 20 * time.Millisecond}})
			time.Sleep(15*time.Second + time.Duration(try)*130*time.Millisecond) // until the probes have a full window
			err := errors.Join(c.Fault(ctx, devcluster.Kill, "n0"), c.Fault(ctx, devcluster.Start, "n0"), c.Fault(ctx, devcluster.Kill, "zone-b"))
			time.Sleep(5 * time.Second)
			status, statusErr := c.Status(ctx)
			if err = errors.Join(err, statusErr); err != nil {
				t.Fatal(err)
			}
			for _, n := range status.Nodes {
				if n.Name != "n0" && n.Zone != "b" && n.Fault != "" {
					t.Errorf("node %s is kept out for the fault %q", n.Name, n.Fault)
				}
			}
		})
	}
}
