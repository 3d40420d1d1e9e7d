package namespace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// move is a rename that takes one step of its transaction at a time. It is dropped at the first obstacle.
func (tree *testTree) move(r fsop.Rename) (step func() (more bool)) {
	req := tree.request(fsop.Change{Rename: &r})
	var plan *Plan
	var decision *Decision
	var finish func(bool)
	decided := false
	return func() bool {
		var err error
		switch {
		case plan == nil:
			outcome, err := tree.plan(req)
			plan = outcome.Plan
			return err == nil && plan != nil
		case finish == nil:
			decision, finish, err = tree.prepare(req, plan)
		case !decided:
			err = tree.of(r.Dir).update(func(t *Txn) error { _, err := t.Decide(req, plan, decision); return err })
			decided = true
		default:
			finish(true)
			return false
		}
		if err != nil {
			finish(false)
		}
		return err == nil
	}
}

// interleaveMoves reports whether random moves, four at a time, have cut a directory off from the root.
func interleaveMoves(t *testing.T, seed uint64) (looped bool) {
	tree, random := newTree(t), rand.New(rand.NewPCG(seed, 0))
	dirs := []ident.Ino{ident.Root}
	for i := range 9 {
		dirs = append(dirs, tree.create(dirs[random.IntN(len(dirs))], fmt.Sprint(i), aDir))
	}
	anyEntry := func() (ident.Ino, string) {
		for {
			dir := dirs[random.IntN(len(dirs))]
			if page, err := (View{Map: tree.of(dir).state}).List(dir, 0, 100); err == nil && len(page.Entries) > 0 {
				return dir, page.Entries[random.IntN(len(page.Entries))].Name
			}
		}
	}
	for round := range 10 {
		var running []func() bool
		for i := range 4 {
			r := fsop.Rename{NewDir: dirs[random.IntN(len(dirs))], NewName: fmt.Sprint(round, "-", i), Exchange: random.IntN(4) == 0}
			if r.Dir, r.Name = anyEntry(); r.Exchange {
				r.NewDir, r.NewName = anyEntry()
			}
			running = append(running, tree.move(r))
		}
		for len(running) > 0 {
			if i := random.IntN(len(running)); !running[i]() {
				running = slices.Delete(running, i, i+1)
			}
		}
		for _, dir := range dirs {
			for depth := 0; dir != ident.Root; depth++ {
				if depth > len(dirs) {
					return true
				}
				attr, err := tree.of(dir).view().Attr(dir)
				must(t, err)
				dir = attr.Parent
			}
		}
	}
	return false
}

func TestInterleavedMovesMakeNoLoop(t *testing.T) {
	const seeds = 200
	for seed := range uint64(seeds) {
		if interleaveMoves(t, seed) {
			t.Errorf("seed %d made a loop", seed)
		}
	}
	defer RulePinAncestors.Omit()()
	for seed := range uint64(seeds) {
		if interleaveMoves(t, seed) {
			return
		}
	}
	t.Error("the check does not depend on the rule")
}

func TestMovesConflictOnlyOverAPinnedDirectory(t *testing.T) {
	tree := newTree(t)
	show := tree.create(ident.Root, "show", aDir)
	shot, archive := tree.create(show, "shot", aDir), tree.create(ident.Root, "archive", aDir)
	work, out := tree.create(shot, "work", aDir), tree.create(shot, "out", aDir)
	tree.create(work, "v1", aDir)
	tree.create(work, "v2", aDir)
	publish := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: work, Name: "v1", NewDir: out, NewName: "v1"}})
	planned, err := tree.plan(publish)
	must(t, err)
	_, finish, err := tree.prepare(publish, planned.Plan)
	must(t, err)
	defer finish(false)

	for _, move := range []struct {
		fsop.Rename
		waits bool
	}{
		{fsop.Rename{Dir: work, Name: "v2", NewDir: out, NewName: "v2"}, false},
		{fsop.Rename{Dir: ident.Root, Name: "show", NewDir: archive, NewName: "show"}, false},
		{fsop.Rename{Dir: shot, Name: "out", NewDir: archive, NewName: "out"}, true},
	} {
		_, err := tree.do(fsop.Change{Rename: &move.Rename})
		if _, held := errors.AsType[*HeldError](err); held != move.waits || !held && err != nil {
			t.Errorf("beside an unfinished move into out, moving %s gives %v", move.Name, err)
		}
	}
}

func TestTheDeepestMove(t *testing.T) {
	tree := newTree(t)
	mkdir := func(in ident.Ino, name string) ident.Ino { // on one shard, so that each parent is read once
		req := tree.request(fsop.Change{Create: &fsop.Create{Dir: in, Name: name, Mode: aDir}})
		req.Home = 0
		result, err := tree.run(req)
		must(t, err)
		return result.Attr.Ino
	}
	mkdir(ident.Root, "moved")
	deepest := ident.Root
	for range fsop.MaxMoveDepth {
		deepest = mkdir(deepest, "d")
	}
	_, err := tree.do(fsop.Change{Rename: &fsop.Rename{Dir: ident.Root, Name: "moved", NewDir: mkdir(deepest, "d"), NewName: "moved"}})
	if !errors.Is(err, syscall.ENAMETOOLONG) {
		t.Errorf("a move past the limit gives %v", err)
	}
	_, err = tree.do(fsop.Change{Rename: &fsop.Rename{Dir: ident.Root, Name: "moved", NewDir: deepest, NewName: "moved"}})
	must(t, err)

	// An exchange climbs twice, and each time from both places.
	var stored Intent
	_, err = stored.UnmarshalMsg(encode(&Intent{Steps: make([]Step, 4*(fsop.MaxMoveDepth+1)+4), Keys: make([]fsop.Key, 4*(fsop.MaxMoveDepth+1)+16)}))
	must(t, err)
}
