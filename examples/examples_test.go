package examples_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestExamplesRun(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	run := func(example string, args ...string) string {
		flags := []string{"run", example, "-addr", cluster.Addrs()[0], "-credential", cluster.CredentialFile(creds.Client)}
		output, err := exec.CommandContext(t.Context(), "go", append(flags, args...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", example, err, output)
		}
		return string(output)
	}
	texture := filepath.Join(t.TempDir(), "wood.tx")
	if err := os.WriteFile(texture, make([]byte, 3_000_000), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, to := range []string{"/show/wood.tx", "/show/wood.tx", "/show/v2/wood.tx"} {
		run("./publish", texture, to)
	}
	if got := run("./usage"); got != "2 files, 6000000 bytes\n" {
		t.Errorf("usage says %q", got)
	}
}
