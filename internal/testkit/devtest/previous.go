package devtest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// previousCommit is release 0.3.0, whose level is level.Previous.
const previousCommit = "d3706c6"

// PreviousBinary builds the previous release from the repository's history, and returns its path. It skips the test in a
// copy of the source that lacks that history.
func PreviousBinary(t testing.TB) string {
	t.Helper()
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	git := func(args ...string) *exec.Cmd {
		return exec.Command("git", append([]string{"-C", strings.TrimSpace(string(root))}, args...)...)
	}
	if err != nil || git("cat-file", "-e", previousCommit+"^{commit}").Run() != nil {
		t.Skipf("the previous release is built from commit %s, which git cannot find here: use a full clone", previousCommit)
	}
	archive, err := git("archive", previousCommit).Output()
	if err != nil {
		t.Fatalf("git archive %s: %v", previousCommit, err)
	}
	dir := t.TempDir()
	unpack, build := exec.Command("tar", "-x"), exec.Command("go", "build", "-buildvcs=false", "-trimpath", "./cmd/shoal")
	unpack.Stdin, build.Env = bytes.NewReader(archive), append(os.Environ(), "CGO_ENABLED=0")
	for _, command := range []*exec.Cmd{unpack, build} {
		command.Dir = dir
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	return filepath.Join(dir, "shoal")
}
