package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
)

// outputFlags name the files that render night's results go to. An empty name means no file.
type outputFlags struct{ json, html, svg string }

func (f *outputFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.json, "json", "render-night.json", "save the figures in this `file`")
	flags.StringVar(&f.html, "html", "render-night.html", "save the report in this `file`")
	flags.StringVar(&f.svg, "svg", "", "save the timeline alone in this `file`")
}

func (f *outputFlags) check() error { return checkOutputs(f.json, f.html, f.svg) }

// nightFile is the JSON file of a run. That of a share also holds what merging needs.
type nightFile struct {
	*night.Summary
	Share *night.Share `json:"share,omitempty"`
}

// write reports on a run, and fails if the run did.
func (f *outputFlags) write(out io.Writer, shares []*night.Share, skew time.Duration, forMerging bool) error {
	summary, err := night.Summarize(shares, skew)
	if err != nil {
		return err
	}
	fmt.Fprint(out, "\n", report.NightText(summary))
	file := nightFile{Summary: summary}
	if forMerging {
		file.Share = shares[0]
	}
	return errors.Join(summary.Err(),
		saveJSON(out, f.json, file),
		save(out, f.html, func(w io.Writer) error { return report.NightHTML(w, summary) }),
		save(out, f.svg, func(w io.Writer) error { _, err := io.WriteString(w, report.Timeline(summary)); return err }))
}

func save(out io.Writer, path string, render func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var contents bytes.Buffer
	if err := render(&contents); err != nil {
		return err
	}
	if err := os.WriteFile(path, contents.Bytes(), 0o644); err != nil {
		return err
	}
	fmt.Fprintln(out, "Saved", path)
	return nil
}

func saveJSON(out io.Writer, path string, value any) error {
	return save(out, path, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", " ")
		return encoder.Encode(value)
	})
}

func mergeCommand() *cobra.Command {
	var outputs outputFlags
	var skew time.Duration
	var records []string
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Merge the JSON files of render-night's shares into one report",
		Example: "  shoal bench merge share0.json share1.json --clock-skew 50ms",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			command.SilenceUsage = true
			if skew < 0 {
				return errors.New("--clock-skew cannot be negative")
			}
			var shares []*night.Share
			for _, path := range paths {
				share, err := readShare(path, outputs)
				if err != nil {
					return err
				}
				shares = append(shares, share)
			}
			if want := shares[0].Records[0].Lane.Shares; len(shares) < want {
				return fmt.Errorf("the run had %d shares, and only %d are given", want, len(shares))
			}
			return errors.Join(outputs.write(command.OutOrStdout(), shares, skew, false), writeSpent(command.OutOrStdout(), shares, skew, records))
		},
	}
	command.Flags().DurationVar(&skew, "clock-skew", 100*time.Millisecond, "the most by which two machines' clocks differed")
	command.Flags().StringSliceVar(&records, "records", nil, "also say where the time went, from these `files` of \"shoal bench record\"")
	outputs.register(command.Flags())
	return command
}

func readShare(path string, outputs outputFlags) (*night.Share, error) {
	input, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{outputs.json, outputs.html, outputs.svg} {
		if output, err := os.Stat(name); err == nil && os.SameFile(input, output) {
			return nil, fmt.Errorf("the merged report would overwrite the share in %s: name another file", path)
		}
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file nightFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	if file.Share == nil || len(file.Share.Records) == 0 || file.Share.Records[0] == nil {
		return nil, fmt.Errorf("%s is not from a run with --share", path)
	}
	return file.Share, nil
}
