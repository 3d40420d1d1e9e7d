package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
)

const (
	clearScreen = "\x1b[H\x1b[2J"
	// namingTimeout bounds the search for the folders' paths in each round.
	namingTimeout = time.Second
)

func topCommand() *cobra.Command {
	var target reach
	var every time.Duration
	var rows int
	var once bool
	var by []string
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest jobs, nodes, clients and folders, live",
		Long: `Show the busiest jobs, nodes, clients and folders, until interrupted.

A job is a user's program on one mount, unless --by adds jobs up in another way. The other columns then name the busiest
part of each sum. The mounts count their jobs' calls.

The other tables show what reaches the nodes, and so nothing that a client answers from its cache.
A node's load is its operations a second, counting each 16 KiB written or served as one.
A folder's operations are look-ups, listings and changes of names.`,
		Example: `  shoal top --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal top --dir /tmp/demo --once --by user,folder`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if every < 100*time.Millisecond || every > time.Minute || rows < 1 {
				return misuse(cmd, errors.New("give --every from 100ms to 1m, and --rows above zero"))
			}
			if slices.ContainsFunc(by, func(column string) bool { return jobColumns[column] == nil }) {
				return misuse(cmd, errors.New("--by takes user, program, client and folder, with commas"))
			}
			cluster, err := target.dial(cmd)
			if err != nil {
				return err
			}
			defer cluster.Client.Close()
			router, err := cluster.Router(cmd.Context())
			if err != nil {
				return explainNoNode(err)
			}
			defer router.Close()
			tree := survey.Shards{Router: router, Client: cluster.Client}
			for first := true; first || !once; first = false {
				top, err := cluster.Top(cmd.Context(), every)
				if cmd.Context().Err() != nil {
					return nil
				} else if err != nil {
					return explainNoNode(err)
				}
				var screen bytes.Buffer
				if !once && term.IsTerminal(int(os.Stdout.Fd())) {
					screen.WriteString(clearScreen)
				}
				top.Nodes = top.Nodes[:min(rows, len(top.Nodes))]
				top.Keep(rows, rows)
				top.Jobs = busiestJobs(top.Jobs, by, rows)
				if err := printTop(&screen, top, every, folderPaths(cmd, tree, top)); err != nil {
					return err
				}
				if _, err := screen.WriteTo(cmd.OutOrStdout()); err != nil {
					return err
				}
			}
			return nil
		},
	}
	cmd.Flags().DurationVar(&every, "every", 2*time.Second, "how long each round counts for")
	cmd.Flags().IntVar(&rows, "rows", 10, "the most rows of each table")
	cmd.Flags().StringSliceVar(&by, "by", []string{"user", "program", "client"}, "the `columns` by which jobs are told apart: user, program, client and folder")
	cmd.Flags().BoolVar(&once, "once", false, "print one round, and exit")
	return target.forAdmin(cmd)
}

var jobColumns = map[string]func(key, job *fsop.Job){
	"user":    func(key, job *fsop.Job) { key.User = job.User },
	"program": func(key, job *fsop.Job) { key.Program = job.Program },
	"client":  func(key, job *fsop.Job) { key.Client = job.Client },
	"folder":  func(key, job *fsop.Job) { key.Folder = job.Folder },
}

func busiestJobs(jobs []fsop.Job, by []string, rows int) []fsop.Job {
	jobs = fsop.MergeJobs(jobs, func(_ int, job fsop.Job) (key fsop.Job) {
		for _, column := range by {
			jobColumns[column](&key, &job)
		}
		return key
	})
	return jobs[:min(rows, len(jobs))]
}

func printTop(out io.Writer, top *admin.Top, window time.Duration, paths map[ident.Ino]string) error {
	rate := func(count uint64) int64 { return int64(float64(count)/window.Seconds() + 0.5) }
	jobs := [][]any{{"USER", "PROGRAM", "PID", "ON", "CALLS/S", "CHANGES/S", "WRITTEN/S", "READ/S", "MOSTLY IN"}}
	for _, j := range top.Jobs {
		jobs = append(jobs, []any{j.User, cmp.Or(asText(j.Program), "?"), j.PID, j.Client, rate(j.Calls), rate(j.Changes), formatSize(rate(j.Written)), formatSize(rate(j.Read)), paths[j.Folder]})
	}
	nodes := [][]any{{"NODE", "ZONE", "LOAD", "SHARDS", "DIRTY", "JOURNAL"}}
	for _, n := range top.Nodes {
		nodes = append(nodes, []any{n.Name, n.Zone, n.Load, n.Shards, formatSize(n.DirtyBytes), percent(n.JournalFill)})
	}
	clients := [][]any{{"CLIENT", "CREDENTIAL", "CALLS/S", "SENT/S", "READ/S"}}
	for _, c := range top.Clients {
		clients = append(clients, []any{c.Name, c.Credential, rate(c.Calls), formatSize(rate(c.BytesIn)), formatSize(rate(c.BytesOut))})
	}
	folders := [][]any{{"OPS/S", "FOLDER"}}
	for _, folder := range top.Folders {
		folders = append(folders, []any{rate(folder.Ops), paths[folder.Dir]})
	}
	for _, table := range [][][]any{jobs, nodes, clients, folders} {
		if err := printTable(out, table); err != nil {
			return err
		}
		fmt.Fprintln(out)
	}
	return nil
}

// folderPaths gives the inode number of a folder whose path it cannot find in time.
func folderPaths(cmd *cobra.Command, tree survey.Shards, top *admin.Top) map[ident.Ino]string {
	var dirs []ident.Ino
	for _, job := range top.Jobs {
		dirs = append(dirs, job.Folder)
	}
	for _, folder := range top.Folders {
		dirs = append(dirs, folder.Dir)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), namingTimeout)
	defer cancel()
	paths, namer := map[ident.Ino]string{0: "?"}, survey.Namer{Shards: tree}
	for _, dir := range dirs {
		if paths[dir] != "" {
			continue
		}
		name := survey.Unnamed(dir)
		if found, err := namer.Path(ctx, dir); err == nil {
			name = fmt.Sprintf("%q", found)
			name = name[1 : len(name)-1]
		}
		paths[dir] = name
	}
	return paths
}
