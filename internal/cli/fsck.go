package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/inventory"
)

type fsckReport struct {
	*fsck.Report
	Problems []exactProblem `json:"problems"` // They hide the Report's.
	Repairs  []exactProblem `json:"repairs,omitempty"`
}

// exactProblem is an fsck.Problem whose path survives JSON.
type exactProblem struct {
	inventory.Name
	What     string `json:"what"`
	Harmless bool   `json:"harmless"`
}

func exactProblems(problems []fsck.Problem) []exactProblem {
	exact := make([]exactProblem, len(problems))
	for i, p := range problems {
		exact[i] = exactProblem{inventory.NameOf(p.Path), p.What, p.Harmless}
	}
	return exact
}

func fsckCommand() *cobra.Command {
	var target reach
	var options fsck.Options
	var asJSON, repair bool
	var percent float64
	cmd := &cobra.Command{
		Use:   "fsck [PATH...]",
		Short: "Check the tree and every stored checksum, while the cluster runs",
		Long: `Check the tree and every stored checksum, while the cluster runs.

The nodes read their journals, and all that their shards have in the bucket. Damaged files are named by path. The exit
status is 0 only if all was checked and nothing was wrong.

A result holds as of when each part was read. So a check that finds nothing wrong, but has used results that --resume had
kept, ends with status 3 unless --max-age accepts their age. Results older than --max-age are checked again.

Nearly all that it reads is the files' bytes. With paths, from the file system's root or inside a mount, it reads only
the bytes of files under them. It checks all metadata in any case.

With --repair it first makes names and inodes agree, which they may not after a salvage. It removes names that lead
nowhere, corrects link counts, and puts what has no name in a new folder /lost+found.N. It removes no file.`,
		Example: "  shoal fsck --addr store1:7460 --credential /etc/shoal/admin.pem",
		RunE: func(cmd *cobra.Command, paths []string) error {
			if !(percent > 0 && percent <= 100) { // NaN fails too
				return misuse(cmd, fmt.Errorf("--sample takes a percentage above 0 and up to 100, not %v", percent))
			}
			if cmd.Flags().Changed("max-age") && (options.MaxAge <= 0 || options.Resume == "") {
				return misuse(cmd, errors.New("--max-age goes with --resume, and takes a time above zero, such as 168h"))
			}
			options.Paths, options.Sample = paths, percent/100
			changes := cmd.OutOrStdout()
			if asJSON {
				changes = cmd.ErrOrStderr()
			}
			// The check that follows may take hours, and nothing else tells which names were removed.
			options.Repaired = func(p fsck.Problem) { fmt.Fprintf(changes, "%s: %s\n", asText(p.Path), asText(p.What)) }
			var report fsckReport
			var repairs []fsck.Problem
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) (err error) {
				if err := target.locate(ctx, cmd, cluster, options.Paths); err != nil {
					return err
				}
				if options.Router, err = cluster.Router(ctx); err != nil {
					return err
				}
				defer options.Router.Close()
				options.Client, options.Progress = cluster.Client, func(now fsck.Progress) {
					show(fmt.Sprintf("%d of %d %s; %s files, %s read", now.Done, now.Total, now.Step, humanize.Comma(now.Files), formatSize(now.Bytes)))
				}
				if repair {
					if repairs, err = fsck.Repair(ctx, options); err != nil {
						return err
					}
				}
				report.Report, err = fsck.Check(ctx, options)
				return err
			})
			if err != nil {
				return err
			}
			if asJSON {
				report.Problems, report.Repairs = exactProblems(report.Report.Problems), exactProblems(repairs)
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				printFsck(cmd.OutOrStdout(), report.Report)
			}
			return cmp.Or(err, fsckVerdict(report.Report), checkAgeAccepted(report.Report, options.MaxAge))
		},
	}
	cmd.Flags().BoolVar(&options.SkipPacks, "skip-data", false, "do not read the files' bytes from the bucket")
	cmd.Flags().Float64Var(&percent, "sample", 100, "read only this `percentage` of the packs, drawn at random")
	cmd.Flags().StringVar(&options.Resume, "resume", "", "a `folder` that keeps each shard's result, so that the same command goes on after an interruption")
	cmd.Flags().Var((*period)(&options.MaxAge), "max-age", "accept the results that --resume has kept if they are at most so old, and check the other shards again")
	cmd.Flags().BoolVar(&repair, "repair", false, "first make names and inodes agree, after a salvage")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("repair", "resume")
	return addTimeout(target.forAdmin(cmd), 0)
}

func printFsck(out io.Writer, r *fsck.Report) {
	for _, p := range r.Problems {
		line := p.What
		if p.Path != "" {
			line = p.Path + ": " + line
		}
		if p.Harmless {
			line += " [programs are not affected]"
		}
		fmt.Fprintln(out, asText(line))
	}
	n := humanize.Comma
	fmt.Fprintf(out, "Checked %s files and %s directories: %s journal records, %s runs and %s packs, %s in all.\n",
		n(r.Files), n(r.Directories), n(r.Records), n(r.Runs), n(r.Packs), formatSize(r.Bytes))
	if r.Changing > 0 {
		fmt.Fprintf(out, "The names of %d inodes kept changing, and were left unchecked.\n", r.Changing)
	}
	switch sound := fsckVerdict(r) == nil; {
	case r.Resumed > 0 && sound:
		fmt.Fprintf(out, "Nothing was wrong as of %s. The results of %d shards come from an earlier run.\n", asOf(r), r.Resumed)
	case r.Resumed > 0:
		fmt.Fprintf(out, "This holds as of %s. The results of %d shards come from an earlier run.\n", asOf(r), r.Resumed)
	case sound:
		fmt.Fprintln(out, "Nothing is wrong.")
	}
}

func asOf(r *fsck.Report) string { return r.AsOf.UTC().Format(time.RFC3339) }

// errOldResults ends a check that has found nothing wrong, but rests on kept results whose age the operator has not accepted.
var errOldResults = errors.New("the check has used kept results")

// statusOldResults is the exit status for errOldResults. Status 2 is that of a Go program that has crashed.
const statusOldResults = 3

func checkAgeAccepted(r *fsck.Report, maxAge time.Duration) error {
	if r.Resumed == 0 || maxAge > 0 {
		return nil
	}
	return fmt.Errorf("%w, so damage since %s may have been missed: pass --max-age with --resume to say how old they may be", errOldResults, asOf(r))
}

func fsckVerdict(r *fsck.Report) error {
	harmful := 0
	for _, p := range r.Problems {
		if !p.Harmless {
			harmful++
		}
	}
	switch {
	case r.Unlisted > 0:
		return fmt.Errorf("%d problems are listed, and at least %d more are not", len(r.Problems), r.Unlisted)
	case harmful > 0:
		return fmt.Errorf("problems found: %d, of which %d can reach programs. If its object cannot be brought back, write a damaged file afresh, or remove it. --repair mends names", len(r.Problems), harmful)
	case len(r.Problems) > 0:
		return fmt.Errorf("problems found: %d, and none can reach a program. `shoal flush` retires damaged journal records", len(r.Problems))
	case len(r.Unreached) > 0:
		return fmt.Errorf("the journals of %v were not checked, because those nodes do not answer", r.Unreached)
	}
	return nil
}
