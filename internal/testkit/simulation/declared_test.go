package simulation_test

import (
	"go/ast"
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

// uncheckedRules returns the rules, as package.Name, that no file with a test refers to. A test has no other use for
// a rule than to leave it out. It reads the source, since no one program links every package.
func uncheckedRules(t *testing.T, module fs.FS) (declared int, unchecked []string) {
	var rules []string
	used := map[string]bool{}
	err := fs.WalkDir(module, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" {
			return err
		}
		source, err := fs.ReadFile(module, name)
		if err != nil || !strings.Contains(string(source), "Rule") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		isTest := strings.HasSuffix(name, "_test.go") && strings.Contains(string(source), "\nfunc Test")
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.ValueSpec:
				for i, value := range node.Values {
					if call, ok := value.(*ast.CallExpr); ok && qualified(file, call.Fun) == "rule.Declare" {
						rules = append(rules, qualified(file, node.Names[i]))
					}
				}
			case ast.Expr:
				used[qualified(file, node)] = used[qualified(file, node)] || isTest
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return len(rules), slices.DeleteFunc(rules, func(name string) bool { return used[name] })
}

func qualified(file *ast.File, name ast.Expr) string {
	switch name := name.(type) {
	case *ast.Ident:
		return file.Name.Name + "." + name.Name
	case *ast.SelectorExpr:
		if from, ok := name.X.(*ast.Ident); ok {
			return from.Name + "." + name.Sel.Name
		}
	}
	return ""
}

func TestEveryRuleHasACheck(t *testing.T) {
	declared, unchecked := uncheckedRules(t, os.DirFS("../.."))
	if declared == 0 {
		t.Error("no rule was found")
	}
	for _, name := range unchecked {
		if name != "mount.RulePageCache" { // which buys speed, not safety, and has a benchmark
			t.Errorf("no test leaves out %s, to show that some check then fails", name)
		}
	}

	_, unchecked = uncheckedRules(t, fstest.MapFS{
		"a/a.go":          {Data: []byte("package a\nvar RuleX, RuleY = rule.Declare(`x`), rule.Declare(`y`)")},
		"a/a_test.go":     {Data: []byte("package a_test\nfunc TestX() { a.RuleX.Omit() }")},
		"a/bench_test.go": {Data: []byte("package a\nfunc BenchmarkY() { RuleY.Omit() }")},
	})
	if !slices.Equal(unchecked, []string{"a.RuleY"}) {
		t.Errorf("in the example the unchecked rules are %v", unchecked)
	}
}
