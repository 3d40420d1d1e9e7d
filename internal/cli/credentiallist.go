package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
)

type listedCredential struct {
	keyring.Issue
	State string `json:"state"` // valid, expired or revoked
}

func listCredentialsCommand() *cobra.Command {
	var source issuer
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Show the credentials that have been issued",
		Long: `Show the credentials that have been issued.

The list is kept beside authority.pem. It lacks what was issued with another copy of that file, or by an early release.
With --dir, --addr or --bucket the cluster says which are revoked. Otherwise only revocations made from that folder show.`,
		Example: "  shoal credential list --authority /etc/shoal/authority.pem --addr store1:7460",
		Args:    takes(""),
		RunE: func(cmd *cobra.Command, _ []string) error {
			list, err := source.list(cmd)
			if err != nil {
				return err
			} else if asJSON {
				return printJSON(cmd.OutOrStdout(), list)
			}
			rows := [][]any{{"SERIAL", "NAME", "ROLE", "PROJECT", "EXPIRES", "STATE"}}
			for _, c := range list {
				expires := "never"
				if !c.Expires.IsZero() {
					expires = c.Expires.Format(time.RFC3339)
				}
				if c.SquashRoot {
					c.Role += ", squashed"
				}
				rows = append(rows, []any{c.Serial, asText(c.Name), c.Role, asText(cmp.Or(c.Project, "-")), expires, c.State})
			}
			return printTable(cmd.OutOrStdout(), rows)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return source.addFlags(cmd)
}

func (i *issuer) list(cmd *cobra.Command) ([]listedCredential, error) {
	if err := i.locate(cmd); err != nil {
		return nil, err
	}
	authority, err := creds.LoadAuthority(i.authority)
	if err != nil {
		return nil, err
	}
	ring := keyring.Dir(filepath.Dir(i.authority))
	issues, err := ring.ReadIssued(authority.Cluster())
	if err != nil {
		return nil, err
	}
	revoked, err := ring.ReadRevoked(authority.Cluster().String())
	if i.dir != "" || len(i.addrs) > 0 || i.bucket.URL != "" {
		err = i.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
			current, err := cluster.Config(ctx)
			if err == nil {
				revoked = current.Revoked
			}
			return err
		})
	}
	states := map[string]string{}
	for _, serial := range revoked {
		states[fmt.Sprintf("%016x", serial)] = "revoked"
	}
	list := []listedCredential{}
	for _, issue := range issues {
		state := "valid"
		if !issue.Expires.IsZero() && !time.Now().Before(issue.Expires) {
			state = "expired"
		}
		list = append(list, listedCredential{issue, cmp.Or(states[issue.Serial], state)})
	}
	return list, err
}
