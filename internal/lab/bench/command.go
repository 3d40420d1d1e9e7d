// Package bench is the command line of the benchmarks. It finds or starts a cluster, spreads the load over processes,
// and writes the reports; the workloads are in the packages below it.
package bench

import (
	"context"
	"errors"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Command returns `shoal bench`.
func Command() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload, verify every byte, and report",
		Long: `Run a workload, verify every byte, and report.

A workload runs on any mount points (--mount), on a local cluster (--dir) or on a real one (--addr). With none of
these it starts a cluster of its own, and removes it afterwards. It fails if anything is stale, corrupt or lost, if a
call fails, or if a call takes over 10 s.`,
		Example: "  shoal bench render-night\n  shoal bench all --mount /mnt/a --mount /mnt/b",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(renderNightCommand(), loneCommand(), burstCommand(), crowdCommand(), drainCommand(), tieringCommand(), mergeCommand(), recordCommand(), loadCommand())
	command.AddCommand(microCommands()...)
	return command
}

var errInterrupted = errors.New("interrupted")

// interruptible turns signals into the end of run's context for as long as it runs, so that it always cleans up.
func interruptible(run func(context.Context, *cobra.Command, *console) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		command.SilenceUsage = true
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		console := newConsole(command.ErrOrStderr())
		defer console.clear()
		err := run(ctx, command, console)
		if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
			return errInterrupted
		}
		return err
	}
}
