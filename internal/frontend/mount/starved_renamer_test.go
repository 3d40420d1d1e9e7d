package mount_test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestAStarvedRenamerLeavesNoOldParentOnceAnotherMountHasSeenTheMove(t *testing.T) {
	devtest.Costly(t)
	a, b := inNewFolder(t, startBoxed(t), startMount(t))
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	start := func(args ...string) *exec.Cmd {
		job := exec.CommandContext(t.Context(), "taskset", append([]string{"-c", fmt.Sprint(processor)}, args...)...)
		must(t, job.Start())
		return job
	}
	hog := start("sh", "-c", "while :; do :; done")
	t.Cleanup(func() { _ = hog.Wait() }) // It has been killed.
	for round := range 30 {
		from, to := fmt.Sprint("old", round), fmt.Sprint("new", round)
		a.mkdirs(from, to, from+"/shot")
		want, inside := a.stat(to).Ino, a.enter(from+"/shot")
		renamer := start("chrt", "--idle", "0", "mv", a.path(from+"/shot"), a.path(to+"/shot"))
		for b.stat(to).Nlink == 2 {
			continue
		}
		var parent unix.Stat_t
		must(t, errors.Join(unix.Fstatat(int(inside.Fd()), "..", &parent, 0), renamer.Wait()))
		if parent.Ino != want {
			t.Fatalf("round %d gives the old parent", round)
		}
	}
}
