package shard_test

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w world) wantNoNesting() {
	w.Helper()
	list, err := w.projects().List(w.ctx)
	w.must(err)
	for _, outer := range list {
		for _, inner := range list {
			if strings.HasPrefix(inner.Path, outer.Path+"/") {
				w.Errorf("%s is nested in %s", inner.Path, outer.Path)
			}
		}
	}
}

// Either the move or the command may fail.
func TestAProjectIsNotMovedIntoOneThatIsBeingMade(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 79, Shards: 4, DiskLatency: time.Millisecond}, func(w world) {
		c := w.client("artist")
		w.create(c, ident.Root, "inner", syscall.S_IFDIR)
		w.adopt("inner")
		deepest := w.create(c, ident.Root, "outer", syscall.S_IFDIR)
		for range 60 {
			deepest = w.create(c, deepest, "d", syscall.S_IFDIR)
		}
		tried := false
		_, err := w.projects().Create(w.ctx, "outer", func(project.Usage) {
			if !tried {
				tried = true
				w.Log("the move gives", c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "inner", NewDir: deepest, NewName: "inner"}))
			}
		})
		w.Log("the command gives", err)
		w.wantNoNesting()
	})
}

// The move begins at each moment of the command in turn, and takes a folder that has a project somewhere below it.
func TestOfAMoveAndACommandThatRaceToNestProjectsOneWins(t *testing.T) {
	bothWin := func() (rounds int) {
		for round := 0; round < 16 && rounds == 0; round++ {
			simulateAlone(t, simcluster.Options{Seed: 84, Shards: 4, DiskLatency: time.Millisecond}, func(w world) {
				c, operator := w.client("artist"), w.projects()
				const outer, moved = "outer", "moved"
				w.create(c, w.create(c, ident.Root, moved, syscall.S_IFDIR), "inner", syscall.S_IFDIR)
				w.adopt(moved + "/inner")
				deepest := w.create(c, ident.Root, outer, syscall.S_IFDIR)
				for range 30 {
					deepest = w.create(c, deepest, "d", syscall.S_IFDIR)
				}
				move := make(chan error)
				time.AfterFunc(time.Duration(round)*time.Millisecond, func() {
					move <- c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: moved, NewDir: deepest, NewName: moved})
				})
				_, err := operator.Create(w.ctx, outer, func(project.Usage) {})
				moveErr := <-move
				if w.Logf("round %d: the command gives %v, and the move %v", round, err, moveErr); err == nil && moveErr == nil {
					rounds++
				} else if err != nil && moveErr != nil {
					w.Errorf("in round %d the command gives %v, and the move %v", round, err, moveErr)
				} else if _, absent := operator.Find(w.ctx, outer); (absent == nil) != (err == nil) {
					w.Errorf("in round %d the command gives %v, and a look for the project %v", round, err, absent)
				}
			})
		}
		return rounds
	}
	if rounds := bothWin(); rounds > 0 {
		t.Errorf("projects were nested in %d rounds", rounds)
	}
	defer namespace.RuleNoFolderEnters.Omit()()
	if bothWin() == 0 {
		t.Error("nothing went wrong without the rule")
	}
}

func TestOfTwoCommandsThatRaceToNestProjectsOneWins(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 81, Shards: 4, DiskLatency: time.Millisecond}, func(w world) {
		c := w.client("artist")
		for round := range 9 {
			outer := fmt.Sprint("show", round)
			w.create(c, w.create(c, w.create(c, ident.Root, outer, syscall.S_IFDIR), "seq", syscall.S_IFDIR), "shot", syscall.S_IFDIR)
			operators, results := []*admin.Projects{w.projects(), w.projects()}, make(chan error)
			for i, path := range []string{outer, outer + "/seq/shot"} {
				go func() {
					time.Sleep(time.Duration([]int{4, round}[i]) * 100 * time.Microsecond)
					_, err := operators[i].Create(w.ctx, path, func(project.Usage) {})
					results <- err
				}()
			}
			if a, b := <-results, <-results; (a == nil) == (b == nil) || !strings.Contains(cmp.Or(a, b).Error(), `the project "/`+outer) {
				w.Errorf("in %s the commands give %v and %v", outer, a, b)
			}
		}
		w.wantNoNesting()
	})
}
