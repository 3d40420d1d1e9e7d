package check

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func execute(t *testing.T, cluster devcluster.Options, args ...string) (output string, err error) {
	var printed bytes.Buffer
	cmd := command(cluster)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.SetOut(&printed)
	cmd.SetErr(io.Discard)
	cmd.SetArgs(append([]string{"--seed=1", "--nodes=3", "--shards=16", "--clients=2", "--folder", t.TempDir()}, args...))
	err = cmd.ExecuteContext(t.Context())
	return printed.String(), err
}

func parse(t *testing.T, output string) (parsed result) {
	t.Helper()
	if err := json.Unmarshal([]byte(output), &parsed); err != nil {
		t.Fatalf("%v in %q", err, output)
	}
	return parsed
}

func TestScenariosKeepThePromises(t *testing.T) {
	for _, name := range []string{"zone-cut", "disaster", "old-disk", "bad-bucket", "mount-kill"} {
		t.Run(name, func(t *testing.T) { keepsThePromises(t, name) })
	}
}

func TestImmutableFilesKeepThePromises(t *testing.T) { keepsThePromises(t, "immutable") }

func TestSnapshotsKeepThePromises(t *testing.T) {
	devtest.NeedFUSE(t)
	output, err := execute(t, devtest.Options(t, devcluster.Options{}), "snapshots", "--duration=10s", "--mounts=1", "--json")
	if err != nil || parse(t, output).Counts["snapshots"] == 0 {
		t.Errorf("%v in %s", err, output)
	}
}

func TestKilledJobsKeepThePromises(t *testing.T) {
	knownbug.OnRequest(t, "U8")
	keepsThePromises(t, "killed-jobs")
}

// The mark on the test above would hide any other failure too.
func TestKilledJobsBreakNoOtherPromise(t *testing.T) {
	keepsThePromises(t, "killed-jobs", queuedFailure)
}

// Goals of speed are left to the command's own runs: a test machine may be slow.
func keepsThePromises(t *testing.T, scenario string, judgedElsewhere ...string) {
	devtest.NeedFUSE(t)
	output, err := execute(t, devtest.Options(t, devcluster.Options{}), scenario, "--trials=1", "--json")
	if output == "" {
		t.Fatal(err)
	}
	got := parse(t, output)
	for _, failure := range got.Failures {
		says := func(text string) bool { return strings.Contains(failure, text) }
		if !says("the goal is") && !slices.ContainsFunc(judgedElsewhere, says) {
			t.Error(failure)
		}
	}
	if len(got.Timings) == 0 || got.Changes == 0 || got.Audited.Bytes == 0 {
		t.Errorf("it did too little: %s", output)
	}
}

func TestAShortSoakRendersAndMeasures(t *testing.T) {
	devtest.NeedFUSE(t)
	output, err := execute(t, devtest.Options(t, devcluster.Options{}), "soak", "--duration=10s", "--json")
	if output == "" {
		t.Fatal(err)
	}
	got := parse(t, output)
	for _, failure := range got.Failures {
		if !strings.Contains(failure, "throttled none") { // so short a run may stay within the bucket's limit
			t.Error(failure)
		}
	}
	if got.Counts["render night's tasks"] == 0 || len(got.Usage) == 0 || got.UsageJudged {
		t.Errorf("it did too little, or judged too soon: %s", output)
	}
	for _, trend := range got.Usage {
		if trend.Highest == 0 {
			t.Errorf("%s of %s was never measured", trend.Figure, trend.Of)
		}
	}
}

func TestMountsThatSaveOnCloseKeepThePromises(t *testing.T) {
	devtest.NeedFUSE(t)
	output, err := execute(t, devtest.Options(t, devcluster.Options{}), "save-on-close", "--duration=15s", "--json")
	if output == "" {
		t.Fatal(err)
	}
	got := parse(t, output)
	for _, failure := range got.Failures {
		t.Error(failure)
	}
	if got.Counts["faults"] == 0 || got.Changes == 0 {
		t.Errorf("it did too little: %s", output)
	}
}

func TestEveryWayOfReadingIsFresh(t *testing.T) {
	t.Setenv(devcluster.WritableMappingsVariable, "0")
	if counts := tryEveryWay(t); counts["changes by store"] > 0 {
		t.Errorf("there were stores: %v", counts)
	}
}

func TestEveryWayOfReadingIsFreshBesideStores(t *testing.T) {
	devtest.NeedLinux(t, 6, 6)
	t.Setenv(devcluster.WritableMappingsVariable, "1")
	for kind := range tryEveryWay(t) {
		if strings.Contains(kind, "left out") {
			t.Error(kind)
		}
	}
}

func tryEveryWay(t *testing.T) (counts map[string]int64) {
	devtest.NeedFUSE(t)
	if os.Geteuid() != 0 {
		t.Skip("only root can start every kind of caller")
	}
	output, err := execute(t, devtest.Options(t, devcluster.Options{}), everyWayName, "--duration=20s", "--clients=1", "--json")
	if output == "" {
		t.Fatal(err)
	}
	got := parse(t, output)
	for _, failure := range got.Failures {
		t.Error(failure)
	}
	if got.Counts["faults"] == 0 || got.Counts["calls on "+boxedName] == 0 {
		t.Errorf("it did too little: %s", output)
	}
	return got.Counts
}

func TestWatchingTwoTreesThatDivergeFails(t *testing.T) {
	output, err := execute(t, devcluster.Options{}, watch, "--duration=1ms", "--json", "--mount", t.TempDir()+","+t.TempDir())
	got := parse(t, output)
	if err == nil || got.Passed {
		t.Fatalf("it passed: %s", output)
	}
	if info, err := os.Stat(filepath.Join(got.Evidence, "history.jsonl")); err != nil || info.Size() == 0 {
		t.Errorf("it left no history: %v", err)
	}
}

func TestOneSlowTrialMissesTheGoal(t *testing.T) {
	resumes := timing{Goal: resumeGoal}
	for range 19 {
		resumes.add(3 * time.Second)
	}
	if resumes.missed() {
		t.Errorf("missed: %v", &resumes)
	}
	if resumes.add(5 * time.Second); !resumes.missed() || resumes.Median != 3*time.Second {
		t.Errorf("not missed: %v", &resumes)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for args, cause := range map[string]string{
		"":                      "name a scenario",
		"chaos nonsense":        `no scenario "nonsense"`,
		"watch":                 "watch needs",
		"all --dir=/elsewhere":  "only watch takes",
		"chaos --duration=0":    "above zero",
		"mount-cut --mounts=0":  "--mounts of at least 1",
		"hard-cases":            "--nodes of at least 6",
		"chaos --excuse=1s":     "only for watch",
		"chaos --nodes=2":       "one in each zone",
		"watch --addr=nowhere:": "credential",
	} {
		if _, err := execute(t, devcluster.Options{}, strings.Fields(args)...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %v, which should say %q", args, err, cause)
		}
	}
}
