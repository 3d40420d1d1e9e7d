package client_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestSyncTellsOfASalvage(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		frame := must(a.Create("frame"))
		defer frame.Close()
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		must(frame.Write([]byte("lost")))
		unborn := must(a.Create("unborn"))
		defer unborn.Close()
		expect(t, frame.Sync(), nil)

		loseJournals(t, cluster)
		expect(t, frame.Sync(), syscall.EIO)
		expect(t, unborn.Sync(), syscall.ESTALE)
	})
}

func TestCloseTellsOfASalvage(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		ctx, cancel := context.WithCancel(t.Context())
		written, truncated, early := must(a.Create("written")), must(a.Create("truncated")), must(a.Create("early"))
		cancelled, untouched := must(a.WithContext(ctx).Create("cancelled")), must(a.Create("untouched"))
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		unborn := must(a.Create("unborn"))
		for _, file := range []*client.File{written, early, cancelled, unborn} {
			must(file.Write([]byte("lost")))
		}
		expect(t, truncated.Truncate(100), nil)
		cancel()

		cluster.Wipe(simcluster.AllNodes)
		expect(t, must(salvage.Examine(t.Context(), cluster.Bucket, ident.SeededRandom(1), nil)).Apply(t.Context()), nil)
		expect(t, untouched.Close(), nil)
		beforeNodes := make(chan error)
		go func() { beforeNodes <- early.Close() }()
		time.Sleep(time.Minute)
		cluster.Start(simcluster.AllNodes)
		expect(t, <-beforeNodes, syscall.EIO)
		for _, file := range []*client.File{written, truncated, cancelled} {
			expect(t, file.Close(), syscall.EIO)
		}
		expect(t, unborn.Close(), syscall.ESTALE)
	})
}

func TestCloseInAHealthyClusterSucceeds(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		ctx, cancel := context.WithCancel(t.Context())
		idle := must(a.WithContext(ctx).Create("idle"))
		must(idle.Write([]byte("kept")))
		cancel()
		time.Sleep(time.Minute)
		expect(t, b.Chmod("idle", 0o600), nil)
		expect(t, idle.Close(), nil)

		// With the nodes cut off, this close can only succeed if it sends nothing.
		frame := must(a.Create("frame"))
		must(frame.Write([]byte("kept")))
		expect(t, b.Chmod("frame", 0o600), nil)
		cluster.Cut(simcluster.AllNodes)
		defer time.AfterFunc(time.Second, func() { cluster.Heal(simcluster.AllNodes) }).Stop()
		began := time.Now()
		if expect(t, frame.Close(), nil); time.Since(began) > 0 {
			t.Errorf("the close took %v", time.Since(began))
		}
	})
}

func TestACloseThatWaitsForASalvagePublishesNothing(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		short := startTexture(t, a, 0o444)
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		unborn := must(a.Create("published/unborn"))
		must(short.Write([]byte("lost")))
		must(unborn.Write([]byte("lost")))
		cluster.Cut("a")
		var closes sync.WaitGroup
		var shortErr, unbornErr error
		closes.Go(func() { shortErr = short.Close() })
		closes.Go(func() { unbornErr = unborn.Close() })
		loseJournals(t, cluster)
		cluster.Heal("a")
		closes.Wait()
		expect(t, shortErr, syscall.EIO)
		if expect(t, unbornErr, syscall.EIO); isImmutable(a, "published/wood") {
			t.Error("the short file is immutable")
		}
	})
}

// The lost writes have left no trace, and their writer never reaches the salvaged shard.
func TestNobodyPublishesAFileThatACheckpointHasCaughtHalfWritten(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		for _, name := range []string{"whole", "emptied", "extended"} {
			expect(t, a.WriteFile(name, []byte("old"), 0o644), nil)
		}
		time.Sleep(time.Second)
		halves := []*client.File{
			must(a.Create("empty")), must(a.Create("new")), must(a.Create("emptied")), must(a.OpenFile("extended", os.O_WRONLY|os.O_APPEND, 0)),
		}
		must(halves[1].Write([]byte("kept")))
		must(halves[3].Write([]byte("kept")))
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		for _, file := range halves {
			must(file.Write([]byte("lost")))
			expect(t, file.Close(), nil)
		}
		expect(t, a.Close(), nil)
		loseJournals(t, cluster)

		expect(t, b.Rename("whole", "frame"), nil)
		for _, file := range halves {
			expect(t, b.Rename(file.Name(), "frame"), syscall.EIO)
			expect(t, b.Link(file.Name(), "link"), syscall.EIO)
			expect(t, b.Truncate(file.Name(), must(b.Stat(file.Name())).Size()), nil)
			expect(t, b.Rename(file.Name(), "frame"), nil)
		}
	})
}

