package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/trees"
)

// A client that dies without a goodbye is awaited for a day. So once a command has one, a hangup only cancels it, and so does
// the end of its reader if it does nothing but print. It then exits as the shell would have reported that signal.

type goodbyeKey struct{}

// signalled is the cause of such a cancellation.
type signalled syscall.Signal

func (s signalled) Error() string { return syscall.Signal(s).String() }

// Unwrap keeps a dropped terminal from calling a job of the cluster off.
func (signalled) Unwrap() error { return trees.ErrDetached }

// dialClient is fsclient.Dial for a command.
func dialClient(ctx context.Context, opts fsclient.Options) (*fsclient.Client, error) {
	oweGoodbye(ctx)
	return fsclient.Dial(ctx, opts)
}

func oweGoodbye(ctx context.Context) {
	if signals, watched := ctx.Value(goodbyeKey{}).(chan os.Signal); watched && !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
}

// sayGoodbyeAtBrokenPipe is only for a command that is of no use without its output. A broken connection would end any other whose terminal has gone.
func sayGoodbyeAtBrokenPipe(ctx context.Context) {
	if signals, watched := ctx.Value(goodbyeKey{}).(chan os.Signal); watched {
		signal.Notify(signals, syscall.SIGPIPE)
	}
}

// sayingGoodbye runs a command. It returns the signal that has ended it, or else zero and the command's error.
func sayingGoodbye(ctx context.Context, run func(context.Context) error) (syscall.Signal, error) {
	signals := make(chan os.Signal, 2)
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, goodbyeKey{}, signals))
	defer cancel(nil)
	go func() {
		for ctx.Err() == nil {
			select {
			case got := <-signals:
				if got == syscall.SIGHUP {
					cancel(signalled(syscall.SIGHUP))
				} else if outputIsGone() { // A broken connection raises SIGPIPE too.
					cancel(signalled(syscall.SIGPIPE))
				}
			case <-ctx.Done():
			}
		}
	}()
	err := run(ctx)
	if got, is := errors.AsType[signalled](context.Cause(ctx)); is {
		return syscall.Signal(got), nil
	} else if errors.Is(err, syscall.EPIPE) && outputIsGone() { // The signal is still on its way.
		return syscall.SIGPIPE, nil
	}
	return 0, err
}

func outputIsGone() bool {
	outputs := []unix.PollFd{{Fd: int32(syscall.Stdout)}}
	for _, err := unix.Poll(outputs, 0); errors.Is(err, unix.EINTR); _, err = unix.Poll(outputs, 0) {
		continue
	}
	return outputs[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
}
