package transfer_test

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// modeWhenCopied returns the mode of the copy's top at the moment when a new file has come into it.
func modeWhenCopied(t *testing.T, script string) (mode fs.FileMode) {
	s := localStudio(t)
	s.sh("touch secret; " + script)
	s.copyLocally(transfer.Options{Changed: func(_ transfer.Action, path string) {
		if info, err := os.Stat(s.local("out")); err == nil && path == "secret" {
			mode = info.Mode().Perm()
		}
	}})
	if found := s.differences(); found != "" {
		t.Errorf("after %q the trees differ:\n%s", script, found)
	}
	return mode
}

func TestAFolderIsClosedBeforeItIsFilledAndOpenedAfter(t *testing.T) {
	for script, want := range map[string]fs.FileMode{
		"chmod 750 .":                        0o750,
		"chmod 770 .; chgrp 5 .":             0o750,
		"chmod 750 ../out":                   0o750,
		"chmod 775 .; chown 5:5 .":           0o755,
		"chmod 750 . ../out; chgrp 5 .":      0o700,
		"chmod 700 . ../out; chown 5 ../out": 0o700,
	} {
		if got := modeWhenCopied(t, script); got != want {
			t.Errorf("after %q the folder is filled with mode %v", script, got)
		}
	}
	defer transfer.RuleCloseFirst.Omit()()
	if modeWhenCopied(t, "chmod 750 .") == 0o750 {
		t.Error("it is closed even without the rule")
	}
}

func TestAFolderIsNotOpenedOverAnOldSecret(t *testing.T) {
	const before, after = "mkdir a b c d; for d in *; do touch $d/closed $d/removed; done; chmod 700 .", "chmod 600 */closed; rm */removed; chmod 755 ."
	play := func(script func(studio)) {
		s := localStudio(t)
		s.sh(before)
		s.copyLocally(plain)
		s.sh(after)
		script(s)
		if open := s.sh("find ../out ! -perm -004 -prune -o -type f -print"); open != "" {
			t.Errorf("anybody can read %q", open)
		}
	}
	for share := range 2 {
		play(func(s studio) { s.copyLocally(transfer.Options{Delete: true, Share: share, Shares: 2}) })
	}
	play(func(s studio) { s.copyLocally(s.listing("a"), ".") })
	play(func(s studio) { s.copyLocally(transfer.Options{Delete: true, Exclude: []string{"c"}}, ".") })
	play(func(s studio) {
		s.quirks = failing("describe", "b/closed")
		s.copyLocally(transfer.Options{Delete: true}, ".", "b/closed")
	})
}

func TestAFolderThatCannotBeClosedIsNotFilled(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("touch secret; chmod 700 .")
		s.must(s.worker.Mkdir("show", 0o777), s.worker.Chmod("show", 0o777))
		s.user = artist
		s.wantChanges(s.in(plain, "."))
	})
}

func TestAnArtistsCopiesGoToTheCrewOrGiveTheirGroupNothing(t *testing.T) {
	const crew = 3005
	for _, c := range []struct {
		above       fs.FileMode
		groups      []uint32
		group       uint32
		mode        fs.FileMode
		laterToCrew bool
	}{
		{fs.ModeSetgid | 0o775, []uint32{crew}, crew, 0o664, true},
		{fs.ModeSetgid | 0o777, nil, crew, 0o664, false},
		{0o775, []uint32{crew}, artist.GID, 0o644, false},
	} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("umask 002; mkdir shot; touch shot/plate; chown -R 4000:4000 .")
			s.must(s.worker.Chown(".", 0, crew), s.worker.Chmod(".", c.above))
			s.user = artist
			s.user.Groups = c.groups
			s.in(plain)
			s.wantChanges(s.in(plain))
			s.sh("umask 002; touch shot/later")
			s.in(plain)
			if mode, attr := s.stat("shot/plate"); attr.GID != c.group || mode != c.mode {
				t.Errorf("%v: the copy has group %d and mode %v", c, attr.GID, mode)
			}
			if mode, attr := s.stat("shot/later"); (attr.GID == crew) != c.laterToCrew || (mode == 0o664) != c.laterToCrew {
				t.Errorf("%v: a later copy has group %d and mode %v", c, attr.GID, mode)
			}
		})
	}
}

func TestTheTwinsOfACLsOnXFSAreNotCopied(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("touch plate")
		s.in(plain)
		_, plate := s.stat("plate")
		for _, name := range []string{"trusted.SGI_ACL_FILE", "trusted.note"} {
			s.must(s.mover.SetXattr(s.ctx, s.user, fsop.SetXattr{Ino: ident.Ino(plate.Ino), Xattr: fsop.Xattr{Name: name, Value: []byte("old")}}))
		}
		s.out(plain)
		names := make([]byte, 1024)
		_, err := unix.Listxattr(s.local("out/plate"), names)
		if s.must(err); strings.Contains(string(names), "SGI") || !strings.Contains(string(names), "note") {
			t.Errorf("the copy has %q", strings.Trim(string(names), "\x00"))
		}
	})
}
