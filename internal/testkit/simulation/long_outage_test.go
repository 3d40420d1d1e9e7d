package simulation_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The owner lives on, and hears the worker's polls.
func TestAWriteOutlastsALongOutageOfTwoZones(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		worker, other := w.client("worker"), w.client("other")
		frame, filler := w.create(worker, ident.Root, "frame", syscall.S_IFREG), w.create(other, ident.Root, "filler", syscall.S_IFREG)
		w.create(w.client("third"), ident.Root, "note", syscall.S_IFREG)
		time.Sleep(time.Second) // until the owner knows that those are committed
		for _, name := range w.nodesBut(w.owner(ident.Root)) {
			w.Kill(simcluster.Target(name))
		}
		// A client with open files that it cannot name would count as silent, and have its answers spared.
		writeAndClose := func(c *fsclient.Client, ino ident.Ino, size int) (wait func() error) {
			f := c.Open(ino)
			defer f.Close()
			defer time.Sleep(time.Second)
			return background(func() error {
				_, err := f.Write(w.ctx, root, make([]byte, size), 0)
				return err
			})
		}
		// The first two fill the owner's window, so the third is not logged.
		writes := []func() error{writeAndClose(other, filler, 1<<20), writeAndClose(other, filler, 1<<20), writeAndClose(worker, frame, 32<<10)}
		w.Net.Reset("worker", w.owner(ident.Root))
		time.Sleep(12 * time.Minute)
		w.Start(simcluster.AllNodes)
		for _, wrote := range writes {
			w.must(wrote())
		}
	})
}

// The shard drops answers while two writes wait for room. Their workers then hear nothing for over ten minutes, which the
// clocks skip, and one is replaced by a successor.
func TestWritesThatHaveLongWaitedOutlastASecondFault(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	withRoomyJournals(t, simcluster.Options{Seed: 1, Shards: 1, JournalBytes: 32 << 20}, func(w world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		const size = 32 << 10
		mount := func(host string, predecessor *fsclient.Predecessor) *fsclient.Client {
			c, err := fsclient.Dial(w.ctx, fsclient.Options{
				Addrs: w.Addrs(), Credential: w.Credential(creds.Client), Network: w.Net.Host(host), Clock: w.Clock("first"),
				Random: ident.SeededRandom(2), Secret: wire.Secret{1}, Predecessor: predecessor,
			})
			w.must(err)
			return c
		}
		worker, first, other := w.client("worker"), mount("first", nil), w.client("other")
		frame, log := w.newFile(worker, ident.Root, "frame", 100), w.create(first, ident.Root, "log", syscall.S_IFREG)
		filler := other.Open(w.create(other, ident.Root, "filler", syscall.S_IFREG))
		w.CutBucket(simcluster.AllNodes)
		filling, stop := context.WithTimeout(w.ctx, time.Minute)
		defer stop()
		if _, err := filler.Write(filling, root, make([]byte, 32<<20), 0); err == nil {
			w.Fatal("the journals are not full")
		}
		var receipt fsclient.Receipt
		appendToLog := func(c *fsclient.Client) error {
			_, err := c.Open(log).Append(fsclient.WithReceipt(w.ctx, &receipt), root, make([]byte, size))
			return err
		}
		wrote := background(func() error { return frame.append(w.ctx, worker, size) })
		defer first.Close()
		background(func() error { return appendToLog(first) })
		time.Sleep(23 * time.Minute)

		w.Net.Crash("first", true)
		w.Suspend(fsop.KeepRepliesFor)
		w.Net.Reset("worker", w.owner(ident.Root))
		second := mount("second", &fsclient.Predecessor{Receipts: []*fsclient.Receipt{&receipt}})
		defer second.Close()
		repeated := background(func() error { return appendToLog(second) })
		time.Sleep(10 * time.Second)
		w.HealBucket(simcluster.AllNodes)
		if err := wrote(); err != nil {
			w.Errorf("the write gave %v", err)
		}
		if err := repeated(); err != nil || w.attr(other, log).Size != size {
			w.Errorf("the successor's append gave %v, and the log has %d bytes", err, w.attr(other, log).Size)
		}
	})
}

func skipUnderRace(t *testing.T) {
	t.Helper()
	if simcluster.RaceDetector {
		t.Skip("it takes minutes under the race detector, so it runs only without")
	}
}
