package transfer_test

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

// changeMidway runs a script after the walk has listed "final", and before it lists "wip". It returns the copy's files.
func changeMidway(t *testing.T, before, script string) (files string, o *outcome) {
	s := localStudio(t)
	s.sh("mkdir -p final wip/shot first; echo frame > wip/shot/frame; touch final/notes junk")
	s.copyLocally(plain)
	s.sh("rm junk; " + before)
	listed := make(chan struct{})
	noteListed := sync.OnceFunc(func() { close(listed) })
	change := sync.OnceFunc(func() {
		<-listed
		s.sh(script)
	})
	o = newOutcome(transfer.Options{Delete: true})
	o.GiveSource(transfer.Quirks{Before: func(_, path string) error {
		switch path {
		case "final/notes":
			noteListed()
		case "wip":
			change()
		}
		return nil
	}})
	s.must(o.CopyLocally(s.ctx, s.local("old"), s.local("out")))
	return strings.TrimSpace(s.sh("cd ../out; find * -type f ! -name notes | sort | xargs")), o
}

func TestWhatMovesBehindTheWalkKeepsItsCopy(t *testing.T) {
	for _, c := range []struct{ before, midway string }{
		{"", "mv wip/shot final"},
		{"", "mv wip/shot/frame final/renamed"},
		{"", "mv wip/shot final/renamed; echo more >> final/renamed/frame"},
		{"", "mv wip/shot final; ln -s ../final/shot wip"},
		{"mv wip/shot wip/earlier", "mv wip/earlier final"},
	} {
		if files, o := changeMidway(t, c.before, c.midway); files != "wip/shot/frame" || o.failed["wip/shot/frame"] == nil {
			t.Errorf("after %q the copy has %q, and the failures are %q", c, files, o.failed)
		}
	}
	if files, o := changeMidway(t, "", "rm -r wip/shot; echo another frame > final/new"); files != "" || len(o.failed) > 0 {
		t.Errorf("beside a render the copy keeps %q, and the failures are %q", files, o.failed)
	}
	defer transfer.RuleLookAgain.Omit()()
	if files, _ := changeMidway(t, "", "mv wip/shot final"); files != "" {
		t.Error("nothing is lost without the rule")
	}
}

func TestAFolderThatLeavesTheTargetIsNotEmptied(t *testing.T) {
	for _, gone := range []string{"wip", "wip/shot", "wip/shot/frame"} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir -p wip/shot; echo frame > wip/shot/frame")
			s.in(plain)
			s.sh("touch new; rm -r " + gone)
			o, listings := newOutcome(transfer.Options{Delete: true}), 0
			o.GiveSource(transfer.Quirks{Before: func(call, path string) error {
				if call == "list" && path == "." {
					if listings++; listings == 3 { // That is the look after the walk.
						s.must(s.worker.Rename("show/wip", "rescued"))
					}
				}
				return nil
			}})
			s.must(o.Import(s.ctx, s.mover, s.user, s.local("old"), "/show"))
			_, err := s.worker.Stat("rescued/shot/frame")
			s.must(err)
		})
	}
}

func TestAFolderThatIsRepublishedIsNotTakenForEmpty(t *testing.T) {
	for _, copied := range []bool{false, true} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir tex; echo a > tex/a; cp -a tex next")
			s.in(plain)
			if s.must(s.worker.Rename("show/next", "next")); copied {
				s.out(plain)
			}
			o := newOutcome(transfer.Options{Delete: copied})
			republish := sync.OnceFunc(func() {
				s.must(s.worker.Rename("show/tex", "last"), s.worker.Rename("next", "show/tex"), s.worker.Remove("last/a"))
			})
			o.GiveSource(transfer.Quirks{Before: func(call, path string) error {
				if call == "list" && path == "tex" {
					republish()
				}
				return nil
			}})
			if s.must(o.Export(s.ctx, s.mover, s.user, "/show", s.local("out"))); o.failed["tex"] == nil {
				s.Errorf("the failures are %q", o.failed)
			}
			if copied {
				s.sh("test -e ../out/tex/a")
			}
		})
	}
}

