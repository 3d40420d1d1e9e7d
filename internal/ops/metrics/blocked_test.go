package metrics_test

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/metrics"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const farmShards = 27

// farm is a cluster of nine nodes, with an unflushed file on each shard, and no room to cache any.
type farm struct {
	*testing.T
	*simcluster.Cluster
	files map[ident.Shard]ident.Ino
}

func onFarm(t *testing.T, test func(f farm)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		options := simcluster.Options{Seed: 1, Nodes: 9, Shards: farmShards, FlushAfter: time.Hour, CacheBytes: 1 << 10, MetadataBytes: 32 << 20}
		f := farm{t, must(simcluster.Up(ctx, options)), map[ident.Shard]ident.Ino{}}
		defer f.Close()
		writer := must(f.Client(ctx, "writer", "c"))
		for i := 0; len(f.files) < farmShards; i++ {
			dir := must(writer.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o755}))
			ino := must(writer.Create(ctx, fsop.User{}, fsop.Create{Dir: dir.Ino, Name: "f", Mode: syscall.S_IFREG | 0o644})).Ino
			file := writer.Open(ino)
			must(file.Write(ctx, fsop.User{}, make([]byte, 64<<10), 0))
			file.Close()
			f.files[ino.Shard()] = ino
		}
		test(f)
	})
}

// hanging counts the shards on which a read and a write of the file do not both end.
func (f farm) hanging() int {
	client := must(f.Client(f.Context(), "prober", "c"))
	ctx, cancel := context.WithTimeout(f.Context(), 8*time.Second)
	defer cancel()
	var hung atomic.Int64
	var calls sync.WaitGroup
	for _, ino := range f.files {
		calls.Go(func() {
			file := client.Open(ino)
			defer file.Close()
			_, err := file.Read(ctx, make([]byte, 64<<10), 0)
			if err == nil {
				_, err = file.Write(ctx, fsop.User{}, []byte("x"), 0)
			}
			if err != nil {
				hung.Add(1)
			}
		})
	}
	calls.Wait()
	return int(hung.Load())
}

// agree checks the status, and the running nodes' figures and health, against what a client finds.
func (f farm) agree() *admin.Status {
	f.Helper()
	status, sums := must(f.Admin().Status(f.Context())), map[string]int{}
	for _, n := range status.Nodes {
		running := f.Joined(n.Name)
		if running == nil {
			continue
		}
		e := metrics.New("test")
		e.WatchNode(running)
		_, page := get(e, "/metrics")
		own := map[string]int{}
		for _, figure := range regexp.MustCompile(`\nshoal_node_shards_(\w+) (\d+)`).FindAllStringSubmatch(page, -1) {
			own[figure[1]] = must(strconv.Atoi(figure[2]))
			sums[figure[1]] += own[figure[1]]
		}
		if code, why := get(e, "/healthz"); code == http.StatusOK && own["uncommitting"]+own["unreadable"] > 0 || own["serving"] != n.ServedShards {
			f.Errorf("%s has the shards %v, serves %d by the status, and its health is %q", n.Name, own, n.ServedShards, why)
		}
	}
	hanging := f.hanging()
	if status.UnservedShards != hanging || status.Serving != (hanging == 0) || sums["serving"] != farmShards-hanging ||
		sums["uncommitting"] != status.UncommittingShards || sums["unreadable"] != status.UnreadableShards {
		f.Errorf("calls hang on %d shards, the metrics have %v, and the status is %+v", hanging, sums, status)
	}
	return status
}

func TestShardsThatCannotCommitAreNotCalledServed(t *testing.T) {
	onFarm(t, func(f farm) {
		must(0, f.Admin().Flush(f.Context(), nil))
		f.HideConfiguration(simcluster.AllNodes) // so that no shard gets other replicas
		c := f.Joined("n0").Config()
		segment := c.Shards[0].Newest()
		for _, replica := range segment.Replicas {
			if replica.Boot != segment.Owner {
				f.Kill(simcluster.Target(c.NodeByBoot(replica.Boot).Name))
			}
		}
		time.Sleep(10 * time.Second)
		if status := f.agree(); status.UncommittingShards == 0 || !strings.Contains(fmt.Sprint(status.Problems), "cannot commit") {
			f.Errorf("%d shards cannot commit, and the problems are %q", status.UncommittingShards, status.Problems)
		}
	})
}

