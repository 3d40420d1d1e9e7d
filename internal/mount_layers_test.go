package internal_test

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// These tests keep the shape of package mount, as docs/internals/mount.md describes it, where the compiler cannot.

const mountFolder = "frontend/mount"

// mostMethods bounds those that fileSystem has of its own. Anything but dispatch, start and succession belongs in a layer.
const mostMethods = 45

// apart are the layers of which none may reach another, nor fileSystem.
var apart = []string{"readOps", "nameOps", "writeOps"}

// mayAssign lists the files that may assign each part of a node. It may only shrink: to change a part from another file, call a
// method of one that is listed. A part's own methods, and those of a type inside it, count for the file that declares them.
var mayAssign = map[string]string{
	"accessCache": "access attrs directories nodes setattr users",
	"attrCache":   "attrs create expiry nodes records squashed",
	"awaitsMaker": "directories immutable",
	"backed":      "backed bareopens files openings",
	"busyFolder":  "busyfolders",
	"changers":    "changers",
	"exclusions":  "files locks records",
	"final":       "files immutable",
	"freed":       "trails",
	"gate":        "absent",
	"gone":        "sizes",
	"hasUnseen":   "standins trails",
	"id":          "filesystem nodes records standins",
	"immutableAt": "attrs nodes",
	"ino":         "filesystem nodes records standins",
	"isDir":       "filesystem nodes records",
	"lasting":     "lasting",
	"lockedUntil": "folders",
	"lookups":     "nodes records",
	"nameless":    "nodes",
	"openFolder":  "openfolders",
	"pageCache":   "changes latepages nodes pagebudget pages records sizes stores",
	"placement":   "departures folders follow nodes records squashed trails",
	"program":     "files programs setattr",
	"record":      "nodes records",
	"restoring":   "records",
	"sizeCache":   "backed changes endrange ends files nodes pages records saver sizes writes",
	"stores":      "changes files kept pages pinned reads records saver sizes stores wholecalls",
	"streams":     "streams",
	"timedName":   "busyfolders records",
	"unlinking":   "directories",
	"unsaved":     "changes saver unsaved",
	"unseen":      "busyfolders records trails",
	"usedAt":      "follow records",
	"usedBefore":  "records",
	"watched":     "files lapse writes",
	"wholeCalls":  "ahead changes wholecalls",
	"woken":       "nodes",
}

// mountSource is package mount without its tests, with all types resolved.
type mountSource struct {
	types.Info
	scope *types.Scope
	files map[string]*ast.File
}

// compiledImports maps each package that mount imports to the compiler's description of it.
var compiledImports = sync.OnceValues(func() (map[string]string, error) {
	listed, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}}={{.Export}}", "./"+mountFolder).Output()
	paths := map[string]string{}
	for line := range strings.Lines(string(listed)) {
		pkg, path, _ := strings.Cut(strings.TrimSpace(line), "=")
		paths[pkg] = path
	}
	return paths, err
})

