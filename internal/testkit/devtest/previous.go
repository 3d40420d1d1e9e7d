package devtest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/level"
)

// released has the commit of each earlier release that this one runs beside.
var released = map[level.Level]string{level.Previous: "9fe1c195"}

// ReleasedBinary builds the release of a level from the repository's history, and returns its path. It skips the test in a
// copy of the source that lacks that history.
func ReleasedBinary(t testing.TB, of level.Level) string {
	t.Helper()
	commit := released[of]
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	git := func(args ...string) *exec.Cmd {
		return exec.Command("git", append([]string{"-C", strings.TrimSpace(string(root))}, args...)...)
	}
	if err != nil || git("cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("that release is built from commit %s, which git cannot find here: use a full clone", commit)
	}
	archive, err := git("archive", commit).Output()
	if err != nil {
		t.Fatalf("git archive %s: %v", commit, err)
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
