package cli

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/ops/fsck"
)

func TestFsckPrintsANameAsText(t *testing.T) {
	var out strings.Builder
	printFsck(&out, &fsck.Report{Problems: []fsck.Problem{{Path: "/é\nNothing is wrong.\n\x1b[8m\u202e\xff", What: "damaged"}}})
	if line, _, _ := strings.Cut(out.String(), "\n"); line != `/é\nNothing is wrong.\n\x1b[8m\u202e\xff: damaged` {
		t.Errorf("it prints %q", line)
	}
}
