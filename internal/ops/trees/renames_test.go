package trees_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (s studio) ino(path string) ident.Ino {
	entry, _, err := s.job(root).Find(s.ctx, path)
	s.must(err)
	return entry.Ino
}

// deepFolder takes a job a while, since it is a chain.
var deepFolder = strings.Repeat("/d", 40)

// awaitHidden returns the private name in the root, once there is one.
func (s studio) awaitHidden() string {
	for {
		_, entries, err := s.inner.Bulk(0).List(s.ctx, ident.Root)
		s.must(err)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name, fsop.PrivatePrefix) {
				return entry.Name
			}
		}
		time.Sleep(time.Millisecond / 4)
	}
}

// rescue moves a folder out of a removal's tree, and saves new work deep in it. It reports whether the removal has taken that.
func (s studio) rescue(delay time.Duration, wholeTree bool) (harmed bool) {
	s.must(s.tree.MkdirAll("show/mine"+deepFolder, 0o755))
	move := fsop.Rename{Dir: s.ino("/show"), Name: "mine", NewDir: ident.Root, NewName: fmt.Sprint("kept", delay, wholeTree)}
	removed := make(chan error, 1)
	go func() { removed <- s.job(root).Remove(s.ctx, "/show") }()
	work := move.NewName
	if hidden := s.awaitHidden(); wholeTree {
		move.Dir, move.Name, work = ident.Root, hidden, work+"/mine"
	}
	time.Sleep(delay)
	if err := s.inner.Rename(s.ctx, root, move); errors.Is(err, syscall.EBUSY) {
		s.must(<-removed)
		return false
	} else {
		s.must(err)
	}
	saved := s.tree.WriteFile(work+"/d/new", nil, 0o644)
	err := <-removed
	_, lost := s.tree.Stat(work + "/d/new")
	_, emptied := s.tree.Stat(work + deepFolder)
	return errors.Join(saved, lost, emptied) != nil || wholeTree == (err == nil)
}

func TestARemovalFollowsNoFolderOutOfItsTree(t *testing.T) {
	withShot(t, func(s studio) {
		for _, delay := range []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond, 20 * time.Millisecond} {
			if s.rescue(delay, false) || s.rescue(delay, true) {
				s.Errorf("a folder that was moved out after %v is harmed", delay)
			}
		}
		defer namespace.RuleCondemnedStay.Omit()()
		if !s.rescue(19*time.Millisecond, false) {
			s.Error("without the rule nothing goes wrong")
		}
	})
}

func TestACloneHasWhatMovedBehindItsWalkAtThePreviousLevel(t *testing.T) {
	withShotAt(t, level.Previous, func(s studio) {
		s.must(s.tree.MkdirAll("src/late", 0o755), s.tree.WriteFile("src/late/f", nil, 0o644))
		defer trees.BeforeCopying(func(path string) {
			if strings.HasSuffix(path, "/late") {
				if err := s.tree.Rename("src/late/f", "src/f"); err != nil {
					s.Error(err)
				}
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/src", "/copy"))
		s.ino("/copy/f")
	})
}

func TestWhatAFailedRemovalLeavesCanBeMovedAndCloned(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("shot"+deepFolder, 0o755), s.job(artist).Clone(s.ctx, "/shot", "/mine"))
		obstacle := fsop.SetAttr{Ino: s.ino("/mine" + deepFolder[2:]), UID: new(uint32(0))}
		removed := make(chan error, 1)
		go func() { removed <- s.job(artist).Remove(s.ctx, "/mine") }()
		hidden := s.awaitHidden()
		_, err := s.inner.SetAttr(s.ctx, root, obstacle)
		if failure := <-removed; failure == nil || !strings.Contains(failure.Error(), hidden) {
			s.Fatalf("the removal gives %v", failure)
		}
		s.must(err, s.job(root).Clone(s.ctx, "/"+hidden, "/copy"), s.tree.Rename(hidden, "rest"))
		s.wantTree("copy", s.describe("rest"))
		s.must(s.tree.Rename("rest/d", "deep"), s.job(root).Remove(s.ctx, "/deep"))
	})
}

