package trees_test

import (
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// salvageOne gives up what one shard has logged since its checkpoint, while the others go on. A repair follows.
func (s studio) salvageOne(shard ident.Shard) {
	operator := s.Admin()
	_, err := config.NewStore(s.Bucket, ident.SeededRandom(1)).Update(s.ctx, func(draft *config.Config) (bool, error) {
		draft.BeginSalvage(shard)
		return true, nil
	})
	s.must(err)
	defer salvage.RuleReadJournals.Omit()()
	plan, err := salvage.Options{Bucket: s.Bucket, Client: operator.Client, Random: ident.SeededRandom(2)}.Examine(s.ctx)
	s.must(err)
	s.must(plan.Apply(s.ctx), s.AwaitSettled(s.ctx))
	router, err := operator.Router(s.ctx)
	s.must(err)
	defer router.Close()
	_, err = fsck.Repair(s.ctx, fsck.Options{Client: operator.Client, Router: router})
	s.must(err)
}

// The copy's folder is in a checkpoint, and its first files are not. The job's own shard loses nothing.
func TestACloneFailsIfAnotherShardIsSalvagedMeanwhile(t *testing.T) {
	withShot(t, func(s studio) {
		source := "/pass"
		for s.must(s.tree.Mkdir(source, 0o755)); s.ino(source).Shard() == ident.Root.Shard(); s.must(s.tree.Mkdir(source, 0o755)) {
			source += "+"
		}
		s.must(s.put(source+"/early", "1"), s.put(source+"/late", "2"), s.Admin().CreateSnapshot(s.ctx, "monday", nil))

		folderMade, flushed, salvaged := make(chan struct{}), make(chan struct{}), make(chan struct{})
		tell := sync.OnceFunc(func() { close(folderMade) })
		defer trees.BeforeCopying(func(at string) {
			if gate := map[string]chan struct{}{"early": flushed, "late": salvaged}[path.Base(at)]; gate != nil {
				tell()
				<-gate
			}
		})()
		cloned := make(chan error, 1)
		go func() { cloned <- s.job(root).Clone(s.ctx, "/.snapshots/monday"+source, "/copy") }()
		<-folderMade
		s.must(s.Admin().Flush(s.ctx, nil))
		close(flushed)
		time.Sleep(time.Second)
		s.salvageOne(s.ino(source).Shard())
		close(salvaged)

		if err := <-cloned; err == nil {
			s.Fatalf("the clone succeeds with %v", s.describe("copy"))
		} else if _, absent := s.tree.Stat("copy"); absent == nil || !strings.Contains(err.Error(), "nothing was cloned") {
			s.Fatalf("the clone gives %v, and its path %v", err, absent)
		}
		s.must(s.job(root).Clone(s.ctx, "/.snapshots/monday"+source, "/copy"))
		s.wantTree("copy", s.describe(source[1:]))
	})
}

func TestARunThatFindsTheSwitchLoggedVouchesForNoCopyAfterASalvage(t *testing.T) {
	withShot(t, func(s studio) {
		for name, want := range map[string]string{"hidden": "nothing was cloned", "published": "remove that"} {
			s.must(s.tree.Mkdir(name, 0o755))
			err := s.job(root).ResumeCloneAfterASalvage(s.ctx, "published", name, s.ino(name))
			if err == nil || !strings.Contains(err.Error(), want) {
				s.Errorf("a %s copy gives %v", name, err)
			}
		}
	})
}