func TestAWholeFileCanBePublishedThoughASalvageHasLostItsClose(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		files := []*client.File{must(a.Create("own")), must(a.Create("other")), must(a.Create("empty"))}
		must(files[0].Write([]byte("kept")))
		must(files[1].Write([]byte("kept")))
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		time.Sleep(time.Minute) // The client hears that its writes are in the bucket.
		for _, file := range files {
			expect(t, file.Close(), nil)
		}
		time.Sleep(100 * time.Millisecond)
		loseJournals(t, cluster)

		expect(t, a.Rename("own", "frame"), nil)
		time.Sleep(time.Minute)
		expect(t, b.Rename("other", "frame"), nil)
		expect(t, b.Rename("empty", "frame"), nil)
	})
}

func TestAFileThatIsClosedInAnEvictionDoesNotCountAsLeftOpen(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		file, host := must(a.Create("draft")), must(os.Hostname())
		must(file.Write([]byte("whole")))
		expect(t, cluster.Admin().Evict(t.Context(), host), nil)
		time.Sleep(time.Second)
		expect(t, file.Close(), nil)
		time.Sleep(3 * time.Second)
		expect(t, cluster.Admin().Admit(t.Context(), host), nil)
		time.Sleep(6 * time.Second)
		expect(t, errors.Join(cluster.Admin().Flush(t.Context(), nil), a.Close()), nil)
		loseJournals(t, cluster)
		expect(t, b.Rename("draft", "frame"), nil)
	})
}

func TestANewFileInAPublishingFolderIsFreeThoughASalvageHasLostItsClose(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		expect(t, a.Mkdir("published", 0o755), nil)
		expect(t, a.MakeImmutableWhenReadOnly("published"), nil)
		files := map[string]*client.File{"draft": must(a.Create("published/draft"))}
		for _, name := range []string{"texture", "short", "open"} {
			files[name] = must(a.OpenFile("published/"+name, os.O_WRONLY|os.O_CREATE, 0o444))
		}
		for _, file := range files {
			must(file.Write([]byte("whole")))
		}
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		must(files["short"].Write([]byte("lost")))
		expect(t, errors.Join(files["draft"].Close(), files["texture"].Close(), files["short"].Close()), nil)
		time.Sleep(100 * time.Millisecond)
		loseJournals(t, cluster)
		time.Sleep(time.Minute)
		expect(t, b.Rename("published/draft", "published/frame"), nil)
		expect(t, b.Rename("published/short", "published/frame"), syscall.EIO)
		for name, want := range map[string]bool{"frame": false, "texture": true, "short": false, "open": false} {
			if isImmutable(b, "published/"+name) != want {
				t.Errorf("whether %q is immutable is %v", name, !want)
			}
		}
	})
}

func TestAClientThatEndsLeavesNoFileBarredByALaterSalvage(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		must(must(a.Create("open")).Write([]byte("kept")))
		expect(t, a.WriteFile("closed", []byte("kept"), 0o644), nil)
		expect(t, a.Close(), nil)
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		loseJournals(t, cluster)
		expect(t, b.Rename("open", "frame"), nil)
		expect(t, b.Rename("closed", "frame"), nil)
	})
}

func loseJournals(t *testing.T, cluster *simcluster.Cluster) {
	cluster.Wipe(simcluster.AllNodes)
	expect(t, must(salvage.Examine(t.Context(), cluster.Bucket, ident.SeededRandom(1), nil)).Apply(t.Context()), nil)
	cluster.Start(simcluster.AllNodes)
}
