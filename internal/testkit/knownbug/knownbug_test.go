package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// conductVariable has TestMarked stand for the test of a bug.
const conductVariable = "SHOAL_TEST_CONDUCT"

func TestMarked(t *testing.T) {
	switch os.Getenv(conductVariable) {
	case "fails":
		Open(t, "X1", "bug shows")
		t.Error("the bug shows")
	case "fails otherwise":
		Open(t, "X1", "bug shows")
		t.Error("the cluster did not start")
	case "crashes":
		Open(t, "X1", "bug shows")
		t.Log("the bug shows")
		os.Exit(2)
	case "passes":
		Open(t, "X1", "bug shows")
	case "hangs":
		expect(t, "X1", "bug shows", time.Second)
		time.Sleep(time.Hour)
	default:
		t.Skip("TestOnlyTheNamedFailureIsAccepted runs it")
	}
}

func TestOnlyTheNamedFailureIsAccepted(t *testing.T) {
	for conduct, want := range map[string]struct {
		fails bool
		says  string
	}{
		"fails":           {false, "the bug shows"},
		"fails otherwise": {true, "X1 has failed without saying"},
		"crashes":         {true, "X1 has failed without saying"},
		"hangs":           {true, "X1 hangs"},
		"passes":          {true, "X1 has passed"},
	} {
		run := exec.Command(os.Args[0], "-test.v", "-test.run", "^TestMarked$")
		run.Env = append(os.Environ(), conductVariable+"="+conduct, runVariable+"=")
		if output, err := run.CombinedOutput(); (err != nil) != want.fails || !strings.Contains(string(output), want.says) {
			t.Errorf("a marked test that %s gave %v:\n%s", conduct, err, output)
		}
	}
}

// idsIn returns the ids that a pattern finds in a page, with commas between them.
func idsIn(t *testing.T, page, pattern string) map[string]bool {
	text, err := os.ReadFile("../../../" + page)
	if err != nil {
		t.Fatal(err)
	}
	ids := map[string]bool{}
	for _, row := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
		for id := range strings.SplitSeq(row[1], ", ") {
			ids[id] = true
		}
	}
	return ids
}

func knownIssues(t *testing.T) map[string]bool {
	return idsIn(t, "docs/reference/known-issues.md", `(?m)^### ([^:]*):`)
}

func TestEachKnownIssueHasItsLineInTheReadme(t *testing.T) {
	listed, lines := knownIssues(t), idsIn(t, "README.md", `(?m)^- \[([\w, ]+)\]\(docs/reference/known-issues\.md#`)
	if !maps.Equal(listed, lines) {
		t.Errorf("the known issues list %v, and the README %v", slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(lines)))
	}
}

func TestEachMarkHasItsKnownIssue(t *testing.T) {
	root, listed := os.DirFS("../../.."), knownIssues(t)
	marked, mark := map[string]bool{}, regexp.MustCompile(`knownbug\.\w+\(t, "(\w+)"[,)]`)
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, found := range mark.FindAllSubmatch(source, -1) {
			marked[string(found[1])] = true
		}
		return err
	})
	if err != nil || !maps.Equal(listed, marked) {
		t.Errorf("the known issues list %v, and the tests mark %v (%v)", slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)), err)
	}
}
