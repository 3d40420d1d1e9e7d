package mount_test

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// stageSubmount mounts something below a folder. Its name has been kept, if the mount keeps any, and the next walk asks about it.
func stageSubmount(a, b folder) {
	a.mkdirs("old/tmp")
	b.mountBelow("old/tmp")
	for range 5 {
		b.stat("old")
	}
	must(a.t, os.Chmod(a.path("old"), 0o775))
}

// walkBeforeTheMove lets a walk through a folder's old name go on while the move is still held up, for as long as wait takes. It
// reports whether the walk ended meanwhile, and what became of the mount below the folder.
func walkBeforeTheMove(t *testing.T, a, b folder, wait func(walked <-chan struct{})) (early bool, below error) {
	stageSubmount(a, b)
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
// mount below the folder.
func walkAfterTheMove(t *testing.T, a, b folder) error {
	stageSubmount(a, b)
	finishWalk := b.heldUp(mount.AtLookup, "old", func() error { return b.walkTo("old") })
	must(t, a.rename("old", "new"))
	must(t, b.walkTo("new"))
	wantError(t, finishWalk(), unix.ENOENT)
	return b.walkTo("new/tmp/scratch")
}

func (f folder) walkTo(name string) error { return unix.Stat(f.path(name), new(unix.Stat_t)) }

// bareFolder is the root of a FUSE server that has nothing of Shoal's. It answers one look-up late.
type bareFolder struct {
	*fusefs.LoopbackNode
	holds         atomic.Bool
	reached, goOn chan struct{}
}

func (d *bareFolder) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fusefs.Inode, syscall.Errno) {
	if name == "old" && d.holds.Swap(false) {
		close(d.reached)
		<-d.goOn
	}
	return d.LoopbackNode.Lookup(ctx, name, out)
}

// kernelKeepsMovedMounts asks such a server whether the mounts below a folder stay if a walk is told that its old name is gone after
// the entry has moved.
func kernelKeepsMovedMounts(t *testing.T) bool {
	behind := t.TempDir()
	must(t, os.MkdirAll(behind+"/old/tmp", 0o755))
	root := &fusefs.LoopbackRoot{Path: behind}
	top := &bareFolder{LoopbackNode: &fusefs.LoopbackNode{RootData: root}, reached: make(chan struct{}), goOn: make(chan struct{})}
	root.RootNode = top
	bare := serveLoopback(t, root)
	must(t, unix.Mount("none", bare+"/old/tmp", "tmpfs", 0, "size=1m"))
	top.holds.Store(true)
	walked := make(chan error)
	go func() { walked <- unix.Stat(bare+"/old", new(unix.Stat_t)) }()
	<-top.reached
	must(t, errors.Join(os.Rename(behind+"/old", behind+"/new"), unix.Stat(bare+"/new", new(unix.Stat_t))))
	close(top.goOn)
	wantError(t, <-walked, unix.ENOENT)
	return unix.Unmount(bare+"/new/tmp", unix.MNT_DETACH) == nil
}

// wantWalksToAwaitTheMove also wants the mount below to stay, if this kernel keeps any. A walk waits for no longer than a lease, so
// only a prompt round counts.
func wantWalksToAwaitTheMove(t *testing.T, folders func() (a, b folder)) {
	kernelKeeps := kernelKeepsMovedMounts(t)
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
	renamer, walker := startMount(t), startMount(t, mount.RuleNoGates)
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
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleMoveFirst)
	_, below := walkBeforeTheMove(t, a, b, func(walked <-chan struct{}) { <-walked })
	wantError(t, below, unix.ENOENT)
}

// The walk has taken the entry, and asks about it only once the rename has returned.
func TestAWalkFromBeforeAMountsOwnRenameFindsTheFolderOnlyByTheRule(t *testing.T) {
	needStacks(t)
	byTheRule(t, mount.RuleKeepOwnMounts, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := twoMounts(t, append(omitted, mount.RuleNoGates)...)
		a.mkdirs("done")
		stageSubmount(a, b)
		finishWalk := b.heldUp(mount.AtLookup, "old", func() error { return b.walkTo("old/tmp/scratch") })
		must(t, b.rename("old", "done/new"))
		found := finishWalk() == nil
		b.wantAbsent("old")
		return found && b.walkTo("done/new/tmp/scratch") == nil
	})
}

// Neither may a job find the old name once it has seen the new one on another mount.
func TestAMountsOwnRenameKeepsTheMountsBelowABusyFolder(t *testing.T) {
	needStacks(t)
	renamer, other := twoMounts(t)
	for _, name := range []string{"new", "n", "old.longer", "done/old", "swapped"} {
		for range 3 {
			a, b := inNewFolder(t, other.mounted, renamer.mounted)
			b.mkdirs("old/tmp", "done")
			b.mountBelow("old/tmp")
			flags := uint(0)
			if name == "swapped" {
				b.mkdirs(name)
				flags = unix.RENAME_EXCHANGE
			}
			var jobs, started sync.WaitGroup
			for job := range 3 {
				started.Add(1)
				jobs.Go(func() {
					for polls := 0; ; polls++ {
						if polls == 5 {
							started.Done()
						}
						moved := job == 0 && a.walkTo(name+"/tmp") == nil
						if b.walkTo("old/tmp") != nil {
							return
						} else if moved {
							t.Errorf("the old name works after another mount has shown %s", name)
						}
					}
				})
			}
			started.Wait()
			must(t, unix.Renameat2(unix.AT_FDCWD, b.path("old"), unix.AT_FDCWD, b.path(name), flags))
			jobs.Wait()
			if flags == 0 { // A late walk through either name of an exchange looks like one through the other.
				b.wantContent(name+"/tmp/scratch", "local")
			}
		}
	}
}
