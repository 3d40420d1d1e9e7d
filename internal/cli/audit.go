package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
)

const searchExample = "  shoal audit search --path /shows/reef/sq10/sh020 --op remove,rename --since 168h --bucket s3://studio/shoal --credential /etc/shoal/admin.pem"

func auditCommand() *cobra.Command {
	return group("audit", "Record and find who did what", searchExample,
		auditSwitch("enable", "Start to log connections, commands, removals, renames and changes of rights", "The audit log is on.", true),
		auditSwitch("disable", "Stop that, and keep what has been logged", "The audit log is off.", false),
		searchCommand())
}

func auditSwitch(name, short, done string, on bool) *cobra.Command {
	var target reach
	return target.forAdmin(&cobra.Command{
		Use:     name,
		Short:   short,
		Example: "  shoal audit " + name + " --addr store1:7460 --credential /etc/shoal/admin.pem",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return target.administer(cmd, done, func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
				return cluster.ChangePolicy(ctx, config.PolicyChange{Audit: &on})
			})
		},
	})
}

func searchCommand() *cobra.Command {
	var target reach
	var asJSON bool
	query, user := auditsearch.Query{Since: time.Now().Add(-24 * time.Hour)}, int64(config.AnyUser)
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Print the events that match, oldest first",
		Long: `Print the events that match, oldest first.

Each has the paths that were true at its time. The command reads the log from the bucket, and asks the running cluster for
its latest events and for the names of folders. With no node running, a path starts with the number of a folder.`,
		Example: searchExample,
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if user != config.AnyUser {
				query.User = new(uint32(user))
			}
			if target.dir == "" && target.bucket.URL == "" {
				return misuse(cmd, errors.New("name the cluster: a local one with --dir, any other with --bucket and --credential"))
			}
			if !query.Until.IsZero() && !query.Until.After(query.Since) {
				return misuse(cmd, fmt.Errorf("--until must be later than --since, which is %s", query.Since.Format(time.DateTime)))
			}
			var result *auditsearch.Result
			var notes []string
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) (err error) {
				if paths := []string{query.Path}; cmd.Flags().Changed("path") {
					show("finding the path")
					if err := target.locate(ctx, cmd, cluster, paths); err != nil {
						return err
					}
					query.Path = paths[0]
				}
				show("searching the audit log")
				result, notes, err = searchLog(ctx, cluster, query)
				return err
			})
			for _, note := range notes {
				fmt.Fprintln(cmd.ErrOrStderr(), note)
			}
			if err == nil {
				err = printEvents(cmd.OutOrStdout(), result.Found, asJSON)
			}
			if err == nil && len(result.Damaged) > 0 {
				err = fmt.Errorf("%d objects of the log are damaged, such as %s, so events may be missing", len(result.Damaged), result.Damaged[0])
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Func("since", "leave out what is older than this `time`, such as 168h, 2030-01-31 or 2030-01-31T22:00:00Z (default 24h)", setTime(&query.Since, 0))
	flags.Func("until", "leave out what is newer than this `time`; a day counts whole", setTime(&query.Until, 1))
	flags.StringVar(&query.Path, "path", "", "only what concerns this `path`, from the tree's root or inside a mount, or anything below it")
	flags.Func("user", "only the changes of this `user`", setUser(&user))
	flags.StringVar(&query.Host, "host", "", "only what came from the host with this `name` or address")
	flags.StringVar(&query.Credential, "holder", "", "only what was done with the credential of this `name` or serial")
	flags.Func("op", fmt.Sprintf("only these `kinds`, with commas: %s", opNames()), func(text string) error {
		for op := range strings.SplitSeq(text, ",") {
			if query.Ops = append(query.Ops, event.Op(op)); !slices.Contains(event.Ops, event.Op(op)) {
				return fmt.Errorf("the kinds are %s", opNames())
			}
		}
		return nil
	})
	addsUp(flags.Lookup("op"))
	flags.BoolVar(&asJSON, "json", false, "print each event as a line of JSON")
	return addTimeout(target.forAdmin(cmd), 0)
}

func opNames() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(event.Ops), "[]"), " ", ", ")
}

