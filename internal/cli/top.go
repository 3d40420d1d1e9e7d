package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shoal-fs/shoal/internal/ops/live"
)

const clearScreen = "\x1b[H\x1b[2J"

type topOptions struct {
	live.Sampler
	target       reach
	once, asJSON bool
	web          string
}

func topCommand() *cobra.Command {
	c := &topOptions{}
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest jobs, nodes, clients and folders, live",
		Long: `Show the busiest jobs, nodes, clients and folders, until interrupted.

A job is a user's program on one mount, unless --by adds jobs up in another way. The other columns then name the busiest
part of each sum. The mounts count their jobs' calls.

The other tables show what reaches the nodes, and so nothing that a client answers from its cache.
A node's load is its operations a second, counting each 16 KiB written or served as one.
A folder's operations are look-ups, listings and changes of names.

--web serves a read-only page, which adds the cluster's health, its drains, its projects and plots of the last hour.
The page has no password, so it listens on loopback unless the address names another host. --json prints the same figures once.`,
		Example: `  shoal top --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal top --dir /tmp/demo --once --by user,folder
  shoal top --dir /tmp/demo --web :8080`,
		Args: takes(""),
		RunE: c.execute,
	}
	flags := cmd.Flags()
	flags.DurationVar(&c.Window, "every", 2*time.Second, "how long each round counts for")
	flags.IntVar(&c.Rows, "rows", 10, "the most rows of each table")
	flags.StringSliceVar(&c.By, "by", []string{"user", "program", "client"}, "the `columns` by which jobs are told apart: user, program, client and folder")
	flags.BoolVar(&c.once, "once", false, "print one round, and exit")
	flags.BoolVar(&c.asJSON, "json", false, "print one round as JSON, with the status and the projects, and exit")
	flags.StringVar(&c.web, "web", "", "serve a live page at this `address`, such as :8080 for this machine alone, or 0.0.0.0:8080 for all")
	cmd.MarkFlagsMutuallyExclusive("web", "once")
	cmd.MarkFlagsMutuallyExclusive("web", "json")
	return c.target.forAdmin(cmd)
}

func (c *topOptions) execute(cmd *cobra.Command, _ []string) (err error) {
	if c.Window < 100*time.Millisecond || c.Window > time.Minute || c.Rows < 1 {
		return misuse(cmd, errors.New("give --every from 100ms to 1m, and --rows above zero"))
	}
	if slices.ContainsFunc(c.By, func(column string) bool { return live.JobColumns[column] == nil }) {
		return misuse(cmd, errors.New("--by takes user, program, client and folder, with commas"))
	}
	if c.Cluster, err = c.target.dial(cmd); err != nil {
		return err
	}
	defer c.Cluster.Client.Close()
	switch {
	case cmd.Flags().Changed("web"):
		return c.serve(cmd)
	case c.asJSON:
		sample, err := c.Whole(cmd.Context(), false)
		if err != nil {
			return explainNoNode(err)
		}
		return printJSON(cmd.OutOrStdout(), sample)
	}
	for first := true; first || !c.once; first = false {
		sample, err := c.Activity(cmd.Context(), false)
		if cmd.Context().Err() != nil {
			return nil
		} else if err != nil {
			return explainNoNode(err)
		}
		var screen bytes.Buffer
		if !c.once && term.IsTerminal(int(os.Stdout.Fd())) {
			screen.WriteString(clearScreen)
		}
		if err := c.print(&screen, sample); err != nil {
			return err
		}
		if _, err := screen.WriteTo(cmd.OutOrStdout()); err != nil {
			return err
		}
	}
	return nil
}

// serve starts only if the cluster answers, and then outlasts any outage.
func (c *topOptions) serve(cmd *cobra.Command) error {
	host, port, err := net.SplitHostPort(c.web)
	if err != nil {
		return misuse(cmd, fmt.Errorf("--web %q is no address: write it as :8080 or HOST:8080", c.web))
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return err
	}
	defer listener.Close()
	if _, err := c.Cluster.Status(cmd.Context()); err != nil {
		return explainNoNode(err)
	}
	at := listener.Addr().(*net.TCPAddr)
	page := live.NewPage(&c.Sampler, live.Formats{Size: formatSize, Text: asText})
	server := &http.Server{Handler: page.Handler(at.IP.IsLoopback()), ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	var sampling sync.WaitGroup
	defer sampling.Wait()
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	sampling.Go(func() {
		page.Run(ctx)
		server.Close()
	})
	fmt.Fprintf(cmd.OutOrStdout(), "The page is at http://%v/\n", at)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *topOptions) print(out io.Writer, s *live.Sample) error {
	jobs := [][]any{{"USER", "PROGRAM", "PID", "ON", "CALLS/S", "CHANGES/S", "WRITTEN/S", "READ/S", "MOSTLY IN"}}
	for _, j := range s.Jobs {
		jobs = append(jobs, []any{j.UID, cmp.Or(asText(j.Program), "?"), j.PID, j.Client, j.Calls, j.Changes, formatSize(j.Written), formatSize(j.Read), cmp.Or(asText(j.Exact()), "?")})
	}
	nodes := [][]any{{"NODE", "ZONE", "LOAD", "SHARDS", "DIRTY", "JOURNAL"}}
	for _, n := range s.Answered[:min(c.Rows, len(s.Answered))] {
		nodes = append(nodes, []any{n.Name, n.Zone, n.Load, n.Shards, formatSize(n.DirtyBytes), percent(n.JournalFill)})
	}
	clients := [][]any{{"CLIENT", "CREDENTIAL", "CALLS/S", "SENT/S", "READ/S"}}
	for _, client := range s.Clients {
		clients = append(clients, []any{client.Name, client.Credential, client.Calls, formatSize(client.Written), formatSize(client.Read)})
	}
	folders := [][]any{{"OPS/S", "FOLDER"}}
	for _, folder := range s.Folders {
		folders = append(folders, []any{folder.Ops, asText(folder.Exact())})
	}
	for _, table := range [][][]any{jobs, nodes, clients, folders} {
		if err := printTable(out, table); err != nil {
			return err
		}
		fmt.Fprintln(out)
	}
	return nil
}
