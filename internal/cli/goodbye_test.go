package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/ops/trees"
)

// goodbyeVariable names the file that stands for a command's goodbye.
const goodbyeVariable = "SHOAL_TEST_GOODBYE"

func printUntilSignalled(goodbye string) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // The tests may be running under nohup.
	endedBy, _ := sayingGoodbye(context.Background(), func(ctx context.Context) error {
		oweGoodbye(ctx)
		sayGoodbyeAtBrokenPipe(ctx)
		_ = syscall.Kill(os.Getpid(), syscall.SIGPIPE) // as a broken connection does
		for clock.Sleep(ctx, 10*time.Millisecond) == nil {
			fmt.Println("a line")
		}
		if !errors.Is(context.Cause(ctx), trees.ErrDetached) { // A job would be called off.
			return nil
		}
		return os.WriteFile(goodbye, nil, 0o600)
	})
	os.Exit(int(endedBy))
}

func TestACommandSaysGoodbyeAtAHangupOrWithoutAReader(t *testing.T) {
	if goodbye := os.Getenv(goodbyeVariable); goodbye != "" {
		printUntilSignalled(goodbye)
	}
	for _, by := range []syscall.Signal{syscall.SIGPIPE, syscall.SIGHUP} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		goodbye := filepath.Join(t.TempDir(), "goodbye")
		command := exec.CommandContext(ctx, "/proc/self/exe", "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), goodbyeVariable+"="+goodbye)
		output, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		for i := 0; i < 5 && err == nil; i++ {
			_, err = output.Read(make([]byte, len("a line\n")))
		}
		if err != nil {
			t.Fatal(err)
		}
		if by == syscall.SIGPIPE {
			output.Close()
		} else {
			_ = command.Process.Signal(by) // The status shows a failure.
		}
		ended := command.Wait()
		if _, err := os.Stat(goodbye); err != nil || command.ProcessState.ExitCode() != int(by) {
			t.Errorf("at %v the command ended with %v, and its goodbye: %v", by, ended, err)
		}
	}
}
