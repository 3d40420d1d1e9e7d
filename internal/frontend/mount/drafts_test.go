package mount_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

func TestASuccessorPublishesNoFileWhoseWritesASalvageHasLost(t *testing.T) {
	a, flush, salvage := salvageable(t)
	exchange := func(from, to string) error {
		return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE)
	}
	calls := map[string]func(draft, good string) error{
		"rename":            unix.Rename,
		"link":              func(draft, good string) error { return unix.Link(draft, good+" too") },
		"exchange":          exchange,
		"reversed exchange": func(draft, good string) error { return exchange(good, draft) },
	}
	files := map[string]*os.File{}
	for call := range calls {
		for _, state := range []string{"open", "closed", "whole"} {
			a.write("good "+state+call, "good")
			files[state+call] = a.open(state+call, os.O_WRONLY|os.O_CREATE)
			writeAt(t, files[state+call], 0, "kept")
		}
	}
	flush()
	for call := range calls {
		writeAt(t, files["open"+call], 4, "lost")
		writeAt(t, files["closed"+call], 4, "lost")
		must(t, errors.Join(files["closed"+call].Close(), files["whole"+call].Close()))
	}
	a.restart()
	salvage(a.crash)
	for call, publish := range calls {
		for state, want := range map[string]error{"open": unix.EIO, "closed": unix.EIO, "whole": nil} {
			if err := publish(a.path(state+call), a.path("good "+state+call)); !errors.Is(err, want) {
				t.Errorf("the %s of the %s file gives %v, want %v", call, state, err, want)
			}
		}
	}
}

// The successor gets the rename without its look-ups, and before it has heard from any node.
func TestARenameThatOutlastsAServingProcessAndASalvageIsRefused(t *testing.T) {
	ctx, c, _, shoal := ownCluster(t)
	flush, salvage := salvageSteps(ctx, t, c, shoal)
	a := mountOf(t, c, mount.RuleNoGates)
	a.write("draft", "kept")
	a.write("frame", "good")
	flush()
	a.write("draft", "lost")
	finish := a.heldUp(mount.AtChange, "draft", func() error { return unix.Rename(a.path("draft"), a.path("frame")) })
	renamed := make(chan error, 1)
	salvage(func() {
		a.crash()
		go func() { renamed <- finish() }()
		time.Sleep(time.Second) // A rename that goes on later has the same result, so this only sharpens the test.
	})
	wantError(t, <-renamed, unix.EIO)
}

// The salvage loses the owner's mark of the loss, and raises the file's version as a rerun would.
func TestASalvageDoesNotMendAFileThatHasLostAnUnsavedWrite(t *testing.T) {
	ctx, c, a, shoal := ownCluster(t)
	flush, salvage := salvageSteps(ctx, t, c, shoal)
	a.mkdirs("show")
	shoal("project", "create", "/show")
	shoal("project", "quota", "/show", "--bytes", "64KiB")
	b := mountOf(t, c, mount.RuleSaveAtOnce, mount.RuleKeepPace) // It promises as much as after fast writes.
	file := b.startFrame("show/draft", os.O_WRONLY)
	flush()
	add(t, file, strings.Repeat("x", 256<<10))
	wantError(t, file.Close(), unix.EDQUOT)
	salvage(func() {})
	wantError(t, b.rename("show/draft", "show/frame"), unix.EDQUOT)
	a.write("show/draft", "again")
	must(t, b.rename("show/draft", "show/frame"))
}

// The writer's mount has ended, so only the checkpoint says that the files were being written.
func TestAnotherWorkerPublishesNoFileThatACheckpointHasCaughtHalfWritten(t *testing.T) {
	ctx, c, b, shoal := ownCluster(t)
	flush, salvage := salvageSteps(ctx, t, c, shoal)
	a := mountOf(t, c)
	b.write("whole", "kept")
	b.write("emptied", "old")
	halves := map[string]*os.File{"new": a.open("new", os.O_WRONLY|os.O_CREATE), "emptied": a.open("emptied", os.O_WRONLY|os.O_TRUNC)}
	writeAt(t, halves["new"], 0, "kept")
	flush()
	for _, file := range halves {
		writeAt(t, file, 4, "lost")
		must(t, file.Close())
	}
	a.signal(t, unix.SIGTERM)
	must(t, a.process.Wait())
	salvage(func() {})
	for name := range halves {
		wantError(t, b.rename(name, "frame"), unix.EIO)
	}
	must(t, b.rename("whole", "frame"))
}
