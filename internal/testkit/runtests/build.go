package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const module = "github.com/shoal-fs/shoal/"

// program is one package's test program.
type program struct {
	pkg  string // its path in the module
	dir  string
	path string
	race bool
	// realTime means that the tests start real processes or wait for real seconds, so they must never be starved.
	realTime bool
	env      []string
}

// test is one top-level test, fuzz test or example of a program.
type test struct {
	*program
	name string
}

// id names the test in reports and in the table of costs.
func (t test) id() string {
	if t.race {
		return t.pkg + "." + t.name + "+race"
	}
	return t.pkg + "." + t.name
}

// goPackage is what `go list` says of a package.
type goPackage struct {
	ImportPath, Dir           string
	TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles []string
}

// usesRealTime is false only for a package whose tests use virtual time, and start no local cluster.
func (p goPackage) usesRealTime() bool {
	imports := func(paths ...string) bool {
		return slices.ContainsFunc(slices.Concat(p.TestImports, p.XTestImports), func(path string) bool { return slices.Contains(paths, path) })
	}
	return imports(module+"internal/lab/devcluster", module+"internal/testkit/devtest") ||
		!imports("testing/synctest", module+"internal/testkit/simcluster")
}

// samplesUnderRace matches the source of a test that does less, or nothing, under the race detector.
var samplesUnderRace = regexp.MustCompile(`simcluster\.RaceDetector|(?m)^//go:build !race`)

// needsPlainPass reports whether some test of the package is whole only without the race detector.
func (p goPackage) needsPlainPass() (bool, error) {
	for _, name := range slices.Concat(p.TestGoFiles, p.XTestGoFiles) {
		source, err := os.ReadFile(filepath.Join(p.Dir, name))
		if err != nil || samplesUnderRace.Match(source) {
			return true, err
		}
	}
	return false, nil
}

// build puts shoal and the packages' test programs in dir, and lists their tests.
func build(ctx context.Context, dir string, patterns []string, race bool) ([]test, error) {
	programs, err := plan(ctx, dir, patterns, race)
	if err != nil {
		return nil, err
	}
	var env []string
	for withRace, variable := range map[bool]string{false: "SHOAL_TEST_PROGRAM", true: "SHOAL_TEST_RACE_PROGRAM"} {
		if withRace && !race {
			continue
		}
		// One command compiles what the programs share, so that the links below can run side by side.
		shared := []string{"list", "-export", "-test", "-deps", raceFlag(withRace), module + "cmd/shoal"}
		for _, p := range programs {
			if p.race == withRace {
				shared = append(shared, module+p.pkg)
			}
		}
		if _, err := output(exec.CommandContext(ctx, "go", shared...)); err != nil {
			return nil, err
		}
		shoal := filepath.Join(dir, variable, "shoal")
		if _, err := output(exec.CommandContext(ctx, "go", "build", raceFlag(withRace), "-o", shoal, module+"cmd/shoal")); err != nil {
			return nil, err
		}
		env = append(env, variable+"="+shoal)
	}

	tests := make([][]test, len(programs))
	links, ctx := errgroup.WithContext(ctx)
	links.SetLimit(runtime.NumCPU())
	for i, p := range programs {
		p.env = env
		links.Go(func() (err error) {
			tests[i], err = p.linkAndList(ctx)
			return err
		})
	}
	err = links.Wait()
	return slices.Concat(tests...), err
}

// plan returns the programs to build. With race, a package gets a second one without the detector if it needs that.
func plan(ctx context.Context, dir string, patterns []string, race bool) ([]*program, error) {
	listing, err := output(exec.CommandContext(ctx, "go", append([]string{"list", "-json"}, patterns...)...))
	if err != nil {
		return nil, err
	}
	var programs []*program
	for packages := json.NewDecoder(bytes.NewReader(listing)); packages.More(); {
		var p goPackage
		if err := packages.Decode(&p); err != nil {
			return nil, err
		}
		if len(p.TestGoFiles)+len(p.XTestGoFiles) == 0 {
			continue
		}
		add := func(race bool) {
			programs = append(programs, &program{
				pkg: strings.TrimPrefix(p.ImportPath, module), dir: p.Dir, race: race, realTime: p.usesRealTime(),
				path: filepath.Join(dir, fmt.Sprint(len(programs)), filepath.Base(p.Dir)+".test"),
			})
		}
		add(race)
		if plainToo, err := p.needsPlainPass(); err != nil {
			return nil, err
		} else if race && plainToo {
			add(false)
		}
	}
	return programs, nil
}

func (p *program) linkAndList(ctx context.Context) ([]test, error) {
	if _, err := output(exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", raceFlag(p.race), "-o", p.path, module+p.pkg)); err != nil {
		return nil, err
	}
	list := exec.CommandContext(ctx, p.path, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir, list.Env = p.dir, append(os.Environ(), p.env...)
	names, err := output(list)
	var tests []test
	for name := range strings.FieldsSeq(string(names)) {
		tests = append(tests, test{p, name})
	}
	return tests, err
}

func raceFlag(race bool) string { return fmt.Sprint("-race=", race) }

func output(cmd *exec.Cmd) ([]byte, error) {
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", cmd.Args[0], cmd.Args[1], err)
	}
	return out, nil
}
