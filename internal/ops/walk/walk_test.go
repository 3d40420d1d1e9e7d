package walk_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/walk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root = fsop.User{}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// show is the folder /show of a simulated cluster, whose listings have small pages.
type show struct {
	*testing.T
	*simcluster.Cluster
	ctx            context.Context
	worker, walker *fsclient.Client
	// made has each path's inode.
	made map[string]ident.Ino
}

func withShow(t *testing.T, script func(*show)) {
	for _, l := range limit.All() {
		if l.String() == "entries in a page of a listing" || l.String() == "keys in a batch of background work" {
			defer l.Shrink(10)()
		}
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		s := &show{T: t, ctx: ctx, Cluster: must(simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 6})), made: map[string]ident.Ino{}}
		defer s.Close()
		s.worker, s.walker = must(s.Client(ctx, "worker", "a")), must(s.ClientWith(ctx, "walker", fsclient.Options{Background: true}))
		s.create("/show", syscall.S_IFDIR)
		for shot := range 6 {
			s.create(fmt.Sprint("/show/", shot), syscall.S_IFDIR)
			s.create(fmt.Sprint("/show/", shot, "/pass"), syscall.S_IFDIR)
			s.create(fmt.Sprint("/show/", shot, "/odd\n\xff"), syscall.S_IFIFO)
			for frame := range 4 {
				s.create(fmt.Sprint("/show/", shot, "/pass/", frame), syscall.S_IFREG)
			}
		}
		script(s)
	})
}

// create deals the inodes to the shards in turn, so a listing describes only some.
func (s *show) create(at string, fileType uint32) { s.createOn(uint64(len(s.made)), at, fileType) }

func (s *show) createOn(shard uint64, at string, fileType uint32) {
	dir, name := cmp.Or(s.made[path.Dir(at)], ident.Root), path.Base(at)
	op := fsop.Create{Dir: dir, Name: name, Mode: fileType | 0o755, Beside: s.worker.Bulk(0).Anywhere(shard)}
	if fileType == syscall.S_IFREG { // Only a file without a name can be placed.
		op.Name, op.Unnamed = "", true
	}
	if s.made[at] = must(s.worker.Bulk(0).Create(s.ctx, root, op, nil)).Ino; op.Unnamed {
		defer s.worker.Open(s.made[at]).Close()
		must(s.worker.Link(s.ctx, root, fsop.Link{Dir: dir, Name: name, Ino: s.made[at]}))
	}
	if fileType != syscall.S_IFIFO && s.made[at].Shard() != op.Beside.Shard() {
		s.Fatalf("%q is not on its shard", at)
	}
}

func (s *show) fillLargeFolder() {
	s.create("/show/large", syscall.S_IFDIR)
	for i := range 200 {
		s.create(fmt.Sprint("/show/large/", i), syscall.S_IFREG)
	}
}

// outcome has what some walks have reported, by the paths in the live tree.
type outcome struct {
	found  map[string]ident.Ino
	failed map[string]error
}

func newOutcome() outcome { return outcome{map[string]ident.Ino{}, map[string]error{}} }

func (s *show) newWalk(into outcome, meanwhile func()) *walk.Walk {
	return &walk.Walk{
		Found: func(e *walk.Entry) error {
			at := strings.TrimPrefix(e.Path, "/.snapshots/then")
			if into.found[at] != 0 {
				s.Errorf("%q is found twice", at)
			}
			if into.found[at] = e.Ino; meanwhile != nil && len(into.found) == 1 {
				meanwhile() // Only the top's first page has been read by now.
			}
			return nil
		},
		Failed: func(at string, err error) { into.failed[at] = err },
	}
}

func (s *show) wantAll(got outcome) {
	if s.Helper(); !maps.Equal(got.found, s.made) || len(got.failed) > 0 {
		s.Errorf("%d of %d entries are found, and the failures are %v", len(got.found), len(s.made), got.failed)
	}
}

func TestASnapshotIsWalkedExactlyThroughAResizeAndACrash(t *testing.T) {
	withShow(t, func(s *show) {
		s.fillLargeFolder()
		check(s.Admin().CreateSnapshot(s.ctx, "then", nil))
		for i := range 20 {
			check(s.worker.Remove(s.ctx, root, fsop.Remove{Dir: s.made["/show/large"], Name: fmt.Sprint(i)}))
			must(s.worker.Create(s.ctx, root, fsop.Create{Dir: s.made["/show/large"], Name: fmt.Sprint("later", i), Mode: syscall.S_IFREG}))
		}
		got, began := newOutcome(), time.Now()
		check(s.newWalk(got, func() { s.Kill("n1") }).Run(s.ctx, s.walker, root, "/.snapshots/then/show"))
		if s.wantAll(got); time.Since(began) < 100*time.Millisecond {
			s.Error("the walk has not met the crash")
		}
		s.Start("n1")
		scaled := make(chan error, 1)
		go func() { scaled <- s.Scale(s.ctx, 6) }()
		for walks := 0; walks == 0 || len(scaled) == 0; walks++ {
			got = newOutcome()
			check(s.newWalk(got, nil).Run(s.ctx, s.walker, root, "/.snapshots/then/show"))
			s.wantAll(got)
			time.Sleep(200 * time.Millisecond)
		}
		check(<-scaled)
	})
}

