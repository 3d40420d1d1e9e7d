package transfer_test

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

func TestEveryShareReportsAnEntryOfUnknownType(t *testing.T) {
	s := localStudio(t)
	s.sh("mkdir -p show/shot")
	s.quirks = failing("describe", "show")
	s.quirks.Untyped = true
	for share := range 2 {
		s.copyLocally(transfer.Options{Share: share, Shares: 2}, "show")
	}
}

func TestAShareOpensNoFolderThatLacksEntries(t *testing.T) {
	for first := range 2 {
		s := localStudio(t)
		s.sh("for i in $(seq 12); do mkdir -p sh$i/tex; touch sh$i/scene sh$i/tex/skin; done")
		s.copyLocally(transfer.Options{Share: first, Shares: 2})
		if early := s.sh(`cd ../out; for d in $(find . -type d -perm -001); do [ "$(ls $d)" = "$(ls ../old/$d)" ] || echo $d; done`); early != "" {
			t.Errorf("these are open, and lack entries: %q", early)
		}
		s.copyLocally(transfer.Options{Share: 1 - first, Shares: 2})
		if found := s.differences(); found != "" {
			t.Errorf("the trees differ:\n%s", found)
		}
	}
}

// eachShareBeside runs two shares in turn. A script stands for another share, and runs once after a change of a path.
func (s studio) eachShareBeside(path, script string) {
	meddle := sync.OnceFunc(func() { s.sh("cd ../out; " + script) })
	for share := range 2 {
		s.copyLocally(transfer.Options{Delete: true, Share: share, Shares: 2, Changed: func(_ transfer.Action, changed string) {
			if changed == path {
				meddle()
			}
		}})
	}
	if found := s.differences(); found != "" {
		s.Errorf("the trees differ:\n%s", found)
	}
}

func TestAShareFollowsAnotherThatReplacesALinkedFile(t *testing.T) {
	s := localStudio(t)
	s.sh("echo texture > a; ln a b; ln a c")
	s.eachShareBeside("b", "cp -a a theirs; mv theirs a")
}

func TestAShareFollowsAnotherThatReplacesAFileWithAFolder(t *testing.T) {
	for share := range 2 {
		s := localStudio(t)
		s.sh("mkdir -p tex/v1; touch ../out/tex")
		meddle := sync.OnceFunc(func() { s.sh("rm ../out/tex; mkdir ../out/tex") })
		s.quirks.Before = func(call, path string) error {
			if call == "list" && path == "tex" {
				meddle()
			}
			return nil
		}
		s.copyLocally(transfer.Options{Share: share, Shares: 2})
	}
}

func TestAShareCopiesAMovedFileBeforeItDeletesTheOldCopy(t *testing.T) {
	for share := range 2 {
		s := localStudio(t)
		s.sh("for i in 1 2 3 4 5 6; do mkdir -p wip$i/shot final$i; echo $i > wip$i/shot/frame; ln wip$i/shot/frame wip$i/shot/link; done; ln wip1/shot/frame ..")
		s.copyLocally(plain)
		s.sh("for i in 1 2 3 4 5 6; do mv wip$i/shot final$i; done")
		s.copyLocally(transfer.Options{Delete: true, Share: share, Shares: 2})
		if frames := s.sh("cat ../out/*/shot/frame | sort -u | xargs"); frames != "1 2 3 4 5 6\n" {
			t.Errorf("the copy has only the frames %s", frames)
		}
		s.copyLocally(transfer.Options{Delete: true, Share: 1 - share, Shares: 2})
		if found := s.differences(); found != "" {
			t.Errorf("the trees differ:\n%s", found)
		}
	}
}

func TestAShareLeavesAFolderThatItCannotOpenToItsOwnShare(t *testing.T) {
	s := localStudio(t)
	s.sh("touch hero; for i in $(seq 16); do mkdir -p $i/tex; ln hero $i/tex; touch $i/tex/removed; done; chmod 750 */tex")
	s.copyLocally(plain)
	s.sh("rm */tex/removed; chgrp 5 */tex")
	for share := range 2 {
		s.copyLocally(transfer.Options{Delete: true, Share: share, Shares: 2})
	}
	if found := s.differences(); found != "" {
		t.Errorf("the trees differ:\n%s", found)
	}
}

func TestAShareCopiesAFileThatHasTakenThePlaceOfAnother(t *testing.T) {
	for name, c := range map[string]struct{ before, after string }{
		"a file":                    {"echo older > pub/final", "mv work/v2 pub/final"},
		"a file like it":            {"echo v1 $i > pub/final; touch -r work/v2 pub/final", "mv work/v2 pub/final"},
		"a moved folder":            {"mkdir pub/final; echo v1 $i > pub/final/a; touch -d @${i}50 pub/final/a", "mv pub/final old; mv work/v2 pub/final"},
		"a moved folder, by a link": {"mkdir pub/final; echo v1 $i > pub/final/a; touch -d @${i}50 pub/final/a", "mv pub/final old; ln work/v2 pub/final"},
	} {
		for share := range 3 {
			s := localStudio(t)
			inEach := func(script string) { s.sh("for i in 1 2 3 4 5 6 7 8 9; do mkdir -p $i; (cd $i; " + script + "); done") }
			inEach("mkdir work pub old; echo v2 $i > work/v2; touch -d @${i}00 work/v2; " + c.before)
			s.copyLocally(plain)
			inEach(c.after)
			s.copyLocally(transfer.Options{Delete: true, Share: share, Shares: 3})
			if lost := s.sh(`grep -rh v . | while read line; do grep -rq "$line" ../out || echo $line; done`); lost != "" {
				t.Errorf("in the place of %s, share %d has deleted the only copies of %q", name, share, lost)
			}
		}
	}
}

