package mount_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// freezeWith returns once the mount is frozen, and the kernel has the first page of each view.
func (f folder) freezeWith(t *testing.T, views ...[]byte) {
	eventually(t, "the mount is frozen and the pages are there", func() bool { // a starved mount drops them by itself
		f.signal(t, unix.SIGCONT)
		for _, view := range views {
			peek(view, 0)
		}
		f.freeze(t)
		return !slices.ContainsFunc(views, func(view []byte) bool { return !isResident(t, view) })
	})
}

// overwriteWhileFrozen maps two files, and overwrites one while the kernel has their pages and the mount is frozen. It returns once the
// mount has dropped the old page.
func overwriteWhileFrozen(t *testing.T, a, b folder) (changed, unchanged []byte) {
	a.write("changed", "old")
	a.write("unchanged", "old")
	_, changed = b.mapFile("changed", os.O_RDONLY, 3)
	_, unchanged = b.mapFile("unchanged", os.O_RDONLY, 3)
	b.freezeWith(t, changed, unchanged)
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

func TestAMappingOutlastsAPauseIfItsPagesHaveNotChanged(t *testing.T) {
	a, b := twoMounts(t)
	const far = 64 << 20 // past any read-ahead
	changes := map[string]struct {
		size, offset int64
		data         string
	}{
		"an append":                   {2 * pageBytes, 2 * pageBytes, "n"},
		"an append within the page":   {3, 3, "n"},
		"a write to another page":     {far + 1, far, "n"},
		"a write of what it did have": {3, 1, "l"},
	}
	views := map[string][]byte{}
	for name, change := range changes {
		a.write(name, "old")
		must(t, os.Truncate(a.path(name), change.size))
		_, views[name] = b.mapFile(name, os.O_RDONLY, far+1)
	}
	b.freezeWith(t, slices.Collect(maps.Values(views))...)
	for name, change := range changes {
		writeAt(t, a.open(name, os.O_WRONLY), change.offset, change.data)
	}
	b.signal(t, unix.SIGCONT)
	for name, change := range changes {
		wantEqual(t, "the size after "+name, b.stat(name).Size, max(change.size, change.offset+1))
		wantEqual(t, "the byte of "+name, peek(views[name], int(change.offset)), change.data)
		wantEqual(t, "the first byte after "+name, peek(views[name], 0), "o")
	}
}

func TestAMappingThatHasShownOldBytesFailsAtItsOtherPagesToo(t *testing.T) {
	a, b := twoMounts(t)
	const far = 64 << 20
	a.write("file", "old")
	writeAt(t, a.open("file", os.O_WRONLY), far, "old")
	_, view := b.mapFile("file", os.O_RDONLY, far+3)
	b.freezeWith(t, view, view[far:])
	must(t, os.Truncate(a.path("file"), far+2))
	b.signal(t, unix.SIGCONT)
	eventually(t, "the unchanged page fails", func() bool { return peek(view, 0) == busError })
}

// The kernel keeps the pages of a closed file, but nothing can use them before the next open has dropped them.
func TestAFileThatWasClosedThroughAPauseCanBeMapped(t *testing.T) {
	a, b := twoMounts(t, mount.RuleNoGates)
	a.write("file", "old")
	file := b.open("file", os.O_RDONLY)
	_, err := sent(file)
	must(t, errors.Join(err, file.Close()))
	eventually(t, "the file is closed", func() bool { return unix.Access(mount.GatePath(b.dir, mount.AfterRelease, "file"), 0) == nil })
	b.freeze(t)
	time.Sleep(2 * clock.LeaseTerm) // so that the change has nothing to revoke
	a.write("file", "new")
	b.signal(t, unix.SIGCONT)
	_, view := b.mapFile("file", os.O_RDONLY, 3)
	wantEqual(t, "the byte", peek(view, 0), "n")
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

func TestALapseDropsPagesThoughJobsHaveAllTheProcessors(t *testing.T) {
	var mayHurry bool
	must(t, thread.Unovertaken(func(thread.ID) error { mayHurry = mount.IsRealTime(); return nil }))
	if !mayHurry {
		t.Skip("this needs real-time priority")
	}
	f := startFarm(t)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	starved := folder{startMountWith(t, f.Cluster, dir, f.CredentialFile(creds.Client), mount.RuleNoGates), t, dir}
	mapped := func(name string, size int) []byte {
		starved.write(name, strings.Repeat("o", size))
		_, view := starved.mapFile(name, os.O_RDONLY, size)
		return view
	}
	large, small := mapped("large", 2<<20), make([][]byte, 8*33) // The leases of over 32 end together, however they are spread over the shards.
	for i := range small {
		small[i] = mapped(fmt.Sprint(i), 1)
	}
	gate := mount.GatePath(dir, mount.AtDrop, "pages")
	for _, view := range append(small, large) {
		for at := 0; at < len(view); at += pageBytes {
			wantEqual(t, "the mapped byte", peek(view, at), "o")
		}
	}
	must(t, os.WriteFile(gate, nil, 0o644))
	f.fault(devcluster.Pause, "nodes")
	defer func() { must(t, os.Remove(gate)); f.fault(devcluster.Resume, "nodes") }()
	isGone := func(view []byte) bool { return !isResident(t, view) }
	eventually(t, "the large file's first page is gone", func() bool { return isGone(large) })
	eventually(t, "small files have been swept", func() bool { return slices.ContainsFunc(small, isGone) })
}

func TestAMappingFailsThatHasMissedAChangeWhichIsUndoneByNow(t *testing.T) {
	knownbug.Open(t, "U3", "the byte after an old one was shown is o")
	a, b := twoMounts(t)
	a.write("file", "old")
	_, view := b.mapFile("file", os.O_RDONLY, 3)
	b.freezeWith(t, view)
	file := a.open("file", os.O_WRONLY)
	writeAt(t, file, 0, "new")
	wantEqual(t, "the byte in the freeze", peek(view, 0), "o")
	writeAt(t, file, 0, "old")
	b.signal(t, unix.SIGCONT)
	b.stat("file")
	wantEqual(t, "the byte after an old one was shown", peek(view, 0), busError)
}

func TestAMappingFailsThatHasShownZerosForAnAppend(t *testing.T) {
	knownbug.Open(t, "U3", "the byte after a zero was shown is n")
	a, b := twoMounts(t)
	a.write("file", "old")
	_, view := b.mapFile("file", os.O_RDONLY, 4)
	b.freezeWith(t, view)
	writeAt(t, a.open("file", os.O_WRONLY), 3, "n")
	wantEqual(t, "the byte in the freeze", peek(view, 3), "\x00")
	b.signal(t, unix.SIGCONT)
	b.stat("file")
	wantEqual(t, "the byte after a zero was shown", peek(view, 3), busError)
}