func TestSharesTogetherFindEachEntryOnce(t *testing.T) {
	withShow(t, func(s *show) {
		s.fillLargeFolder()
		got, seen := newOutcome(), 0
		for i := range 3 {
			w := s.newWalk(got, nil)
			w.Share = walk.Share{Index: i, Of: 3}
			if check(w.Run(s.ctx, s.walker, root, "/show")); w.Seen.Load() == 0 {
				s.Errorf("share %d has nothing", i)
			}
			seen += int(w.Seen.Load())
		}
		if s.wantAll(got); seen != len(s.made) {
			s.Errorf("the shares have counted %d of %d", seen, len(s.made))
		}
	})
}

func TestAClosedFolderFailsAndHidesOnlyItsEntries(t *testing.T) {
	withShow(t, func(s *show) {
		must(s.worker.SetAttr(s.ctx, root, fsop.SetAttr{Ino: s.made["/show/2/pass"], Mode: new(uint32(0o754))}))
		maps.DeleteFunc(s.made, func(at string, _ ident.Ino) bool { return strings.HasPrefix(at, "/show/2/pass/") })
		got := newOutcome()
		w := s.newWalk(got, nil)
		check(w.Run(s.ctx, s.walker, fsop.User{UID: 7, GID: 7}, "/show"))
		if !errors.Is(got.failed["/show/2/pass"], syscall.EACCES) || w.Failures.Load() != 1 || !maps.Equal(got.found, s.made) {
			s.Errorf("%d of %d entries are found, and the failures are %v", len(got.found), len(s.made), got.failed)
		}
	})
}

func TestWhatVanishesIsNoFailureAndAReplacedFileIsFound(t *testing.T) {
	withShow(t, func(s *show) {
		top := s.made["/show"]
		s.create("/show/gone", syscall.S_IFDIR)
		for _, name := range []string{"removed", "republished"} {
			s.createOn(uint64(top.Shard())+1, "/show/"+name, syscall.S_IFREG)
		}
		got := newOutcome()
		check(s.newWalk(got, func() {
			check(s.worker.Remove(s.ctx, root, fsop.Remove{Dir: top, Name: "gone", IsDir: true}))
			check(s.worker.Remove(s.ctx, root, fsop.Remove{Dir: top, Name: "removed"}))
			check(s.worker.Remove(s.ctx, root, fsop.Remove{Dir: top, Name: "republished"}))
			delete(s.made, "/show/gone")
			delete(s.made, "/show/removed")
			s.create("/show/republished", syscall.S_IFREG)
		}).Run(s.ctx, s.walker, root, "/show"))
		s.wantAll(got)
	})
}

func TestAWalkEndsWithItsSnapshotOrItsOutput(t *testing.T) {
	withShow(t, func(s *show) {
		check(s.Admin().CreateSnapshot(s.ctx, "then", nil))
		w := s.newWalk(newOutcome(), func() {
			check(s.Admin().DeleteSnapshots(s.ctx, must(s.Admin().FindSnapshots(s.ctx, "then")), nil))
			time.Sleep(10 * time.Second)
		})
		if err := w.Run(s.ctx, s.walker, root, "/.snapshots/then/show"); !errors.Is(err, walk.ErrSnapshotDeleted) {
			s.Errorf("a walk of a deleted snapshot gives %v", err)
		}
		w = &walk.Walk{Found: func(*walk.Entry) error { return syscall.ENOSPC }}
		if err := w.Run(s.ctx, s.walker, root, "/show"); !errors.Is(err, syscall.ENOSPC) {
			s.Errorf("a walk whose output is full gives %v", err)
		}
	})
}

func TestAListingInPartsHasEachNameOnceAndInOrder(t *testing.T) {
	withShow(t, func(s *show) {
		s.fillLargeFolder()
		_, entries, err := walk.NewTurns(8).List(s.ctx, s.walker.Bulk(0), s.made["/show/large"])
		if check(err); len(entries) != 200 {
			s.Errorf("it has %d names", len(entries))
		}
		for i, e := range entries {
			if e.Ino != s.made["/show/large/"+e.Name] || i > 0 && fsop.CookieOf(entries[i-1].Name) >= fsop.CookieOf(e.Name) {
				s.Errorf("entry %d is %+v", i, e)
			}
		}
	})
}

func TestAJobsHiddenTreeIsPassedOver(t *testing.T) {
	withShow(t, func(s *show) {
		const hidden = "/show/" + fsop.PrivatePrefix + "0123456789abcdef-0123456789abcdef"
		s.create("/show/"+fsop.PrivatePrefix+"42", syscall.S_IFREG)
		s.create(hidden, syscall.S_IFDIR)
		s.create(hidden+"/frame", syscall.S_IFREG)
		whole, inside := newOutcome(), newOutcome()
		check(s.newWalk(whole, nil).Run(s.ctx, s.walker, root, "/show"))
		check(s.newWalk(inside, nil).Run(s.ctx, s.walker, root, hidden))
		maps.DeleteFunc(s.made, func(at string, _ ident.Ino) bool { return inside.found[at] != 0 })
		if s.wantAll(whole); len(inside.found) != 2 {
			t.Errorf("a walk of the hidden tree itself finds %v", inside.found)
		}
	})
}
