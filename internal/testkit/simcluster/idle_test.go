package simcluster_test

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

const idleFor = 30 * time.Second

// idleTraffic returns what the mean node sends in idleFor, and what a client does that keeps a lease in use.
func idleTraffic(t *testing.T, nodes int) (node, client simnet.Traffic) {
	synctest.Test(t, func(t *testing.T) {
		c, err := simcluster.Up(t.Context(), simcluster.Options{Seed: 1, Nodes: 6, Shards: 128})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		worker, err := c.Client(t.Context(), "worker", "a")
		if err != nil {
			t.Fatal(err)
		}
		if err := cmp.Or(c.Scale(t.Context(), nodes), c.AwaitSettled(t.Context())); err != nil {
			t.Fatal(err)
		}
		for _, sign := range []int{-1, 1} {
			for range idleFor / time.Second {
				if _, _, err := worker.Stat(t.Context(), ident.Root); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
			}
			count := func(sum *simnet.Traffic, host string) {
				sent := c.Net.Sent(host)
				sum.Messages, sum.Bytes = sum.Messages+sign*sent.Messages, sum.Bytes+sign*sent.Bytes
			}
			count(&client, "worker")
			for i := range nodes {
				count(&node, string(simcluster.Name(i)))
			}
		}
	})
	node = simnet.Traffic{Messages: node.Messages / nodes, Bytes: node.Bytes / nodes}
	t.Logf("among %d nodes, one sends %+v in %v, and a client %+v", nodes, node, idleFor, client)
	return node, client
}

func TestIdleTrafficDoesNotGrowWithTheCluster(t *testing.T) {
	const (
		small, large = 12, 36
		// mostBytes a second keeps 120 nodes under 15 MB/s.
		mostBytes = 125_000
	)
	grown := func(from, to simnet.Traffic) bool {
		return to.Messages > from.Messages+from.Messages/5 || to.Bytes > from.Bytes+from.Bytes/5
	}
	fewNode, fewClient := idleTraffic(t, small)
	manyNode, manyClient := idleTraffic(t, large)
	if grown(fewNode, manyNode) || manyNode.Bytes > mostBytes*int(idleFor/time.Second) {
		t.Error("an idle node sends too much in the larger cluster")
	}
	if grown(fewClient, manyClient) {
		t.Error("an idle client sends more in the larger cluster")
	}
}
