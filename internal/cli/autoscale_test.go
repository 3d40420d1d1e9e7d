package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
)

// The command that the hook has called holds a pipe open, so the pipe ends when that command does.
func TestAHookThatIsGivenUpLeavesNothingRunning(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ended := make(chan error)
	go func() {
		ended <- shellHook("timeout 100 sh -c 'sleep 90 > "+path+"' || exit 1", false, new(autoscale.Machines).Spot)(ctx, "store3", "a")
	}()
	pipe, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	giveUp()
	if err := <-ended; err == nil {
		t.Error("the hook has succeeded")
	}
	if err := pipe.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(pipe); err != nil {
		t.Errorf("the hook's command still runs: %v", err)
	}
}

func TestAHookIsUnfinishedWhileACommandOutlivesIt(t *testing.T) {
	if _, err := exec.LookPath("setsid"); err != nil {
		t.Skip(err)
	}
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TMPDIR", t.TempDir())
	script := "[ -p " + path + " ] || exit 0; setsid cat " + path + " >/dev/null 2>&1 || exit 1"
	hook := shellHook(script, true, new(autoscale.Machines).Spot) // as of the next autoscaler
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ended := make(chan error)
	go func() { ended <- shellHook(script, true, new(autoscale.Machines).Spot)(ctx, "store3", "a") }()
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	giveUp()
	if err := <-ended; err == nil {
		t.Error("the hook has succeeded")
	}
	if err := errors.Join(os.Remove(path), hook(t.Context(), "store3", "a")); !errors.Is(err, autoscale.ErrUnfinished) {
		t.Errorf("its repeat gives %v", err)
	}
	pipe.Close()
	for deadline := time.Now().Add(time.Minute); hook(t.Context(), "store3", "a") != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it is never repeated")
		}
	}
}

func TestAutoscalersThatShareNoLocksAreInDifferentPlaces(t *testing.T) {
	here, err := hookPlace()
	t.Setenv("TMPDIR", t.TempDir())
	if there, _ := hookPlace(); err != nil || here == there {
		t.Errorf("both are at %q, or %v", here, err)
	}
}

// hangingHook runs a script that gets a pipe, and returns once it has opened that. The result comes when the hook ends.
func hangingHook(t *testing.T, script string) (pipe *os.File, ended <-chan error) {
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("PIPE", filepath.Join(t.TempDir(), "pipe"))
	if err := syscall.Mkfifo(os.Getenv("PIPE"), 0o600); err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { result <- shellHook(script, true, new(autoscale.Machines).Spot)(t.Context(), "store3", "a") })
	pipe, err := os.Open(os.Getenv("PIPE"))
	if err == nil {
		err = pipe.SetReadDeadline(time.Now().Add(time.Minute))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { pipe.Close() })
	return pipe, result
}

func TestAHookThatFailsTakesItsCommandsWithIt(t *testing.T) {
	for name, end := range map[string]string{"by a signal": "kill $$", "by itself": "exit 1"} {
		t.Run(name, func(t *testing.T) {
			pipe, ended := hangingHook(t, `exec >"$PIPE"; sleep 90 & `+end)
			if err := <-ended; !errors.Is(err, autoscale.ErrUnfinished) {
				t.Errorf("it gives %v", err)
			}
			if _, err := io.ReadAll(pipe); err != nil {
				t.Errorf("the hook's command still runs: %v", err)
			}
		})
	}
}

func TestHooksThatFailSideBySideAreFinished(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	var hooks sync.WaitGroup
	for i := range 48 {
		hooks.Go(func() {
			if err := shellHook("exit 1", true, new(autoscale.Machines).Spot)(t.Context(), ident.NodeName(fmt.Sprint("n", i)), "a"); errors.Is(err, autoscale.ErrUnfinished) {
				t.Errorf("a hook that has left nothing gives %v", err)
			}
		})
	}
	hooks.Wait()
}

// The next autoscaler finds a copy of the file, since no lock outlasts the death of the first.
func TestAHookIsUnfinishedThoughItHasClosedItsLock(t *testing.T) {
	hangingHook(t, `exec sleep 90 3>&- >"$PIPE"`)
	old := os.DirFS(os.TempDir())
	t.Setenv("TMPDIR", t.TempDir())
	if err := os.CopyFS(os.TempDir(), old); err != nil {
		t.Fatal(err)
	}
	if err := shellHook("true", true, new(autoscale.Machines).Spot)(t.Context(), "store3", "a"); !errors.Is(err, autoscale.ErrUnfinished) {
		t.Errorf("its repeat gives %v", err)
	}
}

func TestAHookThatHasFinishedMayLeaveAnAgent(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	hook := shellHook("sleep 2 &", true, new(autoscale.Machines).Spot)
	if err := errors.Join(hook(t.Context(), "store3", "a"), hook(t.Context(), "store3", "a")); err != nil {
		t.Error(err)
	}
	if err := shellHook("exit 1", true, new(autoscale.Machines).Spot)(t.Context(), "store3", "a"); err == nil || errors.Is(err, autoscale.ErrUnfinished) {
		t.Errorf("one that fails and leaves nothing gives %v", err)
	}
}

func TestAHookThatFailsIsUnfinishedWhileACommandOutsideItsSessionLives(t *testing.T) {
	if _, err := exec.LookPath("setsid"); err != nil {
		t.Skip(err)
	}
	// The command tells the shell that it has left, and lives until the test closes the pipe.
	_, ended := hangingHook(t, `exec 4>"$PIPE"; { setsid sh -c 'echo; exec yes >&4' & } | read -r _; exit 1`)
	if err := <-ended; !errors.Is(err, autoscale.ErrUnfinished) {
		t.Errorf("it gives %v", err)
	}
}
