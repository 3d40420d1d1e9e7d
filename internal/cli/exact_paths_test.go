package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/snapdiff"
)

func TestTheJSONOfDiffsAndChecksKeepsPathsThatAreNotUTF8(t *testing.T) {
	const path, encoded = "/caf\xe9", `"path_bytes":"L2NhZuk="`
	problems := []fsck.Problem{{Path: path}, {Path: "/plain"}}
	for name, printed := range map[string]any{
		"a diff":   exactChanges([]snapdiff.Change{{Kind: snapdiff.Added, Path: path}, {Kind: snapdiff.Added, Path: "/plain"}}),
		"a check":  fsckReport{Report: &fsck.Report{Problems: problems}, Problems: exactProblems(problems)},
		"a repair": fsckReport{Report: &fsck.Report{}, Repairs: exactProblems(problems)},
	} {
		text, err := json.Marshal(printed)
		if err != nil || !strings.Contains(string(text), encoded) || strings.Count(string(text), "path_bytes") != 1 {
			t.Errorf("%s gives %s: %v", name, text, err)
		}
	}
}
