package watch_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient/watch"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// farm is a simulated cluster with the folder /show, and two clients whose hosts are named as they are.
type farm struct {
	*testing.T
	*simcluster.Cluster
	ctx             context.Context
	worker, watcher *client.FS
	running         sync.WaitGroup
}

func withFarm(t *testing.T, o simcluster.Options, script func(*farm)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		o.Nodes, o.Shards = 3, 6
		f := &farm{T: t, ctx: ctx, Cluster: must(simcluster.Up(ctx, o))}
		defer f.Close()
		defer f.running.Wait()
		defer cancel()
		f.worker, f.watcher = f.dial("worker"), f.dial("watcher")
		check(f.worker.Mkdir("/show", 0o755))
		script(f)
	})
}

func (f *farm) dial(name string) *client.FS { return f.wrap(must(f.Client(f.ctx, name, "a"))) }

func (f *farm) wrap(inner *fsclient.Client) *client.FS {
	return must(client.Dial(fsclient.Provide(f.ctx, inner), client.Options{})).WithUser(client.User{}).WithContext(f.ctx)
}

func (f *farm) write(paths ...string) {
	for _, at := range paths {
		if strings.HasSuffix(at, "/") {
			check(f.worker.MkdirAll(at, 0o755))
		} else {
			check(f.worker.WriteFile(at, []byte("pixels"), 0o644))
		}
	}
}

// feed has a watch's events and errors, as text.
type feed struct {
	*farm
	lines chan string
}

func (f *farm) watch(as *client.FS, at string, o client.WatchOptions) feed {
	lines := make(chan string, 1<<16)
	f.running.Go(func() {
		for e, err := range as.Watch(at, o) {
			if err != nil {
				lines <- err.Error()
			} else {
				lines <- fmt.Sprint(e.Op, " ", e.Path)
			}
		}
	})
	return feed{f, lines}
}

// within returns what comes in a time.
func (f feed) within(d time.Duration) (got []string) {
	for time.Sleep(d); len(f.lines) > 0; {
		got = append(got, <-f.lines)
	}
	return got
}

// expect demands that just these lines come within a second. Only those of one path must be in order.
func (f feed) expect(want ...string) {
	f.Helper()
	got := f.within(time.Second)
	byPath := func(a, b string) int { return strings.Compare(strings.Fields(a)[1], strings.Fields(b)[1]) }
	if !slices.Equal(slices.SortedStableFunc(slices.Values(got), byPath), slices.SortedStableFunc(slices.Values(want), byPath)) {
		f.Fatalf("got %q, want %q", got, want)
	}
}

func TestAFrameIsFollowedFromItsCreationToItsRemoval(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.write("/show/old", "/show/sub/")
		old := must(f.worker.Create("/show/begun"))
		events := f.watch(f.watcher, "show", client.WatchOptions{})
		events.expect("ready /show")
		check(old.Close())
		events.expect("close /show/begun")

		frame := must(f.worker.Create("/show/tmp"))
		events.expect("create /show/tmp")
		must(frame.Write([]byte("half")))
		events.expect("write /show/tmp")
		check(f.worker.Rename("/show/tmp", "/show/1.exr"))
		events.expect("remove /show/tmp", "create /show/1.exr", "write /show/1.exr")
		check(frame.Close())
		events.expect("close /show/1.exr")
		check(f.worker.Rename("/show/1.exr", "/show/old"))
		events.expect("remove /show/1.exr", "remove /show/old", "create /show/old", "close /show/old")

		check(f.worker.Chmod("/show/old", 0o600))
		f.write("/show/sub/deep", "/outside")
		events.expect()
		check(f.worker.Link("/outside", "/show/link"))
		check(f.worker.Symlink("old", "/show/latest"))
		events.expect("create /show/link", "close /show/link", "create /show/latest")
		check(f.worker.Truncate("/outside", 1))
		check(f.worker.Remove("/show/old"))
		events.expect("write /show/link", "close /show/link", "remove /show/old")
	})
}

func TestAWatchStaysOnItsPath(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.write("/show/shot/render/", "/show/shot/render/1", "/new/render/pass/", "/new/render/pass/2")
		check(f.worker.Symlink("show/shot/../shot", "/latest"))
		events := f.watch(f.watcher, "/latest/render/.", client.WatchOptions{Recursive: true, Existing: true})
		file := f.watch(f.watcher, "/latest/render/1", client.WatchOptions{})
		events.expect("ready /show/shot/render", "create /show/shot/render", "create /show/shot/render/1", "close /show/shot/render/1")
		check(f.worker.Rename("/show/shot", "/show/gone"))
		events.expect("remove /show/shot/render/1", "remove /show/shot/render")
		file.expect("ready /show/shot/render/1", "remove /show/shot/render/1")
		check(f.worker.Rename("/new", "/show/shot"))
		events.expect("create /show/shot/render", "create /show/shot/render/pass", "create /show/shot/render/pass/2", "close /show/shot/render/pass/2")
	})
}

