package micro

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/testkit/targettest"
)

// pacedView takes some virtual time over each call that the rows measure, and counts them.
type pacedView struct {
	targettest.Faulty
	calls *atomic.Int64
}

const pace = 20 * time.Millisecond

func paced(view target.FS) pacedView {
	v := pacedView{calls: new(atomic.Int64)}
	v.Faulty = targettest.Faulty{
		FS: view,
		OnRead: func(file target.File, _ string, p []byte, offset int64) (int, error) {
			v.wait()
			return file.ReadAt(p, offset)
		},
		OnWrite: func(file target.File, p []byte, offset int64) (int, error) { v.wait(); return file.WriteAt(p, offset) },
	}
	return v
}

func (v pacedView) wait() {
	v.calls.Add(1)
	time.Sleep(pace)
}

func (v pacedView) Mkdir(name string) error                 { v.wait(); return v.FS.Mkdir(name) }
func (v pacedView) List(dir string) ([]target.Entry, error) { v.wait(); return v.FS.List(dir) }

// losingNames leaves the first name out of each listing.
type losingNames struct{ target.FS }

func (v losingNames) List(dir string) ([]target.Entry, error) {
	entries, err := v.FS.List(dir)
	return entries[min(1, len(entries)):], err
}

func runPaced(t *testing.T, w Workload, views ...target.FS) (result Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var err error
		if result, err = w.Run(t.Context(), Options{Targets: views, Tree: "tree", Seed: 1, Duration: 5*pace + pace/2, Bytes: 1 << 20}); err != nil {
			t.Fatal(err)
		}
	})
	return result
}

func TestSingleCallsTimeOneCallOnOneMountAndAreChecked(t *testing.T) {
	for _, w := range aloneAndWith(3, writeRow, mkdirRow, tileRow, listRow) {
		t.Run(w.Name, func(t *testing.T) {
			t.Parallel()
			folder := newFolder(t)
			third := paced(folder)
			result := runPaced(t, w, paced(folder), paced(folder), third)
			each := 6
			if strings.HasPrefix(w.Name, tileRow.Name) { // Its open reads the header.
				each--
			}
			if result.Verdict.Count() > 0 || result.Threads != w.threads || result.Operations != int64(each*w.threads) || result.P99.Round(time.Millisecond) != pace {
				t.Errorf("got %+v", result)
			}
			if w.oneMount && third.calls.Load() > 0 {
				t.Error("its threads used several mounts")
			}
			folder = newFolder(t)
			wrong := losingNames{targettest.Faulty{FS: folder, OnRead: targettest.FlipLastBit}}
			if failed := runPaced(t, w, paced(folder), paced(wrong)).Verdict.Failed; failed[referee.Corrupt].Count+failed[referee.Stale].Count == 0 {
				t.Errorf("wrong answers gave %v", failed)
			}
		})
	}
}

func TestWhatEachProgramDoesToASourceTreeIsChecked(t *testing.T) {
	// Each script runs the real program as $real, and then spoils its work.
	const spoilAByte = ` && for f in $(find . -name unit7.c); do printf spoilt | dd of=$f conv=notrunc status=none; done`
	spoilers := map[string]map[string]referee.Gate{
		"untar": {`$real "$@"` + spoilAByte: referee.Corrupt, `$real "$@" && touch source/more`: referee.Stale, `exit 1`: referee.Error},
		"cp-r":  {`$real "$@"` + spoilAByte: referee.Corrupt, `$real "$@" && find copy -name unit7.c -delete`: referee.Stale},
		"ls-lR": {`$real "$@" | grep -v unit7.c`: referee.Lost, `truncate -s 1 $(find . -name unit7.c) && $real "$@"`: referee.Corrupt},
		"rm-r":  {`$real "$@" && mkdir source`: referee.Stale},
	}
	for _, w := range sourceTreeRows() {
		t.Run(w.Name, func(t *testing.T) {
			run := func() Result {
				folder := newFolder(t)
				result, err := w.Run(t.Context(), Options{Targets: target.Synced([]target.FS{folder, folder}), Tree: "tree", Seed: 1, Files: 40})
				if err != nil {
					t.Fatal(err)
				}
				return result
			}
			if result := run(); result.Verdict.Count() > 0 || result.Elapsed == 0 || !strings.HasSuffix(result.About, "of 40 files in 5 folders") {
				t.Errorf("got %+v", result)
			}
			name, scripts, path := strings.Fields(w.About)[0], t.TempDir(), os.Getenv("PATH")
			program, err := exec.LookPath(name)
			if err != nil {
				t.Fatal(err)
			}
			t.Setenv("PATH", scripts)
			for script, gate := range spoilers[w.Name] {
				if err := os.WriteFile(filepath.Join(scripts, name), []byte("#!/bin/sh\nPATH='"+path+"' real="+program+"\n"+script), 0o755); err != nil {
					t.Fatal(err)
				}
				if failed := run().Verdict.Failed; len(failed) != 1 || failed[gate].Count != 1 {
					t.Errorf("%s: got %v, want one %s", script, failed, gate)
				}
			}
		})
	}
}
