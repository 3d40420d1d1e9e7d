package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestAnImportInAUserNamespaceKeepsTheOwnersThatTheHostSees(t *testing.T) {
	if devtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	knownbug.Open(t, "O230", "the copy's group is 6")
	const shift = 100_000
	cluster, source := devtest.Start(t, devcluster.Options{Mounts: 1}), t.TempDir()
	run := func(cmd *exec.Cmd) string {
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", cmd, err, out)
		}
		return string(out)
	}
	run(exec.CommandContext(t.Context(), "install", "-m", "640", "-g", "100006", "/dev/null", filepath.Join(source, "bid")))
	program := filepath.Join(t.TempDir(), "shoal") // Another namespace cannot open the test's own.
	run(exec.CommandContext(t.Context(), "install", devtest.Binary(t), program))
	importing := exec.CommandContext(t.Context(), program, "import", source, "/show", "--dir", cluster.Dir(), "--credential", cluster.CredentialFile(creds.Client))
	ids := []syscall.SysProcIDMap{{ContainerID: 0, HostID: 0, Size: 1}, {ContainerID: 1, HostID: shift + 1, Size: 65535}}
	importing.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids}
	run(importing)
	if group := run(exec.CommandContext(t.Context(), "stat", "--printf", "%g", filepath.Join(cluster.Mounts()[0], "show/bid"))); group != "100006" {
		t.Errorf("the copy's group is %s", group)
	}
}