func TestTheRepeatOfAKilledRemovalTakesNoNewTree(t *testing.T) {
	withShot(t, func(s studio) {
		for i, later := range []time.Duration{0, 10 * time.Minute} {
			laptop, err := s.Client(s.ctx, fmt.Sprint("laptop", i), "a")
			s.must(err, s.tree.MkdirAll("show"+deepFolder, 0o755))
			go func() { _ = trees.NewJob(laptop, root).Remove(s.ctx, "/show") }()
			s.awaitHidden()
			laptop.Close()
			s.must(s.tree.MkdirAll("show/new", 0o755))
			time.Sleep(later)
			if err := s.job(root).Remove(s.ctx, "/show"); err == nil || !strings.Contains(err.Error(), "left alone") {
				s.Fatalf("after %v, the repeat gives %v", later, err)
			}
			s.must(s.tree.Remove("show/new"), s.job(root).Remove(s.ctx, "/show"))
			s.wantRoot("[d shot/]")
		}
	})
}

func TestAMomentOfAWrongCalendarLetsNoRepeatTakeANewTree(t *testing.T) {
	withShot(t, func(s studio) {
		err := s.repeatKilledRemoval(func() {
			for _, by := range []time.Duration{365 * 24 * time.Hour, -365 * 24 * time.Hour} {
				for _, name := range s.Names(simcluster.AllNodes) {
					s.Clock(string(name)).Jump(by)
				}
				time.Sleep(2 * time.Minute)
			}
		})
		if err == nil || !strings.Contains(err.Error(), "left alone") {
			s.Errorf("the repeat gives %v", err)
		}
	})
}

// repeatKilledRemoval returns the outcome of a repeat that finds a new tree.
func (s studio) repeatKilledRemoval(meanwhile func()) error {
	laptop, err := s.Client(s.ctx, "laptop", "a")
	s.must(err, s.tree.MkdirAll("show"+deepFolder, 0o755))
	go func() { _ = trees.NewJob(laptop, root).Remove(s.ctx, "/show") }()
	s.awaitHidden()
	laptop.Close()
	s.must(s.tree.MkdirAll("show/new", 0o755))
	time.Sleep(time.Minute)
	meanwhile()
	return s.job(root).Remove(s.ctx, "/show")
}

func TestAStartWithAWrongCalendarLetsNoRepeatTakeANewTree(t *testing.T) {
	withShot(t, func(s studio) {
		err := s.repeatKilledRemoval(func() {
			s.Kill(simcluster.AllNodes)
			for _, name := range s.Names(simcluster.AllNodes) {
				s.Clock(string(name)).Jump(365 * 24 * time.Hour)
			}
			s.Start(simcluster.AllNodes)
			time.Sleep(2 * time.Minute)
		})
		if err == nil || !strings.Contains(err.Error(), "left alone") {
			s.Errorf("the repeat gives %v", err)
		}
	})
}

func TestAKilledRemovalIsForgottenAfterAMonth(t *testing.T) {
	for days, isRemembered := range map[int]bool{14: true, 16: false} {
		withShot(t, func(s studio) {
			err := s.repeatKilledRemoval(func() {
				for range 2 {
					s.Suspend(time.Duration(days) * 24 * time.Hour)
					time.Sleep(time.Minute)
					s.Kill(simcluster.AllNodes)
					s.Start(simcluster.AllNodes)
					time.Sleep(time.Minute)
				}
			})
			if (err != nil) != isRemembered || err != nil && !strings.Contains(err.Error(), "left alone") {
				s.Errorf("after twice %d days the repeat gives %v", days, err)
			}
		})
	}
}

