package trees_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// writeLarge makes a file whose clone takes several records under shrinkBatches.
func (s studio) writeLarge(name string) {
	file, err := s.tree.Create(name)
	s.must(err)
	for i := range int64(5) {
		_, err := file.WriteAt([]byte{1}, i*chunk.Size)
		s.must(err)
	}
	s.must(file.Close())
}

// salvage loses all that the bucket lacks.
func (s studio) salvage() {
	s.Wipe(simcluster.AllNodes)
	plan, err := salvage.Examine(s.ctx, s.Bucket, ident.SeededRandom(1), nil)
	s.must(err)
	s.must(plan.Apply(s.ctx))
	s.Start(simcluster.AllNodes)
}

func TestACloneTakesNothingFromOneThatFailed(t *testing.T) {
	defer shrinkBatches()()
	withShot(t, func(s studio) {
		s.writeLarge("cache")
		projects, err := s.Admin().Projects(s.ctx)
		s.must(err, s.tree.Mkdir("show", 0o755))
		defer projects.Close()
		_, err = projects.Create(s.ctx, "/show", func(project.Usage) {})
		s.must(err)
		_, err = projects.SetQuota(s.ctx, "/show", new(int64(1)), nil)
		if s.must(err); s.job(root).Clone(s.ctx, "/cache", "/show/cache") == nil {
			s.Fatal("the clone has passed the quota")
		}
		s.must(s.tree.Chmod("cache", 0o600), s.tree.Chown("cache", 7, 8), s.tree.Chtimes("cache", time.Unix(1, 0), time.Unix(2, 0)))
		s.must(s.job(root).Clone(s.ctx, "/cache", "/copy"))
		s.wantTree("copy", s.describe("cache"))
	})
}

func TestALargeFileIsClonedAfterASalvage(t *testing.T) {
	defer shrinkBatches()()
	withShot(t, func(s studio) {
		s.writeLarge("cache")
		s.liveBytes()
		s.salvage()
		want := s.describe("cache")
		brief, cancel := context.WithTimeout(s.ctx, 10*time.Second)
		defer cancel()
		s.must(s.job(root).Clone(brief, "/cache", "/copy"))
		s.wantTree("copy", want)
	})
}

func TestAFileThatHasJustLostItsNameDoesNotFailAClone(t *testing.T) {
	defer shrinkBatches()()
	withShot(t, func(s studio) {
		s.writeLarge("cache")
		s.must(s.job(root).CloneLate(s.ctx, "/cache", "copy", func() {
			s.must(s.tree.WriteFile("next", []byte("new"), 0o644), s.tree.Rename("next", "cache"))
		}))
		s.wantTree("copy", s.describe("cache"))
	})
}

func TestFilesWithLargeAttributesArePurgedBesideASnapshot(t *testing.T) {
	withShot(t, func(s studio) {
		const files = 300 // Their attributes would not fit in one record.
		for i := range files {
			made, err := s.inner.Bulk(0).Create(s.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: 0o100644}, nil)
			s.must(err, s.inner.SetXattr(s.ctx, root, fsop.SetXattr{Ino: made.Ino, Xattr: fsop.Xattr{Name: "user.a", Value: make([]byte, 60<<10)}}))
		}
		before := s.liveBytes()
		s.must(s.Admin().CreateSnapshot(s.ctx, "monday", nil))
		for i := range files {
			s.must(s.tree.Remove(fmt.Sprint(i)))
		}
		s.must(s.tree.WriteFile("frame", []byte("later"), 0o644))
		s.liveBytes()
		s.must(s.tree.Remove("frame"))
		if time.Sleep(fsop.KeepOpenFor + time.Minute); s.liveBytes() != before {
			s.Error("a later file is not purged")
		}
	})
}

func TestOnlyItsOwnerRemovesAnImmutableTree(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("show/app", 0o777), s.tree.Chmod("show", 0o777), s.tree.Chmod("show/app", 0o777))
		s.must(s.tree.WriteFile("show/app/lib", nil, 0o666), s.tree.MakeImmutable("show/app"))
		want := s.describe("show")
		if s.job(artist).Remove(s.ctx, "/show/app") == nil || s.inner.Dismantle(s.ctx, artist, fsop.Remove{Dir: s.ino("/show/app"), Name: "lib"}) == nil {
			s.Error("the mode has let a stranger in")
		}
		s.wantTree("show", want)
	})
}
