package simcluster_test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

var (
	farmNodes   = flag.Int("farm.nodes", 60, "the nodes that the farm's cluster grows to")
	farmWorkers = flag.Int("farm.workers", 40, "the workers that stand for a farm of 20,000")
	farmFaults  = flag.Bool("farm.faults", false, "go on to lose a zone, and to shrink")
)

const dayNodes, farmFolders, wholeFarm = 12, 48, 20_000

// farm is workers that each keep leases in use on many shards.
type farm struct {
	*simcluster.Cluster
	t       *testing.T
	slowest atomic.Int64 // It is the longest call of the present phase.
}

func workerName(i int) string { return fmt.Sprint("worker", i) }

func (f *farm) work(ctx context.Context, worker *fsclient.Client, folders []ident.Ino) {
	for clock.Sleep(ctx, time.Second) == nil {
		for _, folder := range folders {
			began := time.Now()
			if _, err := worker.Lookup(ctx, folder, "absent"); err != nil && ctx.Err() == nil {
				f.t.Error(err)
			}
			f.slowest.Store(max(f.slowest.Load(), int64(time.Since(began))))
		}
	}
}

// phase returns what the mean worker and the mean node send during a step.
func (f *farm) phase(name string, step func() error) (worker, node simnet.Traffic) {
	mean := func(count int, host func(int) string) (sum simnet.Traffic, open int) {
		for i := range count {
			sent := f.Net.Sent(host(i))
			sum.Messages, sum.Bytes, sum.Dials = sum.Messages+sent.Messages, sum.Bytes+sent.Bytes, sum.Dials+sent.Dials
			open += f.Net.Connections(host(i))
		}
		return simnet.Traffic{Messages: sum.Messages / count, Bytes: sum.Bytes / count, Dials: sum.Dials / count}, open / count
	}
	meter := func(who string, count int, host func(int) string) func() simnet.Traffic {
		before, _ := mean(count, host)
		return func() simnet.Traffic {
			after, open := mean(count, host)
			sent := simnet.Traffic{Messages: after.Messages - before.Messages, Bytes: after.Bytes - before.Bytes, Dials: after.Dials - before.Dials}
			f.t.Logf("  a %s sent %+v, and has %d connections", who, sent, open)
			return sent
		}
	}
	byWorker := meter("worker", *farmWorkers, workerName)
	byNode := meter("node", *farmNodes, func(i int) string { return string(simcluster.Name(i)) })
	began := time.Now()
	if err := step(); err != nil {
		f.t.Fatal(err)
	}
	f.t.Logf("%s took %v, and its longest call %v", name, time.Since(began), time.Duration(f.slowest.Swap(0)))
	return byWorker(), byNode()
}

// With -v and the flags above, this counts what the larger target costs.
func TestALargeFarmDoesNotConnectEveryWorkerToEveryNode(t *testing.T) {
	if simcluster.RaceDetector || testing.Short() {
		t.Skip("it needs many nodes")
	}
	for _, l := range limit.All() {
		if l.String() == "pairs of client and node that stay connected" {
			defer l.Shrink(int64(*farmWorkers << 18 / wholeFarm))()
		}
	}
	synctest.Test(t, func(t *testing.T) {
		c, err := simcluster.Up(t.Context(), simcluster.Options{Seed: 1, Nodes: dayNodes, Shards: min(1024, 4**farmNodes)})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		f := &farm{Cluster: c, t: t}
		ctx, stop := context.WithCancel(t.Context())
		var working sync.WaitGroup
		defer working.Wait()
		defer stop()
		var folders []ident.Ino
		for i := range *farmWorkers {
			worker, err := c.Client(ctx, workerName(i), simcluster.Zones[i%len(simcluster.Zones)])
			for err == nil && len(folders) < farmFolders {
				var made fsop.Attr
				made, err = worker.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(len(folders)), Mode: syscall.S_IFDIR | 0o755})
				folders = append(folders, made.Ino)
			}
			if err != nil {
				t.Fatal(err)
			}
			working.Go(func() { f.work(ctx, worker, folders) })
		}
		rest := func(d time.Duration) error { return clock.Sleep(ctx, d) }
		f.phase("the day", func() error { return rest(12 * time.Second) })
		growing, joining := f.phase("growing", func() error { return c.Scale(ctx, *farmNodes) })
		f.phase("the night", func() error { return rest(3 * time.Second) })
		_, stalled := f.phase("a stall of the watchers", func() error {
			watchers := c.Joined("n0").Config().BySeniority()[:dayNodes]
			for _, n := range watchers {
				if c.Joined(n.Name).Stats().Member.Watching {
					c.Pause(simcluster.Target(n.Name))
					time.AfterFunc(1300*time.Millisecond, func() { c.Resume(simcluster.Target(n.Name)) })
				}
			}
			return rest(3 * time.Second)
		})
		// A node makes 59 to 70 dials in a growth to 60, and 79 in one to 300. One that asks every other for its history makes 79 at 60.
		if nodes := *farmNodes; growing.Dials > 3*dayNodes || joining.Dials > 6*dayNodes+nodes/20 || stalled.Dials > nodes/4 {
			t.Error("too many connections were made")
		}
		if *farmFaults {
			f.phase("the loss of a zone", func() error { c.Kill("zone-c"); return rest(15 * time.Second) })
			f.phase("its return", func() error { c.Start("zone-c"); return c.AwaitSettled(ctx) })
			f.phase("shrinking", func() error { return c.Scale(ctx, dayNodes) })
		}
	})
}
