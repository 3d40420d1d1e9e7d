package watch_test

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient/watch"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// replay is a program that mirrors /show from a watch's events. It reads a file only when that is closed.
type replay struct {
	reader *client.FS
	// finished has the names of the frames whose writers have begun to close them.
	finished sync.Map

	mu sync.Mutex
	// mirror has each path's type, and a closed file's bytes.
	mirror   map[string]string
	problems []string
}

func (r *replay) describe(at string, fileType fs.FileMode) string {
	if !fileType.IsRegular() {
		return fileType.String()
	}
	data, _ := r.reader.ReadFile(at) // If it has gone, an event will say so.
	return "closed: " + string(data)
}

func (r *replay) apply(e client.Event) {
	now := "open"
	if e.Op == client.Close || !e.Type.IsRegular() {
		now = r.describe(e.Path, e.Type)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, present := r.mirror[e.Path]
	_, hasParent := r.mirror[path.Dir(e.Path)]
	_, finished := r.finished.Load(path.Base(e.Path))
	switch {
	case e.Op == client.Ready:
		return
	case present == (e.Op == client.Create), !hasParent && e.Path != "/show":
		r.problems = append(r.problems, fmt.Sprint(e, " does not follow from the earlier events"))
	case e.Op == client.Close && strings.HasSuffix(e.Path, ".exr") && !finished:
		r.problems = append(r.problems, fmt.Sprint(e, " comes while the frame is being written"))
	}
	if r.mirror[e.Path] = now; e.Op == client.Remove {
		delete(r.mirror, e.Path)
	}
}

// compare returns the problems so far, and how the mirror differs from the tree.
func (r *replay) compare() []string {
	tree := map[string]string{}
	check(fs.WalkDir(r.reader.FS(), "show", func(at string, d fs.DirEntry, err error) error {
		check(err)
		tree["/"+at] = r.describe(at, d.Type())
		return nil
	}))
	r.mu.Lock()
	defer r.mu.Unlock()
	problems := slices.Clone(r.problems)
	for _, at := range slices.Concat(slices.Collect(maps.Keys(tree)), slices.Collect(maps.Keys(r.mirror))) {
		if tree[at] != r.mirror[at] {
			problems = append(problems, fmt.Sprintf("%s is %q, but the events leave %q", at, tree[at], r.mirror[at]))
		}
	}
	return problems
}

// churn makes one change among few names, in /show or beside it. Many fail, which does not matter.
func (r *replay) churn(worker *client.FS, random *rand.Rand) {
	pick := func() string {
		at := []string{"/show", "/show", "/show", "/beside"}[random.IntN(4)]
		for range 1 + random.IntN(3) {
			at += "/" + string(rune('a'+random.IntN(3)))
		}
		return at
	}
	switch at, stamp := pick(), fmt.Sprint(random.Uint32()); random.IntN(16) {
	case 0, 1, 2:
		_ = worker.MkdirAll(at, 0o755)
	case 3, 4, 5:
		_ = worker.WriteFile(at, []byte(stamp), 0o644)
	case 6, 7, 8:
		_ = worker.Rename(at, pick())
	case 9:
		_ = worker.Link(at, pick())
	case 10:
		_ = worker.Symlink("/nowhere", at)
	case 11:
		_ = worker.Remove(at)
	case 12:
		_ = worker.RemoveAll(at)
	case 13:
		_ = worker.Truncate(at, 3)
	default:
		name := stamp + ".exr"
		if frame, err := worker.OpenFile(path.Join(path.Dir(at), name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
			for range 3 {
				_, _ = frame.Write([]byte(stamp))
				time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			}
			r.finished.Store(name, nil)
			_ = frame.Close()
		}
	}
}

// replayThroughFaults compares the mirror with the tree after each of some faults, through which two workers change it.
func replayThroughFaults(t *testing.T, seed uint64) (problems []string) {
	withFarm(t, simcluster.Options{Seed: seed}, func(f *farm) {
		random := ident.SeededRandom(seed)
		r := &replay{reader: f.dial("reader"), mirror: map[string]string{}}
		workers := []*client.FS{f.worker, f.dial("second")}
		f.write("/beside/", "/show/a/b/", "/show/a/b/c")
		f.running.Go(func() {
			for e, err := range f.watcher.Watch("/show", client.WatchOptions{Recursive: true, Existing: true}) {
				if err == nil {
					r.apply(e)
				} else if f.ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
		lasting := func(target simcluster.Target, begin, end func(simcluster.Target), d time.Duration) func() {
			return func() {
				begin(target)
				time.Sleep(d)
				end(target)
			}
		}
		node := simcluster.Target(simcluster.Name(random.IntN(3)))
		faults := []func(){
			func() { time.Sleep(3 * time.Second) },
			func() { check(f.Scale(f.ctx, 6)) },
			func() { check(f.Scale(f.ctx, 3)) },
			lasting(node, f.Kill, f.Start, 5*time.Second),
			lasting(node, f.Pause, f.Resume, 8*time.Second),
			lasting("watcher", f.Cut, f.Heal, 4*time.Second),
			lasting("watcher", f.Pause, f.Resume, 35*time.Second),
		}
		for i := 0; i < len(faults) && problems == nil; i++ {
			working, stop := context.WithCancel(f.ctx)
			var busy sync.WaitGroup
			for _, worker := range workers {
				random := ident.SeededRandom(random.Uint64())
				busy.Go(func() {
					for left := 100; left > 0 && working.Err() == nil; left-- {
						r.churn(worker, random)
						time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					}
				})
			}
			faults[i]()
			stop()
			busy.Wait()
			check(f.AwaitSettled(f.ctx))
			time.Sleep(5 * time.Second)
			problems = r.compare()
		}
	})
	return problems
}

func TestReplayingTheEventsGivesTheTree(t *testing.T) {
	seeds := uint64(3)
	if simcluster.RaceDetector || testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		if problems := replayThroughFaults(t, seed+1); problems != nil {
			t.Errorf("seed %d:\n%s", seed+1, strings.Join(problems, "\n"))
		}
	}
}

func TestTheReplayIsWrongWithoutAComparisonAfterALoss(t *testing.T) {
	defer watch.RuleCompareAfterLoss.Omit()()
	if replayThroughFaults(t, 1) == nil {
		t.Error("the replay gave the tree all the same")
	}
}
