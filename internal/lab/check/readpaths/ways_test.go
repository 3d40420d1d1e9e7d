package readpaths

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
)

const callerArgument = "be-a-caller"

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, callerArgument) {
		m.Run()
	} else if err := Serve(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// A local disk is the model of freshness, but Linux lets its reads race with writes.
func TestALocalFolderShowsNothingStaleInAnyWay(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start every kind of caller")
	}
	folder, record := t.TempDir(), history.NewRecorder()
	load, err := Start(Options{
		Seed: 1, Mounts: []Mount{{"one", folder}, {"other", folder}}, Folder: "ways", Command: []string{os.Args[0], callerArgument}, Teams: 8,
	}, record)
	if err != nil {
		t.Fatal(err)
	}
	wanted := []string{"changes by store", "changes by write", "changes by punch", "changes by truncate"}
	for _, w := range ways {
		wanted = append(wanted, "reads by "+w.name)
	}
	for _, who := range Callers() {
		wanted = append(wanted, "calls by "+string(who))
	}
	for end := time.Now().Add(2 * time.Minute); len(wanted) > 0 && time.Now().Before(end); time.Sleep(roundLength) {
		load.mu.Lock()
		wanted = slices.DeleteFunc(wanted, func(kind string) bool { return load.counts[kind] > 0 })
		load.mu.Unlock()
	}
	if load.Stop(); len(wanted) > 0 {
		t.Errorf("there were no %q", wanted)
	}
	for _, failure := range record.History().Failures {
		// A truncation clears the rest of its page, also under a read that has already taken the size.
		if !strings.Contains(failure, "a torn read") && !strings.Contains(failure, zerosInTruncation) {
			t.Error(failure)
		}
	}
}
