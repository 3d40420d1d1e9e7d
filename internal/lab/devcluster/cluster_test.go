package devcluster_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// The scripts in package cli take clusters through the rest of their lives.

// patient turns a hang into a failure.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestScaleWaitsOutAFaultAndCountsTheTimeOfExitedNodes(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	ctx := patient(t)
	check(t, c.Fault(ctx, devcluster.Kill, "n1"))

	rounds, scaled := make(chan string), make(chan error, 1)
	scaler, err := devcluster.Open(c.Dir())
	check(t, err)
	scaler.Progress = func(step string) {
		select {
		case rounds <- step:
		default:
		}
	}
	go func() { scaled <- scaler.Scale(ctx, 5) }()
	for step := ""; !strings.HasPrefix(step, "4 of 5"); {
		select {
		case step = <-rounds:
		case err := <-scaled:
			t.Fatalf("scale returned with a node dead: %v", err)
		}
	}
	if got := c.RunningNodes(); got != 4 {
		t.Fatalf("%d nodes run, want 4", got)
	}
	check(t, c.Fault(ctx, devcluster.Start, "n1"))
	check(t, <-scaled)

	before, err := c.CPUTime()
	check(t, err)
	check(t, c.Scale(ctx, 3))
	if folders, _ := os.ReadDir(filepath.Join(c.Dir(), "nodes")); len(folders) != 3 || c.RunningNodes() != 3 {
		t.Errorf("%d nodes run, and the folders are %v", c.RunningNodes(), folders)
	}
	check(t, c.Fault(ctx, devcluster.Kill, "nodes"))
	if after, err := c.CPUTime(); err != nil || before.Nodes == 0 || before.Store == 0 || after.Nodes < before.Nodes {
		t.Errorf("processor time went from %+v to %+v, %v", before, after, err)
	}
}

func TestUpMovesOffPortsThatWereTaken(t *testing.T) {
	t.Parallel()
	options := devtest.Options(t, devcluster.Options{})
	ctx := patient(t)
	c, err := devcluster.Up(ctx, options)
	check(t, err)
	addrs := c.Addrs()
	check(t, c.Abort())
	for _, addr := range addrs {
		squatter, err := net.Listen("tcp", addr)
		check(t, err)
		defer squatter.Close()
	}
	_, err = devcluster.Up(ctx, options)
	check(t, err)
	if status, err := c.Status(ctx); err != nil || !status.Healthy || c.Addrs()[0] == addrs[0] {
		t.Errorf("on %v: %+v, %v", c.Addrs(), status, err)
	}
}

func TestConcurrentUpsStartOneCluster(t *testing.T) {
	t.Parallel()
	options := devtest.Options(t, devcluster.Options{})
	ctx := patient(t)
	results := make(chan error)
	for range 3 {
		go func() {
			_, err := devcluster.Up(ctx, options)
			results <- err
		}()
	}
	check(t, errors.Join(<-results, <-results, <-results))
	for _, name := range []string{"bucket", "n0", "n1", "n2"} {
		log, err := os.ReadFile(filepath.Join(options.Dir, "logs", name+".log"))
		if runs := strings.Count(string(log), "--- started"); runs != 1 {
			t.Errorf("%s was started %d times, %v", name, runs, err)
		}
	}
}

func TestFailedUpShowsTheCauseAndLeavesNothing(t *testing.T) {
	t.Parallel()
	options := devtest.Options(t, devcluster.Options{})
	program, err := exec.LookPath("false")
	check(t, err)
	broken := options
	broken.Binary = program
	if _, err := devcluster.Up(patient(t), broken); err == nil || !strings.Contains(err.Error(), "bucket has exited") {
		t.Fatalf("with a broken program: %v", err)
	}

	c, err := devcluster.Up(patient(t), options)
	check(t, err)
	check(t, c.Abort())
	check(t, os.WriteFile(c.CredentialFile(creds.Node), []byte("damaged"), 0o600))
	if _, err := devcluster.Up(patient(t), options); err == nil || !strings.Contains(err.Error(), "node.pem") {
		t.Fatalf("with a damaged credential: %v", err)
	}
	if _, err := c.StoreCounters(t.Context()); err == nil || c.RunningNodes() != 0 {
		t.Errorf("%d nodes run, and the store's counters give %v", c.RunningNodes(), err)
	}
}

func TestAStartFailsOnlyForANodeThatIsStillWanted(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 4})
	ctx := patient(t)
	check(t, c.Fault(ctx, devcluster.Kill, "n3"))
	// A node waits to read its credential from this pipe, and exits when that turns out empty.
	credential := c.CredentialFile(creds.Node)
	check(t, os.Remove(credential))
	check(t, syscall.Mkfifo(credential, 0o600))
	startWhile := func(meanwhile func()) error {
		started := make(chan error, 1)
		go func() { started <- c.Fault(ctx, devcluster.Start, "n3") }()
		pipe, err := os.OpenFile(credential, os.O_WRONLY, 0)
		check(t, err)
		meanwhile()
		check(t, pipe.Close())
		return <-started
	}

	if err := startWhile(func() {}); err == nil || !strings.Contains(err.Error(), "n3 has exited") {
		t.Errorf("the start of a wanted node that exited gave %v", err)
	}
	check(t, startWhile(func() {
		shrinking, begun := context.WithCancel(ctx)
		defer begun()
		scaler, err := devcluster.Open(c.Dir())
		check(t, err)
		scaler.Progress = func(string) { begun() }
		if err := scaler.Scale(shrinking, 3); !errors.Is(err, context.Canceled) {
			t.Errorf("the shrink gave %v", err)
		}
	}))
}