func TestNothingIsDeletedOnceATopHasMoved(t *testing.T) {
	for _, top := range []string{"old", "show", "out", "exported show"} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("touch a b; cp -a . ../out")
			s.in(plain)
			o, move := newOutcome(transfer.Options{Delete: true}), sync.OnceFunc(func() {
				if strings.HasSuffix(top, "show") {
					s.must(s.worker.Rename("show", "kept"), s.worker.Mkdir("show", 0o755))
				} else {
					s.must(os.Rename(s.local(top), s.local("kept")), os.Mkdir(s.local(top), 0o755))
				}
			})
			o.GiveSource(transfer.Quirks{Before: func(string, string) error { move(); return nil }})
			if top == "old" || top == "show" {
				s.must(os.Remove(s.local("old/a")), o.Import(s.ctx, s.mover, s.user, s.local("old"), "/show"))
			} else {
				s.must(s.worker.Remove("show/a"), o.Export(s.ctx, s.mover, s.user, "/show", s.local("out")))
			}
			if o.Counts.Deleted.Load() > 0 || o.failed["."] == nil {
				s.Errorf("the %s has moved, %d names are deleted, and the failures are %q", top, o.Counts.Deleted.Load(), o.failed)
			}
		})
	}
}

func TestAFolderThatHasMovedToWhereItCannotBeCopiedKeepsItsCopy(t *testing.T) {
	s := localStudio(t)
	s.sh("mkdir wip; echo frame > wip/frame; cp -a wip ../out; mv wip final; touch ../out/final")
	options := s.listing("wip", "final/frame")
	options.Delete = true
	s.copyLocally(options, "final", "wip/frame")
	s.sh("test -e ../out/wip/frame")
}

func TestWhatHasMovedAndCannotBeReadKeepsItsCopy(t *testing.T) {
	for _, c := range []struct{ before, call, path string }{
		{"true", "open", "final/frame"}, {"ln wip/frame ..", "open", "final/frame"}, {"true", "describe", "final/frame"}, {"true", "list", "final"},
	} {
		s := localStudio(t)
		s.sh("mkdir wip; echo frame > wip/frame; " + c.before)
		s.copyLocally(plain)
		s.sh("mv wip final")
		o := newOutcome(transfer.Options{Delete: true})
		o.GiveSource(transfer.Quirks{Before: func(call, path string) error {
			if call == c.call && path == c.path {
				return syscall.EIO
			}
			return nil
		}})
		s.must(o.CopyLocally(s.ctx, s.local("old"), s.local("out")))
		if _, err := os.Stat(s.local("out/wip/frame")); err != nil {
			t.Errorf("after %q: %v", c, err)
		}
	}
}

func TestARenameByCaseAloneIsNoMoveBehindTheWalk(t *testing.T) {
	s := localStudio(t)
	s.sh("mkdir reef; touch reef/frame; cp -a reef ../out/Reef")
	s.copyLocally(transfer.Options{Delete: true})
	s.sh("test ! -e ../out/Reef")
}

func TestAFileThatIsBackIsNotDeleted(t *testing.T) {
	s := localStudio(t)
	s.sh("touch scene; cp -a scene ../out; mv scene ..; touch new")
	s.copyLocally(transfer.Options{Delete: true, Changed: func(_ transfer.Action, path string) {
		if path == "new" {
			s.must(os.Rename(s.local("scene"), s.local("old/scene")))
		}
	}}, "scene")
	s.sh("test -e ../out/scene")
}

const leftOver = ".shoal-partial-LEFTBYANEXPORTTHATWASENDED"

func TestNamesThatOnlyBeginLikeOursAreUsers(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir .shoal-job-42; touch .shoal-job-42/frame .shoal-partial-notes " + leftOver)
		s.in(plain)
		s.must(s.worker.Mkdir("show/.shoal-job-0123456789abcdef-0123456789abcdef", 0o700))
		s.in(plain)
		s.wantSame()
		s.sh("rm .shoal-partial-*")
		s.wantChanges(s.in(plain), "update .")
		s.must(s.worker.Remove("show/.shoal-partial-notes"))
		s.wantChanges(s.out(plain), "update .")
	})
}

func TestAnExportSweepsPartialFilesWhateverItSelects(t *testing.T) {
	s := localStudio(t)
	s.sh("mkdir shot; touch shot/frame; cp -a shot ../out")
	for _, options := range []transfer.Options{s.listing("shot/frame"), {Exclude: []string{".*"}}} {
		s.sh("touch ../out/shot/" + leftOver)
		s.copyLocally(options)
		s.sh("test ! -e ../out/shot/" + leftOver)
	}
}

func TestAHardLinkMayChangeItsCase(t *testing.T) {
	s := localStudio(t)
	s.sh("echo one > skin; ln skin Rock")
	s.copyLocally(plain)
	s.sh("mv Rock rock")
	s.copyLocally(transfer.Options{Delete: true})
	s.sh("test ../out/rock -ef ../out/skin -a ! -e ../out/Rock")
}
