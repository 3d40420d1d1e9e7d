package transfer_test

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

var deleting = transfer.Options{Delete: true}

// Mounting leaves no trace, so each of these is an ordinary removal to any import.
func TestAMissingMountThatNoImportHasSeenKeepsItsCopy(t *testing.T) {
	for change, reported := range map[string]string{
		"true":                               "show",
		"mkdir show":                         "show",
		"ln -s elsewhere show":               "show",
		"mkdir show; touch show/a":           "show",
		"mkdir -p show/shot; touch show/log": "show",
		"mkdir show; touch show/a show/b":    "show",
		"mkdir -p show/shot; touch show/a show/shot/frame":        "show",
		"mv ../volume show; mkdir ../volume; mv show/* ../volume": "show",
		"mv ../volume show; mv show/shot ../volume":               "show/shot",
	} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir -p show/shot; touch other junk more show/a show/b show/shot/frame")
			s.in(plain)
			s.sh("rm junk; mv show ../volume; " + change)
			o := s.inUnconfirmed(deleting, "old", "/show")
			if o.failed[reported] == nil {
				s.Errorf("after %q the failures are %v", change, o.failed)
			}
			for _, path := range []string{"show/a", "show/b", "show/shot/frame"} {
				s.stat(path)
			}
			if _, err := s.worker.Lstat("show/junk"); err == nil {
				s.Errorf("after %q a removed file has kept its copy: %v", change, o.failed)
			}
			s.in(deleting)
			s.wantSame()
		})
	}
}

// inUnconfirmed imports without DeleteFolders.
func (s studio) inUnconfirmed(options transfer.Options, folder, at string) *outcome {
	o := newOutcome(options)
	o.DeleteFolders = false
	s.must(o.Import(s.ctx, s.mover, s.user, s.local(folder), at))
	return o
}

func TestAFolderThatIsMadeAgainNeverPassesForTheOneThatWasCopied(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("touch a b frame")
		s.in(plain)
		s.sh("cd ..; cp -a old volume; rm -r old; mkdir old; touch old/a old/b") // So it is if a mount above the source is missing.
		for _, options := range []transfer.Options{plain, {Delete: true, Exclude: []string{"frame"}}, {Share: 0, Shares: 2}, {Share: 1, Shares: 2}, s.listing("a"), s.listing("frame")} {
			s.inUnconfirmed(options, "old", "/show")
			if o := s.inUnconfirmed(deleting, "old", "/show"); o.failed["."] == nil {
				s.Errorf("after a run with %+v the failures are %v", options, o.failed)
			}
			s.stat("frame")
		}
	})
}

func TestAnImportDeletesFromAnUnmarkedCopyOnlyOnceItHasMatchedItsOriginal(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.must(s.worker.Mkdir("show", 0o755)) // A clone has no marks either.
		for _, name := range []string{"a", "b", "frame"} {
			s.must(s.worker.WriteFile("show/"+name, nil, 0o644))
		}
		s.sh("touch a b")
		s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, []string{"."})
		s.stat("frame")
		s.sh("touch frame")
		s.wantFailures(s.inUnconfirmed(plain, "old", "/show"), nil, nil)
		s.sh("rm frame")
		s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, nil)
		s.wantSame()
	})
}

func TestOrdinaryRemovalsNeedNoConfirmation(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("for d in . s1 s2 s3 s4 s4/in; do mkdir -p $d/empty; touch $d/a $d/b $d/c $d/junk; done")
		for _, change := range []string{"true", "find -name junk -delete; find -name empty -delete"} {
			s.sh(change)
			for share := range 3 {
				s.wantFailures(s.inUnconfirmed(transfer.Options{Delete: true, Share: share, Shares: 3}, "old", "/show"), nil, nil)
			}
			s.wantSame()
		}
		s.sh("rm -r s4 s1/a")
		s.wantFailures(s.inUnconfirmed(s.listing("s4/a"), "old", "/show"), nil, []string{"s4"})
		s.wantFailures(s.inUnconfirmed(s.listing("s4", "s1/a"), "old", "/show"), nil, []string{"s4"})
		s.wantChanges(s.in(s.listing("s1/a")))
		s.in(s.listing("s4"))
		s.wantSame()
	})
}

