package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// kernelsMode returns the permissions by which the kernel judges a caller whose own reply it has discarded.
func kernelsMode(t *testing.T, fd int) uint16 {
	var stat unix.Statx_t
	must(t, unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &stat))
	return stat.Mode & 0o777
}

func TestALateVoucherBringsNoOldModeBackOnlyByTheRule(t *testing.T) {
	byTheRule(t, fusedev.RuleDiscardOutdated, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, omitted...)
		a.mkdirs("other")
		lib := int(b.open("lib", unix.O_PATH).Fd())
		look := func() error { return unix.Fstat(lib, new(unix.Stat_t)) }
		gate := mount.GatePath(b.dir, mount.AtVouch, fmt.Sprint(a.stat("lib").Ino))
		must(t, os.WriteFile(gate, nil, 0o644))
		eventually(t, "the voucher is late", func() bool {
			must(t, look())
			_, err := os.Lstat(gate + ".reached")
			return err == nil
		})
		must(t, errors.Join(os.Chmod(a.path("lib"), 0o700), look(), os.Remove(gate)))
		b.statUntilLasting("other") // The voucher has gone on.
		return kernelsMode(t, lib) == 0o700
	})
}

// The voucher finds the top anew after each idle spell.
func TestAProjectsTopKeepsItsModeThroughAPauseOnlyByTheRule(t *testing.T) {
	byTheRule(t, fusedev.RuleDiscardOutdated, func(t *testing.T, omitted ...*rule.Rule) bool {
		needKeptNames(t)
		t.Parallel()
		_, vendor := withVendor(t, omitted...)
		f := folder{vendor, t, vendor.dir}
		top, shot := int(f.open(".", unix.O_PATH).Fd()), int(f.open("shot", unix.O_PATH).Fd())
		use := func(dir int) {
			for range 20 {
				must(t, unix.Fstat(dir, new(unix.Stat_t)))
				time.Sleep(20 * time.Millisecond)
			}
		}
		for range tries(omitted) {
			use(top)
			time.Sleep(mount.HeldFor + time.Second)
			if use(shot); kernelsMode(t, top) != 0o755 {
				return false
			}
		}
		return true
	})
}
