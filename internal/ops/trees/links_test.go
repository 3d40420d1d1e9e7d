package trees_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// cloneAChangingLink changes a file, and gives it a name elsewhere, between the copies of its two names.
func cloneAChangingLink(t *testing.T, change func(studio) error) {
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
		if s.must(s.job(root).Clone(s.ctx, "/src", "/copy")); s.ino("/copy/f") != s.ino("/copy/late/g") {
			s.Error("the link is split")
		}
	})
}

func TestACloneKeepsTheLinksOfAFileThatIsTouched(t *testing.T) {
	cloneAChangingLink(t, func(s studio) error { return s.tree.Chtimes("src/f", time.Unix(1, 0), time.Unix(1, 0)) })
}

func TestACloneKeepsTheLinksOfAFileThatIsWritten(t *testing.T) {
	knownbug.Open(t, "D31", "the link is split")
	cloneAChangingLink(t, func(s studio) error { return s.tree.WriteFile("src/f", []byte("x"), 0o644) })
}