func TestStraysThatAnImportHasCopiedDoNotOutweighWhatIsLost(t *testing.T) {
	for _, first := range []transfer.Options{deleting, plain, {Share: 0, Shares: 2}, {Share: 1, Shares: 2}, {Delete: true, FormerMounts: []string{"show"}}} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir show; touch show/frame show/notes")
			s.in(plain)
			s.sh("rm show/*; cd show; touch a b c; mkdir d1 d2 d3 d4 d5 d6 d7 d8")
			for range 2 {
				s.inUnconfirmed(first, "old", "/show")
			}
			s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, []string{"show"})
			s.stat("show/frame")
			s.in(deleting)
			s.sh("rm show/a")
			s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, nil)
		})
	}
}

func TestStraysThatARunAddsUnawareOfALossDoNotOutweighIt(t *testing.T) {
	blind := transfer.Options{Delete: true, Exclude: []string{"*.exr"}}
	for name, first := range map[string]func(s studio){
		"a list":    func(s studio) { s.inUnconfirmed(s.listing("show/a", "show/b", "show/c"), "old", "/show") },
		"a pattern": func(s studio) { s.inUnconfirmed(blind, "old", "/show") },
		"links": func(s studio) {
			s.sh("ln show/a show/b show/c other")
			s.inUnconfirmed(s.listing("other"), "old", "/show")
		},
	} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir show other; touch show/1.exr show/2.exr")
			s.in(plain)
			s.sh("rm show/*; cd show; touch a b c")
			first(s)
			s.stat("show/c")
			for _, options := range []transfer.Options{deleting, {Delete: true, Exclude: []string{"2.*"}}} {
				if o := s.inUnconfirmed(options, "old", "/show"); o.failed["show"] == nil {
					s.Fatalf("after a run with %s, the next has made the changes %q", name, o.changed)
				}
			}
			s.stat("show/1.exr")
		})
	}
}

func TestStraysThatFollowAMoveIntoAnotherShareDoNotOutweighALoss(t *testing.T) {
	for share := range 2 {
		withStudio(t, withACLs, func(s studio) {
			s.sh("for d in 1 2 3 4 5 6; do mkdir from$d to$d; touch from$d/x from$d/y to$d/frame; seq $d > from$d/moved; done")
			s.in(plain)
			s.sh("rm to*/frame; for d in 1 2 3 4 5 6; do mv from$d/moved to$((d%6+1)); done")
			s.inUnconfirmed(transfer.Options{Delete: true, Share: share, Shares: 2}, "old", "/show")
			s.inUnconfirmed(deleting, "old", "/show")
			for d := range 6 {
				s.stat(fmt.Sprintf("to%d/frame", d+1))
			}
		})
	}
}

func TestRepeatsWithAListOrAPatternNeedNoConfirmation(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir listed cached; touch listed/v0 cached/v0 cached/notes")
		s.in(plain)
		for i := range 5 {
			s.must(s.worker.WriteFile(fmt.Sprintf("show/cached/%d.tmp", i), nil, 0o644))
		}
		for v := range 3 {
			from, to := fmt.Sprint("/v", v), fmt.Sprint("/v", v+1)
			s.sh(fmt.Sprintf("for d in listed cached; do rm $d%s; touch $d%s; done", from, to))
			s.wantFailures(s.inUnconfirmed(s.listing("listed"+from, "listed"+to), "old", "/show"), nil, nil)
			s.wantFailures(s.inUnconfirmed(transfer.Options{Delete: true, Exclude: []string{"*.tmp"}}, "old", "/show"), nil, nil)
		}
		// What the pattern leaves in sight is still guarded against a run without it.
		s.sh("rm cached/*; touch cached/a cached/b cached/c")
		s.inUnconfirmed(plain, "old", "/show")
		s.wantFailures(s.inUnconfirmed(transfer.Options{Delete: true, Exclude: []string{"*.tmp"}}, "old", "/show"), nil, []string{"cached"})
	})
}

