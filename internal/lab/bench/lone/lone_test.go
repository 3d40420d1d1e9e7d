package lone

import (
	"io/fs"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/testkit/targettest"
)

func isFar(name string) bool { return strings.Contains(name, "folder1") }

func runOn(t *testing.T, view target.FS) (result *Result) {
	t.Helper()
	taking := func(took time.Duration) func() error { return func() error { time.Sleep(took); return nil } }
	synctest.Test(t, func(t *testing.T) {
		var err error
		result, err = Run(t.Context(), Options{
			Writer: view, Reader: view, Tree: ".", Seed: 1, Rounds: 3,
			Owner: func(name string) (Place, error) {
				return map[bool]Place{false: SameZone, true: OtherZone}[isFar(name)], nil
			},
			Bare: []Bare{
				{"n0", SameZone, taking(time.Millisecond)}, {"n1", OtherZone, taking(6 * time.Millisecond)},
				{"n2", OtherZone, taking(5 * time.Millisecond)}, {syncName, Unknown, taking(2 * time.Millisecond)},
			},
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return result
}

func TestCallsAreTimedByTheirOwnersPlaceBesideTheFloor(t *testing.T) {
	folder := target.Mount(t.TempDir())
	result := runOn(t, targettest.Faulty{FS: folder, OnRename: func(from, to string) error {
		if isFar(to) {
			time.Sleep(9 * time.Millisecond)
		}
		return folder.Rename(from, to)
	}})
	if result.Verdict.Count() > 0 || result.Floor != 7*time.Millisecond || len(result.Calls) != 2*len(calls) {
		t.Fatalf("got %+v", result)
	}
	for _, row := range result.Calls {
		if slow := row.Name == "rename" && row.Place == OtherZone; (row.P50 == 9*time.Millisecond) != slow || row.Count < 33 {
			t.Errorf("got %+v", row)
		}
	}
}

type droppingChmods struct{ target.FS }

func (droppingChmods) Chmod(string, fs.FileMode) error { return nil }

func TestEachKindOfChangeIsChecked(t *testing.T) {
	for want, view := range map[string]target.FS{
		"has the mode": droppingChmods{target.Mount(t.TempDir())},
		"lists":        targettest.Faulty{FS: target.Mount(t.TempDir()), OnRemove: func(string) error { return nil }},
		"wrong byte":   targettest.Faulty{FS: target.Mount(t.TempDir()), OnRead: targettest.FlipLastBit},
	} {
		if verdict := runOn(t, view).Verdict; verdict.Failed[referee.Error].Count > 0 || verdict.Err() == nil || !strings.Contains(verdict.Err().Error(), want) {
			t.Errorf("want %q, got: %v", want, verdict.Err())
		}
	}
}
