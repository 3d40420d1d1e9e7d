package simcluster_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	lanes     = 6
	filesKept = 5
	timeout   = 5 * time.Minute
)

var root fsop.User

// world is a cluster, and the tree that its clients have been told is saved.
type world struct {
	*testing.T
	*simcluster.Cluster
	ctx            context.Context
	writer, reader *fsclient.Client
	dirs           [lanes]ident.Ino
	// published counts each lane's files. File i replaces file i-filesKept, under the same name.
	published [lanes]int
}

func simulate(t *testing.T, nodes int, test func(w *world)) {
	t.Parallel()
	simulateAt(t, level.Current, nodes, test)
}

func simulateAt(t *testing.T, at level.Level, nodes int, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		log := slog.New(slog.NewTextHandler(t.Output(), nil))
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 12, Level: at, Log: log})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		w := &world{T: t, Cluster: cluster, ctx: ctx}
		w.connect()
		for lane := range w.dirs {
			dir, err := w.writer.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("lane", lane), Mode: syscall.S_IFDIR | 0o755})
			w.check(err)
			w.dirs[lane] = dir.Ino
		}
		test(w)
	})
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// connect replaces both clients by ones with empty caches.
func (w *world) connect() {
	w.Helper()
	var err error
	w.writer, err = w.Client(w.ctx, "writer", "a")
	w.check(err)
	w.reader, err = w.Client(w.ctx, "reader", "b")
	w.check(err)
}

func fileName(file int) string { return fmt.Sprint("frame", file%filesKept) }

func contents(lane, file int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(file*lanes+lane))
	data := make([]byte, 1+(file*7919+lane*104729)%20000)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// publish writes a file in the next lane's directory, which is on another shard, and renames it into place.
func (w *world) publish(lane, file int) error {
	scratch, temporary := w.dirs[(lane+1)%lanes], fmt.Sprint("tmp", lane)
	made, err := w.writer.Create(w.ctx, root, fsop.Create{Dir: scratch, Name: temporary, Mode: syscall.S_IFREG | 0o644})
	if err != nil {
		return fmt.Errorf("create: %w", err)
	}
	open := w.writer.Open(made.Ino)
	defer open.Close()
	if _, err := open.Write(w.ctx, root, contents(lane, file), 0); err != nil {
		return fmt.Errorf("write: %w", err)
	}
	return w.writer.Rename(w.ctx, root, fsop.Rename{Dir: scratch, Name: temporary, NewDir: w.dirs[lane], NewName: fileName(file)})
}

var errWrongBytes = errors.New("the file has other bytes than were acknowledged")

func (w *world) verify(lane, file int) error {
	found, err := w.reader.Lookup(w.ctx, w.dirs[lane], fileName(file))
	if err != nil || found.Ino == 0 {
		return fmt.Errorf("lookup gave %+v: %w", found.Entry, errors.Join(err, syscall.ENOENT))
	}
	open := w.reader.Open(found.Ino)
	defer open.Close()
	want := contents(lane, file)
	got := make([]byte, len(want)+1)
	n, err := open.Read(w.ctx, got, 0)
	if err == nil && !bytes.Equal(got[:n], want) {
		return errWrongBytes
	}
	return err
}

// during runs a step while every lane publishes files on one client and reads them back on the other. It returns the
// longest that one such round took.
func (w *world) during(what string, step func()) (longest time.Duration) {
	w.Helper()
	began, over := time.Now(), make(chan struct{})
	var load sync.WaitGroup
	var slowest [lanes]time.Duration
	for lane := range lanes {
		load.Go(func() {
			for {
				file, start := w.published[lane], time.Now()
				err := w.publish(lane, file)
				if err == nil {
					w.published[lane]++
					err = w.verify(lane, file)
				}
				if err != nil {
					w.Errorf("%s: lane %d, file %d: %v", what, lane, file, err)
					return
				}
				slowest[lane] = max(slowest[lane], time.Since(start))
				select {
				case <-over:
					return
				case <-time.After(200 * time.Millisecond):
				}
			}
		})
	}
	func() {
		defer load.Wait()
		defer close(over)
		time.Sleep(time.Second)
		step()
		time.Sleep(time.Second)
	}()
	if w.Failed() {
		w.FailNow()
	}
	for _, took := range slowest {
		longest = max(longest, took)
	}
	w.Logf("%s took %v, and the longest round %v", what, time.Since(began)-2*time.Second, longest)
	return longest
}

