package shard_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// simulateAlone is simulate for a test that needs much memory, or measures it.
func simulateAlone(t *testing.T, options simcluster.Options, test func(w world)) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := simcluster.Up(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		test(world{T: t, Cluster: cluster, ctx: t.Context()})
	})
}

func (w world) namedReader(name string) *wire.Client {
	c := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("reader"), Credential: w.Credential(creds.ReadOnly), Name: name})
	w.Cleanup(c.Close)
	return c
}

func liveHeapMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// A call is charged for its request and 8 KiB, so one connection may run 8,192 of each method. But a read takes 1 MiB for
// its reply before it waits for the bucket, and a locate 4 MiB.
func TestWaitingReadsKeepWithinTheirBudgetOfMemory(t *testing.T) {
	for method, calls := range map[string]int{"read": 1000, "locate": 250} {
		t.Run(method, func(t *testing.T) {
			simulateAlone(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Hour}, func(w world) {
				writer := w.client("writer")
				ino := w.create(writer, ident.Root, "cache.vdb", syscall.S_IFREG)
				w.write(writer, ino, 0, noise(1, chunk.Size))
				w.must(w.Stop(w.ctx)) // which leaves the caches cold
				w.Start(simcluster.AllNodes)
				w.must(w.AwaitSettled(w.ctx))
				w.write(writer, ino, 5, []byte("x"))
				current, err := admin.Config(w.ctx, w.Bucket)
				w.must(err)
				c, owner := w.readOnly()
				found, _, err := fsop.Stat.Call(w.ctx, c, owner, &fsop.InodeRequest{Ino: ino})
				w.must(err)

				w.CutBucket(simcluster.AllNodes)
				defer w.HealBucket(simcluster.AllNodes)
				before := liveHeapMiB()
				ctx, cancel := context.WithCancel(w.ctx)
				var readers sync.WaitGroup
				for range calls {
					readers.Go(func() {
						if method == "read" {
							_, _, _ = fsop.Read.Call(ctx, c, owner, &fsop.ReadRequest{Ino: ino, Length: fsop.MaxIO})
						} else {
							_, _, _ = fsop.Locate.Call(ctx, c, owner, &chunk.Name{Cache: current.CacheID, Ino: ino, Version: found.Inode.Chunks[0].Version})
						}
					})
				}
				time.Sleep(time.Second)
				if grown := liveHeapMiB() - before; grown > 256 {
					w.Errorf("%d calls on one read-only connection, which may have 8,192, hold %d MiB of a node. Its budget is 64 MiB", calls, grown)
				}
				cancel()
				readers.Wait()
			})
		})
	}
}

// encodedMessage is a message that is given as its bytes.
type encodedMessage []byte

func (m *encodedMessage) MarshalMsg(b []byte) ([]byte, error) { return append(b, *m...), nil }
func (m *encodedMessage) UnmarshalMsg([]byte) ([]byte, error) { return nil, nil }

// Methods that wait for news take a payload, which they ignore and are charged for. Four of them fill a budget.
func TestAReadOnlyCredentialCannotUseUpANodesBudget(t *testing.T) {
	besideAHog(t, func(ctx context.Context, _ world, writer *fsclient.Client, ino ident.Ino) error {
		_, err := writer.Open(ino).Write(ctx, root, []byte("frame"), 0)
		return err
	})
}

// A client at the hog's address reads a file, and one elsewhere makes a call that is too large for its connection's own room.
func TestAReadOnlyCredentialCannotHoldUpAnother(t *testing.T) {
	besideAHog(t, func(ctx context.Context, w world, writer *fsclient.Client, ino ident.Ino) error {
		w.write(writer, ino, 0, []byte("texture"))
		neighbour, err := fsclient.Dial(ctx, fsclient.Options{
			Addrs: w.Addrs(), Credential: w.Credential(creds.ReadOnly), Network: w.Net.Host("reader"), Clock: w.Clock("reader"), CacheBytes: 8 << 20,
		})
		if err != nil {
			return err
		}
		defer neighbour.Close()
		_, err = neighbour.Open(ino).Read(ctx, make([]byte, 7), 0)
		return errors.Join(err, w.testLockFrom(ctx, "reader", ino, 0), w.testLockFrom(ctx, "elsewhere", ino, 512<<10))
	})
}