func TestFilesFromAnotherFolderEndACopysOrigin(t *testing.T) {
	patterned := transfer.Options{Delete: true, Exclude: []string{"*.tmp"}}
	for name, add := range map[string]func(s studio){
		"a list":           func(s studio) { s.inUnconfirmed(s.listing("show/new"), "old", "/show") },
		"a confirmed list": func(s studio) { s.in(s.listing("show/new")) },
		"a whole run":      func(s studio) { s.sh("rm show/a"); s.inUnconfirmed(plain, "old", "/show") },
		"a pattern":        func(s studio) { s.inUnconfirmed(transfer.Options{Exclude: []string{"a"}}, "old", "/show") },
	} {
		for _, narrow := range []bool{false, true} {
			withStudio(t, withACLs, func(s studio) {
				s.sh("mkdir show; touch show/a show/b show/c show/d")
				s.in(plain)
				if narrow {
					s.sh("cd show; touch 1.tmp 2.tmp 3.tmp 4.tmp 5.tmp 6.tmp")
					s.in(plain)
					s.sh("mv show/*.tmp ..; touch show/e")
					s.inUnconfirmed(patterned, "old", "/show")
					s.sh("mv ../*.tmp show")
				}
				s.sh("mv show ../covered; cp -a ../covered show; touch show/new")
				add(s)
				s.stat("show/new")
				s.sh("rm -r show; mv ../covered show")
				if o := s.inUnconfirmed(patterned, "old", "/show"); o.failed["show"] == nil {
					s.Errorf("after %s, with a narrow origin %v, the covered folder has made the changes %q", name, narrow, o.changed)
				}
			})
		}
	}
}

func TestFoldersThatSharesMakeFromAListNeedNoConfirmation(t *testing.T) {
	for name, before := range map[string]func(s studio, folder string){
		"nothing": func(studio, string) {},
		"a share that has yet to mark them": func(s studio, folder string) {
			s.must(s.worker.Mkdir("show/"+folder, 0o700), s.worker.Chmod("show/"+folder, fs.ModeSticky|0o700))
		},
	} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("touch keep")
			s.in(plain)
			var paths []string
			for d := range 8 {
				shot := fmt.Sprint("shot", d)
				s.sh("mkdir " + shot + "; cd " + shot + "; touch a b junk")
				before(s, shot)
				paths = append(paths, shot+"/a", shot+"/b", shot+"/junk")
			}
			options := s.listing(paths...)
			for share := range 3 {
				options.Share, options.Shares = share, 3
				s.wantFailures(s.inUnconfirmed(options, "old", "/show"), nil, nil)
			}
			s.sh("rm */junk")
			if o := s.inUnconfirmed(deleting, "old", "/show"); len(o.failed) > 0 {
				s.Fatalf("after %s the failures are %v", name, o.failed)
			}
			s.wantSame()
		})
	}
}

func TestAFolderThatAShareMakesForALinkNeedsNoConfirmation(t *testing.T) {
	for first := range 2 {
		withStudio(t, withACLs, func(s studio) {
			s.sh("touch keep")
			s.in(plain)
			var paths []string
			for d := range 8 {
				shot := fmt.Sprint("shot", d)
				s.sh(fmt.Sprintf("mkdir %[1]s; touch %[1]s/a %[1]s/b %[1]s/junk; ln %[1]s/a %[1]s.a", shot))
				paths = append(paths, shot+".a", shot+"/a", shot+"/b", shot+"/junk")
			}
			options := s.listing(paths...)
			for _, share := range []int{first, 1 - first} {
				options.Share, options.Shares = share, 2
				s.wantFailures(s.inUnconfirmed(options, "old", "/show"), nil, nil)
			}
			s.sh("rm */junk")
			s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, nil)
		})
	}
}

func TestAMountPassesOnlyForTheFolderThatItShows(t *testing.T) {
	for before, wasMounted := range map[string]bool{"touch show/a show/b show/frame": false, "touch ../volume/a ../volume/b ../volume/frame": true} {
		withStudio(t, withACLs, func(s studio) {
			if s.sh("mkdir show ../volume; " + before); wasMounted {
				s.whileVolumeIsMounted(func() { s.in(plain) })
			} else {
				s.in(plain)
			}
			s.sh("sleep .02; cd ..; rm -r volume; mkdir volume; touch volume/a volume/b") // On ext4 it mostly gets its former number.
			s.whileVolumeIsMounted(func() {
				for range 2 {
					s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, []string{"show"})
				}
				s.stat("show/frame")
				s.in(transfer.Options{Delete: true, FormerMounts: []string{"show"}})
				s.sh("rm show/a")
				s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, nil)
			})
		})
	}
}

