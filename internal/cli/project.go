package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/bytesize"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

func projectCommand() *cobra.Command {
	return group("project", "Count and limit what each show uses",
		"  shoal project create /shows/reef --addr store1:7460 --credential /etc/shoal/admin.pem",
		createProjectCommand(), quotaCommand(), listProjectsCommand())
}

// manageProjects is administer for work on projects. It first turns the paths into ones from the root.
func (r *reach) manageProjects(cmd *cobra.Command, paths []string, work func(context.Context, *admin.Projects, func(step string)) error) error {
	return r.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
		if err := r.locate(ctx, cmd, cluster, paths); err != nil {
			return err
		}
		projects, err := cluster.Projects(ctx)
		if err != nil {
			return err
		}
		defer projects.Close()
		show("asking the shards")
		return work(ctx, projects, show)
	})
}

func createProjectCommand() *cobra.Command {
	var target reach
	return addTimeout(target.forAdmin(&cobra.Command{
		Use:   "create PATH",
		Short: "Make a project of a folder, which may be in use",
		Long: `Make a project of a folder, which may be in use.

PATH is from the root of the tree, or inside a mount. The command returns once all that is in the folder has been counted.
If it is interrupted, the cluster goes on, and a repeat waits for it. The folder stays a project until it is removed.

Projects cannot be nested. A rename or a hard link into or out of a project fails with EXDEV, and "mv" then copies.`,
		Example: "  shoal project create /shows/reef --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes("PATH"),
		RunE: func(cmd *cobra.Command, args []string) error {
			var made admin.Project
			err := target.manageProjects(cmd, args, func(ctx context.Context, projects *admin.Projects, show func(string)) (err error) {
				made, err = projects.Create(ctx, args[0], func(so project.Usage) { show("counted " + formatUsage(so)) })
				return err
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is a project, with %s.\n", asText(made.Path), formatUsage(made.Usage))
			if made.Shared > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "%d of its files had several names. Any that also has a name outside is now in this project, "+
					"unless it was in another. `find -type f -links +1` lists them.\n", made.Shared)
			}
			return nil
		},
	}), 0)
}

func formatUsage(u project.Usage) string {
	return fmt.Sprintf("%s in %d files and folders", formatSize(u.Bytes), u.Files)
}

func printTreeUsage(out io.Writer, s *admin.Status) {
	if s.MissingShards > 0 {
		fmt.Fprintf(out, "The tree holds at least %s: %d shards are not served, or are still counting.\n", formatUsage(s.Usage), s.MissingShards)
	} else {
		fmt.Fprintf(out, "The tree holds %s.\n", formatUsage(s.Usage))
	}
}

func quotaCommand() *cobra.Command {
	var target reach
	var bytes, files *int64
	cmd := &cobra.Command{
		Use:   "quota PATH",
		Short: "Limit a project's bytes or files",
		Long: `Limit a project's bytes or files.

A write or a create that would pass a limit fails with EDQUOT, and changes nothing. Removing always works, and makes room
at once. A limit that is left out stays as it is, and "none" lifts one. A limit may be below what the project has already.`,
		Example: `  shoal project quota /shows/reef --bytes 200TiB --files 50000000 --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal project quota /shows/reef --files none --dir /tmp/demo`,
		Args: takes("PATH"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if bytes == nil && files == nil {
				return misuse(cmd, errors.New("give --bytes, --files or both"))
			}
			var limited admin.Project
			err := target.manageProjects(cmd, args, func(ctx context.Context, projects *admin.Projects, _ func(string)) (err error) {
				limited, err = projects.SetQuota(ctx, args[0], bytes, files)
				return err
			})
			if err != nil {
				return err
			}
			return printProjects(cmd.OutOrStdout(), []admin.Project{limited})
		},
	}
	cmd.Flags().Func("bytes", "the most that its files may hold, as a `size`, or none", setLimit(&bytes, bytesize.ParseCapacity))
	cmd.Flags().Func("files", "the greatest `number` of its files and folders, or none", setLimit(&files, parseCount))
	return addTimeout(target.forAdmin(cmd), 0)
}

func setLimit(limit **int64, parse func(string) (int64, error)) func(string) error {
	return func(text string) (err error) {
		if *limit = new(int64(project.Unlimited)); text != "none" {
			**limit, err = parse(text)
		}
		return err
	}
}

func parseCount(text string) (int64, error) {
	count, err := strconv.ParseInt(text, 10, 64)
	if err != nil || count <= 0 {
		return 0, errors.New("write a whole number above zero, such as 5000000, or none")
	}
	return count, nil
}

func listProjectsCommand() *cobra.Command {
	var target reach
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "Show each project's usage and quota",
		Example: "  shoal project list --json --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			var list []admin.Project
			err := target.manageProjects(cmd, nil, func(ctx context.Context, projects *admin.Projects, _ func(string)) (err error) {
				list, err = projects.List(ctx)
				return err
			})
			switch {
			case err != nil:
				return err
			case asJSON:
				return printJSON(cmd.OutOrStdout(), list)
			}
			return printProjects(cmd.OutOrStdout(), list)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return addTimeout(target.forAdmin(cmd), 0)
}

func printJSON(out io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintln(out, jsonAsText(string(encoded)))
	}
	return err
}

func printProjects(out io.Writer, list []admin.Project) error {
	quota := func(used int64, limit *int64, format func(int64) string) string {
		if limit == nil {
			return "none"
		}
		return fmt.Sprintf("%s (%s)", format(*limit), percent(float64(used)/float64(max(*limit, 1))))
	}
	count := func(n int64) string { return strconv.FormatInt(n, 10) }
	rows := [][]any{{"PROJECT", "BYTES", "QUOTA", "FILES", "QUOTA"}}
	for _, p := range list {
		name := asText(p.Path)
		if p.Adopting {
			name += " (still being counted)"
		}
		rows = append(rows, []any{name, formatSize(p.Bytes), quota(p.Bytes, p.QuotaBytes, formatSize), p.Files, quota(p.Files, p.QuotaFiles, count)})
	}
	return printTable(out, rows)
}
