package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Each worker of a job takes a shared flock on one file, as HDF5 does at every open. Nothing is faulty.
// Each lock logs the file's whole table of locks, and is admitted as 512 bytes. The journals pass their overdraft, so the
// last records cannot commit. A checkpoint waits for those, and they wait for the room that only a checkpoint makes.
func TestJournalsEmptyAfterACrowdHasLockedOneFile(t *testing.T) {
	if simcluster.RaceDetector {
		t.Skip("it takes many minutes under the race detector, so CI runs it without")
	}
	simulate(t, simcluster.Options{Seed: 1, Shards: 4, JournalBytes: 16 << 20, DiskLatency: 2 * time.Millisecond}, func(w world) {
		const workers = 1600
		writer := w.client("writer")
		asset, frames := w.create(writer, ident.Root, "asset.h5", syscall.S_IFREG), ident.Root
		for i := 0; frames.Shard() == asset.Shard(); i++ {
			frames = w.create(writer, ident.Root, fmt.Sprint("frames", i), syscall.S_IFDIR)
		}
		clients := make([]*fsclient.Client, workers)
		var all sync.WaitGroup
		for i := range clients {
			all.Go(func() {
				host := fmt.Sprint("worker", i)
				var err error
				clients[i], err = fsclient.Dial(w.ctx, fsclient.Options{Addrs: w.Addrs(), Credential: w.Credential(creds.ReadOnly), Network: w.Net.Host(host), Clock: w.Clock(host)})
				if err != nil {
					w.Error(err)
				}
			})
		}
		all.Wait()

		job, end := context.WithTimeout(w.ctx, 2*time.Second)
		defer end()
		for _, c := range clients {
			all.Go(func() {
				defer c.Close()
				_ = c.Open(asset).TryLock(job, fsop.Lock{Flock: true, Type: fsop.Shared, Owner: rand.Uint64(), PID: 100_000})
				<-job.Done()
			})
		}
		all.Wait()

		ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		defer cancel()
		if _, err := writer.Create(ctx, root, fsop.Create{Dir: frames, Name: "0001.exr", Mode: syscall.S_IFREG | 0o644}); err != nil {
			status, statusErr := w.Admin().Status(w.ctx)
			w.must(statusErr)
			w.Errorf("30 s after the job has gone, a create on another shard still waits (%v). Problems: %q", err, status.Problems)
		}
	})
}
