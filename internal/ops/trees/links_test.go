package trees_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/trees"
)

// cloneAChangingLink changes a file, and gives it a name elsewhere, between the copies of its two names.
func cloneAChangingLink(t *testing.T, mayRefuse bool, change func(studio) error) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("src/late", 0o755), s.tree.WriteFile("src/f", nil, 0o644), s.tree.Link("src/f", "src/late/g"))
		defer trees.BeforeCopying(func(path string) {
			if strings.HasSuffix(path, "/late") {
				time.Sleep(5 * time.Second)
				if err := errors.Join(change(s), s.tree.Link("src/f", "outer")); err != nil {
					s.Error(err)
				}
			}
		})()
		err := s.job(root).Clone(s.ctx, "/src", "/copy")
		if mayRefuse && err != nil && strings.Contains(err.Error(), "it has several names") {
			return
		}
		if s.must(err); s.ino("/copy/f") != s.ino("/copy/late/g") {
			s.Error("the link is split")
		}
	})
}

func TestACloneKeepsTheLinksOfAFileThatIsTouched(t *testing.T) {
	cloneAChangingLink(t, false, func(s studio) error { return s.tree.Chtimes("src/f", time.Unix(1, 0), time.Unix(1, 0)) })
}

func TestACloneSplitsNoLinksOfAFileThatIsWritten(t *testing.T) {
	cloneAChangingLink(t, true, func(s studio) error { return s.tree.WriteFile("src/f", []byte("x"), 0o644) })
}

func TestACloneHasAHardLinkThatWasRenamedBehindItsWalk(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("src/late", 0o755), s.tree.WriteFile("src/f", nil, 0o644), s.tree.Link("src/f", "src/late/g"))
		var moved atomic.Bool
		defer trees.BeforeCopying(func(path string) {
			if strings.HasSuffix(path, "/late") && !moved.Swap(true) {
				time.Sleep(5 * time.Second)
				if err := s.tree.Rename("src/late/g", "src/g"); err != nil {
					s.Error(err)
				}
			}
		})()
		if s.must(s.job(root).Clone(s.ctx, "/src", "/copy")); s.ino("/copy/f") != s.ino("/copy/g") {
			s.Error("the link is missing or split")
		}
	})
}
