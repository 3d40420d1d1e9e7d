package watch_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

type unkeptDraft struct{}

func (unkeptDraft) Update(func(*fsclient.Draft)) {}
func (unkeptDraft) Delete()                      {}

func TestASuccessorTellsAtOnceOfTheFilesThatAreClosed(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		options := fsclient.Options{Secret: wire.Secret{1}}
		first := must(f.ClientWith(f.ctx, "first", options))
		left := &fsclient.Predecessor{Drafts: map[fsclient.Draft]fsclient.DraftRecord{}, Receipts: []*fsclient.Receipt{{}}}
		events := f.watch(f.watcher, "/", client.WatchOptions{})
		events.expect("ready /")
		made := map[string]ident.Ino{}
		for _, name := range []string{"closed", "open", "opening"} {
			ctx := f.ctx
			if name == "opening" {
				ctx = fsclient.WithReceipt(ctx, left.Receipts[0])
			}
			file := must(first.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644, WillClose: true}))
			made[name] = file.Ino
			left.Drafts[fsclient.Draft{FileVersion: fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion}}] = unkeptDraft{}
		}
		first.Close()
		events.expect("create /closed", "create /open", "create /opening")

		options.Predecessor = left
		second := must(f.ClientWith(f.ctx, "second", options))
		second.Open(made["open"]).WillClose(true)
		second.TellInheritedCloses()
		events.expect("close /closed")
	})
}

func TestAFileIsNotFinishedWhileItsFirstWriterHasItOpen(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		must(must(f.worker.Create("/show/frame")).Write([]byte("half")))
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		second := must(f.dial("second").OpenFile("/show/frame", os.O_WRONLY, 0))
		must(second.WriteAt([]byte("tile"), 100))
		check(second.Close())
		if got := events.within(time.Second); slices.Contains(got, "close /show/frame") {
			t.Errorf("a file that is still being written has %q", got)
		}
	})
}

// withHalfAFrame has the worker leave /show/frame open, while a watcher listens.
func withHalfAFrame(t *testing.T, script func(f *farm, frame *client.File, events feed)) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		frame := must(f.worker.Create("/show/frame"))
		must(frame.Write([]byte("half")))
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		script(f, frame, events)
	})
}

func writeTile(as *client.FS) *client.File {
	tile := must(as.OpenFile("/show/frame", os.O_WRONLY, 0))
	must(tile.WriteAt([]byte("tile"), 100))
	return tile
}

func TestTheLastOfSeveralWritersFinishesAFile(t *testing.T) {
	withHalfAFrame(t, func(f *farm, frame *client.File, events feed) {
		second := f.dial("second")
		check(second.Truncate("/show/frame", 2))
		events.expect("write /show/frame")
		for _, restart := range []bool{false, true, false} { // The first writer is idle all the while.
			if time.Sleep(90 * time.Second); restart {
				f.Kill(simcluster.AllNodes)
				f.Start(simcluster.AllNodes)
			}
			check(writeTile(second).Close())
			if got := events.within(10 * time.Second); !slices.Equal(got, []string{"write /show/frame"}) {
				t.Fatalf("a tile gives %q", got)
			}
		}
		check(frame.Close())
		events.expect("close /show/frame")
	})
}

func TestADeadWritersFrameIsFinishedOnlyByANewWriter(t *testing.T) {
	withHalfAFrame(t, func(f *farm, _ *client.File, events feed) {
		second := f.dial("second")
		tile := writeTile(second)
		events.expect("write /show/frame")
		f.Cut("worker")
		time.Sleep(65 * time.Second)
		check(tile.Close())
		events.expect()
		check(writeTile(second).Close())
		events.expect("write /show/frame", "close /show/frame")
	})
}

// Until the earlier writer has been silent for a minute, it cannot be told from a living one.
func TestAFrameThatIsRenderedAfreshWaitsForNoEarlierWriter(t *testing.T) {
	for deadFor, within := range map[time.Duration]time.Duration{0: 75 * time.Second, 65 * time.Second: time.Second} {
		withHalfAFrame(t, func(f *farm, _ *client.File, events feed) {
			f.Cut("worker")
			time.Sleep(deadFor)
			check(f.dial("second").WriteFile("/show/frame", []byte("pixels"), 0o644))
			if got := events.within(within); !slices.Contains(got, "close /show/frame") {
				t.Errorf("%v after the death, a finished file has only %q", deadFor, got)
			}
		})
	}
}

