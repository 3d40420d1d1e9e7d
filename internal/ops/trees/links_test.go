package trees_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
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

func TestANewLinkInACloneHasTheTagsAndTimesThatItHasHad(t *testing.T) {
	for name, test := range map[string]struct {
		before, after func(studio) error
		want          string
	}{
		"linked":  {after: func(s studio) error { return s.tree.Link("src/f", "src/late/final") }, want: "f g late/final"},
		"renamed": {before: func(s studio) error { return s.tree.Rename("src/g", "src/late/final") }, want: "f late/final"},
		"replaced": {
			before: func(s studio) error {
				return errors.Join(s.tree.Remove("src/g"), s.tree.WriteFile("src/g", nil, 0o644))
			},
			after: func(s studio) error { return s.tree.Link("src/f", "src/late/final") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			withShot(t, func(s studio) {
				s.must(s.tree.MkdirAll("src/late", 0o755), s.tree.WriteFile("src/f", []byte("oak"), 0o444), s.tree.Link("src/f", "src/g"))
				file := s.ino("/src/f")
				tag := func(name, value string) error {
					return s.inner.SetXattr(s.ctx, root, fsop.SetXattr{Ino: file, Xattr: fsop.Xattr{Name: name, Value: []byte(value)}, Remove: value == ""})
				}
				s.must(tag("user.status", "draft"), tag("user.todo", "grade"), s.tree.Chmod(".", 0o777))
				defer trees.BeforeCopying(func(path string) {
					if !strings.HasSuffix(path, "/late") {
						return
					}
					time.Sleep(5 * time.Second)
					finish := func(s studio) error {
						return errors.Join(tag("user.status", "final"), tag("user.todo", ""), s.tree.Chtimes("src/f", time.Unix(1, 0), time.Unix(1, 0)))
					}
					for _, step := range []func(studio) error{test.before, finish, test.after} {
						if step == nil {
							continue
						} else if err := step(s); err != nil {
							s.Error(err)
						}
					}
				})()
				err := s.job(artist).Clone(s.ctx, "/src", "/copy")
				if test.want == "" {
					if err == nil || !strings.Contains(err.Error(), "it has several names") {
						s.Errorf("the clone gives %v", err)
					}
					return
				}
				s.must(err)
				for path := range strings.FieldsSeq(test.want) {
					copied, _, err := s.inner.Stat(s.ctx, s.ino("/copy/"+path))
					s.must(err)
					tags, err := s.inner.Xattrs(s.ctx, copied.Ino)
					s.must(err)
					got := fmt.Sprintf("%d %o %d %s", copied.Nlink, copied.Mode&0o777, copied.Mtime/1e9, tags)
					if want := fmt.Sprint(len(strings.Fields(test.want)), " 444 1 [{user.status final}]"); got != want {
						s.Errorf("%s has %s, and not %s", path, got, want)
					}
				}
			})
		})
	}
}

func TestACloneHasHardLinksThatAllMovedBehindItsWalk(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("src/late", 0o755), s.tree.WriteFile("src/late/0", nil, 0o644), s.tree.Link("src/late/0", "src/late/1"), s.tree.Link("src/late/0", "src/late/2"))
		defer trees.BeforeCopying(func(path string) {
			for i := 0; i < 3 && strings.HasSuffix(path, "/late"); i++ {
				time.Sleep(time.Second)
				if err := s.tree.Rename(fmt.Sprint("src/late/", i), fmt.Sprint("src/", i)); err != nil {
					s.Error(err)
				}
			}
		})()
		if s.must(s.job(root).Clone(s.ctx, "/src", "/copy")); s.ino("/copy/0") != s.ino("/copy/1") || s.ino("/copy/0") != s.ino("/copy/2") {
			s.Error("the links are missing or split")
		}
	})
}

func TestACloneEndsBesideAJobThatKeepsLinkingOldVersions(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("src/pub", 0o755), s.tree.WriteFile("src/pub/cur", nil, 0o644))
		for i := range 3 {
			s.must(s.tree.WriteFile(fmt.Sprint("src/v", i), nil, 0o644), s.tree.Link(fmt.Sprint("src/v", i), fmt.Sprint("src/kept", i)))
		}
		var turns atomic.Int32
		defer trees.BeforeAsking(func() {
			if err := errors.Join(s.tree.Link(fmt.Sprint("src/v", turns.Add(1)%3), "src/pub/tmp"), s.tree.Rename("src/pub/tmp", "src/pub/cur")); err != nil {
				s.Error(err)
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/src", "/copy"))
		s.ino("/copy/pub/cur")
	})
}

