// Package devtest gives tests the shoal program, and small local clusters of real processes with real mounts.
package devtest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
)

const logTailLines = 30

// underRace reports whether this test program has the race detector.
func underRace() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// program is open and unlinked, so it needs no cleaning up.
var program = sync.OnceValues(func() (*os.File, error) {
	dir, err := os.MkdirTemp("", "shoal-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", underRace()), "-o", dir, "github.com/shoal-fs/shoal/cmd/shoal")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build shoal: %w\n%s", err, output)
	}
	return os.Open(filepath.Join(dir, "shoal"))
})

// Binary returns a path of the shoal program, which has the race detector if the test has. It is the one that runtests
// has built for all the tests, or else one that is built once for this process.
func Binary(t testing.TB) string {
	t.Helper()
	variable := "SHOAL_TEST_PROGRAM"
	if underRace() {
		variable = "SHOAL_TEST_RACE_PROGRAM"
	}
	if built := os.Getenv(variable); built != "" {
		return built
	}
	file, err := program()
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}

// NeedFUSE skips the test, with the reason, if this process cannot mount.
func NeedFUSE(t testing.TB) {
	t.Helper()
	if err := fusedev.Available(); err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
}

// NeedLinux skips the test on a kernel before a release.
func NeedLinux(t testing.TB, major, minor int) {
	t.Helper()
	if IsLinuxBefore(t, major, minor) {
		t.Skipf("it needs Linux %d.%d", major, minor)
	}
}

// IsLinuxBefore reports whether the kernel is older than a release.
func IsLinuxBefore(t testing.TB, major, minor int) bool {
	t.Helper()
	var (
		system unix.Utsname
		have   [2]int
	)
	if err := unix.Uname(&system); err != nil {
		t.Fatal(err)
	}
	if _, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &have[0], &have[1]); err != nil {
		t.Fatal(err)
	}
	return slices.Compare(have[:], []int{major, minor}) < 0
}

// Costly skips a test that needs minutes, or a machine to itself, unless it is asked for.
func Costly(t testing.TB) {
	t.Helper()
	if os.Getenv("SHOAL_COSTLY_TESTS") == "" {
		t.Skip("it needs a quiet machine and some minutes, so it runs only with SHOAL_COSTLY_TESTS=1")
	}
}

// Options completes o for a quick cluster in a new folder: 3 nodes, 16 shards, a fast bucket and small caches.
// When the test ends, whatever runs there is killed and unmounted, and the folder is deleted.
func Options(t testing.TB, o devcluster.Options) devcluster.Options {
	t.Helper()
	o.Binary, o.DieWithCaller = Binary(t), true
	o.Nodes, o.Shards = cmp.Or(o.Nodes, 3), cmp.Or(o.Shards, 16)
	o.Store = cmp.Or(o.Store, &fakes3.Settings{MinLatency: time.Millisecond, MaxLatency: 5 * time.Millisecond})
	o.JournalSize, o.CacheMemory, o.CacheDisk = cmp.Or(o.JournalSize, 64<<20), cmp.Or(o.CacheMemory, 64<<20), cmp.Or(o.CacheDisk, 64<<20)

	// Not t.TempDir, which other users cannot enter.
	dir, err := os.MkdirTemp("", "shoal-test-")
	if err == nil {
		err = os.Chmod(dir, 0o755)
	}
	if err != nil {
		t.Fatal(err)
	}
	o.Dir = dir
	t.Cleanup(func() {
		if Halt(t, dir) {
			os.RemoveAll(dir)
		}
	})
	return o
}

// Start brings up a cluster with Options. Set o.Mounts to get mounts.
func Start(t testing.TB, o devcluster.Options) *devcluster.Cluster {
	t.Helper()
	cluster, err := devcluster.Up(t.Context(), Options(t, o))
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// Halt kills and unmounts the cluster in dir, if there is one, and reports whether the folder is safe to delete.
// It fails the test if a process met a data race or panicked, and shows the end of each log if the test has failed.
func Halt(t testing.TB, dir string) bool {
	cluster, err := devcluster.Open(dir)
	if err != nil {
		return true
	}
	if err = cluster.Abort(); err != nil {
		t.Errorf("halt the cluster in %s: %v", dir, err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log")) // the pattern is well formed
	for _, path := range paths {
		log, _ := os.ReadFile(path) // a missing log shows nothing
		lines := strings.Split(string(log), "\n")
		if at := slices.IndexFunc(lines, isCrash); at >= 0 {
			t.Errorf("%s:\n%s", filepath.Base(path), strings.Join(lines[at:min(at+2*logTailLines, len(lines))], "\n"))
		} else if t.Failed() {
			t.Logf("%s:\n%s", filepath.Base(path), strings.Join(lines[max(len(lines)-logTailLines, 0):], "\n"))
		}
	}
	return err == nil
}

// LogGoroutines has a test that has failed print the stacks of each running process of the cluster in a folder, if there is one.
func LogGoroutines(t testing.TB, dir string) {
	cluster, err := devcluster.Open(dir)
	if err != nil || !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log")) // the pattern is well formed
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".log")
		if stacks, err := cluster.Profile(context.Background(), name, "goroutine?debug=1", 0); err == nil {
			t.Logf("the goroutines of %s:\n%s", name, stacks)
		}
	}
}

func isCrash(line string) bool {
	return line == "WARNING: DATA RACE" || strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
}
