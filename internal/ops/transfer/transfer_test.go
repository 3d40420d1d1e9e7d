package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var withACLs, plain = config.PolicyChange{AllowACLs: true}, transfer.Options{}

// edit changes a filled tree in every way.
func (s studio) edit() {
	s.write("pass3/v0/new", 10)
	s.must(syscall.Removexattr(s.local("old/pass3/v0/new"), fsop.AccessACLName), syscall.Removexattr(s.local("old/pass3"), fsop.AccessACLName))
	s.setXattr("cache.vdb", "user.empty", "no longer")
	s.sh(`echo more >> hero; chmod 600 tail; chown 9 null; rm -r pass0/v2 pipe; mkdir pipe; touch pass0/v2; rm -r empty
		cp -a pass3/cache.vdb split; mv split pass3/cache.vdb; ln -f pass1/v2/frame5 pass2/v2/frame2; ln -sfn pass2 latest`)
}

func TestATreeComesBackAsItWasAndARepeatCopiesOnlyWhatChanged(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.fill()
		planned := s.in(transfer.Options{DryRun: true})
		if _, err := s.worker.Lstat("show"); err == nil {
			t.Error("a dry run has made the folder")
		}
		if done := s.in(transfer.Options{Verify: true}); done.Changes() != planned.Changes() {
			t.Errorf("%d changes were planned, and %d made", planned.Changes(), done.Changes())
		}
		s.wantSame()
		if unwhole := s.unwhole(s.worker.FS(), "show"); len(unwhole) > 0 { // The worker now has leases on everything.
			t.Errorf("a worker sees other bytes in %q", unwhole)
		}
		s.must(s.Admin().CreateSnapshot(s.ctx, "before", nil))
		s.sh("cp -a . ../before")
		s.edit()
		if s.differences() == "" {
			t.Fatal("the comparison sees no edit")
		}
		s.wantChanges(s.in(plain, "pass0/v2"),
			"copy cache.vdb", "copy hero", "copy latest", "copy pass0/latest", "copy pass3/cache.vdb", "copy pass3/v0/new", "copy pipe",
			"link pass1/v1/frame1", "link pass2/v0/hero", "link pass2/v2/frame2",
			"update .", "update null", "update pass0", "update pass2/v2", "update pass3", "update pass3/v0", "update tail")
		s.in(transfer.Options{Delete: true})
		s.wantSame()
		if unwhole := s.unwhole(s.worker.FS(), "show"); len(unwhole) > 0 {
			t.Errorf("a worker sees old bytes in %q", unwhole)
		}
		s.wantSound()

		s.sh("cd ..; rm -r old; mv before old")
		past := newOutcome(transfer.Options{Delete: true})
		s.wantFailures(past, past.Export(s.ctx, s.mover, s.user, "/.snapshots/before/show", s.local("out")), nil)
		if found := s.differences(); found != "" {
			t.Errorf("the snapshot differs:\n%s", found)
		}
	})
}

func TestLongPathsAndHugeHolesAreKept(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		old, err := os.OpenRoot(s.local("old"))
		s.must(err)
		defer old.Close()
		deep := strings.Repeat(strings.Repeat("d", 20)+"/", 300)
		s.must(old.MkdirAll(deep, 0o755), old.WriteFile(deep+"leaf", []byte("green"), 0o644))
		s.sh("truncate -s 300G sparse; echo middle >> sparse; truncate -s 500G sparse")
		s.in(transfer.Options{Verify: true})
		s.out(plain)
		got := s.sh(`cd ../out; find . -name leaf -printf '%d %s\n'; find sparse -printf '%s %k\n'; dd if=sparse bs=1 skip=300G count=6 status=none`)
		if want := "301 5\n536870912000 4\nmiddle"; got != want {
			t.Errorf("the export has %q, and not %q", got, want)
		}
	})
}

func TestSharesTogetherCopyEverythingOnceAndKeepLinks(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		inShares := func(run func(transfer.Options, ...string) *outcome) (checked []int64) {
			var shares sync.WaitGroup
			checked = make([]int64, 4)
			for i := range checked {
				shares.Go(func() {
					checked[i] = run(transfer.Options{Share: i, Shares: len(checked), Delete: true}).Counts.Checked.Load()
				})
			}
			shares.Wait()
			return checked
		}
		for _, change := range []func(){s.fill, s.edit} {
			change()
			checked := inShares(s.in)
			inShares(s.out)
			if found := s.differences(); found != "" {
				t.Errorf("the trees differ:\n%s", found)
			}
			whole := s.in(transfer.Options{Delete: true})
			s.wantChanges(whole)
			if all := whole.Counts.Checked.Load(); checked[0]+checked[1]+checked[2]+checked[3] != all || checked[0] == all {
				t.Errorf("the shares have checked %v of %d", checked, all)
			}
		}
	})
}