// audit reads every file that should be there through a new client.
func (w *world) audit() {
	w.Helper()
	w.connect()
	for lane, published := range w.published {
		if published == 0 {
			w.Fatalf("lane %d has published nothing", lane)
		}
		for file := max(0, published-filesKept); file < published; file++ {
			if err := w.verify(lane, file); err != nil {
				w.Fatalf("lane %d, file %d: %v", lane, file, err)
			}
		}
	}
}

func (w *world) within(limit time.Duration, what string, step func()) {
	w.Helper()
	if longest := w.during(what, step); longest > limit {
		w.Errorf("%s held a client up for %v", what, longest)
	}
}

func TestWholeClusterInVirtualTime(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.within(time.Second, "growing", func() { w.check(w.Scale(w.ctx, 9)) })
		w.within(time.Second, "shrinking", func() { w.check(w.Scale(w.ctx, 4)) })
		w.within(4*time.Second, "killing a node", func() {
			w.Kill("n1")
			time.Sleep(5 * time.Second)
			w.Start("n1")
			w.check(w.AwaitSettled(w.ctx))
		})
		w.audit()
		if err := w.verify(0, w.published[0]-1-filesKept); !errors.Is(err, errWrongBytes) {
			t.Errorf("a file's earlier version passed for the latest: %v", err)
		}

		w.check(w.Admin().Flush(w.ctx, nil))
		status, err := w.Admin().Status(w.ctx)
		if w.check(err); status.DirtyBytes != 0 || status.Revocations == 0 {
			t.Errorf("after a flush: %+v", status)
		}

		w.during("writing more", func() {})
		w.check(w.Stop(w.ctx))
		w.Wipe("zone-a") // the other zones keep their old volumes
		w.check(admin.ResumeFromBucket(w.ctx, w.Bucket))
		w.Start(simcluster.AllNodes)
		w.check(w.AwaitSettled(w.ctx))
		w.audit()

		w.during("stopping and restoring from the bucket alone", func() {
			w.check(w.Stop(w.ctx))
			w.Wipe(simcluster.AllNodes)
			w.Start(simcluster.AllNodes)
			w.check(w.AwaitSettled(w.ctx))
		})
		w.audit()
	})
}

func TestServiceResumesWithinFourSeconds(t *testing.T) {
	type action func(*simcluster.Cluster, simcluster.Target)
	for name, fault := range map[string][2]action{
		"kill":  {(*simcluster.Cluster).Kill, (*simcluster.Cluster).Start},
		"pause": {(*simcluster.Cluster).Pause, (*simcluster.Cluster).Resume},
		"cut":   {(*simcluster.Cluster).Cut, (*simcluster.Cluster).Heal},
	} {
		for _, wholeZone := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,zone=%v", name, wholeZone), func(t *testing.T) {
				simulate(t, 6, func(w *world) {
					n0, err := w.Node("n0")
					w.check(err)
					planner := n0.Config().BySeniority()[0]
					target := simcluster.Target(planner.Name)
					if wholeZone {
						target = simcluster.Target("zone-" + planner.Zone)
					}
					w.within(4*time.Second, name, func() {
						fault[0](w.Cluster, target)
						time.Sleep(8 * time.Second)
						fault[1](w.Cluster, target)
						w.check(w.AwaitSettled(w.ctx))
					})
					w.audit()
				})
			})
		}
	}
}

func TestDestroyedZoneIsReplaced(t *testing.T) {
	simulate(t, 6, func(w *world) {
		w.within(4*time.Second, "destroying a zone", func() {
			w.check(w.Destroy(w.ctx, "zone-a"))
			w.check(w.AwaitSettled(w.ctx))
			w.Start("zone-a")
			w.check(w.AwaitSettled(w.ctx))
		})
		w.audit()
	})
}

func TestPowerCutWithAZoneLost(t *testing.T) {
	simulate(t, 6, func(w *world) {
		w.during("losing power", func() {
			w.Kill(simcluster.AllNodes)
			w.Wipe("zone-b")
			if err := admin.ResumeFromBucket(w.ctx, w.Bucket); !errors.Is(err, admin.ErrNotStopped) {
				t.Errorf("restoring without a stop: %v", err)
			}
			w.Start(simcluster.AllNodes)
			time.Sleep(10 * time.Second)
			status, err := w.Admin().Status(w.ctx)
			if w.check(err); status.Serving || len(status.Waiting) == 0 || !strings.Contains(strings.Join(status.Problems, "\n"), "shoal node lost n1") {
				t.Errorf("before the volumes are declared lost: %+v", status)
			}
			for _, name := range []ident.NodeName{"n1", "n4"} {
				_, err := admin.Lost(w.ctx, w.Bucket, name)
				w.check(err)
			}
			w.check(w.AwaitSettled(w.ctx))
		})
		w.audit()
	})
}
