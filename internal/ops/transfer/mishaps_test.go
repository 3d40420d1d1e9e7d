package transfer_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// limit makes /show a project with a quota. overcharged returns what that is charged beyond the files that have names.
func (s studio) limit(bytes int64, script func(overcharged func() int64)) {
	projects, err := s.Admin().Projects(s.ctx)
	s.must(err, s.worker.Mkdir("show", 0o755))
	defer projects.Close()
	_, err = projects.Create(s.ctx, "/show", func(project.Usage) {})
	s.must(err)
	_, err = projects.SetQuota(s.ctx, "/show", &bytes, nil)
	s.must(err)
	script(func() int64 {
		show, err := projects.Find(s.ctx, "/show")
		s.must(err)
		walker, err := s.Client(s.ctx, "walker", "a")
		s.must(err)
		used, err := simcluster.Walk(s.ctx, walker, show.ID.Top())
		s.must(err)
		return show.Bytes - used.Bytes
	})
}

func TestAnImportThatGivesWayEndsAtAQuota(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.limit(3<<20, func(func() int64) {
			for i := range 6 {
				s.write(fmt.Sprint("frame", i), 2<<20)
			}
			s.sh("mkdir later; for i in $(seq 50); do head -c 40K frame0 > later/$i; done")
			ctx, stop := context.WithTimeout(s.ctx, 20*time.Second)
			var render sync.WaitGroup
			defer render.Wait()
			defer stop()
			render.Go(func() {
				for s.worker.WriteFile("show/log", nil, 0o644) == nil && clock.Sleep(ctx, 10*time.Millisecond) == nil {
				}
			})
			time.Sleep(time.Second)
			o := newOutcome(plain)
			if err := o.Import(ctx, s.mover, s.user, s.local("old"), "/show"); err != nil || len(o.failed) < 5 {
				t.Errorf("the import ends with %v, and names %v", err, o.failed)
			}
		})
	})
}

func TestAnUnfinishedFileIsRefundedAlthoughItsClientEndsAtOnce(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.limit(2<<20, func(overcharged func() int64) {
			show, err := s.mover.Bulk(0).Lookup(s.ctx, s.mover.Facts().Root, "show")
			s.must(err)
			made, err := s.mover.Bulk(0).Create(s.ctx, s.user, fsop.Create{Dir: show.Ino, Mode: syscall.S_IFREG, Unnamed: true}, nil)
			s.must(err)
			file := s.mover.Open(made.Ino)
			_, err = file.Write(s.ctx, s.user, []byte("a part"), 0)
			s.must(err)
			file.Close()
			s.mover.Close()
			if bytes := overcharged(); bytes != 0 {
				t.Errorf("the project is charged for %d bytes that it lacks", bytes)
			}
		})
	})
}

func TestANewModeDoesNotHideNewBytes(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > texture; touch -d @1000 texture")
		s.in(plain)
		s.out(plain)
		const path = "show/texture"
		s.must(s.worker.WriteFile(path, []byte("two\n"), 0), s.worker.Chtimes(path, time.Unix(1000, 0), time.Unix(1000, 0)), s.worker.Chmod(path, 0o444))
		s.wantChanges(s.out(plain), "mend texture")
	})
}

func TestASourceWithNothingToCopyDeletesNothing(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		mirror := transfer.Options{Delete: true, Exclude: []string{".snapshot"}}
		s.sh("mkdir .snapshot lost+found")
		s.in(mirror)
		s.in(mirror)
		s.must(s.worker.WriteFile("show/frame", nil, 0o644))
		if o := newOutcome(mirror); o.Import(s.ctx, s.mover, s.user, s.local("old"), "/show") == nil || o.Changes() > 0 {
			t.Errorf("a blank volume is mirrored: %q", o.changed)
		}
	})
}

func TestListedPathsThatNeitherTreeHasAreCounted(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("touch kept removed")
		s.in(plain)
		s.sh("rm removed")
		only, err := transfer.Select("/old", []string{"old/kept", "old/shot/frame", "temporary", "removed"})
		s.must(err)
		if unknown := s.in(transfer.Options{Only: only, Delete: true}).Counts.Unknown.Load(); unknown != 3 {
			t.Errorf("%d paths are unknown", unknown)
		}
	})
}

