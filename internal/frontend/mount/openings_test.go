package mount_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
)

// wantLocksKeptAfter holds the first of some opens up at its backing file, and checks the mappings of them all.
func wantLocksKeptAfter(t *testing.T, a, b folder, opens int, meanwhile func()) {
	a.write("file", "-")
	b.open("file", os.O_RDONLY)
	gate, files := mount.StepGate(b.dir, backing.Opening), make([]*os.File, opens)
	must(t, os.WriteFile(gate, nil, 0o644))
	t.Cleanup(func() { _ = os.Remove(gate) })
	var openers errgroup.Group
	for i := range files {
		openers.Go(func() (err error) {
			files[i], err = os.Open(b.path("file"))
			return err
		})
		eventually(t, "an open is at the gate", func() bool { return unix.Access(gate+".reached", 0) == nil })
	}
	meanwhile()
	must(t, os.Remove(gate))
	must(t, openers.Wait())
	for _, file := range files {
		if !keepsLockWhileOnlyMapped(a, b, file, func() {}) {
			t.Error("a mapping has lost its lock")
		}
	}
}

func TestTheMappingsOfUnseenOpensAtOneMomentKeepTheirLocks(t *testing.T) {
	needBacking(t)
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates))
	wantLocksKeptAfter(t, a, b, 3, func() { time.Sleep(300 * time.Millisecond) })
}

func TestAMappingKeepsItsLockAfterACrashInItsOpen(t *testing.T) {
	needBacking(t)
	a, b := withKeeper(t, mount.RuleNoGates)
	wantLocksKeptAfter(t, a, b, 1, b.crash)
}
