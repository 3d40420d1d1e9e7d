package mount_test

import (
	"cmp"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// walkBeforeTheMove lets a walk through a folder's old name go on while the move is still held up, for as long as wait takes. It
// reports whether the walk ended meanwhile, and what became of the mount below the folder.
func walkBeforeTheMove(t *testing.T, a, b folder, wait func(walked <-chan struct{})) (early bool, below error) {
	a.mkdirs("old/tmp")
	b.mountBelow("old/tmp")
	finishWalk := b.heldUp(mount.AtLookup, "old", func() error { return b.walkTo("old") })
	finishMove := b.heldUp(mount.AtLookup, "new", func() error { return cmp.Or(a.rename("old", "new"), b.walkTo("new")) })
	var outcome error
	walked := make(chan struct{})
	go func() { outcome = finishWalk(); close(walked) }()
	wait(walked)
	select {
	case <-walked:
		early = true
	default:
	}
	must(t, finishMove())
	<-walked
	wantError(t, outcome, unix.ENOENT)
	return early, b.walkTo("new/tmp/scratch")
}

// walkAfterTheMove answers a walk through a folder's old name once the kernel has moved the folder. It returns what became of the
// mount below the folder, which is the kernel's choice alone.
func walkAfterTheMove(t *testing.T, a, b folder) error {
	a.mkdirs("old/tmp")
	b.mountBelow("old/tmp")
	finishWalk := b.heldUp(mount.AtLookup, "old", func() error { return b.walkTo("old") })
	must(t, a.rename("old", "new"))
	must(t, b.walkTo("new"))
	wantError(t, finishWalk(), unix.ENOENT)
	return b.walkTo("new/tmp/scratch")
}

func (f folder) walkTo(name string) error { return unix.Stat(f.path(name), new(unix.Stat_t)) }

// wantWalksToAwaitTheMove also wants the mount below to stay, if this kernel keeps any. A walk waits for no longer than a lease, so
// only a prompt round counts.
func wantWalksToAwaitTheMove(t *testing.T, folders func() (a, b folder)) {
	a, b := folders()
	kernelKeeps := walkAfterTheMove(t, a, b) == nil
	eventually(t, "a round is prompt", func() bool {
		a, b := folders()
		began := time.Now()
		early, below := walkBeforeTheMove(t, a, b, func(<-chan struct{}) { time.Sleep(200 * time.Millisecond) })
		right := !early && (below == nil || !kernelKeeps)
		if !right && time.Since(began) < clock.LeaseTerm {
			t.Fatalf("the walk ended before the move: %v; the mount below gives %v", early, below)
		}
		return right
	})
}

func TestAWalkThroughAFoldersOldNameWaitsForItsMountsToMove(t *testing.T) {
	needRoot(t)
	t.Parallel()
	renamer, walker := startMount(t), startMount(t, mount.RuleNoGates, mount.RuleLastSoon)
	wantWalksToAwaitTheMove(t, func() (a, b folder) { return inNewFolder(t, renamer, walker) })
}

func TestAnUnseenWalkThroughAFoldersOldNameWaitsForItsMountsToMove(t *testing.T) {
	needRoot(t)
	t.Parallel()
	renamer, walker := startMount(t), startBoxed(t, mount.RuleNoGates)
	wantWalksToAwaitTheMove(t, func() (a, b folder) { return inNewFolder(t, renamer, walker) })
}

func TestWithoutWaitingForTheMoveAWalkDetachesMounts(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleLastSoon, mount.RuleMoveFirst)
	_, below := walkBeforeTheMove(t, a, b, func(walked <-chan struct{}) { <-walked })
	wantError(t, below, unix.ENOENT)
}