func TestAListThatStartsAtAnotherFolderIsRefused(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir shot; touch removed shot/removed shot/frame")
		astray := s.listing("old/shot/frame", "old/removed")
		for _, astray.DryRun = range []bool{true, false} {
			in := newOutcome(astray).Import(s.ctx, s.mover, s.user, s.local("old"), "/show")
			s.in(plain)
			for _, err := range []error{in, newOutcome(astray).Export(s.ctx, s.mover, s.user, "/show", s.local("out"))} {
				if !strings.Contains(fmt.Sprint(err), `neither tree has "old"`) {
					t.Errorf("the job ends with %v", err)
				}
			}
		}
		s.sh("rm removed shot/removed")
		for _, paths := range [][]string{{"removed"}, {"shot/removed"}, {"shot/removed"}, {}} {
			s.in(s.listing(paths...))
		}
		s.wantSame()
	})
}

func TestATouchedCopyDoesNotHideNewBytes(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > texture; touch -d @1000 texture")
		s.in(plain)
		s.sh("echo two > texture; touch -d @1000 texture")
		const path = "show/texture"
		s.must(s.worker.Link(path, "link"), s.worker.Remove("link"))
		s.wantChanges(s.in(plain), "mend texture")
		s.wantSame()

		s.out(plain) // rsync has read the copy.
		s.must(s.worker.WriteFile(path, []byte("six\n"), 0), s.worker.Chtimes(path, time.Unix(1000, 0), time.Unix(1000, 0)))
		s.sh("ln ../out/texture ../link; rm ../link")
		s.wantChanges(s.out(plain), "mend texture")
		s.wantChanges(s.in(plain), "mend texture")
	})
}

func TestSwappedFoldersOfSimilarFilesAreNoticed(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir a b; echo one > a/texture; echo two > b/texture; touch -d @1000 a/texture b/texture a b .")
		s.in(plain)
		s.out(plain)
		s.must(s.worker.Rename("show/a", "c"), s.worker.Rename("show/b", "show/a"), s.worker.Rename("c", "show/b"))
		s.wantChanges(s.out(plain), "mend a/texture", "mend b/texture", "update .")
		s.wantChanges(s.in(plain), "mend a/texture", "mend b/texture", "update .")
		s.sh("mv a c; mv b a; mv c b")
		s.wantChanges(s.in(plain), "mend a/texture", "mend b/texture", "update .")
		s.wantSame()
	})
}

func TestARepeatComparesAFileOnceForEachChange(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		wantCompared := func(run func(transfer.Options, ...string) *outcome, bytes ...int64) {
			t.Helper()
			for i, want := range bytes {
				if got := run(plain).Counts.ComparedBytes.Load(); got != want {
					t.Errorf("run %d has compared %d bytes, and not %d", i+1, got, want)
				}
			}
		}
		if s.lacksADisk() {
			s.Skip("an import vouches for no file of a tmpfs or an overlay")
		}
		s.fill()
		wantCompared(s.in, 0, 0)
		wantCompared(s.out, 0, 0)
		s.sh("ln 'one piece' ../link; rm ../link")
		s.must(s.worker.Link("show/one piece", "link"), s.worker.Remove("link"), s.Admin().Flush(s.ctx, nil))
		wantCompared(s.in, fsop.MaxIO, 0)
		wantCompared(s.out, fsop.MaxIO, 0)
	})
}

func TestATimeThatTheTreeCannotHoldIsReported(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		if s.sh("echo one > future; touch -d 2300-06-01 future; date -r future +%Y") != "2300\n" {
			s.Skip("the local file system cannot hold it either")
		}
		s.wantChanges(s.in(plain, "future"), "copy future", "update .")
	})
}

func TestAHardLinkReplacesAFolderOfAnotherShare(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("for d in a b c d e f; do mkdir -p $d/hero/v1; done")
		s.in(plain)
		s.sh("touch hero; for d in a b c d e f; do rm -r $d/hero; ln hero $d; done")
		for share := range 2 {
			s.in(transfer.Options{Share: share, Shares: 2, Delete: true})
		}
		s.wantSame()
	})
}

func TestNamesThatAreJoinedGetTheRightOneOfTwoSimilarFiles(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > current; echo two > v2; touch -d @1000 current v2")
		s.in(plain)
		s.sh("ln -f v2 current")
		s.in(plain)
		s.wantSame()
	})
}

func TestASlowingBindsATransferUntilItEnds(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("for i in $(seq 40); do echo frame > $i; done")
		s.must(s.Admin().Slow(s.ctx, config.Slowing{Ops: 5, Bytes: 1 << 20, Until: time.Now().Add(14 * time.Second).Unix()}))
		time.Sleep(time.Second)
		began := time.Now()
		s.in(plain)
		in := time.Since(began)
		s.out(plain)
		if out := time.Since(began) - in; in < 7*time.Second || out < 3*time.Second || out > 7*time.Second {
			t.Errorf("by the simulated clock the import took %v, and the export %v", in, out)
		}
	})
}
