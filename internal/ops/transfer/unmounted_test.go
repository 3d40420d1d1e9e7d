package transfer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

var deleting = transfer.Options{Delete: true}

// Mounting leaves no trace, so this is an ordinary removal to any import.
func TestAMissingMountThatNoImportHasSeenKeepsItsCopy(t *testing.T) {
	knownbug.Open(t, "I35", "the volume's copy is gone")
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show; touch show/frame")
		s.in(plain)
		s.sh("mv show ../volume; mkdir show")
		s.whileVolumeIsMounted(func() {})
		s.wantVolumeKept()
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
