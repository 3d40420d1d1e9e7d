package micro

import (
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/testkit/targettest"
)

// run runs a workload under virtual time, in which each stat and open takes a millisecond.
func run(t *testing.T, workload Workload, view target.FS, seed uint64) (result Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		slow := targettest.Faulty{
			FS:     view,
			OnStat: func(name string) (int64, error) { time.Sleep(time.Millisecond); return view.Stat(name) },
			OnOpen: func(name string, flag int) (target.File, error) {
				time.Sleep(time.Millisecond)
				return view.Open(name, flag)
			},
		}
		var err error
		result, err = workload.Run(t.Context(), Options{
			Targets: []target.FS{slow, slow}, Tree: "tree", Seed: seed, Duration: 50 * time.Millisecond,
			Threads: min(workload.threads, 4), Files: 120, Bytes: frameSize,
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return result
}

func newFolder(t *testing.T) target.Mount {
	folder := target.Mount(t.TempDir())
	if err := folder.Mkdir("tree"); err != nil {
		t.Fatal(err)
	}
	return folder
}

func TestEachWorkloadPassesOnAFolderAndFailsOnWrongAnswers(t *testing.T) {
	for _, workload := range append(Basics(), Metadata(), CachedRead()) {
		t.Run(workload.Name, func(t *testing.T) {
			t.Parallel()
			result := run(t, workload, newFolder(t), 1)
			if err := result.Verdict.Err(); err != nil || result.Operations == 0 || result.P50.Round(100*time.Microsecond) != time.Millisecond {
				t.Errorf("got %+v", result)
			}
			wrong := targettest.Faulty{FS: newFolder(t), OnRead: targettest.FlipLastBit, OnStat: func(string) (int64, error) { return 1 << 40, nil }}
			if result := run(t, workload, wrong, 1); result.Verdict.Failed[referee.Corrupt].Count == 0 {
				t.Errorf("wrong answers gave: %v", result.Verdict.Err())
			}
		})
	}
}

func TestMetadataFindsCachedSizes(t *testing.T) {
	folder := newFolder(t)
	var sizes sync.Map
	caching := targettest.Faulty{FS: folder, OnStat: func(name string) (int64, error) {
		size, err := folder.Stat(name)
		cached, _ := sizes.LoadOrStore(name, size)
		return cached.(int64), err
	}}
	if result := run(t, Metadata(), caching, 1); result.Verdict.Failed[referee.Stale].Count == 0 {
		t.Errorf("got: %v", result.Verdict.Err())
	}
}

func TestSmallFilesAreVerifiedLaterFromTheSeed(t *testing.T) {
	folder := newFolder(t)
	write, verify := SmallFiles()
	for _, workload := range []Workload{write, verify} {
		if result := run(t, workload, folder, 7); result.Verdict.Count() > 0 || result.Operations != 120 {
			t.Fatalf("got %+v", result)
		}
	}
	if result := run(t, verify, folder, 8); result.Verdict.Count() == 0 {
		t.Error("another seed passed")
	}
	if err := os.Remove(string(folder) + "/tree/small-files/0/1/file119"); err != nil {
		t.Fatal(err)
	}
	if result := run(t, verify, folder, 7); result.Verdict.Failed[referee.Lost].Count != 1 {
		t.Errorf("a missing file gave: %v", result.Verdict.Err())
	}
}

func TestAHotSetIsReadFromAllItsShares(t *testing.T) {
	folder, set := newFolder(t), HotSet{Shares: 2}
	write := func(share int) {
		tree := set.ShareTree("tree", share)
		if err := folder.Mkdir(tree); err != nil {
			t.Fatal(err)
		}
		if result, err := set.Write().Run(t.Context(), Options{Targets: []target.FS{folder}, Tree: tree, Seed: 7}); err != nil || result.Bytes != hotFileSize {
			t.Fatalf("got %+v, %v", result, err)
		}
	}
	write(0)
	if result := run(t, set.Read(), folder, 7); result.Verdict.Failed[referee.Lost].Count == 0 {
		t.Errorf("a missing share gave: %v", result.Verdict.Err())
	}
	write(1)
	if result := run(t, set.Read(), folder, 7); result.Verdict.Count() > 0 || result.Bytes == 0 {
		t.Errorf("got %+v", result)
	}
	if result := run(t, set.Read(), targettest.Faulty{FS: folder, OnRead: targettest.FlipLastBit}, 7); result.Verdict.Failed[referee.Corrupt].Count == 0 {
		t.Errorf("wrong bytes gave: %v", result.Verdict.Err())
	}
}

func TestARateLimitsTheOperations(t *testing.T) {
	folder := newFolder(t)
	synctest.Test(t, func(t *testing.T) {
		result, err := Lookups().Run(t.Context(), Options{Targets: []target.FS{folder}, Tree: "tree", Duration: 10 * time.Second, Rate: 20, Threads: 2, Files: 4})
		if err != nil || result.Operations < 200 || result.Operations > 202 {
			t.Errorf("got %d operations, %v", result.Operations, err)
		}
	})
}
