package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
)

const issueExample = "  shoal credential issue farm.pem --authority /etc/shoal/authority.pem --name farm --role client --squash-root"

func credentialCommand() *cobra.Command {
	return group("credential", "Issue and revoke credentials", issueExample, issueCommand(), revokeCommand())
}

func issueCommand() *cobra.Command {
	var dir, authorityPath, role string
	var holder creds.Identity
	cmd := &cobra.Command{
		Use:     "issue FILE --name NAME",
		Short:   "Write a new credential to a file; no node need be running",
		Example: issueExample,
		Args:    takes("FILE", "name"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if holder.Role, err = creds.ParseRole(role); err != nil {
				return err
			}
			if dir != "" {
				local, err := devcluster.Open(dir)
				if err != nil {
					return err
				}
				authorityPath = local.Keyring().Authority()
			}
			if authorityPath == "" {
				return misuse(cmd, errors.New("name the cluster: a local one with --dir, any other with --authority"))
			}
			credential, err := issueOnce(authorityPath, holder, args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is a %v credential for %s, with serial %016x.\n", args[0], holder.Role, holder.Name, credential.Identity().Serial)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", dirUsage)
	flags.StringVar(&authorityPath, "authority", "", "the authority.pem `file` that shoal format wrote")
	flags.StringVar(&holder.Name, "name", "", "the `name` of its holder")
	flags.StringVar(&role, "role", creds.Client.String(), fmt.Sprintf("its `role`: %v, %v, %v or %v", creds.ReadOnly, creds.Client, creds.Admin, creds.Node))
	flags.BoolVar(&holder.SquashRoot, "squash-root", false, "treat user and group 0 as nobody")
	cmd.MarkFlagsMutuallyExclusive("dir", "authority")
	return cmd
}

// issueOnce keeps a file that already holds what was asked for, and overwrites no other.
func issueOnce(authorityPath string, holder creds.Identity, path string) (*creds.Credential, error) {
	authority, err := creds.LoadAuthority(authorityPath)
	if err != nil {
		return nil, err
	}
	credential, err := creds.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		if credential, err = authority.Issue(holder); err != nil {
			return nil, err
		}
		if err = credential.Save(path); !errors.Is(err, fs.ErrExist) {
			return credential, err
		}
		credential, err = creds.Load(path) // another command was first
	}
	if err == nil {
		holder.Serial = credential.Identity().Serial
		if credential.Identity() == holder && credential.Cluster() == authority.Cluster() {
			revoked, err := keyring.Dir(filepath.Dir(authorityPath)).ReadRevoked(credential.Cluster().String())
			if slices.Contains(revoked, holder.Serial) {
				err = fmt.Errorf("%s exists and has been revoked: name another file, or delete it", path)
			}
			return credential, err
		}
	}
	return nil, fmt.Errorf("%s exists and holds something else: name another file, or delete it", path)
}

func revokeCommand() *cobra.Command {
	var target reach
	return target.forAdmin(&cobra.Command{
		Use:   "revoke FILE|SERIAL...",
		Short: "Make every node refuse credentials, for good",
		Example: `  shoal credential revoke farm.pem --addr store1:7460 --credential /etc/shoal/admin.pem
  shoal credential revoke 5c0ffee15bad1dea --dir /tmp/demo`,
		Args: takes("FILE|SERIAL..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			revoked := make([]*creds.Credential, 0, len(args))
			serials := make([]uint64, len(args))
			for i, arg := range args {
				credential, err := creds.Load(arg)
				if err == nil {
					serials[i], revoked = credential.Identity().Serial, append(revoked, credential)
				} else if !errors.Is(err, fs.ErrNotExist) {
					return err
				} else if serials[i], err = strconv.ParseUint(arg, 16, 64); err != nil || len(arg) != 16 {
					return fmt.Errorf("%q is neither a file nor a serial, which has 16 hexadecimal digits", arg)
				}
			}
			return target.administer(cmd, "Revoked.", func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
				status, err := cluster.Status(ctx)
				if err != nil {
					return err
				}
				for _, credential := range revoked {
					if credential.Cluster().String() != status.Cluster {
						return fmt.Errorf("the credential of %s is from cluster %v, not from %s: revoke it there",
							credential.Identity().Name, credential.Cluster(), status.Cluster)
					}
				}
				isNodes := func(c *creds.Credential) bool { return c.Identity().Role == creds.Node }
				revoke := cluster.Revoke
				if len(revoked) == len(serials) && !slices.ContainsFunc(revoked, isNodes) {
					revoke = cluster.RevokeOthers
				}
				if err = revoke(ctx, serials...); err != nil || target.dir != "" {
					return err
				}
				if err := target.keyring().NoteRevoked(status.Cluster, serials...); err != nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "The revocation is in force, but could not be noted here for `shoal credential issue`: %v\n", err)
				}
				return nil
			})
		},
	})
}

func (r *reach) keyring() keyring.Dir { return keyring.Dir(filepath.Dir(r.credential)) }