func TestTheNextRunOfAFinishedRemovalOfAHardLinkSucceeds(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.Link("shot/hero", "link"))
		logged := &treejob.Switch{Private: fsop.PrivatePrefix + "1", Ino: s.ino("link")}
		s.must(s.job(root).ResumeRemoval(s.ctx, "link", logged), s.job(root).ResumeRemoval(s.ctx, "link", logged))
		s.must(s.tree.Link("shot/hero", "link"), s.job(root).ResumeRemoval(s.ctx, "link", logged))
		if _, err := s.tree.Lstat("link"); err != nil {
			s.Errorf("a later run has removed a link that was made again: %v", err)
		}
	})
}

func TestTheNextRunOfARemovalFailsIfItsTargetHasOnlyMoved(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.Link("shot/hero", "file"), s.tree.Mkdir("folder", 0o755), s.tree.Mkdir("hidden", 0o755))
		for name, made := range map[string]bool{"file": false, "folder": false, "hidden": true} {
			logged := &treejob.Switch{Private: fsop.PrivatePrefix + "1", Ino: s.ino(name), Made: made}
			if s.must(s.tree.Rename(name, name+".moved")); s.job(root).ResumeRemoval(s.ctx, name, logged) == nil {
				s.Errorf("%q has moved, and counts as removed", name)
			}
		}
	})
}

func TestASalvageBringsBackNoJobThatWasCalledOff(t *testing.T) {
	withShot(t, func(s studio) {
		want := s.describe("shot")
		s.must(s.tree.MkdirAll("slow"+strings.Repeat(deepFolder, 10), 0o755))
		ctx, cancel := context.WithCancel(s.ctx)
		var commands sync.WaitGroup
		for i := range 8 { // The removal has to wait for its turn.
			commands.Go(func() { _ = s.job(root).Clone(ctx, "/slow", fmt.Sprint("/copy", i)) })
		}
		time.Sleep(10 * time.Millisecond)
		commands.Go(func() {
			if err := s.job(root).Remove(ctx, "/shot"); err == nil || !strings.Contains(err.Error(), "stays as it was") {
				s.Errorf("the removal gives %v", err)
			}
		})
		time.Sleep(10 * time.Millisecond)
		s.must(s.Admin().Flush(s.ctx, nil))
		cancel()
		commands.Wait()
		s.salvage()
		time.Sleep(time.Minute)
		s.wantTree("shot", want)
	})
}

// cloneBesideRenames reports what the clone of a tree lacks, in which files and folders never stop moving.
func (s studio) cloneBesideRenames(clones int) (lacking []string) {
	s.must(s.tree.MkdirAll("shot/pass0/task", 0o755), s.tree.MkdirAll("shot"+deepFolder[:10], 0o755))
	for _, name := range []string{"pass0/task/in-a-folder", "pass0/alone"} {
		s.must(s.tree.WriteFile("shot/"+name, []byte(name), 0o644))
	}
	s.liveBytes()
	var over atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer over.Store(true)
	bounce := func(a, b string) func() error {
		return func() error {
			a, b = b, a
			return s.tree.Rename("shot/"+b, "shot/"+a)
		}
	}
	for _, step := range []func() error{
		bounce("pass0/task", "d/d/d/task"), bounce("pass0/alone", "d/d/d/d/d/alone"),
		func() error {
			return errors.Join(s.tree.WriteFile("shot/next", nil, 0o644), s.tree.Rename("shot/next", "shot/published"))
		},
		func() error {
			return errors.Join(s.tree.MkdirAll("shot/tmp/a", 0o755), s.tree.WriteFile("shot/tmp/a/b", nil, 0o644), s.tree.RemoveAll("shot/tmp"))
		},
	} {
		workers.Go(func() {
			for !over.Load() {
				if err := step(); err != nil {
					s.Error(err)
					return
				}
			}
		})
	}
	for i := range clones {
		s.must(s.job(root).Clone(s.ctx, "/shot", fmt.Sprint("/copy", i)))
	}
	over.Store(true)
	for i := range clones {
		found := map[string]bool{}
		s.must(fs.WalkDir(s.tree.FS(), fmt.Sprint("copy", i), func(_ string, entry fs.DirEntry, err error) error {
			found[entry.Name()] = true
			return err
		}))
		for _, name := range []string{"in-a-folder", "alone", "frame39"} {
			if !found[name] {
				lacking = append(lacking, fmt.Sprint(name, " in clone ", i))
			}
		}
	}
	return lacking
}

