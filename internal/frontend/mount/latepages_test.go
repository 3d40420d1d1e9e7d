package mount_test

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// overwriteWhileFrozen maps two files, and overwrites one while the kernel has their pages and the mount is frozen. It returns once the
// mount has dropped the old page.
func overwriteWhileFrozen(t *testing.T, a, b folder) (changed, unchanged []byte) {
	a.write("changed", "old")
	a.write("unchanged", "old")
	_, changed = b.mapFile("changed", os.O_RDONLY, 3)
	_, unchanged = b.mapFile("unchanged", os.O_RDONLY, 3)
	eventually(t, "the mount is frozen and the pages are there", func() bool { // a starved mount drops them by itself
		b.signal(t, unix.SIGCONT)
		peek(changed, 0)
		peek(unchanged, 0)
		b.freeze(t)
		return isResident(t, changed) && isResident(t, unchanged)
	})
	writeAt(t, a.open("changed", os.O_WRONLY), 0, "new")
	b.signal(t, unix.SIGCONT)
	eventually(t, "the old page is gone", func() bool { return peek(changed, 0) != "o" })
	return changed, unchanged
}

func TestAMappingThatHasShownOldBytesFails(t *testing.T) {
	a, b := twoMounts(t)
	changed, unchanged := overwriteWhileFrozen(t, a, b)
	wantEqual(t, "the byte of the changed file", peek(changed, 0), unix.EFAULT.Error())
	wantEqual(t, "the byte of the other file", peek(unchanged, 0), "o")
	_, again := b.mapFile("changed", os.O_RDONLY, 3)
	wantEqual(t, "the byte for the next job", peek(again, 0), "n")
}

func TestWithoutItsRuleAMappingGoesOnAfterOldBytes(t *testing.T) {
	a, b := twoMounts(t, mount.RuleFailLatePages)
	changed, _ := overwriteWhileFrozen(t, a, b)
	wantEqual(t, "the byte of the changed file", peek(changed, 0), "n")
}

func TestPagesPastWhatALapseCouldDropAreDroppedEarly(t *testing.T) {
	a, b := twoMounts(t, mount.RuleRoomyPages)
	const size = 2 << 20
	a.write("file", strings.Repeat("o", size))
	_, view := b.mapFile("file", os.O_RDONLY, size)
	for at := 0; at < size; at += pageBytes {
		wantEqual(t, "the mapped byte", peek(view, at), "o")
	}
	eventually(t, "the first page is gone", func() bool { return !isResident(t, view) })
}
