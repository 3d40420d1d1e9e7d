package trees_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// With this much a clone of the shot needs the large part, and one of a single folder does not.
var littleMemory = simcluster.Options{JobBytes: 60_000}

func (s studio) addFolders(count int) {
	for i := range count {
		s.must(s.tree.Mkdir(fmt.Sprint("shot/take", i), 0o755))
	}
}

func TestAJobListsNoMoreFoldersAtOnceThanItsMemoryHolds(t *testing.T) {
	withShotOn(t, simcluster.Options{JobBytes: 32 << 20}, func(s studio) {
		s.addFolders(30)
		var mu sync.Mutex // It guards both counts.
		var visits, most int
		defer trees.BeforeCopying(func(path string) {
			if strings.Contains(path, "/take") {
				mu.Lock()
				visits++
				most = max(most, visits)
				mu.Unlock()
				time.Sleep(time.Second)
				mu.Lock()
				defer mu.Unlock()
				visits--
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/shot", "/branch"))
		if s.wantTree("branch", s.describe("shot")); most < 2 || most > 4 {
			s.Errorf("%d folders were visited at once", most)
		}
	})
}

func TestALiveTreeThatOutgrowsTheMemoryIsRefusedAndItsSnapshotIsCloned(t *testing.T) {
	withShotOn(t, littleMemory, func(s studio) {
		s.addFolders(30)
		if err := s.job(root).Clone(s.ctx, "/shot", "/branch"); err == nil || !strings.Contains(err.Error(), "clone from a snapshot") {
			s.Errorf("the clone gave %v", err)
		}
		s.wantRoot("[d shot/]")
		s.must(s.Admin().CreateSnapshot(s.ctx, "now", nil), s.job(root).Clone(s.ctx, "/.snapshots/now/shot", "/branch"))
		s.wantTree("branch", s.describe("shot"))
		s.must(s.job(root).Remove(s.ctx, "/branch"))

		for i := range 250 {
			s.must(s.tree.Link("shot/hero", fmt.Sprint("shot/hero", i)))
		}
		s.must(s.Admin().CreateSnapshot(s.ctx, "linked", nil))
		if err := s.job(root).Clone(s.ctx, "/.snapshots/linked/shot", "/branch"); err == nil || !strings.Contains(err.Error(), "too many hard links") {
			s.Errorf("the clone of many links gave %v", err)
		}
		s.wantRoot("[d shot/]")
	})
}

func TestACloneThatFitsTheMemoryFollowsARename(t *testing.T) {
	knownbug.Open(t, "V227", "beside a rename the clone gave")
	withShotOn(t, littleMemory, func(s studio) {
		s.must(s.tree.Mkdir("show", 0o755), s.tree.Mkdir("show/old", 0o755))
		for i := range 25 {
			s.must(s.tree.Mkdir(fmt.Sprint("show/old/take", i), 0o755))
		}
		s.must(s.job(root).Clone(s.ctx, "/show", "/quiet"))
		var renamed atomic.Bool
		defer trees.BeforeCopying(func(path string) {
			if strings.Contains(path, "/take") && !renamed.Swap(true) {
				s.must(s.tree.Rename("show/old", "show/new"))
			}
		})()
		if err := s.job(root).Clone(s.ctx, "/show", "/branch"); err != nil {
			s.Errorf("beside a rename the clone gave %v", err)
		} else {
			s.wantTree("branch", s.describe("show"))
		}
	})
}

func TestLargeClonesTakeTurnsAndASmallOnePassesThem(t *testing.T) {
	withShotOn(t, littleMemory, func(s studio) {
		var walked atomic.Int32
		resume := make(chan struct{})
		defer trees.BeforeAsking(func() {
			if walked.Add(1) == 1 {
				<-resume
			}
		})()
		failures := make([]error, 3)
		var clones sync.WaitGroup
		for i := range failures {
			clones.Go(func() { failures[i] = s.job(root).Clone(s.ctx, "/shot", fmt.Sprint("/branch", i)) })
		}
		if time.Sleep(time.Minute); walked.Load() != 1 {
			s.Errorf("%d rounds began while a large clone had the memory", walked.Load())
		}
		small := s.job(root).Clone(s.ctx, "/shot/pass0/v0", "/small")
		close(resume)
		clones.Wait()
		s.must(small, errors.Join(failures...))
		for i := range failures {
			s.wantTree(fmt.Sprint("branch", i), s.describe("shot"))
		}
	})
}
