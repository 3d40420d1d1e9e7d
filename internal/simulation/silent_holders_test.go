package simulation_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/knownbug"
	"github.com/shoal-fs/shoal/internal/simcluster"
	"github.com/shoal-fs/shoal/internal/watermark"
)

// cutWithOpenFiles has a worker open the files of the root folder, and be cut off before it has named them to an owner.
// They are then removed, and must still be there five minutes later.
func cutWithOpenFiles(t *testing.T, options simcluster.Options, open func(w world, worker, other *fsclient.Client), inCut func(w world)) {
	inWorld(t, options, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		worker, other := w.client("worker"), w.client("other")
		open(w, worker, other)
		w.Cut("worker")
		inCut(w)
		page, err := other.List(w.ctx, ident.Root, 0, false)
		w.must(err)
		for _, entry := range page.Entries {
			w.must(other.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: entry.Name}))
		}
		time.Sleep(5 * time.Minute)
		for _, entry := range page.Entries {
			if !w.exists(other, &file{ino: entry.Ino}) {
				w.Errorf("%s, on shard %d, has been purged", entry.Name, entry.Ino.Shard())
			}
		}
		if len(page.Entries) == 0 {
			w.Error("no file was open")
		}
	})
}

// openTextures takes enough of them to reach every shard.
func openTextures(w world, worker, other *fsclient.Client) {
	time.Sleep(90 * time.Second) // until the shards' first owners know all that the worker has open
	for i := range 40 {
		texture := w.newFile(other, ident.Root, fmt.Sprint("texture", i), 100)
		worker.Open(texture.ino)
		w.must(texture.check(w.ctx, worker))
	}
}

func TestFilesThatAWorkerHasJustMadeOutlastItsCut(t *testing.T) {
	t.Parallel()
	cutWithOpenFiles(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 4}, func(w world, worker, _ *fsclient.Client) {
		time.Sleep(90 * time.Second) // until the shards' first owners know all that it has open
		elsewhere := 0
		for i := range 20 {
			made := w.create(worker, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
			if worker.Open(made); made.Shard() != ident.Root.Shard() {
				elsewhere++
			}
		}
		if elsewhere == 0 {
			w.Error("no file was born on another shard than its folder")
		}
	}, func(world) {})
}

func TestAFileWhoseLeaseWasEvictedOutlastsACut(t *testing.T) {
	t.Parallel()
	cutWithOpenFiles(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1, MaxLeases: 32}, openTextures, func(world) {})
}

func TestAnOpenFileOutlastsATakeoverByANodeThatJoinedInTheCut(t *testing.T) {
	t.Parallel()
	cutWithOpenFiles(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 6}, openTextures, func(w world) {
		time.Sleep(time.Minute)
		w.must(w.Scale(w.ctx, 6))
		w.must(w.AwaitSettled(w.ctx))
		for _, old := range []simcluster.Target{"n0", "n1", "n2"} {
			w.Kill(old)
			time.Sleep(15 * time.Second)
		}
	})
}

func TestAnOpenFileOutlastsARestartOfAllNodesInTheCut(t *testing.T) {
	t.Parallel()
	cutWithOpenFiles(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, openTextures, func(w world) {
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
	})
}

func TestAnOpenFileOutlastsATakeoverAndThenAHandoff(t *testing.T) {
	t.Parallel()
	cutWithOpenFiles(t, simcluster.Options{Seed: 1, Shards: 1}, openTextures, func(w world) {
		w.failOver()
		w.must(w.handOff())
	})
}

// afterADeath has a worker die that has opened nothing. A file is then made between two steps, removed, and must be purged.
func afterADeath(t *testing.T, before, after func(w world)) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		other := w.client("other")
		w.client("dead")
		time.Sleep(90 * time.Second)
		w.Net.Crash("dead", false)
		time.Sleep(time.Minute)
		before(w)
		frame := w.newFile(other, ident.Root, "frame", 100)
		after(w)
		w.must(other.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "frame"}))
		if time.Sleep(5 * time.Minute); w.exists(other, frame) {
			w.Error("a file is kept for a worker that died before it was made")
		}
	})
}

func (w world) failOver() {
	w.Kill(simcluster.Target(w.owner(ident.Root)))
	time.Sleep(15 * time.Second)
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	time.Sleep(30 * time.Second)
}

func TestAHandoffKeepsNoMoreFilesForADeadWorker(t *testing.T) {
	t.Parallel()
	afterADeath(t, world.failOver, func(w world) { w.must(w.handOff()) })
}

func TestARestartKeepsNoLaterFileForADeadWorker(t *testing.T) {
	t.Parallel()
	afterADeath(t, func(w world) {
		w.Kill(simcluster.AllNodes)
		w.Bucket.SetOptions(bucket.MemoryOptions{BrokenKey: watermark.RosterKey(w.Credential(creds.Admin).Cluster())})
		w.Start(simcluster.AllNodes)
	}, func(w world) { w.Bucket.SetOptions(bucket.MemoryOptions{}) }) // only now do the nodes learn of the worker
}

func TestAFailoverKeepsNoFileForAWorkerThatDiedBeforeItWasMade(t *testing.T) {
	knownbug.Open(t, "L14")
	afterADeath(t, func(world) {}, world.failOver)
}