func TestAListCoversItsPathsAndTheirOtherLinks(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.fill()
		s.in(plain)
		s.sh("echo more >> hero; echo unlisted >> tail; mv pass0/v0 pass0/v9; rm pipe; ln holes pass1/holes")
		only, err := transfer.Select(s.local("old"), []string{"./hero", s.local("old/pass0/v0"), "pass0/v9/frame0", "pass0/v9/", "pipe", "pass1/holes"})
		s.must(err)
		s.in(transfer.Options{Only: only}, "pass0/v0", "pipe")
		s.in(transfer.Options{Only: only, Delete: true})
		s.wantChanges(s.in(transfer.Options{Delete: true}), "copy tail")
		s.wantSame()
		for _, outside := range []string{"../x", "a/../b", "/elsewhere"} {
			if _, err := transfer.Select("/old", []string{outside}); err == nil {
				t.Errorf("%q may be listed", outside)
			}
		}
	})
}

func TestBytesThatChangeUnderTheSameSizeAndTimeAreFound(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > small; truncate -s 9M holes; touch -d 2001-01-01 small holes")
		s.in(plain)
		s.out(plain)
		for path, offset := range map[string]int64{"show/small": 1, "show/holes": 5 << 20} {
			file, err := s.worker.OpenFile(path, os.O_WRONLY, 0)
			s.must(err)
			info, _ := file.Stat()
			_, err = file.WriteAt([]byte("x"), offset)
			s.must(err, file.Close(), s.worker.Chtimes(path, info.ModTime(), info.ModTime()))
		}
		s.wantChanges(s.out(plain), "mend holes", "mend small") // Their ctimes give them away.
		s.wantChanges(s.in(plain), "mend holes", "mend small")
		s.out(plain)
		s.sh(`cd ../out; rot() { touch -r $1 ../times; printf x | dd of=$1 bs=1 seek=$2 conv=notrunc; touch -r ../times $1; }; rot small 1; rot holes 5M`)
		s.wantChanges(s.out(transfer.Options{DryRun: true}), "mend holes", "mend small")
		s.wantChanges(s.out(transfer.Options{Verify: true, DryRun: true}), "mend holes", "mend small")
		s.wantChanges(s.out(transfer.Options{Verify: true}), "mend holes", "mend small")
		if compared := s.in(transfer.Options{Verify: true}).Counts.ComparedBytes.Load(); compared == 0 {
			t.Error("an import that verifies has compared nothing")
		}
		s.wantSame()
	})
}

func TestFilesThatChangeOrVanishAreNamedAndStopNothingElse(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		for i := range 600 {
			s.write(fmt.Sprint("frame", i), 10)
		}
		last := strings.Fields(s.sh("ls -i | sort -n | tail -3 | awk '{print $2}' | sort"))
		s.write(last[0], 2<<20)
		meddle := sync.OnceFunc(func() {
			s.must(os.Truncate(s.local("old/"+last[0]), 3<<20), os.Remove(s.local("old/"+last[1])), os.Truncate(s.local("old/"+last[2]), 11))
		})
		o := s.in(transfer.Options{Changed: func(transfer.Action, string) { meddle() }}, last...)
		if entries, _ := s.worker.ReadDir("show"); len(entries) != 597 || o.Counts.Failed.Load() != 3 {
			t.Errorf("%d files were copied, and these have failed: %v", len(entries), o.failed)
		}
	})
}

func TestNothingIsDeletedBelowAFolderThatWasNotWhollyListed(t *testing.T) {
	const always, once = false, true
	left := func(recovers bool, failing ...string) string {
		s := studio{T: t, dir: t.TempDir()}
		s.must(os.Mkdir(s.local("old"), 0o755))
		s.sh("mkdir -p cut/below whole; touch cut/unseen; cp -a . ../out; touch cut/below/new; cd ../out; touch cut/below/extra whole/extra whole/kept.tmp")
		o := newOutcome(transfer.Options{Delete: true, Exclude: []string{"*.tmp"}})
		var hasFailed atomic.Bool
		o.GiveSource(transfer.Quirks{CutShort: "cut", Recovered: func() bool { return hasFailed.Swap(true) && recovers }})
		s.wantFailures(o, o.CopyLocally(t.Context(), s.local("old"), s.local("out")), failing)
		if err := newOutcome(o.Options).CopyLocally(t.Context(), t.TempDir(), s.local("out")); err == nil {
			t.Error("an empty source may delete everything")
		}
		return s.sh("cd ../out; find . -type f | sort | xargs")
	}
	const want = "./cut/below/extra ./cut/below/new ./cut/unseen ./whole/extra ./whole/kept.tmp\n"
	if got := left(always, "cut", "whole/extra"); got != want {
		t.Errorf("the copy has %s", got)
	}
	if got := left(once, "cut"); got != strings.Replace(want, "./whole/extra ", "", 1) {
		t.Errorf("after a passing fault the copy has %s", got)
	}
	restore := transfer.RuleLookAgain.Omit()
	got := left(always, "cut")
	if restore(); strings.Contains(got, "whole/extra") {
		t.Error("nothing is lost without the second listing")
	}
	defer transfer.RuleDeleteOnlyListed.Omit()()
	if strings.Contains(left(once, "cut"), "unseen") {
		t.Error("nothing is lost without the rule")
	}
}

