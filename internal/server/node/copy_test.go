package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/member"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

func (w *world) copyBucket() *bucket.Memory {
	copied := bucket.NewMemory(bucket.MemoryOptions{MinLatency: 10 * time.Millisecond})
	objects, _, err := w.Bucket.List(w.ctx, "", "")
	check(w.T, err)
	for _, object := range objects {
		if data, _, err := w.Bucket.Get(w.ctx, object.Key, bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
			must(copied.Put(w.ctx, object.Key, data, bucket.Always))
		}
	}
	return copied
}

// mirror is a copy that shows each change of its original at once.
type mirror struct {
	bucket.Bucket
	original bucket.Bucket
}

func (m mirror) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if data, etag, err := m.original.Get(ctx, key, part); err == nil {
		return data, etag, nil
	}
	return m.Bucket.Get(ctx, key, part)
}

var drillHosts = []string{"drill0", "drill1", "drill2"}

// drill starts a node in each zone on a bucket, and returns those that did start.
func (w *world) drill(b bucket.Bucket) (stop func(), refusals error) {
	var started []*node.Node
	for i, host := range drillHosts {
		random := ident.SeededRandom(uint64(1000 + i))
		n, err := node.Start(w.ctx, node.Options{
			Name: ident.NodeName(host), Zone: simcluster.Zones[i], Credential: w.Credential(creds.Node), Bucket: b, Listen: host + ":7000",
			Journal: simdisk.New(random), JournalBytes: volume.MinLimit,
			Network: w.Net.Host(host), Clock: clock.Virtual{}, Random: random, Log: slog.New(slog.DiscardHandler),
		})
		if refusals = errors.Join(refusals, err); err == nil {
			started = append(started, n)
		}
	}
	return func() {
		for _, n := range started {
			n.Close()
		}
	}, refusals
}

// harm says how a drill has changed the cluster since it had a configuration.
func (w *world) harm(before *config.Config) error {
	for _, name := range w.Names(simcluster.AllNodes) {
		if n := w.Joined(name); n == nil || n.Config().NodeByName("drill0") != nil {
			return fmt.Errorf("node %s has exited, or has taken up the drill's configuration", name)
		}
	}
	if now := w.config(); now.Epoch != before.Epoch {
		return fmt.Errorf("the cluster went from epoch %d to %d", before.Epoch, now.Epoch)
	}
	return nil
}

func TestNodesOnACopyOfTheBucketTakeNoPart(t *testing.T) {
	refused := func(w *world, b bucket.Bucket) func() {
		stop, refusals := w.drill(b)
		if member.RuleOneBucket.Kept() && strings.Count(fmt.Sprint(refusals), "one is a copy of the other") != len(drillHosts) {
			w.Errorf("the drill's nodes said: %v", refusals)
		}
		return stop
	}
	for name, play := range map[string]func(w *world) (stop func()){
		"a copy":   func(w *world) func() { return refused(w, w.copyBucket()) },
		"a mirror": func(w *world) func() { return refused(w, mirror{w.copyBucket(), w.Bucket}) },
		"a copy behind a firewall that then opens": func(w *world) func() {
			w.Net.Partition(drillHosts, []string{"n0", "n1", "n2"})
			stop, refusals := w.drill(w.copyBucket())
			check(w.T, refusals)
			time.Sleep(5 * time.Second)
			w.Net.HealAll()
			return stop
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := func() (harm error) {
				synctest.Test(t, func(t *testing.T) {
					cluster := must(simcluster.Up(t.Context(), simcluster.Options{Seed: 1, Shards: 4}))
					defer cluster.Close()
					w := &world{T: t, Cluster: cluster, ctx: t.Context()}
					before := w.config()
					defer play(w)()
					time.Sleep(10 * time.Second)
					harm = w.harm(before)
				})
				return harm
			}
			check(t, run())
			defer member.RuleOneBucket.Omit()()
			if run() == nil {
				t.Error("nothing went wrong without the rule")
			}
		})
	}
}

func TestCommandsOnACopyLeaveTheClusterAlone(t *testing.T) {
	simulate(t, 3, func(w *world) {
		for _, copied := range []bucket.Bucket{w.copyBucket(), mirror{w.copyBucket(), w.Bucket}} {
			operator := &admin.Cluster{Client: w.Admin().Client, Bucket: copied}
			if status := must(operator.Status(w.ctx)); status.Healthy || !strings.Contains(status.Problems[0], "which is a copy") {
				w.Errorf("the copy's status is %+v", status)
			}
			if must(operator.AnyRunning(w.ctx)) {
				w.Error("the copy could not be salvaged")
			}
			ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
			_ = operator.Stop(ctx, nil) // it waits for nodes of the copy
			if cancel(); !w.status().Healthy {
				w.Fatal("a stop of the copy has stopped the cluster")
			}
		}
		check(w.T, (&admin.Cluster{Client: w.Admin().Client, Bucket: w.Bucket}).Stop(w.ctx, nil))
	})
}

func TestClientKeepsToItsOwnCopyOfAStoppedBucket(t *testing.T) {
	simulate(t, 3, func(w *world) {
		check(w.T, w.Stop(w.ctx))
		copied := w.copyBucket()
		check(w.T, admin.ResumeFromBucket(w.ctx, copied))
		w.Start(simcluster.AllNodes)
		check(w.T, w.AwaitSettled(w.ctx))
		must(w.client.Create(w.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "after the stop", Mode: syscall.S_IFREG}))

		worker := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("worker"), Credential: w.Credential(creds.Client)})
		defer worker.Close()
		router := route.NewRouter(route.Options{Client: worker, Seeds: append(w.Addrs(), "drill0:7000"), Random: ident.SeededRandom(1)})
		defer router.Close()
		check(w.T, router.Ready(w.ctx))
		stop, refusals := w.drill(copied)
		defer stop()
		check(w.T, refusals)
		for range 50 { // so that the drill is at the later epoch
			must(config.NewStore(copied, ident.SeededRandom(2)).Update(w.ctx, func(*config.Config) (bool, error) { return true, nil }))
		}
		w.Cut(simcluster.AllNodes)
		time.Sleep(time.Minute)
		if router.Has("drill0:7000") {
			w.Error("a client of the cluster has gone over to the drill")
		}
	})
}
