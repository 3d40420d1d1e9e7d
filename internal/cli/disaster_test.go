package cli

import (
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// withFlushedCluster runs a test in simulated time. must ends it at an error.
func withFlushedCluster(t *testing.T, test func(t *testing.T, cluster *simcluster.Cluster, must func(error))) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		cluster, err := simcluster.Up(t.Context(), simcluster.Options{Seed: 1, Shards: 1})
		must(err)
		defer cluster.Close()
		must(cluster.Admin().Flush(t.Context(), nil))
		test(t, cluster, must)
	})
}

func salvageOptions(cluster *simcluster.Cluster) salvage.Options {
	return salvage.Options{Bucket: cluster.Bucket, Random: ident.SeededRandom(1), Cluster: cluster.Credential(creds.Admin).Cluster()}
}

// With one zone left, nobody marks the node down.
func TestLostFailsIfItGivesUpNothingOfANodeThatIsGone(t *testing.T) {
	withFlushedCluster(t, func(t *testing.T, cluster *simcluster.Cluster, must func(error)) {
		lost := func() error {
			return runLost(t.Context(), io.Discard, cluster.Bucket, cluster.Net.Host("operator"), "n1")
		}
		cluster.Wipe("n1")
		cluster.Start("n1")
		must(cluster.AwaitSettled(t.Context()))
		must(lost())
		must(lost()) // a repeat is harmless while the new node runs

		cluster.Wipe("n1")
		cluster.Wipe("n2")
		if err := lost(); err == nil || !strings.Contains(err.Error(), "shoal node lost n1@") {
			t.Errorf("it gives up nothing, and ends with %v", err)
		}
	})
}

// Only the greeting of 0.2.0 is played here.
func TestASalvageWithNoConfigurationLeavesNodesOfAnEarlierReleaseAlone(t *testing.T) {
	withFlushedCluster(t, func(t *testing.T, cluster *simcluster.Cluster, must func(error)) {
		cluster.Kill(simcluster.AllNodes)
		must(cluster.Bucket.Delete(t.Context(), []string{config.Key}))
		plain, err := cluster.Net.Host("old").Listen("old:1")
		must(err)
		listener := tls.NewListener(plain, &tls.Config{Certificates: []tls.Certificate{cluster.Credential(creds.Node).Certificate()}})
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					_, _ = io.WriteString(conn, "shoal\x02\x00\x00\x00\x00")
					_, _ = io.Copy(io.Discard, conn)
				}()
			}
		}()
		operator := cluster.Admin()
		operator.Seeds = []string{"old:1"}
		if err := runSalvage(t.Context(), io.Discard, operator, salvageOptions(cluster), true); !wire.OtherVersion(err) {
			t.Errorf("the salvage ends with %v", err)
		}
	})
}

// hideNodes leaves nodes running that, like those of 0.1.0, have stored neither their addresses nor a sign of life. It also
// deletes the configuration, and returns the command of an operator who knows no node.
func hideNodes(t *testing.T, cluster *simcluster.Cluster, must func(error)) (salvageWith func(nodesEnded bool) error) {
	cluster.Bucket.SetOptions(bucket.MemoryOptions{LockedPrefix: config.WatermarksPrefix})
	time.Sleep(time.Second)
	objects, _, err := cluster.Bucket.List(t.Context(), config.WatermarksPrefix, "")
	must(err)
	keys := []string{config.Key}
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	must(cluster.Bucket.Delete(t.Context(), keys))
	return func(nodesEnded bool) error {
		operator, o := cluster.Admin(), salvageOptions(cluster)
		operator.Seeds, o.NodesEnded = nil, nodesEnded
		return runSalvage(t.Context(), io.Discard, operator, o, true)
	}
}

func TestASalvageThatCannotLookForNodesNeedsTheOperatorsWord(t *testing.T) {
	withFlushedCluster(t, func(t *testing.T, cluster *simcluster.Cluster, must func(error)) {
		salvageWith := hideNodes(t, cluster, must)
		if err := salvageWith(false); !errors.Is(err, salvage.ErrMayBeRunning) {
			t.Errorf("beside running nodes, the salvage ends with %v", err)
		}
		if _, _, err := cluster.Bucket.Get(t.Context(), config.Key, bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("after the refusal, reading the configuration gives %v", err)
		}
		cluster.Wipe(simcluster.AllNodes)
		must(salvageWith(true))
	})
}

func TestWithoutTheOperatorsWordTheJournalsOfRunningNodesAreGivenUp(t *testing.T) {
	defer salvage.RuleOperatorVouches.Omit()()
	withFlushedCluster(t, func(t *testing.T, cluster *simcluster.Cluster, must func(error)) {
		must(hideNodes(t, cluster, must)(false))
	})
}