func TestACloneHasAllThatKeepsMovingInItsSource(t *testing.T) {
	clones, isSample := 12, simcluster.RaceDetector || testing.Short()
	if isSample {
		clones = 2
	}
	whole := func(s studio) {
		if lacking := s.cloneBesideRenames(clones); len(lacking) > 0 {
			s.Errorf("these are missing: %q", lacking)
		}
	}
	withShot(t, whole)
	for _, l := range limit.All() {
		if strings.Contains(l.String(), "arrivals") {
			defer l.Shrink(64)()
		}
	}
	if withShot(t, whole); isSample {
		return
	}
	defer trees.RuleCatchUp.Omit()()
	withShot(t, func(s studio) {
		if len(s.cloneBesideRenames(30)) == 0 {
			s.Error("without the rule nothing is missing")
		}
	})
}

func TestACloneEndsBesideAStreamOfPublishedFolders(t *testing.T) {
	withShot(t, func(s studio) {
		var over atomic.Bool
		var jobs sync.WaitGroup
		defer jobs.Wait()
		defer over.Store(true)
		for job := range 4 {
			jobs.Go(func() {
				for i := 0; !over.Load(); i++ {
					name := fmt.Sprint("task", job, "-", i)
					if err := errors.Join(s.tree.Mkdir(name, 0o755), s.tree.WriteFile(name+"/frame", nil, 0o644), s.tree.Rename(name, "shot/"+name)); err != nil {
						s.Error(err)
						return
					}
				}
			})
		}
		s.must(s.job(root).Clone(s.ctx, "/shot", "/copy"))
	})
}

