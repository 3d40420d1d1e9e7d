package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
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
	go func() { ended <- shellHook("timeout 100 sh -c 'sleep 90 > "+path+"' || exit 1")(ctx, "store3", "a") }()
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
