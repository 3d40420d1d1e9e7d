package watch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// smallNode has room for 24 watches, 4,096 watched files and about 500 notes.
var smallNode = simcluster.Options{BacklogBytes: 64 << 10}

func TestANodeRefusesTheWatchersForWhichItHasNoMemory(t *testing.T) {
	withFarm(t, smallNode, func(f *farm) {
		var heard []string
		for range 30 {
			heard = append(heard, f.watch(f.watcher, "/", client.WatchOptions{}).within(100*time.Millisecond)...)
		}
		if ready, refused := containing(heard, "ready"), containing(heard, "too much to watch"); len(ready) != 24 || len(refused) != 6 {
			t.Errorf("the watchers said %q", heard)
		}
	})
}

func TestANodeRefusesTheWatchedFilesForWhichItHasNoMemory(t *testing.T) {
	withFarm(t, smallNode, func(f *farm) {
		for i := range 500 {
			check(f.worker.WriteFile(fmt.Sprint("/show/", i), nil, 0o644))
		}
		var heard []string
		for range 10 {
			heard = append(heard, f.watch(f.watcher, "/show", client.WatchOptions{}).within(time.Second)...)
		}
		if ready, refused := containing(heard, "ready"), containing(heard, "too much to watch"); len(ready) != 8 || len(refused) != 2 {
			t.Errorf("the watchers said %q", heard)
		}
	})
}

func TestPausedWatchersNotesEndNoWatcher(t *testing.T) {
	withFarm(t, smallNode, func(f *farm) {
		feeds := []feed{f.watch(f.dial("sound"), "/show", client.WatchOptions{})}
		for range 4 {
			feeds = append(feeds, f.watch(f.watcher, "/show", client.WatchOptions{}))
		}
		time.Sleep(time.Second)
		f.Pause("watcher")
		want := []string{"ready /show"}
		for i := range 300 {
			want = append(want, fmt.Sprint("create /show/", i))
			check(f.worker.Symlink("target", fmt.Sprint("/show/", i)))
		}
		feeds[0].expect(want...)
		f.Resume("watcher")
		time.Sleep(5 * time.Second)
		for _, resumed := range feeds[1:] {
			resumed.expect(want...)
		}
	})
}