// loadMount passes each file's text through edit first.
func loadMount(t *testing.T, edit func(name, text string) string) *mountSource {
	t.Helper()
	compiled, err := compiledImports()
	if err != nil {
		t.Fatal(err)
	}
	fset, m := token.NewFileSet(), &mountSource{files: map[string]*ast.File{}}
	m.Uses, m.Selections = map[*ast.Ident]types.Object{}, map[*ast.SelectorExpr]*types.Selection{}
	paths, _ := filepath.Glob(mountFolder + "/*.go")
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		name := strings.TrimSuffix(filepath.Base(path), ".go")
		text, err := os.ReadFile(path)
		if err == nil {
			m.files[name], err = parser.ParseFile(fset, path, edit(name, string(text)), parser.SkipObjectResolution)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(pkg string) (io.ReadCloser, error) { return os.Open(compiled[pkg]) }
	config := types.Config{Importer: importer.ForCompiler(fset, "gc", open)}
	pkg, err := config.Check("mount", fset, slices.Collect(maps.Values(m.files)), &m.Info)
	if err != nil {
		t.Fatal(err)
	}
	m.scope = pkg.Scope()
	return m
}

func (m *mountSource) named(name string) *types.Named {
	return m.scope.Lookup(name).Type().(*types.Named)
}

func (m *mountSource) declares(t *types.Named) bool { return t.Obj().Parent() == m.scope }

// nodeParts maps each field of node to its name, and likewise each field of a struct of this package that node holds by value.
func (m *mountSource) nodeParts() map[types.Object]string {
	parts := map[types.Object]string{}
	for part := range m.named("node").Underlying().(*types.Struct).Fields() {
		parts[part] = part.Name()
		if t, ok := part.Type().(*types.Named); ok && m.declares(t) {
			if inner, ok := t.Underlying().(*types.Struct); ok {
				for field := range inner.Fields() {
					parts[field] = part.Name()
				}
			}
		}
	}
	return parts
}

// targets returns what a piece of code may change: what it assigns, takes the address of, empties or stores to atomically.
func (m *mountSource) targets(code ast.Node) []ast.Expr {
	switch code := code.(type) {
	case *ast.AssignStmt:
		return code.Lhs
	case *ast.RangeStmt:
		return []ast.Expr{code.Key, code.Value}
	case *ast.IncDecStmt:
		return []ast.Expr{code.X}
	case *ast.KeyValueExpr:
		return []ast.Expr{code.Key}
	case *ast.UnaryExpr:
		if code.Op == token.AND {
			return []ast.Expr{code.X}
		}
	case *ast.CallExpr:
		switch called := code.Fun.(type) {
		case *ast.Ident:
			if slices.Contains([]string{"delete", "clear", "copy"}, called.Name) {
				return code.Args[:1]
			}
		case *ast.SelectorExpr:
			if s := m.Selections[called]; s != nil && s.Obj().Pkg() != nil && s.Obj().Pkg().Path() == "sync/atomic" && called.Sel.Name != "Load" {
				return []ast.Expr{called.X}
			}
		}
	}
	return nil
}

// partOf returns the part of a node that an expression lies in, or "".
func (m *mountSource) partOf(e ast.Expr, parts map[types.Object]string) string {
	switch e := e.(type) {
	case *ast.Ident:
		return parts[m.Uses[e]]
	case *ast.IndexExpr:
		return m.partOf(e.X, parts)
	case *ast.SliceExpr:
		return m.partOf(e.X, parts)
	case *ast.StarExpr:
		return m.partOf(e.X, parts)
	case *ast.ParenExpr:
		return m.partOf(e.X, parts)
	case *ast.SelectorExpr:
		if part := m.partOf(e.Sel, parts); part != "" {
			return part
		}
		return m.partOf(e.X, parts)
	}
	return ""
}

func (m *mountSource) wrongAssignments() (found []string) {
	type assignment struct{ part, file string }
	parts, made := m.nodeParts(), map[assignment]bool{}
	for name, file := range m.files {
		for code := range ast.Preorder(file) {
			for _, target := range m.targets(code) {
				if part := m.partOf(target, parts); part != "" {
					made[assignment{part, name}] = true
				}
			}
		}
	}
	for part, files := range mayAssign {
		for file := range strings.FieldsSeq(files) {
			if !made[assignment{part, file}] {
				found = append(found, fmt.Sprintf("%s.go no longer assigns a node's %s, so take it off the list", file, part))
			}
			delete(made, assignment{part, file})
		}
	}
	for a := range made {
		found = append(found, fmt.Sprintf("%s.go may not assign a node's %s", a.file, a.part))
	}
	return found
}

// reach collects the types of this package that lie behind a type's fields, and the methods of the interfaces among them.
// It cannot see what a field of a function's type holds. The only one that leads to another layer is nameOps.dispatch.
func (m *mountSource) reach(t types.Type, seen map[*types.Named]bool, methods map[string]bool) {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		for argument := range t.TypeArgs().Types() {
			m.reach(argument, seen, methods)
		}
		if m.declares(t) && !seen[t] {
			seen[t] = true
			m.reach(t.Underlying(), seen, methods)
		}
	case *types.Struct:
		for field := range t.Fields() {
			m.reach(field.Type(), seen, methods)
		}
	case *types.Interface:
		for method := range t.Methods() {
			methods[method.Name()] = true
		}
	case *types.Map:
		m.reach(t.Key(), seen, methods)
		m.reach(t.Elem(), seen, methods)
	case interface{ Elem() types.Type }:
		m.reach(t.Elem(), seen, methods)
	}
}

