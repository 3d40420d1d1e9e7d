package cli

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestACopyInAUserNamespaceTakesItsIDsOnlyOnRequest(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	cluster, source, back := devtest.Start(t, devcluster.Options{}), t.TempDir(), filepath.Join(t.TempDir(), "back")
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
	type idMap = []syscall.SysProcIDMap
	whole, onlyRoot := idMap{{Size: math.MaxUint32}}, idMap{{Size: 1}}
	shifted := idMap{{Size: 1}, {ContainerID: 1, HostID: 100_001, Size: 65535}}
	within := func(uids, gids idMap, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), program, append(args, "--dir", cluster.Dir(), "--credential", cluster.CredentialFile(creds.Client))...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: uids, GidMappings: gids}
		return cmd
	}
	for _, maps := range [][2]idMap{{shifted, shifted}, {whole, shifted}, {shifted, whole}, {onlyRoot, onlyRoot}, {whole, nil}} {
		for _, args := range [][]string{{"import", source, "/refused"}, {"export", "/", back}} {
			if out, err := within(maps[0], maps[1], args...).CombinedOutput(); err == nil || !strings.Contains(string(out), "--inner-ids") {
				t.Fatalf("%s with the maps %v gives %v: %s", args[0], maps, err, out)
			}
		}
	}
	run(within(shifted, shifted, "import", source, "/show", "--inner-ids"))
	for want, export := range map[string]*exec.Cmd{
		"6":      within(whole, whole, "export", "/", back),
		"100006": within(shifted, shifted, "export", "/", back, "--inner-ids"),
	} {
		run(export)
		if group := run(exec.CommandContext(t.Context(), "stat", "--printf", "%g", filepath.Join(back, "show/bid"))); group != want {
			t.Errorf("the copy's group is %s, and not %s", group, want)
		}
		if _, err := os.Stat(filepath.Join(back, "refused")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a refused import has left its folder: %v", err)
		}
		if err := os.RemoveAll(back); err != nil {
			t.Fatal(err)
		}
	}
}
