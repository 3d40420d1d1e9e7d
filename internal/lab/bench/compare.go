package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/lab/bench/report"
)

// runSuffix is what follows a system's name in the file of one of its runs.
var runSuffix = regexp.MustCompile(`(-\d+)?\.json$`)

func compareCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "compare FILE...",
		Short: "Put saved results side by side, as a table in Markdown",
		Long: `Put saved results side by side, as a table in Markdown.

Files that are called NAME-1.json, NAME-2.json and so on are runs of one system. Each figure is the median of its runs,
with their range. The ratios say how many times as fast the last system is as each of the others.`,
		Example: "  shoal bench compare moosefs-*.json old-*.json new-*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			command.SilenceUsage = true
			var systems []report.System
			for i, path := range paths {
				if slices.Contains(paths[:i], path) {
					return fmt.Errorf("%s is given twice", path)
				}
				run, err := readRun(path)
				if err != nil {
					return err
				}
				name := runSuffix.ReplaceAllString(filepath.Base(path), "")
				at := slices.IndexFunc(systems, func(s report.System) bool { return s.Name == name })
				if at < 0 {
					at, systems = len(systems), append(systems, report.System{Name: name})
				}
				systems[at].Runs = append(systems[at].Runs, run)
			}
			text, err := report.Comparison(systems)
			fmt.Fprint(command.OutOrStdout(), text)
			return err
		},
	}
}

func readRun(path string) (report.Run, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return report.Run{}, err
	}
	var file microFile
	if json.Unmarshal(encoded, &file) != nil || len(file.Results) == 0 {
		return report.Run{}, fmt.Errorf("%s has no results of `shoal bench all`, or of a command for some of its rows", path)
	}
	if !file.Passed {
		return report.Run{}, fmt.Errorf("the run in %s failed a gate, so its speeds mean nothing: leave it out", path)
	}
	setting, _, _ := strings.Cut(file.Setting, beforeSeed)
	return report.Run{File: path, Setting: setting, Shape: file.Shape, Results: file.Results}, nil
}