func TestACloneKeepsALinkThatAFileGainsAheadOfItsWalk(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("src/late", 0o755), s.tree.WriteFile("src/f", nil, 0o644))
		defer trees.BeforeCopying(func(path string) {
			if strings.HasSuffix(path, "/late") {
				time.Sleep(5 * time.Second)
				if err := s.tree.Link("src/f", "src/late/g"); err != nil {
					s.Error(err)
				}
			}
		})()
		if s.must(s.job(root).Clone(s.ctx, "/src", "/copy")); s.ino("/copy/f") != s.ino("/copy/late/g") {
			s.Error("the link is split")
		}
	})
}

func TestAGainedLinkBringsNoLaterBytesIntoAFolderThatWasClosedOrMoved(t *testing.T) {
	for _, moves := range []bool{false, true} {
		withShot(t, func(s studio) {
			s.must(s.tree.MkdirAll("src/late", 0o700), s.tree.MkdirAll("src/pub/sub", 0o755), s.tree.WriteFile("src/pub/sub/f", []byte("public"), 0o644))
			defer trees.BeforeCopying(func(path string) {
				if !strings.HasSuffix(path, "/late") {
					return
				}
				time.Sleep(5 * time.Second)
				file, err := "src/pub/sub/f", s.tree.Chmod("src/pub", 0o700)
				if moves {
					file, err = "src/old/sub/f", s.tree.Rename("src/pub", "src/old")
				}
				if err = errors.Join(err, s.tree.WriteFile(file, []byte("secret"), 0o644), s.tree.Link(file, "src/late/g")); err != nil {
					s.Error(err)
				}
			})()
			s.must(s.job(root).Clone(s.ctx, "/src", "/copy"))
			got, err := s.tree.ReadFile("copy/pub/sub/f")
			folder, failure := s.tree.Stat("copy/pub")
			if s.must(err, failure); string(got) == "secret" && (moves || folder.Mode().Perm() != 0o700) {
				s.Errorf("the clone has the secret in a folder of mode %v, which has moved: %v", folder.Mode(), moves)
			}
		})
	}
}

func TestACloneRevivesNoNameThatAFolderLostBeforeItArrived(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.Mkdir("src", 0o755), s.tree.Mkdir("work", 0o755), s.tree.WriteFile("f", nil, 0o644), s.tree.Link("f", "src/f"),
			s.tree.Link("f", "work/old"), s.tree.Remove("work/old"), s.tree.WriteFile("f", []byte("later"), 0o644))
		var asks atomic.Int32
		defer trees.BeforeAsking(func() {
			var err error
			if ask := asks.Add(1); ask < 3 { // The clone sees the file unchanged for two rounds.
				err = errors.Join(s.tree.Link("f", "src/tmp"), s.tree.Remove("src/tmp"))
			} else if ask == 3 {
				err = s.tree.Rename("work", "src/work")
			}
			if err != nil {
				s.Error(err)
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/src", "/copy"))
		s.ino("/copy/work")
		if _, err := s.tree.Stat("copy/work/old"); err == nil {
			s.Error("the clone has a path that never was")
		}
	})
}

func TestACloneDropsNoLinkWhoseFolderChangesHands(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("src/late/later", 0o755), s.tree.MkdirAll("src/pub", 0o755), s.tree.WriteFile("src/pub/f", nil, 0o644), s.tree.Link("src/pub/f", "src/late/g"))
		pub := s.ino("/src/pub")
		defer trees.BeforeCopying(func(path string) {
			var err error
			if strings.HasSuffix(path, "/late") {
				time.Sleep(5 * time.Second)
				_, err = s.inner.SetAttr(s.ctx, root, fsop.SetAttr{Ino: pub, GID: new(uint32(4242))})
				err = errors.Join(err, s.tree.Chtimes("src/pub/f", time.Unix(1, 0), time.Unix(1, 0)))
			} else if strings.HasSuffix(path, "/later") {
				time.Sleep(5 * time.Second)
				err = s.tree.Rename("src/late/g", "src/late/later/h")
			}
			if err != nil {
				s.Error(err)
			}
		})()
		if err := s.job(root).Clone(s.ctx, "/src", "/copy"); err == nil {
			_, err = s.tree.Stat("copy/pub/f")
			s.must(err)
		} else if !strings.Contains(err.Error(), "it has several names") {
			s.Error(err)
		}
	})
}
