package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const (
	redrawEvery  = 250 * time.Millisecond
	spinnerWidth = 14 // with the elapsed time
	timeoutFlag  = "timeout"
)

// addTimeout lets the user bound the command's withProgress.
func addTimeout(cmd *cobra.Command, byDefault time.Duration) *cobra.Command {
	cmd.Flags().Duration(timeoutFlag, byDefault, "give up after this long; 0 waits for as long as it takes")
	return cmd
}

// withProgress runs work, and shows its latest step if it lasts and standard error is a terminal. If work is
// interrupted or runs out of time, the error says at which step.
func withProgress(ctx context.Context, cmd *cobra.Command, work func(ctx context.Context, show func(step string)) error) error {
	if limit, _ := cmd.Flags().GetDuration(timeoutFlag); limit > 0 { // zero without addTimeout
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, limit, fmt.Errorf("gave up after the --timeout of %v", limit))
		defer cancel()
	}
	var step atomic.Pointer[string]
	step.Store(new("starting"))
	if terminal := int(os.Stderr.Fd()); term.IsTerminal(terminal) {
		defer spin(terminal, &step)()
	}
	err := work(ctx, func(text string) { step.Store(&text) })
	if err != nil && ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && !strings.Contains(err.Error(), *step.Load()) {
		err = fmt.Errorf("%w (at: %s)", err, *step.Load())
	}
	return err
}

func spin(terminal int, step *atomic.Pointer[string]) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		bar := progressbar.NewOptions(-1, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetElapsedTime(true),
			progressbar.OptionSpinnerType(14), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
		for tick := time.Tick(redrawEvery); ; {
			select {
			case <-tick:
				line := []rune(strings.Join(strings.Fields(*step.Load()), " "))
				if width, _, err := term.GetSize(terminal); err == nil && width > spinnerWidth {
					line = line[:min(len(line), width-spinnerWidth)]
				}
				bar.Describe(string(line))
			case <-stopping:
				_ = bar.Finish() // a terminal that has gone needs no clearing
				return
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

func isTerminal(out io.Writer) bool {
	file, is := out.(*os.File)
	return is && term.IsTerminal(int(file.Fd()))
}

// clearLine returns what takes the progress off a terminal, so that a line can be printed there.
func clearLine(out io.Writer) string {
	if isTerminal(out) {
		return "\r\x1b[K"
	}
	return ""
}

// because adds to a step what holds it up, if anything does.
func because(step, waiting string) string {
	if waiting == "" {
		return step
	}
	return step + ": " + waiting
}