func TestADeadWriterIsJudgedThroughAFailover(t *testing.T) {
	withHalfAFrame(t, func(f *farm, _ *client.File, events feed) {
		f.Cut("worker")
		check(f.dial("second").WriteFile("/show/frame", []byte("pixels"), 0o644))
		time.Sleep(30 * time.Second)
		f.Kill(simcluster.AllNodes)
		f.Start(simcluster.AllNodes)
		if got := containing(events.within(3*time.Minute), "close"); len(got) != 1 {
			t.Errorf("a finished file has %q", got)
		}
	})
}

func TestAFrameIsFinishedByTheLastOfManyWriters(t *testing.T) {
	withHalfAFrame(t, func(f *farm, frame *client.File, events feed) {
		var tiles []*client.File
		for i := range 40 {
			tiles = append(tiles, writeTile(f.dial(fmt.Sprint("tiler", i))))
		}
		for _, tile := range tiles {
			check(tile.Close())
		}
		if got := events.within(time.Second); slices.Contains(got, "close /show/frame") {
			t.Errorf("a file that is still being written has %q", got)
		}
		check(frame.Close())
		events.expect("close /show/frame")
	})
}

func TestAWriterThatEmptiesAFileWaitsForALivingOne(t *testing.T) {
	withHalfAFrame(t, func(f *farm, frame *client.File, events feed) {
		check(f.dial("second").WriteFile("/show/frame", []byte("pixels"), 0o644))
		if got := events.within(3 * time.Minute); slices.Contains(got, "close /show/frame") {
			t.Errorf("a file that is still being written has %q", got)
		}
		check(frame.Close())
		events.expect("close /show/frame")
	})
}

func TestAFrameThatIsRewrittenJustAfterADeathIsFinished(t *testing.T) {
	withHalfAFrame(t, func(f *farm, _ *client.File, events feed) {
		f.Cut("worker")
		check(writeTile(f.dial("second")).Close())
		if got := events.within(3 * time.Minute); !slices.Contains(got, "close /show/frame") {
			t.Errorf("a finished file has only %q", got)
		}
	})
}

func TestAnEmptyFileIsFinishedOnAnyShard(t *testing.T) { wantEmptyFilesFinished(t) }

// Without the rule, a file is stored as an owner of 0.5.0 stores it.
func TestAnEmptyFileFromBeforeTheUpgradeIsFinished(t *testing.T) {
	defer namespace.RuleVersionAtBirth.Omit()()
	wantEmptyFilesFinished(t)
}

func wantEmptyFilesFinished(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		var markers []string
		workers := []*client.FS{f.worker, f.dial("second")}
		for i := range 40 { // A folder's shard passes a burst from several workers on to other shards.
			check(workers[i%2].WriteFile(fmt.Sprint("/show/frame", i), make([]byte, 2<<20), 0o644))
			markers = append(markers, fmt.Sprint("/show/done", i))
			check(must(workers[i%2].Create(markers[i])).Close())
		}
		got := events.within(time.Minute)
		if open := slices.DeleteFunc(markers, func(at string) bool { return slices.Contains(got, "close "+at) }); len(open) > 0 {
			t.Errorf("no close has come for %q", open)
		}
	})
}

func TestACloseIsToldThoughItsProgramExitsAtOnce(t *testing.T) {
	withHalfAFrame(t, func(f *farm, frame *client.File, events feed) {
		check(frame.Close())
		time.Sleep(10 * time.Millisecond) // The client is now gathering its words.
		check(f.worker.WriteFile("/show/frame", []byte("pixels"), 0o644))
		time.Sleep(10 * time.Millisecond)
		f.Cut("worker")
		if got := events.within(time.Second); len(got) == 0 || got[len(got)-1] != "close /show/frame" {
			t.Errorf("a finished file has only %q", got)
		}
	})
}

// withWatchedFrame has the worker leave /show/frame open, which it has written while a watcher listened.
func withWatchedFrame(t *testing.T, script func(f *farm, frame *client.File)) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		frame := must(f.worker.Create("/show/frame"))
		must(frame.Write([]byte("pixels")))
		script(f, frame)
		if got := events.within(time.Minute); !slices.Contains(got, "close /show/frame") {
			t.Errorf("a finished file has only %q", got)
		}
	})
}

