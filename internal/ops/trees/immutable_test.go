package trees_test

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (s studio) isImmutable(name string) bool {
	info, err := s.tree.Lstat(name)
	s.must(err)
	return info.Sys().(*client.Attr).Immutable
}

func TestAJobsHiddenTreeIsNotMadeImmutable(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("show/seq", 0o755))
		tried, cloned := make(chan struct{}), make(chan error, 1)
		defer trees.BeforeCopying(func(at string) {
			if strings.HasSuffix(at, "/hero") {
				<-tried
			}
		})()
		go func() { cloned <- s.job(root).Clone(s.ctx, "/shot", "/show/seq/copy") }()
		for entries := []fs.DirEntry(nil); len(entries) == 0; time.Sleep(time.Millisecond) {
			entries, _ = s.tree.ReadDir("show/seq")
		}
		refused := s.tree.MakeImmutable("show")
		_, late := s.inner.Fix(s.ctx, root, fsop.Fix{Ino: s.ino("/show/seq"), Add: fsop.FixedContents}) // as if the job had begun after the check
		if close(tried); !errors.Is(refused, syscall.EBUSY) || !errors.Is(late, syscall.EBUSY) || s.isImmutable("show") {
			s.Errorf("the call gives %v, and the owner %v", refused, late)
		}
		s.must(<-cloned, s.tree.MakeImmutable("show"))
		s.wantTree("show/seq/copy", s.describe("shot"))
	})
}

func TestWhatWasMadeImmutableKeepsItsPathThroughASalvage(t *testing.T) {
	withShot(t, func(s studio) {
		for _, kind := range []string{"tree", "file", "publishing"} {
			dir := kind + deepFolder[:24] // Its folders are on several shards.
			s.must(s.put(dir+"/file", "whole"))
			switch kind {
			case "tree":
				s.must(s.tree.MakeImmutable(dir))
			case "file":
				s.must(s.tree.MakeImmutable(dir + "/file"))
			default:
				s.must(s.tree.MakeImmutableWhenReadOnly(kind))
			}
			s.salvage()
			if s.must(s.AwaitSettled(s.ctx)); kind == "publishing" {
				s.must(s.tree.Chmod(dir+"/file", 0o444))
			}
			if s.ino(dir + "/file"); !s.isImmutable(dir + "/file") {
				s.Errorf("the %s is mutable", kind)
			}
		}
	})
}
