package internal_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	markdownLink    = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor     = regexp.MustCompile(`[^\w\- ]`)
)

// filesEndingIn returns the text of each file of the repository whose name has that ending, by its path.
func filesEndingIn(t *testing.T, root fs.FS, ending string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (name == ".git" || name == "bin" || name == "dist") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ending) {
			return err
		}
		text, err := fs.ReadFile(root, name)
		files[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// brokenLinks lists the links that lead to no file or heading, and the pages of docs/ and journal/ that no link leads to.
func brokenLinks(t *testing.T, root fs.FS) (broken []string) {
	pages, reached := filesEndingIn(t, root, ".md"), map[string]bool{}
	for name, text := range pages {
		for _, link := range markdownLink.FindAllStringSubmatch(text, -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
				reached[target] = true
			}
			if _, err := fs.Stat(root, target); err != nil || anchor != "" && !hasAnchor(pages[target], anchor) {
				broken = append(broken, fmt.Sprintf("%s links to %s, which is not there", name, link[1]))
			}
		}
	}
	for name := range pages {
		if !reached[name] && (strings.HasPrefix(name, "docs/") || path.Dir(name) == "journal") {
			broken = append(broken, fmt.Sprintf("no page links to %s: add it to an index", name))
		}
	}
	slices.Sort(broken)
	return broken
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(markdownHeading.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestEveryLinkLeadsSomewhereAndEveryPageIsLinked(t *testing.T) {
	for _, problem := range brokenLinks(t, os.DirFS("..")) {
		t.Error(problem)
	}
}

func TestBrokenLinksAreNoticed(t *testing.T) {
	broken := brokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#a-nodes-disk) [b](docs/a.md#other) [c](docs/gone.md)")},
		"docs/a.md": {Data: []byte("## A node's disk\n")},
		"docs/b.md": {},
	})
	if len(broken) != 3 {
		t.Errorf("want a missing heading, a missing file and a page without a link, but got %q", broken)
	}
}
