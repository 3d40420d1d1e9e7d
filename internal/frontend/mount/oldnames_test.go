package mount_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// Before Linux 6.14 a look-up that waits in the kernel's queue takes the name to which its entry moves meanwhile.
func TestAFoldersOldNameIsGoneForAWalkThatQueuesDuringItsMove(t *testing.T) {
	knownbug.Open(t, "N43", "got error <nil>, want no such file")
	if !devtest.IsLinuxBefore(t, 6, 14) {
		t.Skip("this kernel asks about the name that the walk has")
	}
	renamer, walker := startMount(t), startMount(t, mount.RuleNoGates, mount.RuleLastSoon)
	for range 10 { // the mount may get through the backlog before it answers
		a, b := inNewFolder(t, renamer, walker)
		wantError(t, walkBehindABacklog(t, a, b), unix.ENOENT)
	}
}

// walkBehindABacklog renames a folder, and then has the other mount read a walk through the old name only after it has answered
// one through the new. It returns the first one's outcome.
func walkBehindABacklog(t *testing.T, a, b folder) (outcome error) {
	const backlog, toQueue = 200, 100 * time.Millisecond
	parent := int(b.open(".", unix.O_PATH).Fd())
	walk := func(name string) error { return unix.Fstatat(parent, name, new(unix.Stat_t), 0) }
	a.mkdirs("old")
	coolDown()
	must(t, walk("old"))
	gate := mount.GatePath(b.dir, mount.AtReply, "new")
	must(t, os.WriteFile(gate, nil, 0o644))
	must(t, a.rename("old", "new"))

	var callers sync.WaitGroup
	callers.Go(func() { _ = walk("new") }) // unless the mount is following by itself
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
	callers.Go(func() { outcome = walk("old") })
	time.Sleep(toQueue)
	must(t, os.Remove(gate))
	b.signal(t, unix.SIGCONT)
	callers.Wait()
	must(t, os.Remove(gate+".reached"))
	return outcome
}
