package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// TestMain lets the test binary stand in for the program when a run starts its load processes.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == loadCommandName {
		if err := Command().Execute(); err != nil {
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

const (
	tinyPlan   = " --rate 40 --think 20ms --misses 10 --modules 10 --layers 4 --shots 8 --assets 10 --textures 4 --texture-size 64KiB --tiles 4 --frame-size 10KB-20KB --publish-every 50ms"
	tinyTiming = " --warm-up 100ms --duration 1s"
)

func shoalBench(ctx context.Context, format string, args ...any) (string, error) {
	var out strings.Builder
	command := Command()
	command.SetArgs(strings.Fields(fmt.Sprintf(format, args...)))
	command.SetOut(&out)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(ctx)
	return out.String(), err
}

func succeed(t *testing.T, format string, args ...any) string {
	t.Helper()
	out, err := shoalBench(t.Context(), format, args...)
	if err != nil {
		t.Errorf("%s: %v\n%s", fmt.Sprintf(format, args...), err, out)
	}
	return out
}

func checkEmpty(t *testing.T, dir string) {
	t.Helper()
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("left behind %v (%v)", left, err)
	}
}

func readNight(t *testing.T, path string) (file nightFile) {
	t.Helper()
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestRenderNightRunsInSeveralProcessesAndTidiesUp(t *testing.T) {
	t.Parallel()
	dir, out := t.TempDir(), t.TempDir()
	text := succeed(t, "render-night --mount %[1]s,%[1]s --processes 3 --json %[2]s/r.json --html %[2]s/r.html --svg %[2]s/r.svg"+tinyPlan+tinyTiming, dir, out)
	file := readNight(t, out+"/r.json")
	if !file.Passed || file.Processes != 3 || file.Plan.MaxFrame != 20_000 || file.AuditedFiles == 0 || !strings.Contains(text, "nothing stale") {
		t.Errorf("got %+v\n%s", file.Summary, text)
	}
	if saved, _ := filepath.Glob(out + "/*"); len(saved) != 3 {
		t.Errorf("saved %v", saved)
	}
	checkEmpty(t, dir)
}

func TestAnInterruptedRunTidiesUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	go func() {
		for ctx.Err() == nil {
			if frames, _ := filepath.Glob(dir + "/*/frames/*/*"); len(frames) > 0 {
				interrupt()
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	if _, err := shoalBench(ctx, "render-night --mount %s --processes 2 --duration 1h --json= --html="+tinyPlan, dir); err == nil || err.Error() != "interrupted" {
		t.Errorf("got %v", err)
	}
	checkEmpty(t, dir)
}

func TestSharesRunOnOneTreeAndMerge(t *testing.T) {
	t.Parallel()
	dir, out := t.TempDir(), t.TempDir()
	tree := strings.TrimSpace(succeed(t, "render-night --mount %s --setup-only"+tinyPlan, dir))
	start := time.Now().Add(4 * time.Second).Format(time.RFC3339Nano)
	var machines sync.WaitGroup
	for i := range 2 {
		machines.Go(func() {
			succeed(t, "render-night --mount %s --tree %s --start-at %s --share %d/2 --html= --json %s/%[4]d.json"+tinyTiming, dir, tree, start, i, out)
		})
	}
	machines.Wait()
	succeed(t, "merge %[1]s/0.json %[1]s/1.json --html= --json %[1]s/all.json", out)
	if file := readNight(t, out+"/all.json"); !file.Passed || len(file.Settings) != 2 || file.Plan.Rate != 40 {
		t.Errorf("got %+v", file.Summary)
	}
	for args, want := range map[string]string{
		"%[1]s/0.json --json=":                          "only 1 are given",
		"%[1]s/0.json %[1]s/0.json --json=":             "given twice",
		"%[1]s/0.json %[1]s/all.json --json=":           "not from a run with --share",
		"%[1]s/0.json %[1]s/1.json --json %[1]s/1.json": "would overwrite",
	} {
		if _, err := shoalBench(t.Context(), "merge --html= "+args, out); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("merge %s: got %v, want %q", args, err, want)
		}
	}
}

func TestSmallFilesFailTheCommandOnceOneIsDamaged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	const command = "small-files --mount %s --files 50 --tree many --seed 7 "
	succeed(t, command+"--write", dir)
	succeed(t, command+"--verify", dir)
	if _, err := shoalBench(t.Context(), command+"--write", dir); err == nil {
		t.Error("an existing tree was written again")
	}
	if err := os.Truncate(dir+"/many/small-files/0/0/file9", 10); err != nil {
		t.Fatal(err)
	}
	if _, err := shoalBench(t.Context(), command+"--verify", dir); err == nil || !strings.Contains(err.Error(), "file9 has only 10") {
		t.Errorf("got %v", err)
	}
}

func TestBadInputIsNamedAndLeavesNothing(t *testing.T) {
	t.Parallel()
	dir, other := t.TempDir(), t.TempDir()
	for args, want := range map[string]string{
		"render-night --mount A,B":                      "must all show one tree",
		"render-night --mount A/nothing":                "no such file",
		"render-night --mount A --clients 3":            "either --mount or --clients",
		"render-night --mount A --kill":                 "only on a local cluster",
		"render-night --mount A --part lighting":        `no part "lighting"`,
		"render-night --mount A --rate 0":               "rate must be above zero",
		"render-night --mount A --frame-size 9MB-1MB":   "smaller size first",
		"render-night --mount A --texture-size big":     "such as 256MiB",
		"render-night --mount A --tree ../up":           "one folder",
		"render-night --mount A --html A/no/r.html":     "cannot save a report",
		"render-night --mount A --share 0/2":            "needs the --tree",
		"render-night --mount A --share 2/2 SHARE":      "from 0 to N-1",
		"render-night --mount A --share 0/2 SHARE":      "not a tree that has been set up",
		"render-night --mount A --share 0/2 SHARE SEED": "give --seed with --setup-only",
		"render-night --resizes 0":                      "from 1 to",
		"render-night --peak 6":                         "above the 6 nodes",
		"render-night --addr 127.0.0.1:1":               "need --credential",
		"first-stat --mount A":                          "needs two mounts",
		"all --mount A,A --rows stat,nap":               `no row "nap"`,
		"all --mount A,A --name A/no/run":               "cannot save a report",
		"compare A/run-1.json":                          "no such file",
		"small-files --mount A --verify":                "need a --tree",
	} {
		line := strings.NewReplacer("SHARE", "--tree t --start-at 2999-01-01T00:00:00Z", "SEED", "--seed 1", "A", dir, "B", other).Replace(strings.ReplaceAll(args, "MB", "mb"))
		if _, err := shoalBench(t.Context(), "%s", line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", args, err, want)
		}
	}
	checkEmpty(t, dir)
}

func TestChosenRowsAreSavedAndCompared(t *testing.T) {
	t.Parallel()
	dir, out := t.TempDir(), t.TempDir()
	for _, name := range []string{"old", "new", "old"} {
		succeed(t, "all --mount %[1]s,%[1]s --sync --rows tree,write,crowded-folder --files 20 --bytes 1MiB --threads 2 --duration 1m --name %s/%s", dir, out, name)
	}
	checkEmpty(t, dir)
	text := succeed(t, "compare %[1]s/old-1.json %[1]s/new-1.json %[1]s/old-2.json", out)
	for _, want := range []string{"| new against old |\n", "| write | p99 |", "| rm-r | time |", "mean of 1 load**", "- old: 2 runs on 2 mounts with O_SYNC"} {
		if !strings.Contains(text, want) || strings.Contains(text, "mkdir") {
			t.Errorf("want %q and no mkdir in:\n%s", want, text)
		}
	}
	for contents, want := range map[string]string{`{"results": [{}]}`: "failed a gate", `{"passed": true}`: "has no results", `text`: "has no results"} {
		if err := os.WriteFile(out+"/bad.json", []byte(contents), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := shoalBench(t.Context(), "compare %s/bad.json", out); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", contents, err, want)
		}
	}
}
