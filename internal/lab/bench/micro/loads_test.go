package micro

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/testkit/targettest"
)

// runLoad runs a load for a second of virtual time, in which each open takes 50 ms.
func runLoad(t *testing.T, load Workload, view target.FS, shape uint64) (result Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		slow := targettest.Faulty{FS: view, OnOpen: func(name string, flag int) (target.File, error) {
			time.Sleep(50 * time.Millisecond)
			return view.Open(name, flag)
		}}
		var err error
		result, err = load.Run(t.Context(), Options{
			Targets: []target.FS{slow, slow}, Tree: "tree", Seed: 1, Shape: shape, Duration: time.Second, Threads: 2, Bytes: 8e6,
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return result
}

func TestEachLoadPassesInTwoShapesAndFailsOnWrongBytes(t *testing.T) {
	for _, load := range append(Loads(), MixedFolder()) {
		t.Run(load.Name, func(t *testing.T) {
			t.Parallel()
			usual, other := runLoad(t, load, newFolder(t), 0), runLoad(t, load, newFolder(t), 1)
			for _, result := range []Result{usual, other} {
				if result.Verdict.Count() > 0 || result.Operations == 0 {
					t.Errorf("got %+v", result)
				}
			}
			if usual.About == other.About {
				t.Errorf("both shapes are %s", usual.About)
			}
			wrong := targettest.Faulty{FS: newFolder(t), OnRead: targettest.FlipLastBit}
			if result := runLoad(t, load, wrong, 0); result.Verdict.Failed[referee.Corrupt].Count == 0 {
				t.Errorf("wrong bytes gave: %v", result.Verdict.Err())
			}
		})
	}
}

func TestRepublishedTilesFindsAnOldTexture(t *testing.T) {
	dropping := targettest.Faulty{FS: newFolder(t), Only: ".tx", OnRename: func(_, _ string) error { return nil }}
	if result := runLoad(t, Loads()[1], dropping, 0); result.Verdict.Failed[referee.Stale].Count == 0 {
		t.Errorf("got: %v", result.Verdict.Err())
	}
}

func TestCrowdedFolderFindsANameTooMany(t *testing.T) {
	folder := newFolder(t)
	littering := targettest.Faulty{FS: folder, Only: "frame7.", OnOpen: func(name string, flag int) (target.File, error) {
		if err := os.WriteFile(string(folder)+"/"+name+".left", nil, 0o644); err != nil {
			return nil, err
		}
		return folder.Open(name, flag)
	}}
	if result := runLoad(t, Loads()[3], littering, 0); result.Verdict.Failed[referee.Stale].Count != 1 {
		t.Errorf("got: %v", result.Verdict.Err())
	}
}
