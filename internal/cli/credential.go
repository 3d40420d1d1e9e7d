package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const issueExample = "  shoal credential issue farm.pem --authority /etc/shoal/authority.pem --name farm --role client --squash-root"

func credentialCommand() *cobra.Command {
	return group("credential", "Issue, list and revoke credentials", issueExample, issueCommand(), listCredentialsCommand(), revokeCommand())
}

// issuer holds the flags that name a cluster's authority, and the cluster itself if that must be asked.
type issuer struct {
	reach
	authority string
}

func (i *issuer) addFlags(cmd *cobra.Command) *cobra.Command {
	i.forAdmin(cmd).Flags().StringVar(&i.authority, "authority", "", "the authority.pem `file` that shoal format wrote")
	cmd.MarkFlagsMutuallyExclusive("dir", "authority")
	return cmd
}

// locate looks for the authority and the admin credential beside each other, if only one is named.
func (i *issuer) locate(cmd *cobra.Command) error {
	ring := keyring.Dir(filepath.Dir(cmp.Or(i.authority, i.credential)))
	if i.dir != "" {
		local, err := devcluster.Open(i.dir)
		if err != nil {
			return err
		}
		ring = local.Keyring()
	} else if i.authority == "" && i.credential == "" {
		return misuse(cmd, errors.New("name the cluster: a local one with --dir, any other with --authority"))
	}
	i.authority, i.credential = cmp.Or(i.authority, ring.Authority()), cmp.Or(i.credential, ring.Credential(creds.Admin))
	return nil
}

// checkSameCluster makes sure that the cluster to be asked is the authority's own.
func (i *issuer) checkSameCluster(cmd *cobra.Command) error {
	authority, authorityErr := creds.LoadAuthority(i.authority)
	operator, err := i.adminCredential(cmd)
	if err := cmp.Or(authorityErr, err); err != nil {
		return err
	} else if operator.Cluster() != authority.Cluster() {
		return fmt.Errorf("%s and %s are from different clusters", i.credential, i.authority)
	}
	return nil
}

// demandCacheRole has the mounts refuse every site cache with another role.
func (i *issuer) demandCacheRole(cmd *cobra.Command) error {
	if err := i.checkSameCluster(cmd); err != nil {
		return err
	}
	return i.administer(cmd, "Mounts take bytes only from site caches with this role, once they run 0.7.0 or later.", func(ctx context.Context, cluster *admin.Cluster, _ func(string)) error {
		return cluster.ChangePolicy(ctx, config.PolicyChange{DemandCacheRole: true})
	})
}

func (i *issuer) findProject(cmd *cobra.Command, folder string) (found admin.Project, _ error) {
	if err := i.checkSameCluster(cmd); err != nil { // The same id may stand for a project in another.
		return found, err
	}
	paths := []string{folder}
	err := i.manageProjects(cmd, paths, func(ctx context.Context, projects *admin.Projects, _ func(string)) (err error) {
		found, err = projects.Find(ctx, paths[0])
		return err
	})
	return found, err
}

func issueCommand() *cobra.Command {
	var source issuer
	var role, folder string
	var lasts time.Duration
	var holder creds.Identity
	var keepOldCaches bool
	cmd := &cobra.Command{
		Use:   "issue FILE --name NAME",
		Short: "Write a new credential to a file",
		Long: `Write a new credential to a file.

With --project its holder sees that project as the whole tree, and the nodes give it nothing else. The command then asks
the cluster for the project, so it needs --addr or --dir.

So does --role cache, which is a read-only credential that may run a site cache. The command then has all mounts pass by
any cache with another role, for good. Otherwise no node need be running.

A repeat keeps the file as it is, with its first time of expiry.`,
		Example: issueExample + `
  shoal credential issue acme.pem --authority /etc/shoal/authority.pem --addr store1:7460 --name acme --project /shows/reef --expires 720h`,
		Args: takes("FILE", "name"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if err = holder.SetRole(role); err != nil {
				return err
			} else if keepOldCaches && !holder.SiteCache {
				return misuse(cmd, errors.New("--keep-old-caches goes only with --role cache"))
			}
			if lasts > 0 {
				holder.Expires = time.Now().Add(lasts).Unix() + 1
			} else if cmd.Flags().Changed("expires") {
				return misuse(cmd, errors.New("--expires must be above zero"))
			}
			var only admin.Project
			if err = source.locate(cmd); err == nil && cmd.Flags().Changed("project") {
				only, err = source.findProject(cmd, folder)
			}
			if holder.Project = only.ID; err != nil {
				return err
			}
			credential, err := issueOnce(source.authority, holder, args[0])
			if err != nil {
				return err
			}
			issue := keyring.Describe(credential.Identity(), only.Path)
			printIssue(cmd.OutOrStdout(), args[0], issue)
			if err := keyring.Dir(filepath.Dir(source.authority)).NoteIssued(credential.Cluster(), issue); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "The credential is valid, but could not be noted for `shoal credential list`: %v\n", err)
			}
			if !holder.SiteCache || keepOldCaches {
				return nil
			} else if err := source.demandCacheRole(cmd); err != nil {
				return fmt.Errorf("the credential works, but until this command is repeated with success, any other may still pose as a site cache: %w", err)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&holder.Name, "name", "", "the `name` of its holder")
	flags.StringVar(&role, "role", creds.Client.String(), fmt.Sprintf("its `role`: %v, %v, %v, %v or %v", creds.ReadOnly, creds.CacheRole, creds.Client, creds.Admin, creds.Node))
	// This keeps the caches in use while they get new credentials. It is off, since until a run without it any credential can pose as one.
	// Turn it on if caches run with read-only credentials. See journal/bugs/W117-a-read-only-credential-can-pose-as-a-cache.md.
	flags.BoolVar(&keepOldCaches, "keep-old-caches", false, "with --role cache: do not yet have the mounts pass by site caches with other roles")
	flags.BoolVar(&holder.SquashRoot, "squash-root", false, "treat user and group 0 as nobody")
	flags.StringVar(&folder, "project", "", "confine it to the project at this `path`")
	flags.Var((*period)(&lasts), "expires", "have the nodes refuse it after this long (default never)")
	return source.addFlags(cmd)
}

func printIssue(out io.Writer, file string, issue keyring.Issue) {
	fmt.Fprintf(out, "%s is a %v credential for %s, with serial %s.\n", file, issue.Role, issue.Name, issue.Serial)
	if issue.Project != "" {
		fmt.Fprintf(out, "It reaches only the project %s.\n", asText(issue.Project))
	}
	if !issue.Expires.IsZero() {
		fmt.Fprintf(out, "It expires at %s.\n", issue.Expires.Format(time.RFC3339))
	}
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
		if ends := credential.Identity().Expires; ends != 0 && ends <= time.Now().Unix() {
			return nil, fmt.Errorf("%s exists and has expired: name another file, or delete it", path)
		} else if ends != 0 {
			holder.Expires = min(holder.Expires, ends)
		}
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
		Long: `Make every node refuse credentials, for good. Give their files, or the serials that "shoal credential issue" printed.

The command refuses a credential without which nodes would run in fewer than two zones. It also notes the serials in
revoked-CLUSTER, beside the admin credential.`,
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