func TestNoRightIsWidened(t *testing.T) {
	for _, policy := range []config.PolicyChange{{}, withACLs} {
		withStudio(t, policy, func(s studio) {
			s.sh("touch long short")
			s.setXattr("short", fsop.AccessACLName, aclFor(1))
			s.setXattr("long", fsop.AccessACLName, aclFor(fsop.MaxACLEntries))
			want := map[string]fs.FileMode{"long": 0o740, "short": 0o740}
			if policy.AllowACLs {
				s.in(plain, "long")
				want["short"] = 0o770
			} else if narrowed := s.in(plain).Counts.Narrowed.Load(); narrowed != 2 {
				t.Errorf("%d modes were narrowed", narrowed)
			}
			for path, want := range want {
				if mode, _ := s.stat(path); mode != want {
					t.Errorf("%s has mode %v", path, mode)
				}
			}
		})
	}
}

func TestAnArtistGetsCopiesOfTheirOwnAndOnlyWhatTheyMayRead(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir -p sealed/gone; echo a > sealed/tool; echo b > sealed/gone/file; chmod 4555 sealed/tool; chmod 555 sealed sealed/gone")
		s.setXattr("sealed/tool", "user.note", "read-only")
		s.user = artist
		s.in(plain)
		if mode, attr := s.stat("sealed/tool"); mode != 0o555 || attr.UID != artist.UID {
			t.Errorf("the copy has mode %v, and is of user %d", mode, attr.UID)
		}
		s.sh("echo more >> sealed/tool; rm -r sealed/gone")
		s.must(s.worker.Chmod("show/sealed", 0))
		s.in(transfer.Options{Delete: true})
		s.wantChanges(s.in(transfer.Options{Delete: true, Verify: true}))
		s.must(s.worker.WriteFile("show/secret", []byte("x"), 0o600), s.worker.MkdirAll("show/vault/inner", 0o700))
		s.out(plain, "secret", "vault")
	})
}

func TestAnImportKeepsToProjectsQuotasAndImmutability(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir reef tools textures; echo a > reef/shared; ln reef/shared shared; echo b > tools/nuke")
		s.must(s.worker.MkdirAll("show/reef", 0o755), s.worker.Mkdir("show/textures", 0o755), s.worker.MakeImmutableWhenReadOnly("show/textures"))
		projects, err := s.Admin().Projects(s.ctx)
		s.must(err)
		defer projects.Close()
		reef, err := projects.Create(s.ctx, "/show/reef", func(project.Usage) {})
		s.must(err)
		s.write("textures/small", 10)
		s.write("textures/large", 2<<20)
		s.sh("chmod 444 textures/*")
		s.in(plain, "shared")
		for _, path := range []string{"textures/small", "textures/large", "shared"} {
			if _, attr := s.stat(path); attr.Immutable == (path == "shared") {
				t.Errorf("%s is immutable: %v", path, attr.Immutable)
			}
		}
		s.must(s.worker.MakeImmutable("show/tools"))
		s.sh("rm shared tools/nuke; touch tools/new; echo more >> textures/small")
		s.in(transfer.Options{Delete: true}, "tools/new", "tools/nuke")

		_, err = projects.SetQuota(s.ctx, "/show/reef", new(int64(5<<20)), new(int64(13)))
		s.must(err)
		credential, err := s.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Project: reef.ID})
		s.must(err)
		vendor, err := fsclient.Dial(s.ctx, fsclient.Options{Addrs: s.Addrs(), Network: s.Net.Host("vendor"), Clock: s.Clock("vendor"), Credential: credential, Background: true})
		s.must(err)
		defer vendor.Close()
		deliver := func(refused int) {
			o := newOutcome(plain)
			s.must(o.Import(s.ctx, vendor, s.user, s.local("old/reef"), "/"))
			for _, err := range o.failed {
				if refused--; !errors.Is(err, syscall.EDQUOT) {
					t.Error(err)
				}
			}
			if refused != 0 {
				t.Errorf("the failures are %v", o.failed)
			}
		}
		s.write("reef/large", 4<<20)
		deliver(0)
		for i := range 15 {
			s.write(fmt.Sprint("reef/frame", i), 100)
		}
		deliver(5)
		used, err := simcluster.Walk(s.ctx, s.mover, reef.ID.Top())
		reef, _ = projects.Find(s.ctx, "/show/reef")
		if s.must(err); used.Files != 13 || reef.Bytes != used.Bytes || reef.Files != used.Files {
			t.Errorf("the project has %+v, and is charged as %+v", used, reef)
		}
		s.wantSound()
	})
}