// twoOfEachZone returns six nodes, and the number of shards that have no replica elsewhere. The first shard is one of those.
func (f farm) twoOfEachZone() (names []ident.NodeName, stranded int) {
	c := f.Joined("n0").Config()
	stays := map[ident.Zone]ident.Volume{}
	for _, n := range c.Nodes {
		if _, taken := stays[n.Zone]; taken || c.Shards[0].Newest().Replica(n.Volume) != nil {
			names = append(names, n.Name)
		} else {
			stays[n.Zone] = n.Volume
		}
	}
	for _, shard := range c.Shards {
		if !slices.ContainsFunc(shard.Newest().Replicas, func(r config.Replica) bool { return stays[r.Zone] == r.Volume }) {
			stranded++
		}
	}
	return names, stranded
}

func TestShardsWhoseUnflushedDataIsAwayAreNotCalledServed(t *testing.T) {
	t.Run("soon", func(t *testing.T) { strandShards(t, 20*time.Second) })
	t.Run("after the owners' read-ahead", func(t *testing.T) { strandShards(t, 65*time.Second) })
}

// strandShards expects a count only once the minute of the owners' read-ahead is over. Until then, any of them may be readable.
func strandShards(t *testing.T, wait time.Duration) {
	t.Helper()
	onFarm(t, func(f farm) {
		leavers, stranded := f.twoOfEachZone()
		for _, name := range f.Names(simcluster.AllNodes) {
			f.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes >= 64<<10 {
					return bucket.ErrDenied
				}
				return nil
			})
		}
		ctx, cancel := context.WithTimeout(f.Context(), 7*time.Second) // the shards have moved, and nothing is copied yet
		defer cancel()
		if f.Admin().Drain(ctx, nil, leavers...) == nil {
			f.Fatal("the drain has ended")
		}
		for _, name := range leavers {
			f.Kill(simcluster.Target(name))
		}
		time.Sleep(wait) // by which the packs that had been read are given up
		for _, name := range f.Names(simcluster.AllNodes) {
			f.SetProxy(name, func(int) error { return nil })
		}
		time.Sleep(20 * time.Second)
		status := f.agree()
		named := strings.Contains(fmt.Sprint(status.Waiting), "waiting for node n")
		if wait > time.Minute && status.UnreadableShards != stranded || status.UnreadableShards != status.UnservedShards || named != (status.UnreadableShards > 0) {
			f.Errorf("%d of %d unserved shards cannot be read, not %d, and wait so: %q", status.UnreadableShards, status.UnservedShards, stranded, status.Waiting)
		}

		f.Start(simcluster.AllNodes)
		time.Sleep(20 * time.Second)
		if !f.agree().Serving {
			f.Error("the nodes are back, and the shards are not")
		}
	})
}

func TestAZoneThatDiesInAnOutageOfTheBucketCountsAsDown(t *testing.T) {
	onFarm(t, func(f farm) {
		f.CutBucket(simcluster.AllNodes)
		f.Kill("zone-b")
		f.Cut("n3")
		time.Sleep(10 * time.Second)
		for name, want := range map[ident.NodeName]string{
			"n0": `(?s)\nshoal_cluster_nodes_down [1-4]\n.*_under_replicated [1-9]`, "n3": `(?s)\nshoal_cluster_nodes_down 0\n.*_under_replicated 0`,
		} {
			e := metrics.New("test")
			e.WatchNode(f.Joined(name))
			if _, page := get(e, "/metrics"); !regexp.MustCompile(want).MatchString(page) {
				f.Errorf("%s has %q", name, regexp.MustCompile(`\nshoal_cluster_\w+ .*`).FindAllString(page, -1))
			}
		}
	})
}