func TestARemovalFromAnOverlayNeedsNoConfirmation(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("cd ..; mkdir -p low/show up work; touch low/show/a low/show/b low/show/junk")
		if err := unix.Mount("overlay", s.local("old"), "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/low,upperdir=%[1]s/up,workdir=%[1]s/work", s.dir)); err != nil {
			s.Skip("it needs an overlay:", err)
		}
		defer func() { s.must(unix.Unmount(s.local("old"), unix.MNT_DETACH)) }()
		s.in(plain)
		s.sh("sleep .02; rm show/junk")
		s.wantChanges(s.wantFailures(s.inUnconfirmed(deleting, "old", "/show"), nil, nil), "delete show/junk", "update show")
	})
}

func TestOneConfirmationIsEnoughForACopyWithAnExcludedName(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.must(s.worker.Mkdir("show", 0o755), s.worker.WriteFile("show/.DS_Store", nil, 0o644))
		s.sh("touch a b junk")
		options := transfer.Options{Delete: true, Exclude: []string{".DS_Store"}}
		s.in(options)
		s.sh("rm junk")
		s.wantFailures(s.inUnconfirmed(options, "old", "/show"), nil, nil)
		s.stat(".DS_Store")
	})
}

func TestAStrayFileDoesNotPassForAMissingMount(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show ../volume; touch show/stray ../volume/frame")
		s.whileVolumeIsMounted(func() { s.in(plain) })
		s.wantVolumeKept()
	})
}

func (s studio) whileVolumeIsMounted(do func()) {
	if err := unix.Mount(s.local("volume"), s.local("old/show"), "", unix.MS_BIND, ""); err != nil {
		s.Skip("it needs the right to mount:", err)
	}
	defer func() { s.must(unix.Unmount(s.local("old/show"), unix.MNT_DETACH)) }()
	do()
}

func (s studio) wantVolumeKept() {
	s.stat("show/frame")
	s.must(newOutcome(transfer.Options{Delete: true}).Import(s.ctx, s.mover, s.user, s.local("old"), "/show"))
	if _, err := s.worker.Lstat("show/show/frame"); err != nil {
		s.Errorf("the volume's copy is gone: %v", err)
	}
}

func TestAMissingMountKeepsItsCopyUntilItIsCalledAFormerOne(t *testing.T) {
	for _, change := range []string{"rmdir show", "rmdir show; ln -s elsewhere show", "mkdir show/shot; touch show/shot/stray"} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir -p show ../volume/shot; touch other junk ../volume/shot/frame")
			s.whileVolumeIsMounted(func() { s.in(plain) })
			s.sh("rm junk; " + change)
			s.must(newOutcome(s.listing("show/shot/frame")).Import(s.ctx, s.mover, s.user, s.local("old"), "/show"))
			if o := s.in(deleting, "show"); !strings.Contains(fmt.Sprint(o.failed["show"]), `--former-mount "show"`) || o.Counts.Deleted.Load() != 1 {
				s.Errorf("after %q the changes are %q, and the failures %q", change, o.changed, o.failed)
			}
			s.stat("show/shot/frame")
			s.in(transfer.Options{Delete: true, FormerMounts: []string{"show/"}})
			s.wantSame()
		})
	}
}

func TestAVolumeThatIsNoLongerAMountIsImportedAsUsual(t *testing.T) {
	for _, change := range []string{"rmdir show; mv ../volume show; rm show/shot/junk", "cp -a ../volume/* show"} {
		withStudio(t, withACLs, func(s studio) {
			s.sh("mkdir -p show ../volume/shot; touch ../volume/notes ../volume/shot/frame ../volume/shot/junk")
			s.whileVolumeIsMounted(func() { s.in(plain) })
			s.sh(change)
			s.in(transfer.Options{Delete: true, Exclude: []string{"*.tmp"}})
			s.sh("rm -r show/shot")
			s.in(deleting)
			s.wantSame()
		})
	}
}

