// Package cli is the shoal program's commands and their output.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/bench"
	"github.com/shoal-fs/shoal/internal/lab/check"
)

// Main runs the command line in os.Args, and returns the exit code. SIGINT and SIGTERM end the command's context.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	endedBy, err := sayingGoodbye(ctx, execute)
	if endedBy != 0 {
		return 128 + int(endedBy)
	} else if err == nil {
		return 0
	}
	if !errors.Is(err, errReported) {
		fmt.Fprintln(os.Stderr, "shoal:", asLines(err.Error()))
	}
	if errors.Is(err, errOldResults) {
		return statusOldResults
	}
	return 1
}

func execute(ctx context.Context) error {
	if filepath.Base(os.Args[0]) == generatorName {
		return generateUnits(os.Args[1:])
	}
	root := rootCommand()
	if filepath.Base(os.Args[0]) == helperName {
		args, err := helperArgs(os.Args[1:])
		if args == nil {
			return err
		}
		root.SetArgs(args)
	} else if err := refuseRepeats(root, os.Args[1:]); err != nil {
		return err
	}
	return root.ExecuteContext(ctx)
}

func rootCommand() *cobra.Command {
	root := group("shoal", "A shared POSIX file store whose cluster grows and shrinks under load",
		`  shoal dev up --dir /tmp/demo --detach
  shoal status --dir /tmp/demo
  shoal dev down --dir /tmp/demo`,
		formatCommand(), nodeCommand(), mountCommand(), remountCommand(), statusCommand(), flushCommand(), fsckCommand(),
		warmCommand(), cacheCommand(), backupCommand(), immutableCommand(), restoreCommand(), salvageCommand(), importCommand(), exportCommand(),
		stopCommand(), startCommand(), upgradeCommand(), topCommand(), slowCommand(), evictCommand(), autoscaleCommand(),
		snapshotCommand(), cloneCommand(), rmCommand(), duCommand(), findCommand(), watchCommand(),
		projectCommand(), aclCommand(), auditCommand(), credentialCommand(), csiCommand(), devCommand(), bench.Command(), check.Command(), versionCommand())
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentPreRunE = refuseAddresses
	refuseOctal(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if cmd.HasSubCommands() && cmd.Flags().NArg() > 0 {
			return unknownCommand(cmd, cmd.Flags().Arg(0)) // the flag was meant for that one
		}
		return misuse(cmd, err)
	})
	return root
}

// misuse adds the cure to an error in the command line itself.
func misuse(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w: see `%s --help`", err, cmd.CommandPath())
}

// group is a command that only holds others. Left to itself, cobra would exit with 0 after a mistyped one.
func group(use, short, example string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Example: example, Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			return unknownCommand(cmd, args[0])
		},
	}
	cmd.AddCommand(members...)
	return cmd
}

// takes accepts one argument for each name, or more if the last name ends in "...". It also insists on the flags.
func takes(names string, flags ...string) cobra.PositionalArgs {
	wanted := strings.Fields(names)
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < len(wanted) {
			return misuse(cmd, fmt.Errorf("%s is missing", strings.TrimSuffix(wanted[len(args)], "...")))
		}
		if len(args) > len(wanted) && !strings.HasSuffix(names, "...") {
			return misuse(cmd, fmt.Errorf("unexpected argument %q", args[len(wanted)]))
		}
		for _, flag := range flags {
			if cmd.Flag(flag).Value.String() == "" {
				return misuse(cmd, fmt.Errorf("--%s is missing", flag))
			}
		}
		return nil
	}
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Example: "  shoal version", Args: takes(""),
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "shoal %s (%s, %s/%s)\n", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}

// release is replaced by the linker when a package is built.
var release = level.Release

func version() string { return release }