func (m *mountSource) wrongLayers() (found []string) {
	if m.named("fileSystem").NumMethods() > mostMethods {
		found = append(found, fmt.Sprintf("fileSystem has over %d methods of its own", mostMethods))
	}
	for _, layer := range apart {
		seen, methods := map[*types.Named]bool{}, map[string]bool{}
		m.reach(m.named(layer), seen, methods)
		for _, other := range append([]string{"fileSystem"}, apart...) {
			if other == layer {
				continue
			} else if seen[m.named(other)] {
				found = append(found, fmt.Sprintf("%s can reach %s", layer, other))
			}
			for method := range m.named(other).Methods() {
				if methods[method.Name()] {
					found = append(found, fmt.Sprintf("%s can call %s.%s through an interface", layer, other, method.Name()))
				}
			}
		}
	}
	return found
}

func unedited(_, text string) string { return text }

func TestOnlyListedFilesAssignEachPartOfAMountsNode(t *testing.T) {
	for _, wrong := range slices.Sorted(slices.Values(loadMount(t, unedited).wrongAssignments())) {
		t.Error(wrong)
	}
}

func TestAMountsLayersStayApart(t *testing.T) {
	for _, wrong := range loadMount(t, unedited).wrongLayers() {
		t.Error(wrong)
	}
}

// madeUpAttrs lists the files that make attributes for the kernel past outward.go, which decides whether the kernel may take them.
// own.go may describe the mount's own folder, which has no node.
func (m *mountSource) madeUpAttrs() (found []string) {
	for name, file := range m.files {
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); name == "outward" || ok && (f.Name.Name == "kernelAttr" || f.Name.Name == "answerOwnCall") {
				continue
			}
			ast.Inspect(decl, func(code ast.Node) bool {
				if id, ok := code.(*ast.Ident); ok && m.Uses[id] != nil {
					if used := m.Uses[id]; used.Name() == "kernelAttr" || used.Name() == "Attr" && used.Pkg().Name() == "fuse" {
						found = append(found, name+".go makes attributes for a reply")
					}
				}
				return true
			})
		}
	}
	return found
}

func TestOneFileMakesTheAttributesOfAMountsReplies(t *testing.T) {
	for _, wrong := range loadMount(t, unedited).madeUpAttrs() {
		t.Error(wrong)
	}
}

func TestBreachesOfAMountsShapeAreFound(t *testing.T) {
	breaches := `
		func breach(n *node, u *unsaved) { n.barred++; u.reach = 0; n.gone.Store(true); delete(n.open, nil); _ = &n.inode.Size; _ = node{ino: 1} }
		var _ = kernelAttr
		type writer interface{ fallocate(*request, *node) error }
	`
	for i := range mostMethods {
		breaches += fmt.Sprintf("func (*fileSystem) extra%d() {}\n", i)
	}
	m := loadMount(t, func(name, text string) string {
		if name != "layers" {
			return text
		}
		return strings.Replace(text, "type readOps struct {", "type readOps struct {\nothers map[int][]*nameOps\nwriter writer;", 1) + breaches
	})
	delete(m.files, "nodes") // What the list says of that file is then stale.
	found := slices.Concat(m.wrongAssignments(), m.wrongLayers(), m.madeUpAttrs())
	for _, want := range []string{
		"layers.go may not assign a node's pageCache",
		"layers.go may not assign a node's unsaved",
		"layers.go may not assign a node's gone",
		"layers.go may not assign a node's watched",
		"layers.go may not assign a node's attrCache",
		"layers.go may not assign a node's ino",
		"nodes.go no longer assigns a node's woken, so take it off the list",
		"fileSystem has over 45 methods of its own",
		"layers.go makes attributes for a reply",
		"readOps can reach nameOps",
		"readOps can call writeOps.fallocate through an interface",
	} {
		if !slices.Contains(found, want) {
			t.Errorf("it is not found that %s", want)
		}
	}
}
