package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestAUserWhoMayNotEnterTheRootCannotMountForOthers(t *testing.T) {
	needRoot(t)
	_, c, a, _ := ownCluster(t)
	dir := openTempDir(t)
	must(t, errors.Join(os.Chmod(a.root, 0o770), exec.Command("install", "-t", dir, program, c.CredentialFile(creds.Client)).Run()))
	user := exec.Command("./shoal", "mount", openTempDir(t), "--allow-other", "--addr", c.Addrs()[0], "--credential", filepath.Base(c.CredentialFile(creds.Client)))
	user.Dir, user.SysProcAttr = dir, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	if said, _ := user.CombinedOutput(); !strings.Contains(string(said), "may not enter the tree's root") {
		t.Errorf("the mount said %q", said)
	}
}

// The kernel has the name and the attributes, and asks nothing.
func TestAccessCallsNoFileInAnImmutableFolderWritable(t *testing.T) {
	knownbug.Open(t, "Y9", "<nil>, want operation not permitted")
	a, b := twoMounts(t)
	a.mkdirs("published")
	a.write("published/texture", "")
	a.makeImmutable("published")
	for range untilItShows {
		coolDown()
		b.stat("published/texture")
		wantError(t, unix.Access(b.path("published/texture"), unix.W_OK), unix.EPERM)
	}
}

func TestAnotherWorkerCanRenameTheUnclosedFileOfASilentSaver(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	defer b.holdSaves()()
	add(t, b.startFrame("draft", os.O_WRONLY), "lost")
	a.wantContent("draft", "ab")
	must(t, a.rename("draft", "frame"))
	a.wantContent("frame", "ab")
}

func TestAnUnseenAppendThatIsOvertakenSucceeds(t *testing.T) {
	knownbug.Open(t, "X24", "interrupted system call")
	_, err := overtakeAppend(inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates)))
	must(t, err)
}

func TestAMountThatCannotReachItselfFollowsAMove(t *testing.T) {
	knownbug.Open(t, "X70", "stale file handle")
	a, b := twoMounts(t, fusedev.RuleMountAgain)
	a.mkdirs("old", "new", "old/shot")
	inside := b.detach().enter("old/shot")
	must(t, a.rename("old/shot", "new/shot"))
	must(t, unix.Fstatat(int(inside.Fd()), "../shot", new(unix.Stat_t), 0))
}