func TestACloseIsToldThoughItsClientEndsInAnOutage(t *testing.T) {
	for _, closes := range []bool{true, false} { // The client's end closes the file too, as an unmount does.
		withWatchedFrame(t, func(f *farm, frame *client.File) {
			f.Kill(simcluster.AllNodes)
			time.AfterFunc(3*time.Second, func() { f.Start(simcluster.AllNodes) })
			if closes {
				check(frame.Close())
			}
			check(f.worker.Close())
		})
	}
}

func TestACloseIsToldThoughItsClientDiesAtOnce(t *testing.T) {
	withWatchedFrame(t, func(f *farm, frame *client.File) {
		f.Cut("worker")
		healing := time.AfterFunc(2*time.Second, func() { f.Heal("worker") })
		check(frame.Close())
		healing.Stop()
		f.Cut("worker") // Nothing more that it sends arrives, as if it had exited.
	})
}

// A mount hears of the last close only after that has returned.
func TestACloseIsToldThoughItsMountDiesAtOnce(t *testing.T) {
	knownbug.Open(t, "F52", "a finished file has only")
	withFarm(t, simcluster.Options{}, func(f *farm) {
		events := f.watch(f.watcher, "/", client.WatchOptions{})
		events.expect("ready /")
		mount := must(f.Client(f.ctx, "mount", "a"))
		frame := mount.Open(must(mount.Create(f.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "frame", Mode: syscall.S_IFREG | 0o644, WillClose: true})).Ino)
		frame.WillClose(true)
		f.Cut("mount")
		frame.Close()
		if got := events.within(2 * time.Minute); !slices.Contains(got, "close /frame") {
			t.Errorf("a finished file has only %q", got)
		}
	})
}

func TestACloseThatNobodyWatchesWaitsForNoAnswer(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.write("/other/")
		f.watch(f.watcher, "/other", client.WatchOptions{}).expect("ready /other")
		frame := must(f.worker.Create("/show/frame"))
		must(frame.Write([]byte("pixels")))
		f.Cut("worker")
		began := time.Now()
		if check(frame.Close()); time.Since(began) > 0 {
			t.Errorf("the close took %v", time.Since(began))
		}
	})
}

// The write is made, but its answer is lost, so the close names an earlier version than the file has.
func TestACloseIsToldAfterAWriteInDoubt(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		const cut = 10 * time.Second
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		frame := must(f.worker.WithContext(ctx).Create("/show/frame"))
		must(frame.Write([]byte("half")))
		for i := range 3 {
			f.Net.Cut(fmt.Sprint("n", i), "worker")
		}
		time.AfterFunc(time.Second, cancel)
		time.AfterFunc(cut, f.Net.HealAll)
		if _, err := frame.Write([]byte("more")); err == nil {
			t.Fatal("the write has had its answer")
		}
		time.Sleep(cut)
		check(frame.Close())
		if got := events.within(time.Minute); !slices.Contains(got, "close /show/frame") {
			t.Errorf("a finished file has only %q", got)
		}
	})
}

func TestAnEvictedClientsCloseOfAWatchedFileReturns(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.watch(f.watcher, "/show", client.WatchOptions{}).expect("ready /show")
		inner := must(f.Client(f.ctx, "job", "a"))
		frame := must(f.wrap(inner).Create("/show/frame"))
		must(frame.Write([]byte("half")))
		check(f.Admin().Evict(f.ctx, fmt.Sprintf("%s:1:%.6s", must(os.Hostname()), inner.ID())))
		time.Sleep(5 * time.Second)
		began := time.Now()
		if _ = frame.Close(); time.Since(began) > 10*time.Second {
			t.Errorf("the close took %v", time.Since(began))
		}
		began = time.Now()
		if inner.Close(); time.Since(began) > 5*time.Second {
			t.Errorf("the client's end took %v", time.Since(began))
		}
	})
}

// The writer has not learnt that anybody watches, so only the end of its client waits.
func TestACloseIsToldToAWatcherThatCameAfterTheLastWrite(t *testing.T) {
	withHalfAFrame(t, func(f *farm, frame *client.File, events feed) {
		f.Kill(simcluster.AllNodes)
		time.AfterFunc(3*time.Second, func() { f.Start(simcluster.AllNodes) })
		check(frame.Close())
		check(f.worker.Close())
		if got := events.within(time.Minute); !slices.Contains(got, "close /show/frame") {
			t.Errorf("a finished file has only %q", got)
		}
	})
}