func TestACloneEndsBesideAStreamOfFoldersThatNoOwnerRemembers(t *testing.T) {
	withShot(t, func(s studio) {
		const tasks = 110
		for i := range tasks {
			s.must(s.tree.MkdirAll(fmt.Sprint("task", i, "/beauty"), 0o755))
		}
		s.Kill(simcluster.AllNodes)
		s.Start(simcluster.AllNodes)
		s.must(s.AwaitSettled(s.ctx))
		time.Sleep(time.Minute)
		var next atomic.Int64
		defer trees.BeforeCopying(func(path string) {
			if strings.HasSuffix(path, "/frame39") || strings.HasSuffix(path, "/beauty") {
				name := fmt.Sprint("task", next.Add(1))
				if err := errors.Join(s.tree.WriteFile(name+"/done", nil, 0o644), s.tree.Rename(name, "shot/"+name)); err != nil {
					s.Error(err)
				}
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/shot", "/copy"))
	})
}

func TestACloneHasAFileThatLeavesASubfolderOfOneThatHasDodgedIt(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("shot/late/task/sub", 0o755), s.tree.WriteFile("shot/late/task/sub/key", nil, 0o644))
		dodge := sync.OnceValue(func() error { return s.tree.Rename("shot/late/task", "shot/task") })
		leave := sync.OnceValue(func() error { return s.tree.Rename("shot/task/sub", "shot/sub") })
		flee := sync.OnceValue(func() error { return s.tree.Rename("shot/sub/key", "shot/key") })
		defer trees.BeforeCopying(func(path string) {
			if step := map[string]func() error{"/late": dodge, "/task": leave, "/sub": flee}[strings.TrimPrefix(path, treejob.SourcePath)]; step != nil {
				_ = step() // It is checked below.
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/shot", "/copy"), dodge(), leave(), flee())
		for path := range s.describe("copy") {
			if strings.HasSuffix(path, "/key") {
				return
			}
		}
		s.Error("the clone lacks the file")
	})
}

func TestACloneHasNoPartOfATreeThatIsBeingRemoved(t *testing.T) {
	withShot(t, func(s studio) {
		for i, c := range []struct {
			source, removed string
			head            time.Duration // of the removal
		}{
			{"/show/sh0", "/show", 0}, {"/show/sh0", "/show", 10 * time.Millisecond}, {"/show", "/show/sh0", 0},
		} {
			s.must(s.tree.MkdirAll("show/sh0"+deepFolder, 0o755))
			for depth := 0; depth <= len(deepFolder); depth += 2 {
				s.must(s.tree.WriteFile("show/sh0"+deepFolder[:depth]+"/frame", nil, 0o644))
			}
			whole, name := len(s.describe(c.source[1:])), fmt.Sprint("copy", i)
			removed := make(chan error, 1)
			go func() { removed <- s.job(root).Remove(s.ctx, c.removed) }()
			time.Sleep(c.head)
			if s.job(root).Clone(s.ctx, c.source, "/"+name) == nil {
				if got := len(s.describe(name)); got != whole && (got != 1 || c.source != "/show") {
					s.Errorf("clone %d has %d of %d files and folders", i, got, whole)
				}
			}
			s.must(<-removed)
		}
	})
}

func TestARefusedCloneLeavesNothingWhateverItsModes(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("shot"+deepFolder, 0o755), s.tree.Chown("shot/pass0", 0, int(artist.GID)), s.tree.Chmod("shot/pass0", 0o070))
		s.liveBytes()
		cloned := make(chan error, 1)
		go func() { cloned <- s.job(artist).Clone(s.ctx, "/shot", "/copy") }()
		s.awaitHidden()
		if s.must(s.tree.Mkdir("copy", 0o755)); <-cloned == nil {
			s.Error("the clone has taken a name that was in use")
		}
		s.wantRoot("[d copy/ d shot/]")
	})
}

func TestACloneThatHasWaitedDoesNotFollowItsShowToAnotherName(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("cur/sh0/frames", 0o755), s.tree.MkdirAll("slow/held", 0o755), s.tree.MkdirAll("still/sh0", 0o755))
		held, moved := make(chan struct{}), make(chan struct{})
		defer trees.BeforeCopying(func(path string) {
			if strings.HasSuffix(path, "/held") {
				held <- struct{}{}
				<-moved
			}
		})()
		var commands sync.WaitGroup
		defer commands.Wait()
		defer close(moved)
		for i := range 8 {
			commands.Go(func() { _ = s.job(root).Clone(s.ctx, "/slow", fmt.Sprint("/copy", i)) })
			<-held
		}
		commands.Go(func() {
			if err := s.job(root).Clone(s.ctx, "/cur/sh0", "/copy"); err == nil || !strings.Contains(err.Error(), "was moved") {
				s.Errorf("the clone gives %v", err)
			}
		})
		for name, wasMoved := range map[string]bool{"cur": true, "still": false} { // A command sends no path that is too long.
			req := &treejob.Request{Spec: treejob.Spec{
				ID: uint64(len(name)), Target: treejob.Place{Dir: ident.Root, Name: "of-" + name}, Source: treejob.Place{Dir: s.ino(name), Name: "sh0", Ino: s.ino(name + "/sh0")},
			}}
			commands.Go(func() {
				status, err := s.inner.AskJob(s.ctx, req)
				for req.Follow = true; err == nil && !status.Over; {
					status, err = s.inner.AskJob(s.ctx, req)
				}
				if err != nil || wasMoved != strings.Contains(status.Failure, "was moved") || !wasMoved && status.Failure != "" {
					s.Errorf("the old command's clone of %s gives %+v, %v", name, status, err)
				}
			})
		}
		time.Sleep(time.Second)
		s.must(s.tree.Rename("cur", "old"), s.tree.Remove("old/sh0/frames"))
	})
}
