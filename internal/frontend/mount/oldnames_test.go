package mount_test

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// Before Linux 6.14 a look-up that waits in the kernel's queue takes the name to which its entry moves meanwhile.
func TestAFoldersOldNameIsGoneForAWalkThatQueuesDuringItsMoveOnlyByTheRule(t *testing.T) {
	needOldKernel(t)
	t.Parallel()
	for _, to := range []string{"new", "o", "olde"} {
		t.Run(to, func(t *testing.T) {
			byTheRule(t, mount.RuleOwnName, func(t *testing.T, omitted ...*rule.Rule) bool {
				if len(to) == len("old") {
					return isOldNameGone(t, "old", to, omitted...)
				}
				return isOldNameGone(t, "link", to, omitted...) // A name of another length shows by itself.
			})
		})
	}
}

// The mount sees neither name in such a caller's path.
func TestAFoldersOldNameIsGoneForAWalkThroughALinkThatQueuesDuringItsMove(t *testing.T) {
	knownbug.Open(t, "N43", "whether the old name is gone is false")
	needOldKernel(t)
	wantEqual(t, "whether the old name is gone", isOldNameGone(t, "link", "new"), true)
}

func needOldKernel(t *testing.T) {
	if needStacks(t); !devtest.IsLinuxBefore(t, 6, 14) {
		t.Skip("this kernel asks about the name that the walk has")
	}
}

func isOldNameGone(t *testing.T, path, to string, omitted ...*rule.Rule) bool {
	renamer, walker := startMount(t), startMount(t, append(omitted, mount.RuleNoGates, mount.RuleLastSoon)...)
	for range 10 { // the mount may get through the backlog before it answers
		a, b := inNewFolder(t, renamer, walker)
		err := walkBehindABacklog(t, a, b, path, to)
		if err == nil {
			return false
		}
		wantError(t, err, unix.ENOENT)
	}
	return true
}

// walkBehindABacklog renames a folder, and then has the other mount read a walk through the old name only after it has answered
// one through the new. It returns the first one's outcome.
func walkBehindABacklog(t *testing.T, a, b folder, path, to string) (outcome error) {
	const backlog, toQueue = 200, 100 * time.Millisecond
	parent := int(b.open(".", unix.O_PATH).Fd())
	walk := func(name string) error { return unix.Fstatat(parent, name, new(unix.Stat_t), 0) }
	a.mkdirs("old")
	if path == "link" { // It lies outside, so that it takes no request.
		path = t.TempDir() + "/link"
		must(t, os.Symlink(fmt.Sprint("/proc/self/fd/", parent, "/old"), path))
	}
	coolDown()
	must(t, walk("old"))
	gate := mount.GatePath(b.dir, mount.AtReply, to)
	must(t, os.WriteFile(gate, nil, 0o644))
	must(t, a.rename("old", to))

	var callers sync.WaitGroup
	callers.Go(func() { _ = walk(to) }) // unless the mount is following by itself
	eventually(t, "the reply that moves the folder is at the gate", func() bool {
		_, err := os.Lstat(gate + ".reached")
		return err == nil
	})
	must(t, walk(".")) // The parent's attributes get a timeout, so the look-up is the walk's first request.
	b.signal(t, unix.SIGSTOP)
	for range backlog {
		callers.Go(func() { _ = unix.Fstatfs(parent, new(unix.Statfs_t)) })
	}
	time.Sleep(toQueue)
	callers.Go(func() { outcome = walk(path) })
	time.Sleep(toQueue)
	must(t, os.Remove(gate))
	b.signal(t, unix.SIGCONT)
	callers.Wait()
	must(t, os.Remove(gate+".reached"))
	return outcome
}
