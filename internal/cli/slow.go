package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/user"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func slowCommand() *cobra.Command {
	var target reach
	var undo bool
	lasts := 24 * time.Hour
	slowing := config.Slowing{User: config.AnyUser, Bytes: 10 << 20}
	cmd := &cobra.Command{
		Use:   "slow",
		Short: "Slow one user or host, without failing its calls",
		Long: `Slow one user or host, or one user on one host, without failing any call.

The limits hold on each mount apart. They count opens, reads, writes and other changes, but not look-ups or locks.
A call that others would have to wait for is not delayed itself, but delays the user's next call. That covers a read
through a mapping of a file that can change, a move between folders, and, while another user of the mount is using the
same folder or file, a change of it, or a read if it is immutable. Nor is a long write delayed while another worker waits.
No program's call is delayed by more than 2 s, so a job with many threads may stay above a very low limit. An import or an
export keeps to any limit.
Mounts keep to this by themselves. "shoal status" lists what is slowed.`,
		Example: `  shoal slow --user 2007 --host worker17 --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal slow --user 2007 --host worker17 --undo --dir /tmp/demo`,
		Args: takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch slowing.Host, _, _ = strings.Cut(slowing.Host, ":"); { // a client's name, as top gives it, starts with its host's
			case slowing.User == config.AnyUser && slowing.Host == "":
				return misuse(cmd, errors.New("give --user, --host or both"))
			case slowing.Ops <= 0 || lasts <= 0:
				return misuse(cmd, errors.New("--ops and --for must be above zero"))
			}
			var status *admin.Status
			err := target.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, _ func(string)) (err error) {
				if undo {
					err = cluster.ChangePolicy(ctx, config.PolicyChange{Slow: &slowing, Now: time.Now().Unix()})
				} else {
					slowing.Until = time.Now().Add(lasts).Unix() + 1
					err = cluster.Slow(ctx, slowing)
				}
				if err == nil {
					status, err = cluster.Status(ctx)
				}
				return err
			})
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Slowed now: %s.\n", cmp.Or(strings.Join(describeSlowings(status.Slowed), "; "), "nobody"))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Func("user", "the `user`, by number or by a name that this machine knows", setUser(&slowing.User))
	flags.StringVar(&slowing.Host, "host", "", "the worker's `name`")
	flags.Int64Var(&slowing.Ops, "ops", 100, "the calls allowed in a second")
	flags.Var((*size)(&slowing.Bytes), "bytes", "what may be read and written in a second")
	flags.Var((*period)(&lasts), "for", "end the slowing after this long")
	flags.BoolVar(&undo, "undo", false, "end it now")
	return target.forAdmin(cmd)
}

func setUser(uid *int64) func(string) error {
	return func(text string) error {
		if named, err := user.Lookup(text); err == nil {
			text = named.Uid
		}
		number, err := strconv.ParseUint(text, 10, 32)
		if *uid = int64(number); err != nil {
			return errors.New("this machine knows no such user: give the user's number")
		}
		return nil
	}
}

func describeSlowings(all []config.Slowing) (lines []string) {
	for _, s := range all {
		who := fmt.Sprint("user ", s.User)
		if s.User == config.AnyUser {
			who = "all users"
		}
		lines = append(lines, fmt.Sprintf("%s on %s, to %d calls and %s a second, until %s",
			who, cmp.Or(asText(s.Host), "every host"), s.Ops, formatSize(s.Bytes), time.Unix(s.Until, 0).Format(time.RFC3339)))
	}
	return lines
}
