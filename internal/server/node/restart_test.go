package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestZoneDiesJustAfterARestart(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		for _, draining := range []simcluster.Target{"", "n0", "n1", "n2"} {
			if draining != "" && nodes == 3 {
				continue
			}
			t.Run(fmt.Sprintf("%d nodes, draining %q", nodes, draining), func(t *testing.T) {
				simulate(t, nodes, func(w *world) {
					stall := w.longestStall(func() {
						if draining != "" {
							leaver, err := w.Node(w.Names(draining)[0])
							check(w.T, err)
							go func() { _ = leaver.Drain(w.ctx) }() // which the faults may cut short
							time.Sleep(300 * time.Millisecond)
						}
						w.Kill("n0")
						w.Start("n0")
						_, err := w.Node("n0")
						check(w.T, err)
						time.Sleep(50 * time.Millisecond)
						w.Kill("zone-b")
						time.Sleep(30 * time.Second)
						w.Start("zone-b")
					})
					if stall > 10*time.Second {
						w.Errorf("a call took %v", stall)
					}
				})
			})
		}
	}
}