func TestAShareDeletesNothingIfItCannotTellWhatHasMoved(t *testing.T) {
	for share := range 3 {
		s := localStudio(t)
		s.sh("mkdir pub; for i in 1 2 3 4 5 6; do mkdir $i; seq $i > $i/v2; done")
		s.copyLocally(plain)
		s.sh("for i in 1 2 3 4 5 6; do mv $i/v2 pub/$i; done")
		o := newOutcome(transfer.Options{Delete: true, Share: share, Shares: 3})
		o.GiveSource(transfer.Quirks{Before: func(call, path string) error {
			if call == "describe" && strings.HasPrefix(path, "pub/") {
				return syscall.EIO
			}
			return nil
		}})
		if s.must(o.CopyLocally(s.ctx, s.local("old"), s.local("out"))); o.Counts.Deleted.Load() > 0 {
			t.Errorf("share %d has made the changes %q", share, o.changed)
		}
	}
}

func TestAShareDeletesBesideAFileWhoseAttributesItCannotRead(t *testing.T) {
	s := localStudio(t)
	s.sh("for i in 1 2 3 4 5 6; do mkdir $i; echo gone > $i/gone; done; mkdir odd ../private; touch ../private/plate")
	s.copyLocally(plain)
	s.must(unix.Mount(s.local(s.mountOddly("private", oddities{hasNFS4ACLs: true})), s.local("old/odd"), "", unix.MS_BIND, ""))
	defer func() { s.must(unix.Unmount(s.local("old/odd"), unix.MNT_DETACH)) }()
	s.sh("rm */gone")
	for share := range 2 {
		s.must(newOutcome(transfer.Options{Delete: true, Share: share, Shares: 2}).CopyLocally(s.ctx, s.local("old"), s.local("out")))
	}
	if left := s.sh("find ../out -name gone"); left != "" {
		t.Errorf("these are left: %q", left)
	}
}

func TestAShareKeepsACopyOfAReplacedFileThatHasMoved(t *testing.T) {
	s := localStudio(t)
	inEach := func(script string) { s.sh("for i in 1 2 3 4 5 6 7 8 9; do mkdir -p $i; (cd $i; " + script + "); done") }
	inEach("mkdir work pub old; echo v1 $i > pub/final; touch -d @${i}50 pub/final; echo v2 $i > work/v2; touch -d @${i}00 work/v2")
	s.copyLocally(plain)
	inEach("mv pub/final old/v1; mv work/v2 pub/final")
	s.copyLocally(transfer.Options{Delete: true, Shares: 3})
	if lost := s.sh(`grep -rh v1 . | while read line; do grep -rq "$line" ../out || echo $line; done`); lost != "" {
		t.Errorf("the share has replaced the only copies of %q", lost)
	}
}

func TestAShareFollowsAChainOfRenames(t *testing.T) {
	for _, last := range []string{"echo new > 1/take", "mkdir 1/take", "echo new > 1/take; ln 1/take 1/link"} {
		for share := range 2 {
			s := localStudio(t)
			s.sh("for i in $(seq 16); do mkdir $i; echo take $i > $i/take; touch -d @${i}00 $i/take; done; mkdir 17")
			s.copyLocally(plain)
			s.sh("for i in $(seq 16 -1 1); do mv $i/take $((i+1)); done; " + last)
			s.copyLocally(transfer.Options{Share: share, Shares: 2})
			if lost := s.sh(`grep -rh take . | while read line; do grep -rqx "$line" ../out || echo $line; done`); lost != "" {
				t.Errorf("after %q, share %d has replaced the only copies of %q", last, share, lost)
			}
		}
	}
}

func TestAShareThatFailsOrIsKilledKeepsTheCopyOfAReplacedFile(t *testing.T) {
	for _, killed := range []bool{false, true} {
		s := localStudio(t)
		s.sh("for i in $(seq 9); do mkdir -p $i/pub $i/old; echo v1 $i > $i/pub/final; touch -d @${i}50 $i/pub/final; done")
		s.copyLocally(plain)
		s.sh("for i in $(seq 9); do mv $i/pub/final $i/old/v1; echo v2 > $i/pub/final; done")
		ctx, kill := context.WithCancel(s.ctx)
		o := newOutcome(transfer.Options{Shares: 3})
		o.GiveSource(transfer.Quirks{Before: func(call, path string) error {
			if call != "open" || !strings.HasSuffix(path, "v1") {
				return nil
			} else if killed {
				kill()
			}
			return syscall.EIO
		}})
		err := o.CopyLocally(ctx, s.local("old"), s.local("out"))
		if kill(); err == nil && len(o.failed) == 0 || s.sh("grep -r v1 ../out | wc -l") != "9\n" {
			t.Errorf("the share ends with %v, the failures %q and the changes %q", err, o.failed, o.changed)
		}
	}
}
