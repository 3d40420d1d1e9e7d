package trees_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (s studio) exchange(a, b string) error {
	return s.inner.Rename(s.ctx, root, fsop.Rename{Dir: s.ino(path.Dir(a)), Name: path.Base(a), NewDir: s.ino(path.Dir(b)), NewName: path.Base(b), Exchange: true})
}

func (s studio) put(name, text string) error {
	return errors.Join(s.tree.MkdirAll(path.Dir(name), 0o755), s.tree.WriteFile(name, []byte(text), 0o644))
}

var stranger = client.User{UID: 4321, GID: 4321}

// public returns what a stranger can read below a path.
func (s studio) public(top string) (all string) {
	_ = fs.WalkDir(s.tree.WithUser(stranger).FS(), top, func(name string, _ fs.DirEntry, _ error) error {
		data, _ := s.tree.WithUser(stranger).ReadFile(name)
		all += string(data)
		return nil
	})
	return all
}

// A mishap happens in a folder that has a/cur and a/next, each with the file x and the folder d, just before a job copies one path.
var mishaps = []struct {
	name, source, before string
	script               func(s studio, in func(string) string) error
	// The clone must show a stranger one of right at the path look, or fail with the refusal.
	look, refusal string
	right         []string
}{
	{name: "a folder is exchanged and emptied", source: "a", before: "cur/x", look: "cur", right: []string{"oldold", "newnew"},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.exchange(in("a/cur"), in("a/next")), s.put(in("a/next/x"), ""), s.tree.Remove(in("a/next/d/y")))
		}},
	{name: "a copied folder is exchanged and loses a subfolder", source: "a", before: "late", look: "cur", right: []string{"oldold", "newnew"},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.exchange(in("a/cur"), in("a/next")), s.tree.RemoveAll(in("a/next/d")))
		}},
	{name: "a folder is moved aside and rewritten", source: "a", before: "cur/d", look: "cur", right: []string{"oldold", ""},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.tree.Rename(in("a/cur"), in("a/trash")), s.put(in("a/trash/d/y"), "torn"))
		}},
	{name: "a file is exchanged and truncated", source: "a", before: "cur/x", look: "cur/x", right: []string{"old", "new"},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.exchange(in("a/cur/x"), in("a/next/x")), s.put(in("a/next/x"), ""))
		}},
	{name: "a file leaves and gets a secret", source: "a", before: "cur/x", look: "cur/x", right: []string{"old", ""},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.tree.Rename(in("a/cur/x"), in("bid")), s.put(in("bid"), "secret"))
		}},
	{name: "a secret is saved below a folder that was closed", source: "a", before: "cur/d/y", look: "cur/d/y", right: []string{""},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.tree.Chmod(in("a"), 0o700), s.put(in("a/cur/d/y"), "secret"))
		}},
	{name: "a secret arrives below a copied folder that was closed", source: "a", before: "late", look: "cur/d/bid", right: []string{""},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.tree.Chmod(in("a/cur"), 0o700), s.put(in("bid"), "secret"), s.tree.Rename(in("bid"), in("a/cur/d/bid")))
		}},
	{name: "a secret is saved below a folder that has left the stranger's group", source: "a", before: "cur/d/y", look: "cur/d/y", right: []string{""},
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.tree.Chown(in("a/cur"), 0, 7), s.put(in("a/cur/d/y"), "secret"))
		}},
	{name: "a folder above the source is exchanged", source: "a/cur/d", before: "y", look: "y", refusal: "was moved",
		script: func(s studio, in func(string) string) error {
			return errors.Join(s.exchange(in("a/cur"), in("a/next")), s.put(in("a/next/d/y"), "torn"))
		}},
}