// setTime takes a bare day for the midnight that is some days after its start.
func setTime(moment *time.Time, days int) func(string) error {
	return func(text string) (err error) {
		if age := period(0); age.Set(text) == nil && age >= 0 {
			*moment = time.Now().Add(-time.Duration(age))
			return nil
		}
		if day, err := time.ParseInLocation(time.DateOnly, text, time.Local); err == nil {
			*moment = day.AddDate(0, 0, days)
			return nil
		}
		for _, layout := range []string{time.RFC3339, time.DateTime} {
			if *moment, err = time.ParseInLocation(layout, text, time.Local); err == nil {
				return nil
			}
		}
		return errors.New("write an age such as 168h, a day such as 2030-01-31, or a time such as 2030-01-31T22:00:00Z")
	}
}

// searchLog also returns what the operator should know of the result's limits.
func searchLog(ctx context.Context, cluster *admin.Cluster, query auditsearch.Query) (_ *auditsearch.Result, notes []string, _ error) {
	current, err := cluster.Config(ctx)
	if err != nil {
		return nil, nil, err
	} else if !current.Policy.Audit {
		notes = append(notes, "The audit log is off. `shoal audit enable` starts it.")
	}
	var unshipped error
	query.Ship = func() { unshipped = cmp.Or(unshipped, cluster.ShipEvents(ctx)) }
	query.Ship()
	result, err := searchWithTree(ctx, cluster, query)
	if unshipped != nil && current.Policy.Audit {
		notes = append(notes, fmt.Sprintf("The last minute's events may not all be in the bucket yet: %v", unshipped))
	}
	if errors.Is(err, errNoTree) {
		notes = append(notes, fmt.Sprintf("Paths are not whole, since %v", err))
		result, err = auditsearch.Search(ctx, cluster.Bucket, nil, query)
	}
	if err != nil {
		return nil, notes, err
	}
	if result.Unplaced > 0 {
		notes = append(notes, fmt.Sprintf("%d events have no whole path, and may concern this one: search without --path to see them.", result.Unplaced))
	}
	if len(result.Found) == 0 {
		notes = append(notes, fmt.Sprintf("No event since %s matches.", query.Since.Format(time.DateTime)))
	}
	if len(result.Found) == 0 && !result.Switched.IsZero() {
		notes = append(notes, fmt.Sprintf("The log was turned on or off at %s, and lacks what happened while it was off.", result.Switched.Local().Format(time.DateTime)))
	}
	return result, notes, nil
}

var errNoTree = errors.New("the tree cannot be read")

// namingPatience outlasts a failover or a resize.
const namingPatience = 15 * time.Second

func searchWithTree(ctx context.Context, cluster *admin.Cluster, query auditsearch.Query) (*auditsearch.Result, error) {
	router, err := cluster.Router(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoTree, err)
	}
	defer router.Close()
	tree := &survey.Namer{Shards: survey.Shards{Router: router, Client: cluster.Client}, Patience: namingPatience}
	result, err := auditsearch.Search(ctx, cluster.Bucket, tree, query)
	if errors.Is(err, survey.ErrNoAnswer) {
		err = fmt.Errorf("%w: %w", errNoTree, err)
	}
	return result, err
}

func printEvents(out io.Writer, all []auditsearch.Found, asJSON bool) error {
	if asJSON {
		lines := json.NewEncoder(out)
		for i := range all {
			if err := lines.Encode(&all[i]); err != nil {
				return err
			}
		}
		return nil
	}
	rows := [][]any{{"TIME", "CREDENTIAL", "CLIENT", "ADDRESS", "USER", "OP", "WHAT"}}
	for _, f := range all {
		user, what := "-", f.Path.String()
		if f.User != nil {
			user = strconv.FormatUint(uint64(*f.User), 10)
		}
		if f.NewPath != "" {
			what += " -> " + f.NewPath.String()
		} else if f.Path != "" && f.Detail != "" {
			what += ": "
		}
		rows = append(rows, []any{f.Time.Format(time.RFC3339), cmp.Or(f.Credential, "-"), cmp.Or(f.Client, "-"), f.Addr, user, f.Op, what + f.Detail.String()})
	}
	return printTable(out, rows)
}
