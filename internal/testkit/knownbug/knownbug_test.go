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

func readPage(t *testing.T, page string) string {
	text, err := os.ReadFile("../../../" + page)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

const knownIssuesPage = "docs/reference/known-issues.md"

var heading = regexp.MustCompile(`(?m)^### ([^:]*): (.*)`)

// knownIssues returns the ids in the headings.
func knownIssues(t *testing.T) map[string]bool {
	ids := map[string]bool{}
	for _, row := range heading.FindAllStringSubmatch(readPage(t, knownIssuesPage), -1) {
		for id := range strings.SplitSeq(row[1], ", ") {
			ids[id] = true
		}
	}
	return ids
}

func TestEachKnownIssueHasItsLineInTheReadme(t *testing.T) {
	readme, punctuation := readPage(t, "README.md"), regexp.MustCompile(`[^\w -]`)
	link := func(title string) string {
		return "(" + knownIssuesPage + "#" + strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-") + ")"
	}
	var want []string
	for _, section := range strings.Split(readPage(t, knownIssuesPage), "\n## ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		if title != "Lost data" && title != "Wrong answers" {
			if !strings.Contains(readme, link(title)) {
				t.Errorf("the README lacks the link %s", link(title))
			}
			continue
		}
		for _, row := range heading.FindAllStringSubmatch(section, -1) {
			want = append(want, "- ["+row[1]+"]"+link(row[1]+": "+row[2])+": "+row[2]+".")
		}
	}
	got := regexp.MustCompile(`(?m)^- \[[\w, ]+\]\(docs/reference/known-issues\.md#.*`).FindAllString(readme, -1)
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("the README has\n%s\nand the losses and wrong answers call for\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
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
