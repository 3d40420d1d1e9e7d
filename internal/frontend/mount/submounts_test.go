package mount_test

import (
	"cmp"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// walkBeforeTheMove lets a walk through a folder's old name go on while the move is still held up, for as long as wait takes. It
// returns what became of the mount below the folder.
func walkBeforeTheMove(t *testing.T, a, b folder, wait func(walked <-chan struct{})) error {
	walk := func(name string) error { return unix.Stat(b.path(name), new(unix.Stat_t)) }
	a.mkdirs("old/tmp")
	b.mountBelow("old/tmp")
	finishWalk := b.heldUp(mount.AtLookup, "old", func() error { return walk("old") })
	finishMove := b.heldUp(mount.AtLookup, "new", func() error { return cmp.Or(a.rename("old", "new"), walk("new")) })
	var outcome error
	walked := make(chan struct{})
	go func() { outcome = finishWalk(); close(walked) }()
	wait(walked)
	must(t, finishMove())
	<-walked
	wantError(t, outcome, unix.ENOENT)
	_, err := os.Stat(b.path("new/tmp/scratch"))
	return err
}

func TestAWalkThroughAFoldersOldNameWaitsForItsMountsToMove(t *testing.T) {
	needRoot(t)
	devtest.NeedLinux(t, 7, 3)
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleLastSoon)
	must(t, walkBeforeTheMove(t, a, b, func(<-chan struct{}) { time.Sleep(200 * time.Millisecond) }))
}

// A walk waits for no longer than a lease, so only a prompt round counts.
func TestAnUnseenWalkThroughAFoldersOldNameWaitsForItsMountsToMove(t *testing.T) {
	needRoot(t)
	devtest.NeedLinux(t, 7, 3)
	t.Parallel()
	renamer, walker := startMount(t), startBoxed(t, mount.RuleNoGates)
	eventually(t, "a round is prompt", func() bool {
		a, b := inNewFolder(t, renamer, walker)
		began := time.Now()
		err := walkBeforeTheMove(t, a, b, func(<-chan struct{}) { time.Sleep(200 * time.Millisecond) })
		if time.Since(began) < clock.LeaseTerm {
			must(t, err)
		}
		return err == nil
	})
}

func TestWithoutWaitingForTheMoveAWalkDetachesMounts(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleLastSoon, mount.RuleMoveFirst)
	wantError(t, walkBeforeTheMove(t, a, b, func(walked <-chan struct{}) { <-walked }), unix.ENOENT)
}
