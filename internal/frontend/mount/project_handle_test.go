package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestAHandleOfAProjectsTopOpensNoOtherFolder(t *testing.T) {
	knownbug.Open(t, "Q13", "the handle opens a folder with")
	needRoot(t)
	own, start := withACLs(t, true)
	whole, credential := start(), t.TempDir()+"/reef.pem"
	must(t, os.MkdirAll(whole.dir+"/reef/shot", 0o755))
	for _, args := range [][]string{{"project", "create", "/reef"}, {"credential", "issue", credential, "--name", "reef", "--project", "/reef"}} {
		must(t, exec.Command(devtest.Binary(t), append(args, "--dir", own.Dir())...).Run())
	}
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, startMountWith(t, own, openTempDir(t), credential).dir, 0)
	must(t, err)
	root, err := os.Open(whole.dir)
	must(t, err)
	defer root.Close()
	fd, err := unix.OpenByHandleAt(int(root.Fd()), handle, unix.O_RDONLY|unix.O_CLOEXEC)
	if errors.Is(err, unix.ESTALE) {
		return
	}
	must(t, err)
	opened := os.NewFile(uintptr(fd), "by handle")
	defer opened.Close()
	if names, _ := opened.Readdirnames(0); !slices.Equal(names, []string{"shot"}) {
		t.Errorf("the handle opens a folder with %q", names)
	}
}
