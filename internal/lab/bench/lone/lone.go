// Package lone times single changes on an idle file system, in turn with the bare operations that they cannot do without.
package lone

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const (
	// folders are enough that nearly every run has owners in each zone.
	folders   = 24
	writeSize = 4 << 10
	// warmRounds are not measured.
	warmRounds = 2
)

// Place is where an owner is, as seen from the mount.
type Place string

// The places.
const (
	Unknown   Place = ""
	SameZone  Place = "same zone"
	OtherZone Place = "other zone"
)

// Options describe a run.
type Options struct {
	// Writer makes the changes, and Reader checks them at the end.
	Writer, Reader target.FS
	Tree           string // an empty folder
	Seed           uint64
	Rounds         int
	// Owner says where a file or folder is owned.
	Owner func(name string) (Place, error)
	Bare  []Bare
}

// Row is the times of one call, or of one bare operation.
type Row struct {
	Name  string `json:"name"`
	Place Place  `json:"place,omitempty"`
	night.Spread
}

// Result is what a run measured.
type Result struct {
	Calls []Row `json:"calls"`
	Bare  []Row `json:"bare"`
	// Floor is the least median round trip to another zone, plus the median sync. It is zero if either is unknown.
	Floor   time.Duration   `json:"floor_ns"`
	Verdict referee.Verdict `json:"verdict"`
}

// folder has a file that stays open, and gains a subfolder in each round.
type folder struct {
	dir, log           string
	file               referee.File
	stream             pattern.Stream
	dirPlace, logPlace Place
}

func (f *folder) name(kind string, round int) string {
	return fmt.Sprintf("%s/%s%d", f.dir, kind, round)
}

func modeIn(round int) fs.FileMode { return 0o600 | fs.FileMode(round%0o100) }

// calls run in this order. Each makes one timed call, and may then tidy up.
var calls = []struct {
	name   string
	onFile bool
	make   func(f *folder, tree referee.Tree, round int) (ok bool, tidy func() bool)
}{
	{"4 KiB write", true, func(f *folder, _ referee.Tree, round int) (bool, func() bool) {
		return f.file.Write(f.stream, int64(round)*writeSize, writeSize), nil
	}},
	{"chmod", true, func(f *folder, tree referee.Tree, round int) (bool, func() bool) {
		return tree.Chmod(f.log, modeIn(round)), nil
	}},
	{"create", false, func(f *folder, tree referee.Tree, round int) (bool, func() bool) {
		file, ok := tree.Create(f.name("new", round), os.O_EXCL)
		return ok, file.Close
	}},
	{"rename", false, func(f *folder, tree referee.Tree, round int) (bool, func() bool) {
		return tree.Rename(f.name("new", round), f.name("renamed", round)), nil
	}},
	{"unlink", false, func(f *folder, tree referee.Tree, round int) (bool, func() bool) {
		return tree.Remove(f.name("renamed", round)), nil
	}},
	{"mkdir", false, func(f *folder, tree referee.Tree, round int) (bool, func() bool) {
		return tree.Mkdir(f.name("dir", round)), nil
	}},
}

type run struct {
	Options
	referee.Referee
	folders []*folder

	mu    sync.Mutex // guards times, which a caller that hung may add to later
	times map[string]map[Place][]time.Duration
}

// Run measures, and checks the outcome. Failed gates are in the result, not the error.
func Run(ctx context.Context, options Options) (*Result, error) {
	r := &run{Options: options, times: map[string]map[Place][]time.Duration{}}
	r.Run(ctx, 1, func(_ int, caller *referee.Caller) {
		tree := caller.On(r.Writer)
		ok := r.setUp(tree)
		for round := 0; ok && round < warmRounds+r.Rounds && ctx.Err() == nil; round++ {
			ok = r.change(tree, round) && r.timeBare(round)
		}
		for _, f := range r.folders {
			ok = f.file.Close() && ok && ctx.Err() == nil && r.check(caller.On(r.Reader), f)
		}
	})
	return r.result(), context.Cause(ctx)
}

