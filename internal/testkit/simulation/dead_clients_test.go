package simulation_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// killClients returns the ids of so many that have died without using any shard but the root's.
func (w world) killClients(count int) (dead []ident.Client) {
	for i := range count {
		dead = append(dead, w.client(fmt.Sprint("dead", i)).ID())
	}
	time.Sleep(30 * time.Second)
	for i := range count {
		w.Net.Crash(fmt.Sprint("dead", i), false)
	}
	return dead
}

func TestNoNodeAwaitsADeadClientThatHasNeverAskedForAnything(t *testing.T) {
	knownbug.Open(t, "V204", "still awaits")
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		w.killClients(1)
		time.Sleep(3 * time.Minute)
		for _, node := range w.Names(simcluster.AllNodes) {
			if known := w.Joined(node).Stats().Leases.Holders; known > 0 {
				w.Errorf("%s still awaits %d clients", node, known)
			}
		}
	})
}

func TestAShardMarksNoDeadClientThatHasNotUsedIt(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		worker := w.client("worker")
		dir := ident.Root
		for i := 0; dir.Shard() == ident.Root.Shard(); i++ {
			dir = w.create(worker, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
		}
		time.Sleep(fsop.KeepRepliesFor + 2*time.Minute) // The shards' first owners then know who uses them.
		w.newFile(worker, dir, "frame", 100)
		dead := w.killClients(1)[0]
		time.Sleep(22 * time.Minute)
		node := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("asker"), Credential: w.Credential(creds.Node)})
		defer node.Close()
		reply, _, err := fsop.Inquire.Call(w.ctx, node, w.config().NodeByName(ident.NodeName(w.owner(dir))).Addr, &fsop.Inquiry{Shard: dir.Shard(), Ticket: fsop.Ticket{Client: dead, Seq: 1}})
		if w.must(err); !reply.Result.Forgotten {
			w.Error("the shard has dropped no answer, or has marked the client")
		}
	})
}

// The new owner cannot tell the worker from the dead. It marks them if they are few, and otherwise keeps all answers.
func TestAWriteOutlastsALongCutAndATakeoverAmongDeadClients(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	for _, dead := range []int{2, 20} {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
			var cancel context.CancelFunc
			w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
			defer cancel()
			worker, other := w.client("worker"), w.client("other")
			w.killClients(dead)
			frame := w.newFile(other, ident.Root, "frame", 100)
			w.must(frame.check(w.ctx, worker))
			w.Cut("worker")
			wrote := background(func() error { return frame.append(w.ctx, worker, 100) })
			w.newFile(other, ident.Root, "other", 100)
			w.failOver()
			time.Sleep(13 * time.Minute)
			for _, node := range w.Names(simcluster.AllNodes) {
				w.Net.Reset("worker", string(node))
			}
			w.Heal("worker")
			if err := wrote(); err != nil {
				w.Errorf("among %d dead clients the write gave %v", dead, err)
			}
		})
	}
}
