package internal_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const module = "github.com/shoal-fs/shoal/"

// mayImport lists what each group may import besides itself. Test files may import anything.
// No group lists testkit, so none of it is linked into the program.
var mayImport = map[string][]string{
	"base":     {},
	"proto":    {"base"},
	"server":   {"base", "proto"},
	"frontend": {"base", "proto"},
	"client":   {"base", "proto", "frontend/fsclient", "frontend/diskcache"},
	"ops":      {"base", "proto", "server", "frontend"},
	"lab":      {"base", "proto", "server", "frontend", "client", "ops"},
	"testkit":  {"base", "proto", "server", "frontend", "client", "ops", "lab"},
	"cli":      {"base", "proto", "server", "frontend", "client", "ops", "lab"},
	"cmd":      {"cli"},
	"examples": {"client"},
}

// onlyFor keeps the heavy dependencies out of programs that import the public client.
var onlyFor = map[string][]string{
	"github.com/aws":            {"base/bucket/s3bucket"},
	"base/bucket/s3bucket":      {"cli", "lab"},
	"google.golang.org/grpc":    {"ops/csidriver"},
	"github.com/hanwen/go-fuse": {"frontend/mount", "lab"},
}

func isWithin(pkg string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", folder+"/") })
}

// isAllowed judges one import of a package, whose path is given without the module's and without internal/.
func isAllowed(pkg, imported string) bool {
	imported, ours := strings.CutPrefix(imported, module)
	imported = strings.TrimPrefix(imported, "internal/")
	for dependency, users := range onlyFor {
		if isWithin(imported, dependency) && !isWithin(pkg, users...) {
			return false
		}
	}
	group, _, _ := strings.Cut(pkg, "/")
	return !ours || isWithin(imported, group) || isWithin(imported, mayImport[group]...)
}

func violations(t *testing.T, root fs.FS) (found []string) {
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && !isWithin(name, "client", "cmd", "examples", "internal") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
		if err != nil {
			return err
		}
		pkg := strings.TrimPrefix(path.Dir(name), "internal/")
		if group, _, _ := strings.Cut(pkg, "/"); mayImport[group] == nil {
			found = append(found, name+" is in no group")
		}
		for _, spec := range file.Imports {
			if imported := strings.Trim(spec.Path.Value, `"`); !isAllowed(pkg, imported) {
				found = append(found, name+" may not import "+imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestImportsFollowTheGroups(t *testing.T) {
	root := os.DirFS("..")
	if _, err := fs.Stat(root, "go.mod"); err != nil {
		t.Fatal(err)
	}
	for _, violation := range violations(t, root) {
		t.Error(violation)
	}
}

func TestWrongImportsAreFound(t *testing.T) {
	for name, imported := range map[string]string{
		"client/a.go":                     module + "internal/frontend/mount",
		"internal/cli/a.go":               module + "internal/testkit/simnet",
		"internal/frontend/fsclient/a.go": "github.com/hanwen/go-fuse/v2/fuse",
		"internal/proto/cache/a.go":       module + "internal/server/tier",
		"internal/proto/config/a.go":      module + "internal/base/bucket/s3bucket",
		"internal/server/tier/a.go":       "github.com/aws/smithy-go",
		"internal/stray/a.go":             "fmt",
	} {
		example := fstest.MapFS{name: {Data: []byte(`package a; import _ "` + imported + `"`)}}
		if found := violations(t, example); len(found) != 1 {
			t.Errorf("%s imports %s, and the violations are %q", name, imported, found)
		}
	}
}
