package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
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
	knownbug.Open(t, "L14", "a file is kept for a worker that died")
	afterADeath(t, func(world) {}, world.failOver)
}

// narrowWay breaks a connection at each large write, while it is set. So small requests get through in between.
type narrowWay struct {
	wire.Network
	set *atomic.Bool
}

type narrowConn struct {
	net.Conn
	set *atomic.Bool
}

func (n narrowWay) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	return narrowConn{conn, n.set}, err
}

func (c narrowConn) Write(p []byte) (int, error) {
	if len(p) > 1400 && c.set.Load() {
		return 0, errors.Join(syscall.EMSGSIZE, c.Close())
	}
	return c.Conn.Write(p)
}

func TestOpenFilesOutlastALinkThatCarriesPollsButNotTheirList(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	loseTheListOfOpenFiles(t, func(_ world, _ *fsclient.Client, narrow *atomic.Bool) {
		narrow.Store(true)
		time.Sleep(150 * time.Second)
		narrow.Store(false)
	})
}

// On each new connection the list holds up the poll, and only what goes ahead of it arrives.
func TestOpenFilesOutlastALinkThatCarriesReadsButNotTheirList(t *testing.T) {
	t.Parallel()
	loseTheListOfOpenFiles(t, func(w world, worker *fsclient.Client, _ *atomic.Bool) {
		defer w.LoseLargePackets("worker", simcluster.Outbound)()
		for range 150 {
			brief, cancel := context.WithTimeout(w.ctx, time.Second)
			_, _, _ = worker.Stat(brief, ident.Root) // most are held up too
			<-brief.Done()
			cancel()
		}
	})
}

func loseTheListOfOpenFiles(t *testing.T, fault func(w world, worker *fsclient.Client, narrow *atomic.Bool)) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		var narrow atomic.Bool
		worker, err := fsclient.Dial(w.ctx, fsclient.Options{
			Addrs: w.Addrs(), Credential: w.Credential(creds.Client), Network: narrowWay{w.Net.Host("worker"), &narrow},
			Clock: w.Clock("worker"), Random: ident.SeededRandom(2),
		})
		w.must(err)
		defer worker.Close()
		other := w.client("other")
		time.Sleep(90 * time.Second) // until the first owner knows all that the worker has open
		var open []*fsclient.File
		for i := range 400 {
			ino := w.create(other, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
			open = append(open, worker.Open(ino))
			w.exists(worker, &file{ino: ino})
		}
		for i := range open {
			w.must(other.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(i)}))
		}
		fault(w, worker, &narrow)
		time.Sleep(time.Minute)
		for _, f := range open {
			if !w.exists(other, &file{ino: f.Ino()}) {
				w.Fatalf("inode %d has been purged", f.Ino())
			}
			f.Close()
		}
		if time.Sleep(3 * time.Minute); w.exists(other, &file{ino: open[0].Ino()}) {
			w.Error("a file is kept though it has been closed")
		}
	})
}

// afterAGoodbye has a worker close a removed file and leave. All nodes then restart, and the file falls due.
func afterAGoodbye(t *testing.T, test func(w world, other *fsclient.Client, scratch *file)) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		worker, other := w.client("worker"), w.client("other")
		scratch := w.newFile(worker, ident.Root, "scratch", 100)
		open := worker.Open(scratch.ino)
		w.must(worker.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "scratch"}))
		time.Sleep(45 * time.Second)
		open.Close()
		worker.Close()
		time.Sleep(10 * time.Second)
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		time.Sleep(3 * time.Minute)
		test(w, other, scratch)
	})
}

func TestAWorkerThatHasLeftKeepsNoFileOfOthers(t *testing.T) {
	t.Parallel()
	afterAGoodbye(t, func(w world, other *fsclient.Client, _ *file) {
		frame := w.newFile(other, ident.Root, "frame", 100)
		w.must(w.handOff())
		w.failOver()
		w.must(other.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "frame"}))
		if time.Sleep(3 * time.Minute); w.exists(other, frame) {
			w.Error("a file is kept for a worker that had left before it was made")
		}
	})
}

func TestAFileThatAWorkerClosedBeforeItLeftIsPurged(t *testing.T) {
	knownbug.Open(t, "L37", "it is kept")
	afterAGoodbye(t, func(w world, other *fsclient.Client, scratch *file) {
		if time.Sleep(2 * time.Minute); w.exists(other, scratch) {
			w.Error("it is kept")
		}
	})
}
