package trees_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

func TestACloneThatMeetsAQuotaLeavesNoCharge(t *testing.T) {
	withShot(t, func(s studio) {
		projects, err := s.Admin().Projects(s.ctx)
		s.must(err, s.tree.Mkdir("show", 0o755), s.tree.Mkdir("gathered", 0o755))
		defer projects.Close()
		for path := range s.describe("shot") { // A file that is on another shard than its folder is cloned before it is named.
			if _, frame, is := strings.Cut(path, "/frame"); is {
				s.must(s.tree.Rename("shot"+path, "gathered/"+frame))
			}
		}
		_, err = projects.Create(s.ctx, "/show", func(project.Usage) {})
		s.must(err)
		_, err = projects.SetQuota(s.ctx, "/show", nil, new(int64(10)))
		s.must(err)
		for range 3 {
			if err := s.job(root).Clone(s.ctx, "/gathered", "/show/branch"); err == nil || !strings.Contains(err.Error(), "quota") {
				s.Errorf("the clone gives %v", err)
			}
		}
		time.Sleep(time.Second)
		if show, err := projects.Find(s.ctx, "/show"); err != nil || show.Bytes != 0 || show.Files != 1 {
			s.Errorf("an empty project is charged as %+v: %v", show, err)
		}
	})
}

func TestAPathThatEndsInASlashOrADotIsNotMistaken(t *testing.T) {
	withShot(t, func(s studio) {
		shot := s.describe("shot")
		for want, err := range map[string]error{
			"is a symbolic link": s.job(root).Clone(s.ctx, "/shot/latest/", "/branch"),
			"a symbolic link":    s.job(root).Clone(s.ctx, "/shot/latest/.", "/second"),
			"symbolic link":      s.job(root).Remove(s.ctx, "/shot/latest/"),
			"not a directory":    s.job(root).Remove(s.ctx, "/shot/hero/"),
			"the folder itself":  s.job(root).Remove(s.ctx, "/shot/pass0/./"),
		} {
			if err == nil || !strings.Contains(err.Error(), want) {
				s.Errorf("the error is %v, and should say %s", err, want)
			}
		}
		s.wantTree("shot", shot)
		s.wantRoot("[d shot/]")
	})
}

func TestASlowCloneKeepsAFileThatIsRepublishedMeanwhile(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.WriteFile("texture", []byte("old"), 0o644), s.job(root).CloneLate(s.ctx, "/texture", "copy", func() {
			s.must(s.tree.WriteFile("next", []byte("new"), 0o644), s.tree.Rename("next", "texture"))
			time.Sleep(fsop.KeepOpenFor + time.Minute)
		}))
		if data, err := s.tree.ReadFile("copy"); string(data) != "new" {
			s.Errorf("the clone has %q: %v", data, err)
		}
	})
}