func TestAFrozenWatcherDelaysNoWriter(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.write("/show/1")
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		f.Pause("watcher")
		began := time.Now()
		f.write("/show/1", "/show/2")
		if took := time.Since(began); took > 100*time.Millisecond {
			t.Errorf("the writer took %v", took)
		}
		time.Sleep(time.Minute)
		f.Resume("watcher")
		time.Sleep(5 * time.Second)
		events.expect("write /show/1", "close /show/1", "create /show/2", "close /show/2")
	})
}

func TestAFrozenWatcherDelaysNoChangeOnItsPath(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		f.write("/show/shot/")
		check(f.worker.Symlink("show/shot/../shot", "/link"))
		f.watch(f.watcher.WithUser(client.User{UID: 7}), "/link", client.WatchOptions{}).expect("ready /show/shot")
		f.Pause("watcher")
		defer f.Resume("watcher")
		began := time.Now()
		check(f.worker.Chmod("/show", 0o775))
		check(f.worker.Rename("/show/shot", "/show/old"))
		check(f.worker.Remove("/link"))
		if took := time.Since(began); took > time.Second {
			t.Errorf("the changes took %v", took)
		}
	})
}

func TestMoreThanAPageChangesAtOnce(t *testing.T) {
	const count = 1100
	withFarm(t, simcluster.Options{}, func(f *farm) {
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		f.Pause("watcher")
		want := make([]string, count)
		for i := range want {
			at := fmt.Sprint("/show/", i)
			check(f.worker.Symlink("target", at))
			want[i] = "create " + at
		}
		f.Resume("watcher")
		time.Sleep(time.Second)
		events.expect(want...)
	})
}

func TestMoreThanAPageOfFilesIsComparedAfterALongPause(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		var paths, want []string
		for i := range 1100 {
			at := fmt.Sprint("/show/", i)
			paths, want = append(paths, at), append(want, "write "+at, "close "+at)
			check(f.worker.WriteFile(at, nil, 0o644))
		}
		time.Sleep(time.Second)
		events := f.watch(f.watcher, "/show", client.WatchOptions{})
		events.expect("ready /show")
		f.Pause("watcher")
		time.Sleep(time.Minute)
		for _, at := range paths {
			check(f.worker.Truncate(at, 1))
		}
		f.Resume("watcher")
		time.Sleep(5 * time.Second)
		events.expect(want...)
	})
}

func TestAUserHearsNothingOfAFolderThatIsBarred(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		check(f.worker.Mkdir("/show/secret", 0o700))
		artist := f.watcher.WithUser(client.User{UID: 1000, GID: 1000})
		f.watch(artist, "/show/secret", client.WatchOptions{}).expect("watch /show/secret: permission denied")
		f.watch(artist, "/show/none", client.WatchOptions{}).expect("watch /show/none: no such file or directory")
		events := f.watch(artist, "/show", client.WatchOptions{Recursive: true})
		events.expect("ready /show", "watch /show/secret: permission denied")
		f.write("/show/secret/plot")
		events.expect()
		check(f.worker.Chmod("/show/secret", 0o755))
		events.expect("create /show/secret/plot", "close /show/secret/plot")
		check(f.worker.Chmod("/show/secret", 0o700))
		f.write("/show/secret/twist", "/show/secret/plot")
		events.expect("watch /show/secret: permission denied")
		check(f.worker.Chmod("/show/secret", 0o755))
		events.expect("write /show/secret/plot", "close /show/secret/plot", "create /show/secret/twist", "close /show/secret/twist")
	})
}

func TestAWatchEndsPastItsLimits(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		inner := must(f.Client(f.ctx, "limited", "a"))
		for added, o := range map[string]watch.Options{"/show/folder/": {MostFolders: 1}, "/show/file": {MostNames: 1}} {
			o.Path, o.Recursive = "/show", true
			var last error
			for e, err := range watch.Events(f.ctx, inner, o) {
				if last = err; e.Op == watch.Ready {
					f.write(added)
				}
			}
			if check(f.worker.Remove(added)); !errors.Is(last, client.ErrTooMany) {
				t.Errorf("with %s the watch ended with %v", added, last)
			}
		}
	})
}

func TestAWatchEndsWithItsContextOrItsClient(t *testing.T) {
	withFarm(t, simcluster.Options{}, func(f *farm) {
		ctx, cancel := context.WithCancel(f.ctx)
		cancelled, closed := f.watch(f.watcher.WithContext(ctx), "/", client.WatchOptions{}), f.watch(f.watcher, "/", client.WatchOptions{})
		cancelled.expect("ready /")
		cancel()
		cancelled.expect("watch /: " + context.Canceled.Error())
		check(f.watcher.Close())
		closed.expect("ready /", "watch /: "+fs.ErrClosed.Error())
	})
}