// killAtRandom ends imports and exports at random moments, while nodes crash and the cluster resizes. It returns the files that
// were ever seen in part.
func killAtRandom(t *testing.T) (unwhole []string) {
	withStudio(t, withACLs, func(s studio) {
		s.fill()
		random, kills := rand.New(rand.NewPCG(1, 2)), 0
		var faults sync.WaitGroup
		for round := range 12 {
			switch node := simcluster.Target(simcluster.Name(round % 3)); round {
			case 2, 7:
				s.Crash(node, true)()
				s.Start(node)
			case 4, 9:
				faults.Wait()
				faults.Go(func() {
					if err := s.Scale(s.ctx, 6-round/3); err != nil {
						t.Error(err)
					}
				})
			}
			ctx, kill := context.WithTimeout(s.ctx, time.Duration(random.Int64N(int64(round+2)*int64(4*time.Millisecond))))
			if newOutcome(plain).Import(ctx, s.mover, s.user, s.local("old"), "/show") != nil {
				kills++
			}
			kill()
			ctx, kill = context.WithCancel(s.ctx)
			_ = newOutcome(transfer.Options{Changed: func(transfer.Action, string) { kill() }}).Export(ctx, s.mover, s.user, "/show", s.local("out"))
			kill()
			unwhole = append(append(unwhole, s.unwhole(s.worker.FS(), "show")...), s.unwhole(os.DirFS(s.dir), "out")...)
		}
		s.sh("touch ../out/" + leftOver)
		s.in(plain)
		s.out(plain)
		faults.Wait()
		if found := s.differences(); found != "" || kills < 3 {
			t.Errorf("after %d kills, the trees differ in:\n%s", kills, found)
		}
		s.wantSound()
	})
	return unwhole
}

func TestAKilledJobLeavesOnlyWholeFilesAndARepeatFinishesIt(t *testing.T) {
	if unwhole := killAtRandom(t); len(unwhole) > 0 {
		t.Errorf("%q were seen in part", unwhole)
	}
}

func TestAFileThatCannotBeFinishedGetsNoName(t *testing.T) {
	unwhole := func() (paths []string) {
		withStudio(t, withACLs, func(s studio) {
			projects, err := s.Admin().Projects(s.ctx)
			s.must(err, s.worker.Mkdir("show", 0o755))
			defer projects.Close()
			_, err = projects.Create(s.ctx, "/show", func(project.Usage) {})
			s.must(err)
			_, err = projects.SetQuota(s.ctx, "/show", new(int64(2<<20)), nil)
			s.must(err)
			s.write("large", 3<<20)
			s.in(plain, "large")
			paths = s.unwhole(s.worker.FS(), "show")
		})
		return paths
	}
	if len(unwhole()) > 0 {
		t.Error("a part of the file can be read")
	}
	defer transfer.RuleNameLast.Omit()()
	if len(unwhole()) == 0 {
		t.Error("no part is seen even without the rule")
	}
}

func TestAColdExportFetchesPacksAndNotFiles(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		const files = 300
		for i := range files {
			s.write(fmt.Sprintf("pass%d/frame%d", i%3, i), 1000)
		}
		s.in(plain)
		s.must(s.Stop(s.ctx))
		s.Start(simcluster.AllNodes)
		s.must(s.AwaitSettled(s.ctx))
		before := s.Bucket.Stats().Gets
		s.out(plain)
		if gets := s.Bucket.Stats().Gets - before; gets == 0 || gets > files/10 {
			t.Errorf("%d files took %d GETs", files, gets)
		}
	})
}

func TestAnImportGivesWayOnlyWhileOthersWrite(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		took := func(folder string) time.Duration {
			for i := range 200 {
				s.write(fmt.Sprint(folder, "/frame", i), 10)
			}
			began := time.Now()
			s.in(plain)
			return time.Since(began)
		}
		for i := range 40 { // That reaches every node.
			s.must(s.worker.MkdirAll(fmt.Sprint("render", i, "/frames"), 0o755))
		}
		beside := took("beside")
		time.Sleep(5 * time.Second)
		if alone := took("alone"); beside < 3*alone {
			t.Errorf("by the simulated clock it took %v beside a writer, and %v alone", beside, alone)
		}
	})
}