// wrongClones meets each mishap below a folder, and says what has gone wrong.
func (s studio) wrongClones(top string) (wrong []string) {
	for i, m := range mishaps {
		in := func(name string) string { return fmt.Sprint(top, i, "/", name) }
		s.must(s.put(in("a/cur/x"), "old"), s.put(in("a/cur/d/y"), "old"), s.put(in("a/next/x"), "new"), s.put(in("a/next/d/y"), "new"), s.put(in("a/late"), ""))
		s.must(s.tree.Chown(in("a/cur"), 0, int(stranger.GID)), s.tree.Chmod(in("a/cur"), 0o750))
		var happened atomic.Bool
		restore := trees.BeforeCopying(func(at string) {
			if strings.HasSuffix(at, "/"+m.before) && !happened.Swap(true) {
				time.Sleep(time.Second) // All else is then copied, since time is virtual.
				if err := m.script(s, in); err != nil {
					s.Error(err)
				}
			}
		})
		err := s.job(root).Clone(s.ctx, in(m.source), in("copy"))
		restore()
		if got := s.public(in("copy/" + m.look)); err == nil && !slices.Contains(m.right, got) || err != nil && (m.refusal == "" || !strings.Contains(err.Error(), m.refusal)) {
			wrong = append(wrong, fmt.Sprintf("if %s, the clone has %q: %v", m.name, got, err))
		}
	}
	return wrong
}

func TestANameInACloneHasOnlyWhatItHasHad(t *testing.T) {
	withShot(t, func(s studio) {
		for _, wrong := range s.wrongClones("kept") {
			s.Error(wrong)
		}
		defer trees.RuleCopiedInPlace.Omit()()
		if wrong := s.wrongClones("omitted"); len(wrong) < len(mishaps) {
			s.Errorf("without the rule, only this goes wrong: %q", wrong)
		}
	})
}

func TestACloneEndsBesideStreamsOfWork(t *testing.T) {
	clones := 8
	if simcluster.RaceDetector || testing.Short() {
		clones = 1
	}
	withShot(t, func(s studio) {
		s.must(s.put("shot/tex/a", "1"), s.put("shot/tex/b", "2"), s.put("shot/log", "whole"), s.tree.Mkdir("shot/running", 0o755), s.tree.Mkdir("shot/done", 0o755))
		var over atomic.Bool
		var workers sync.WaitGroup
		defer workers.Wait()
		defer over.Store(true)
		for _, step := range []func(n string) error{
			func(n string) error { // A queue.
				return errors.Join(s.put("shot/new", "a"), s.tree.Rename("shot/new", "shot/running/"+n), s.put("shot/running/"+n, "b"),
					s.tree.Rename("shot/running/"+n, "shot/done/"+n), s.put("shot/done/"+n, "c"), s.tree.Rename("shot/done/"+n, "archived"+n))
			},
			func(n string) error { // A folder is filled under a temporary name.
				return errors.Join(s.put("shot/tmp/part", "a"), s.tree.Rename("shot/tmp/part", "shot/tmp/frame"), s.tree.Rename("shot/tmp", "shot/done/v"+n))
			},
			func(string) error {
				time.Sleep(150 * time.Millisecond)
				return errors.Join(s.put("shot/next/a", "1"), s.put("shot/next/b", "2"), s.exchange("shot/next", "shot/tex"), s.tree.RemoveAll("shot/next"),
					s.put("shot/spare", "whole"), s.exchange("shot/spare", "shot/log"), s.put("shot/spare", ""))
			},
		} {
			workers.Go(func() {
				for n := 0; !over.Load() && !s.Failed(); n++ {
					if err := step(fmt.Sprint(n)); err != nil {
						s.Error(err)
					}
				}
			})
		}
		for i := range clones {
			name := fmt.Sprint("copy", i)
			if s.must(s.job(root).Clone(s.ctx, "/shot", name)); s.public(name+"/tex")+s.public(name+"/log") != "12whole" {
				s.Errorf("%s has %q and %q", name, s.public(name+"/tex"), s.public(name+"/log"))
			}
		}
	})
}
