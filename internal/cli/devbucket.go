package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
)

func addStoreFlags(flags *pflag.FlagSet, s *fakes3.Settings) {
	flags.Var(latency{&s.MinLatency, &s.MaxLatency}, "latency", "the bucket's delay on each request")
	flags.IntVar(&s.PutLimit, "put-limit", s.PutLimit, "PUTs a second that the bucket allows each prefix; 0 is no limit")
	flags.IntVar(&s.GetLimit, "get-limit", s.GetLimit, "GETs a second that the bucket allows each prefix; 0 is no limit")
	flags.BoolVar(&s.SharedLimit, "shared-limit", s.SharedLimit, "make all prefixes share one limit")
	flags.Float64Var(&s.LoseReply, "lose-reply", s.LoseReply, "the `chance`, from 0 to 1, that a request takes effect and gets no reply")
	flags.Float64Var(&s.CutBody, "cut-body", s.CutBody, "the `chance` that the body of a GET ends early")
	flags.Float64Var(&s.CorruptBody, "corrupt-body", s.CorruptBody, "the `chance` that a bit flips in the body of a GET or a PUT")
	flags.Float64Var(&s.FailDelete, "fail-delete", s.FailDelete, "the `chance` that each key of a batch delete is kept")
}

func bucketCommand() *cobra.Command {
	cmd := onLocal(&cobra.Command{
		Use:   "bucket --dir FOLDER",
		Short: "Change how a local cluster's object store behaves, and show its settings",
		Long: `Change how a local cluster's object store behaves, at once, and show its settings.

A flag that is left out keeps its value.`,
		Example: "  shoal dev bucket --put-limit 20 --shared-limit --lose-reply 0.01 --dir /tmp/demo",
		Args:    takes("", "dir"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, _ []string) error {
		settings, err := local.ChangeStore(cmd.Context(), func(settings *fakes3.Settings) {
			reapply(cmd, func(flags *pflag.FlagSet) { addStoreFlags(flags, settings) })
		})
		if err != nil {
			return err
		}
		var rows [][]any
		now := pflag.NewFlagSet("", pflag.ContinueOnError)
		now.SortFlags = false
		addStoreFlags(now, &settings)
		now.VisitAll(func(flag *pflag.Flag) { rows = append(rows, []any{flag.Name, flag.Value}) })
		return printTable(cmd.OutOrStdout(), rows)
	})
	addStoreFlags(cmd.Flags(), new(fakes3.DefaultSettings()))
	return cmd
}

func billCommand() *cobra.Command {
	return onLocal(&cobra.Command{
		Use:   "bill --dir FOLDER",
		Short: "Show what a local cluster's object store would cost at Amazon",
		Long: `Show what a local cluster's object store would cost at Amazon, in dollars, by storage class.

A cold month is one after nothing has been read for 90 days. Requests and early deletes count from the store's start.`,
		Example: "  shoal dev bill --dir /tmp/demo",
		Args:    takes("", "dir"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, _ []string) error {
		bill, err := local.StoreBill(cmd.Context())
		if err != nil {
			return err
		}
		rows := [][]any{{"CLASS", "OBJECTS", "SIZE", "A MONTH", "A COLD MONTH", "REQUESTS", "EARLY DELETES"}}
		for _, line := range bill {
			row := []any{line.Class, line.Objects, formatSize(line.Bytes)}
			for _, dollars := range []float64{line.Month, line.ColdMonth, line.Requests, line.EarlyDeletes} {
				row = append(row, fmt.Sprintf("%.4f", dollars))
			}
			rows = append(rows, row)
		}
		return printTable(cmd.OutOrStdout(), rows)
	})
}

func serveBucketCommand() *cobra.Command {
	var d daemon
	cmd := onLocal(&cobra.Command{
		Use:    "serve-bucket",
		Short:  "Be the object store of a local cluster",
		Hidden: true,
		Args:   takes("", "dir", "tether"),
	}, func(cmd *cobra.Command, local *devcluster.Cluster, _ []string) error {
		return d.run(cmd, func() error { return local.ServeStore(cmd.Context(), d.tether, d.debug, d.log) })
	})
	d.addFlags(cmd)
	return cmd
}