func TestABareFolderThatIsBoundDoesNotPassForItsVolume(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show ../volume; touch ../volume/frame")
		s.whileVolumeIsMounted(func() { s.in(plain) })
		s.sh("mv ../volume ../real; mkdir ../volume")
		s.whileVolumeIsMounted(func() {
			s.in(transfer.Options{Exclude: []string{"frame"}})
			s.wantVolumeKept()
		})
	})
}

func TestABareFolderWithTheNumberOfItsVolumesRootDoesNotPassForIt(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show ../volume; touch ../volume/frame")
		s.whileVolumeIsMounted(func() { s.in(plain) })
		s.sh("mv ../volume/frame ..; rmdir show; mv ../volume show")
		s.wantVolumeKept()
	})
}

func TestAnImportThatExcludesAMissingMountsFilesKeepsItsMark(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir -p show/logs ../volume/logs; touch ../volume/frame")
		s.whileVolumeIsMounted(func() { s.in(plain) })
		s.in(transfer.Options{Exclude: []string{"frame"}})
		s.wantVolumeKept()
	})
}

func TestAStrayFileDoesNotPassForAMissingTop(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show ../volume; touch show/stray ../volume/frame")
		s.whileVolumeIsMounted(func() { s.must(newOutcome(plain).Import(s.ctx, s.mover, s.user, s.local("old/show"), "/show")) })
		for _, c := range []struct {
			options transfer.Options
			failing []string
		}{{plain, nil}, {deleting, []string{"."}}} {
			o := newOutcome(c.options)
			s.wantFailures(o, o.Import(s.ctx, s.mover, s.user, s.local("old/show"), "/show"), c.failing)
			s.stat("frame")
		}
	})
}

func TestAMissingMountKeepsTheCopyThatAnotherToolHasMade(t *testing.T) {
	for _, strays := range []string{"", "show/stray"} {
		withStudioAt(t, time.Now().Add(time.Hour), withACLs, func(s studio) {
			s.sh("mkdir show empty; touch other " + strays)
			s.must(s.worker.MkdirAll("show/show", 0o755), s.worker.WriteFile("show/show/frame", nil, 0o644))
			s.in(deleting, "show")
			s.in(plain)
			s.must(s.worker.WriteFile("show/empty/junk", nil, 0o644))
			s.wantChanges(s.in(deleting, "show"), "delete empty/junk", "update empty")
			s.stat("show/frame")
		})
	}
}

func TestAFolderThatIsEmptiedAfterAnotherToolsCopyIsEmptiedThereToo(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.must(s.worker.MkdirAll("show/show", 0o755), s.worker.WriteFile("show/show/frame", nil, 0o644))
		s.sh("mkdir show")
		s.in(deleting)
		s.wantSame()
	})
}

func TestAMountThatFstabListsKeepsItsCopy(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir 'new show' gone usb; touch 'new show/frame' gone/frame usb/frame")
		s.in(plain)
		s.sh("rm -r */frame gone; ln -s old ../link")
		table := "# TOP/usb is rare\n\nfiler:/a TOP/new\\040show nfs rw 0 0\nfiler:/b TOP/../link/gone/ nfs\n/dev/sdz TOP/usb auto ro,noauto\n/dev/sdy none swap sw\n"
		s.must(os.WriteFile(s.local("fstab"), []byte(strings.ReplaceAll(table, "TOP", s.local("old"))), 0o644))
		defer transfer.UseFstab(s.local("fstab"))()
		if o := s.in(deleting, "gone", "new show"); o.Counts.Deleted.Load() != 1 {
			s.Errorf("the changes are %q", o.changed)
		}
	})
}

func TestAnImportLooksIntoNoMountThatOnlyFstabLeadsTo(t *testing.T) {
	looked := false
	path := transfer.Resolved("/proc/self/cwd/scratch", func(dir string) bool {
		looked = looked || dir != "/proc"
		return dir == "/proc"
	})
	if looked || path != "/proc/self/cwd/scratch" {
		t.Errorf("the path has become %q", path)
	}
}

func TestAUserAddsNoFileToAnothersCopyOfAnotherFolder(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("chmod 777 .; touch a b; mkdir -m 777 ../mine; touch ../mine/new")
		s.in(plain)
		s.user = artist
		s.wantChanges(s.wantFailures(s.inUnconfirmed(plain, "mine", "/show"), nil, []string{"."}))
	})
}
