package simulation_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// ranAlone must come first in a top-level test that omits a rule or shrinks a limit, which binds the whole process. In a run
// of the whole package it runs the test in a process of its own, beside the others, and the caller returns. A test that was
// chosen by name runs here.
func ranAlone(t *testing.T) bool {
	if flag.Lookup("test.run").Value.String() != "" {
		return false
	}
	t.Parallel()
	// It runs in virtual time, so it gives way to other packages' tests that do not.
	args := []string{"-n", "19", os.Args[0], "-test.v", "-test.run=^" + t.Name() + "$"}
	flag.Visit(func(f *flag.Flag) {
		if ours := !strings.HasPrefix(f.Name, "test."); ours || f.Name == "test.short" || f.Name == "test.timeout" || f.Name == "test.skip" {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	output, err := exec.CommandContext(t.Context(), "nice", args...).CombinedOutput()
	switch {
	case err == nil && bytes.Contains(output, []byte("\n--- SKIP: "+t.Name()+" ")):
		t.Skipf("%s", output)
	case err != nil || !bytes.Contains(output, []byte("\n--- PASS: "+t.Name()+" ")):
		t.Errorf("in a process of its own: %v\n%s", err, output)
	}
	return true
}
