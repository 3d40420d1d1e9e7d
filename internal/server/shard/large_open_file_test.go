package shard_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestALargeOpenFileOutlastsACutOfFiveMinutes(t *testing.T) {
	outlastCut(t, time.Minute, func(world) {})
}

// The shard goes to nodes that have never heard the worker.
func TestALargeOpenFileOutlastsHandoffsInACut(t *testing.T) {
	if os.Getenv("SHOAL_COSTLY_TESTS") == "" {
		t.Skip("it runs for minutes of virtual time; set SHOAL_COSTLY_TESTS=1")
	}
	outlastCut(t, time.Minute, func(w world) {
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, 90*time.Second)
		defer cancel()
		w.must(w.Scale(ctx, 6))
		w.must(w.Admin().Drain(ctx, nil, "n0", "n1", "n2"))
		w.Kill("n0") // The worker needs one of the addresses that it knows.
		w.must(w.Admin().Undrain(ctx, "n0"))
		w.Start("n0")
	})
}

// Nobody misses the worker yet as the shard moves.
func TestALargeOpenFileOutlastsAHandoffAtTheStartOfACut(t *testing.T) {
	if os.Getenv("SHOAL_COSTLY_TESTS") == "" {
		t.Skip("it runs for minutes of virtual time; set SHOAL_COSTLY_TESTS=1")
	}
	outlastCutOf(t, 6, time.Minute, func(w world) {
		ctx, cancel := context.WithTimeout(w.ctx, 90*time.Second)
		defer cancel()
		w.must(w.Admin().Drain(ctx, nil, w.owner()))
	})
}

func TestALargeFileThatHasJustBeenOpenedOutlastsACut(t *testing.T) {
	knownbug.Open(t, "L26", "the open file gives stale file handle")
	outlastCut(t, 0, func(world) {})
}

func outlastCut(t *testing.T, openFor time.Duration, inTheCut func(world)) {
	outlastCutOf(t, 3, openFor, inTheCut)
}

// One byte at the end of each chunk makes the file count as 17 GiB, which is more than a shard keeps for silent clients.
func outlastCutOf(t *testing.T, nodes int, openFor time.Duration, inTheCut func(world)) {
	simulateAlone(t, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 1}, func(w world) {
		c, worker := w.client("writer"), w.client("worker")
		ino := w.create(c, ident.Root, "cache", syscall.S_IFREG)
		for end := chunk.Size; end <= 17<<30; end += chunk.Size {
			w.write(c, ino, end-1, []byte{1})
		}
		open := worker.Open(ino)
		defer open.Close()
		time.Sleep(openFor) // The worker names it within a minute.
		w.Cut("worker")
		inTheCut(w)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "cache"}))
		time.Sleep(5 * time.Minute)
		w.Heal("worker")
		if _, err := open.Read(w.ctx, make([]byte, 1), chunk.Size-1); err != nil {
			w.Errorf("the open file gives %v", err)
		}
	})
}