// Floor times the bare operations alone, and returns what a Result's Floor would be.
func Floor(ctx context.Context, bare []Bare) (time.Duration, error) {
	const rounds = 25
	r := &run{Options: Options{Bare: bare}, times: map[string]map[Place][]time.Duration{}}
	for round := 0; round < warmRounds+rounds && r.Err(ctx) == nil; round++ {
		r.timeBare(round)
	}
	return r.result().Floor, r.Err(ctx)
}

func (r *run) setUp(tree referee.Tree) bool {
	for i := range folders {
		f := &folder{dir: fmt.Sprintf("%s/folder%d", r.Tree, i)}
		f.log = f.dir + "/log"
		f.stream = pattern.For(r.Seed, f.log, 0)
		ok := tree.Mkdir(f.dir)
		if ok {
			f.file, ok = tree.Create(f.log, 0)
		}
		if !ok {
			return false
		}
		r.folders = append(r.folders, f)
		if _, ok := tree.List(f.dir); !ok { // so that the mount may hold all its names
			return false
		}
		var err error
		if f.dirPlace, err = r.Owner(f.dir); err == nil {
			f.logPlace, err = r.Owner(f.log)
		}
		if err != nil {
			r.Fail(referee.Error, "finding the owner of %s: %v", f.dir, err)
			return false
		}
	}
	return true
}

// change goes round the folders for each call, so that none follows hard on another in the same folder.
func (r *run) change(tree referee.Tree, round int) bool {
	for _, call := range calls {
		for _, f := range r.folders {
			tree.Take()
			ok, tidy := call.make(f, tree, round)
			place := f.dirPlace
			if call.onFile {
				place = f.logPlace
			}
			if r.note(round, call.name, place, tree.Take().Wait); !ok || tidy != nil && !tidy() {
				return false
			}
		}
	}
	return true
}

func (r *run) timeBare(round int) bool {
	const repeats = 4
	for _, bare := range r.Bare {
		for range repeats {
			began := time.Now()
			if err := bare.Do(); err != nil {
				r.Fail(referee.Error, "%s: %v", bare.Name, err)
				return false
			}
			r.note(round, bare.Name, bare.Place, time.Since(began))
		}
	}
	return true
}

func (r *run) note(round int, name string, place Place, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.times[name] == nil {
		r.times[name] = map[Place][]time.Duration{}
	}
	if round >= warmRounds {
		r.times[name][place] = append(r.times[name][place], took)
	}
}

func (r *run) check(tree referee.Tree, f *folder) bool {
	rounds := warmRounds + r.Rounds
	want := []string{f.log}
	for round := range rounds {
		want = append(want, f.name("dir", round))
	}
	tree.CheckList(f.dir, want)
	if mode, ok := tree.Lstat(f.log); ok && mode != modeIn(rounds-1) {
		r.Fail(referee.Stale, "%s has the mode %o after %o was acknowledged", f.log, mode, modeIn(rounds-1))
	}
	return tree.Check(f.log, f.stream, int64(rounds)*writeSize)
}

func (r *run) result() *Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	rows := func(name string) (rows []Row) {
		for _, place := range slices.Sorted(maps.Keys(r.times[name])) {
			rows = append(rows, Row{name, place, night.SpreadOf(r.times[name][place])})
		}
		return rows
	}
	result := &Result{Verdict: r.Verdict()}
	for _, call := range calls {
		result.Calls = append(result.Calls, rows(call.name)...)
	}
	var trips, syncs []time.Duration
	for _, bare := range r.Bare {
		for _, row := range rows(bare.Name) {
			if result.Bare = append(result.Bare, row); row.Place == OtherZone {
				trips = append(trips, row.P50)
			} else if row.Name == syncName {
				syncs = append(syncs, row.P50)
			}
		}
	}
	if len(trips) > 0 && len(syncs) > 0 {
		result.Floor = slices.Min(trips) + syncs[0]
	}
	return result
}
