package transfer_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

func TestAListedFileDoesNotDeleteItsFolder(t *testing.T) {
	for _, change := range []string{"rm -r renders", "rm -r renders; touch renders"} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir -p renders/sh010 renders/sh020; touch edit renders/sh010/test renders/sh020/frame")
			s.in(plain)
			s.sh(change)
			s.wantChanges(s.in(s.listing("renders/sh010/test", "edit")), "delete renders/sh010/test", "update .")
			s.stat("renders/sh020/frame")
		})
	}
}

func TestAListReplacesNothingThatItLacks(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir shot; touch notes shot/frame hero")
		s.in(plain)
		s.sh("rm -r notes shot; mkdir notes; touch notes/today; ln hero shot")
		s.wantChanges(s.in(s.listing("notes/today", "hero"), "notes", "shot"), "update .")
	})
}

func TestAListedPathThroughALinkFails(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir tex v003; touch v003/skin; ln -s ../v003 tex/latest")
		s.in(plain)
		for _, run := range []func(transfer.Options, ...string) *outcome{s.in, s.out} {
			run(s.listing("tex/latest/skin"), "tex/latest/skin")
			run(s.listing("tex", "tex/latest/skin"), "tex/latest/skin")
			run(s.listing("tex/latest/"), "tex/latest")
			run(s.listing("tex/latest"))
		}
	})
}

func TestSlipsInAListFailAndItsOtherIdlePathsAreNamed(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir tex; touch tex/skin tex/caf\u00e9 tex/eye")
		for _, slip := range []string{`tex\skin`, "tex/skin ", " tex/skin", `"tex/skin"`, "TEX/skin", "tex/skin,120", "M\ttex/skin", "tex/s*", "tex/cafe\u0301", "\ufefftex/skin"} {
			s.in(s.listing("tex/eye", slip), slip)
		}
		if len(s.in(s.listing()).passed) == 0 {
			t.Error("nothing is said of an empty list")
		}
		options := s.listing("tex/eye", "tex/Eye", "tex/gone", "tex/skin")
		options.Exclude = []string{"s*"}
		if passed := slices.Sorted(slices.Values(s.in(options).passed)); !slices.Equal(passed, []string{"tex/Eye", "tex/gone", "tex/skin"}) {
			t.Errorf("it names %q", passed)
		}
	})
}

func TestAListDoesNotJoinSeparateFiles(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo scene > a; chmod 600 a; ln a b")
		s.in(plain)
		s.sh("cp -a b own; mv own b; chmod 666 b; ln b c")
		s.in(s.listing("b", "c"))
		s.wantSame()
	})
}

func TestOtherNamesAreFoundOrTheSearchIsReported(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir work shot; echo one > work/skin; ln work/skin shot/skin")
		s.in(plain)
		s.sh("echo more >> work/skin")
		s.quirks = failing("list", "shot")
		s.in(s.listing("work/skin"), "shot")
		s.quirks = transfer.Quirks{Renumbered: true}
		s.in(s.listing("work/skin"))
		s.quirks = transfer.Quirks{}
		s.wantSame()
	})
}

// failing returns a source in which one call always fails for one path.
func failing(call, path string) transfer.Quirks {
	return transfer.Quirks{Before: func(c, p string) error {
		if c == call && p == path {
			return syscall.EIO
		}
		return nil
	}}
}

func TestPatternsMatchAsInTheShellOrAreRefused(t *testing.T) {
	for _, pattern := range []string{".[!.]*", ".[^.]*", "v[[:digit:]]*", "[[:upper:]]*", "[![:lower:][:punct:]]*", "[]v]2", "*", `\[a\]`, "[a-]", "? (1)", `\{a,b}`} {
		s := localStudio(t)
		s.sh("touch lost+found kept; cd ../out; touch -- .git \u00c9clairage v2 vx a - '[a]' 'a (1)' '{a,b}'")
		want := s.sh("cd ../out; LC_ALL=C.UTF-8 find . -mindepth 1 -name '" + pattern + "' | sort")
		s.copyLocally(transfer.Options{Delete: true, Exclude: []string{pattern}})
		if got := s.sh("cd ../out; rm -f lost+found kept; find . -mindepth 1 | sort"); got != want || got == "" {
			t.Errorf("%q protects %q, and matches %q for find", pattern, got, want)
		}
	}
	for _, pattern := range []string{"", "a/b", "tmp/", "v[0-9", "[[:number:]]", "v[:digit:]", "[z-a]", `a\`, "*.{tmp,bak}", "v{1..3}", "@(a|b)", "!(a)", "caf\xe9"} {
		if transfer.CheckPatterns([]string{pattern}) == nil {
			t.Errorf("%q is accepted", pattern)
		}
	}
}
