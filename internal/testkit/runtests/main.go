// Command runtests runs the repository's tests from one queue, within a budget of processors.
//
// Each top-level test gets a process of its own. Tests of real processes hold the product to real seconds, and
// `go test ./...` would starve them beside the simulations. They also cannot safely share a process: a fork copies
// every test's descriptors, and then waits on whichever mount another test has frozen. See journal/test-queue.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

var (
	short  = flag.Bool("short", false, "run only the cheaper tests, and without the race detector")
	only   = flag.String("run", "", "run only the tests whose names match this `regexp`")
	count  = flag.Int("count", 1, "run each test this many times")
	record = flag.Bool("record", false, "write what the tests cost to "+costsFile)
	skips  = flag.Bool("skips", false, "print the output of each test that skips itself")
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage, in the repository's root: go run ./internal/testkit/runtests [flags] [packages]")
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "runtests:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	known, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	patterns := flag.Args()
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	dir, err := os.MkdirTemp("", "shoal-tests-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	// Some tests run the programs as other users.
	if err := os.Chmod(dir, 0o755); err != nil {
		return err
	}

	began := time.Now()
	tests, err := build(ctx, dir, patterns, !*short)
	if err != nil {
		return err
	}
	tests = slices.DeleteFunc(tests, func(t test) bool { return !chosen.MatchString(t.name) || *short && !known.cheap(t) })
	fmt.Printf("Built %d tests in %.0f s.\n", len(tests), time.Since(began).Seconds())

	results := newReport(os.Stdout, *skips)
	queue{processors: runtime.NumCPU(), costs: known, short: *short}.run(ctx, slices.Repeat(tests, *count), results.add)
	err = results.close()
	if *record {
		known.update(results.all, flag.NArg() == 0 && *only == "" && !*short)
		err = errors.Join(err, known.write(costsFile))
	}
	return errors.Join(context.Cause(ctx), err)
}
