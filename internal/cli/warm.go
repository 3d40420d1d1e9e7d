package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/ops/warm"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

func warmCommand() *cobra.Command {
	var target reach
	var list string
	var zones, via []string
	cmd := &cobra.Command{
		Use:   "warm [PATH...] [--list FILE]",
		Short: "Load files and folders into the cluster's caches before a job",
		Long: `Load files and folders into the cluster's caches before a job.

A path is either inside a mount on this machine, or starts at the file system's root. It may lead into /.snapshots/NAME.
Symbolic links below it are not followed. Nothing is pinned: what does not fit in the caches, or is not used, leaves them again.
Whatever your user may not read is named on standard error, and the command then fails.

Each file is cached once, and any zone can read it from there. With --zone, each of those zones gets its own copy.
With --via, the files go into an office's site caches. Name those just as its mounts do. It fails unless their disks have
all of the files at the end.`,
		Example: "  shoal warm /shows/reef/textures --addr store1:7460 --credential /etc/shoal/client.pem",
		Args: func(cmd *cobra.Command, paths []string) error {
			if list != "" {
				return nil
			}
			return takes("PATH...")(cmd, paths)
		},
		RunE: func(cmd *cobra.Command, paths []string) error {
			for flag, isEmpty := range map[string]bool{"via": len(via) == 0, "zone": len(zones) == 0 || slices.Contains(zones, ""), "list": list == ""} {
				if isEmpty && cmd.Flags().Changed(flag) {
					return misuse(cmd, fmt.Errorf("--%s is empty", flag))
				}
			}
			if err := sitecache.CheckAddrs(via); err != nil {
				return err
			}
			listed, err := readList(cmd, list)
			if err != nil {
				return err
			}
			paths = append(paths, listed...)
			credential, err := target.clientCredential(cmd)
			if err != nil {
				return err
			}
			user, err := commandUser()
			if err != nil {
				return err
			} else if credential.Identity().SquashRoot {
				user = user.Squashed()
			}
			options := warm.Options{User: user, Client: wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential})}
			defer options.Client.Close()
			for _, zone := range zones {
				options.Zones = append(options.Zones, ident.Zone(zone))
			}
			options.Router = route.NewRouter(route.Options{Client: options.Client, Seeds: target.addrs, Random: ident.NewRandom()})
			defer options.Router.Close()
			options.Via = sitecache.NewClient(via, wire.ClientOptions{Network: wire.TCP{}, Credential: credential}, options.Router, nil)
			defer options.Via.Close()

			var done warm.Progress
			err = withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) (err error) {
				show("finding the paths")
				if paths, err = locateAt(ctx, func() ([]string, error) { return target.addrs, nil }, credential, paths...); err != nil {
					return err
				}
				options.Progress = func(now warm.Progress) {
					show(fmt.Sprintf("%s loaded, of %s in the %s files found so far", formatSize(now.LoadedBytes), formatSize(now.FoundBytes), humanize.Comma(now.Files)))
				}
				done, err = warm.Trees(ctx, options, paths...)
				return err
			})
			if err == nil || done.Files > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "Loaded %s in %s files.\n", formatSize(done.LoadedBytes), humanize.Comma(done.Files))
			}
			if err != nil {
				return err
			}
			if len(done.Damaged) > 0 {
				return fmt.Errorf("some files are damaged, and `shoal fsck` names them all: %s", strings.Join(done.Damaged, ", "))
			}
			return nil
		},
	}
	target.addNodeFlags(cmd, "any")
	cmd.Flags().StringVar(&list, "list", "", "a `file` of further paths, one a line, or - for standard input")
	cmd.Flags().StringSliceVar(&zones, "zone", nil, "the `zones` that each get a copy, such as a,b,c")
	cmd.Flags().StringSliceVar(&via, "via", nil, "load the site caches at `host:port`, with commas")
	cmd.MarkFlagsMutuallyExclusive("zone", "via")
	return addTimeout(cmd, 0)
}
