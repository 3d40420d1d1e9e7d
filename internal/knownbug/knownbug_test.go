package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// conductVariable has TestMarked stand for the test of a bug.
const conductVariable = "SHOAL_TEST_CONDUCT"

func TestMarked(t *testing.T) {
	switch os.Getenv(conductVariable) {
	case "fails":
		Open(t, "X1")
		t.Error("the bug shows")
	case "passes":
		Open(t, "X1")
	case "passes by luck":
		Race(t, "X1")
	case "hangs":
		expect(t, "X1", time.Second, t.Fatalf)
		time.Sleep(time.Hour)
	default:
		t.Skip("TestOnlyAnUnexpectedPassFailsTheRun runs it")
	}
}

func TestOnlyAnUnexpectedPassFailsTheRun(t *testing.T) {
	for conduct, want := range map[string]struct {
		fails bool
		says  string
	}{
		"fails":          {false, "the bug shows"},
		"hangs":          {false, "X1: the test hangs"},
		"passes":         {true, "X1 has passed"},
		"passes by luck": {false, "X1 has passed"},
	} {
		run := exec.Command(os.Args[0], "-test.v", "-test.run", "^TestMarked$")
		run.Env = append(os.Environ(), conductVariable+"="+conduct, runVariable+"=")
		if output, err := run.CombinedOutput(); (err != nil) != want.fails || !strings.Contains(string(output), want.says) {
			t.Errorf("a marked test that %s gave %v:\n%s", conduct, err, output)
		}
	}
}