// testLockFrom repeats a read-only call until it is answered.
func (w world) testLockFrom(ctx context.Context, host string, ino ident.Ino, padding int) error {
	_, owner := w.bare()
	other := wire.NewClient(wire.ClientOptions{Network: w.Net.Host(host), Credential: w.Credential(creds.ReadOnly), Name: "other"})
	defer other.Close()
	test := fsop.TestLockRequest{Ino: ino, Lock: fsop.Lock{Flock: true, Type: fsop.Shared}}
	for ; ; time.Sleep(100 * time.Millisecond) {
		if _, _, err := fsop.TestLock.Call(ctx, other, owner, &test, make([]byte, padding)); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// besideAHog demands that a call succeeds at once, while read-only connections hold all of a node's budget that they can.
func besideAHog(t *testing.T, call func(context.Context, world, *fsclient.Client, ident.Ino) error) {
	simulateAlone(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		writer := w.client("writer")
		ino := w.create(writer, ident.Root, "db", syscall.S_IFREG)
		w.must(writer.Open(ino).TryLock(w.ctx, fsop.Lock{Flock: true, Type: fsop.Exclusive}))
		_, owner := w.bare()
		ctx, cancel := context.WithCancel(w.ctx)
		var waiting sync.WaitGroup
		defer waiting.Wait()
		defer cancel()
		padding := make([]byte, 1<<20-8<<10)
		for i := range 256 + 130 {
			c, padding := w.namedReader(""), padding
			if i == 256 {
				time.Sleep(100 * time.Millisecond)
			}
			if i >= 256 { // to use up what is left
				padding = padding[:64]
			}
			watch, _ := (&fsop.WatchLocksRequest{}).MarshalMsg(nil)
			test, _ := (&fsop.TestLockRequest{Ino: ino, Lock: fsop.Lock{Flock: true, Type: fsop.Shared}, Wait: time.Hour}).MarshalMsg(nil)
			for id, request := range map[wire.MethodID]encodedMessage{
				100:                msgp.AppendDuration(msgp.AppendUint64(msgp.AppendArrayHeader(nil, 2), 1<<40), time.Hour), // table
				300:                msgp.AppendUint64(msgp.AppendArrayHeader(nil, 1), uint64(c.ID())),                        // lease-poll
				fsop.WatchLocks.ID: watch,
				fsop.TestLock.ID:   test,
			} {
				waiting.Go(func() {
					for began := (time.Time{}); ctx.Err() == nil; {
						time.Sleep(time.Until(began.Add(time.Second)))
						began = time.Now()
						_, _, _ = wire.Method[encodedMessage, encodedMessage]{ID: id}.Call(ctx, c, owner, &request, padding[len(request):])
					}
				})
			}
		}
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		patient, giveUp := context.WithTimeout(w.ctx, 30*time.Second)
		defer giveUp()
		err := call(patient, w, writer, ino)
		if took := time.Since(began); err != nil || took > time.Second {
			w.Errorf("another client's call took %v, and gave %v", took, err)
		}
	})
}

// A node whose call fails for damage says 503 at /healthz for a minute. A write with a wrong checksum is no damage.
func TestARefusedWriteLeavesTheClusterHealthy(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		c := w.namedReader("reader:1")
		for _, addr := range w.Addrs() {
			change := fsop.Change{Ticket: fsop.Ticket{Client: c.ID(), Seq: 1}, Write: &fsop.Write{Ino: ident.Root, Sum: 1}}
			if _, _, err := fsop.Apply.Call(w.ctx, c, addr, &change); err == nil {
				w.Fatal("a read-only credential has written")
			}
		}
		time.Sleep(5 * time.Second)
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); !status.Healthy {
			w.Errorf("after one refused request to each node the cluster is not healthy: %q", status.Problems)
		}
	})
}

// A witness is a name, which a client chooses, and each node keeps only the last 128 timings.
func TestOneReadOnlyMachineCannotTakeSoundNodesOutOfService(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 12}, func(w world) {
		current, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		timedEcho := wire.Method[encodedMessage, encodedMessage]{ID: 104, Name: "timed-echo"}
		names := []*wire.Client{w.namedReader("reader:1"), w.namedReader("reader:2")}
		for round := range 60 {
			for _, slow := range current.Nodes[:2] {
				timing := encodedMessage(msgp.AppendArrayHeader(msgp.AppendDuration(msgp.AppendUint64(msgp.AppendArrayHeader(nil, 3), uint64(slow.Boot)), time.Second), 0))
				for _, c := range names {
					_, _, _ = timedEcho.Call(w.ctx, c, current.Nodes[2+round%4].Addr, &timing)
				}
			}
			time.Sleep(time.Second)
		}
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		var out []string
		for _, n := range status.Nodes {
			if n.Shards == 0 {
				out = append(out, fmt.Sprint(n.Name, " is ", n.State))
			}
		}
		if len(out) > 0 {
			w.Errorf("sound nodes have lost their shards: %q. Problems: %q", out, status.Problems)
		}
	})
}
