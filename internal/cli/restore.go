package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/bucket/s3bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
	"github.com/shoal-fs/shoal/internal/ops/restore"
)

func restoreCommand() *cobra.Command {
	var from, to s3bucket.Options
	var folder, name string
	var acceptLoss bool
	cmd := &cobra.Command{
		Use:   "restore --from URL --bucket URL --creds FOLDER",
		Short: "Make a new file system from a backup, with new credentials",
		Long: `Make a new file system from a backup, with new credentials.

The backup is what "shoal backup" has made, or else the bucket of a cluster that was stopped cleanly. It is only read. The
new file system goes under an empty prefix, and exists only once every object has been checked and copied. Repeat the
command to go on after an interruption. Then start nodes with empty journal folders, and mount, all with the new credentials.`,
		Example: "  shoal restore --from s3://backups/sunday --bucket s3://studio/shoal-2 --creds /etc/shoal-2",
		Args:    takes("", "from", "bucket", "creds"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			from.Endpoint, from.Region, from.InstanceRole = cmp.Or(from.Endpoint, to.Endpoint), cmp.Or(from.Region, to.Region), to.InstanceRole
			o := restore.Options{AcceptLoss: acceptLoss, Random: ident.NewRandom(), Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
			var plan *restore.Plan
			var last restore.Progress
			err := withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) (err error) {
				show("reading " + from.URL)
				if o.Source, o.Target, err = openForRestore(ctx, from, to, name); err != nil {
					return err
				}
				if err := checkNotNested(ctx, to); err != nil {
					return err
				}
				o.Progress = func(now restore.Progress) {
					last = now
					show(describeRestore(now))
				}
				plan, err = keyring.Dir(folder).Restore(ctx, o)
				return err
			})
			if err != nil {
				return err
			}
			if o.Source.Backup != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "The file system is that of backup %s.\n", asText(o.Source.Backup))
			}
			reportRestore(cmd.OutOrStdout(), plan, last, acceptLoss)
			return printKeyring(cmd.OutOrStdout(), to.URL, plan.Cluster, keyring.Dir(folder))
		},
	}
	addBucketFlags(cmd, &to)
	flags := cmd.Flags()
	flags.Lookup("bucket").Usage = "the `URL` of an empty prefix for the new file system. Its keys come from the AWS environment variables or files"
	flags.StringVar(&from.URL, "from", "", "the backup's `URL`: s3://name or s3://name/prefix")
	flags.StringVar(&from.Endpoint, "from-endpoint", "", "the `URL` of the backup's S3 server, if it is not that of --bucket")
	flags.StringVar(&from.Region, "from-region", "", "the backup's `region`, if it is not that of --bucket")
	flags.StringVar(&from.Profile, "from-profile", "", "the `profile` in the AWS files that has the backup's keys, if they are not those of --bucket")
	flags.StringVar(&name, "backup", "", "the `name` of the backup, if it is not to be the newest")
	flags.StringVar(&folder, "creds", "", "an empty `folder` to write the new credentials to")
	flags.BoolVar(&acceptLoss, "accept-loss", false, "finish although the backup lacks some files' bytes; those files then give I/O errors")
	return cmd
}

func openForRestore(ctx context.Context, from, to s3bucket.Options, name string) (*restore.Source, bucket.Bucket, error) {
	backup, err := s3bucket.New(ctx, from)
	if err != nil {
		return nil, nil, err
	}
	target, err := s3bucket.New(ctx, to)
	if err != nil {
		return nil, nil, err
	}
	overlaps := fmt.Errorf("%s and %s overlap, so nothing was changed: give --bucket an empty prefix outside the backup", from.URL, to.URL)
	nested := s3bucket.Nested(from.URL, to.URL)
	if nested && from.Endpoint == to.Endpoint {
		return nil, nil, overlaps
	}
	source, err := restore.OpenFor(ctx, backup, name, target)
	if err != nil {
		return nil, nil, err
	}
	if to.URL = from.URL; nested && holds(ctx, to, source.Cluster()) { // one store may have several addresses
		return nil, nil, overlaps
	}
	return source, target, nil
}

func holds(ctx context.Context, place s3bucket.Options, cluster ident.Cluster) bool {
	b, err := s3bucket.New(ctx, place)
	if err != nil {
		return false
	}
	c, err := admin.Config(ctx, b)
	return err == nil && c.Cluster == cluster
}

func describeRestore(now restore.Progress) string {
	if now.Examined < now.Shards {
		return fmt.Sprintf("checking the backup: %d of %d shards", now.Examined, now.Shards)
	}
	return fmt.Sprintf("copying: %s of %s", formatSize(now.Copied), formatSize(now.Bytes))
}

func reportRestore(out io.Writer, plan *restore.Plan, last restore.Progress, acceptLoss bool) {
	if plan.Finished {
		fmt.Fprintln(out, "The restore had finished already.")
	} else {
		fmt.Fprintf(out, "Restored %s in %d objects.\n", formatSize(last.Bytes), last.Objects)
	}
	if flaws := plan.Flaws(); len(flaws) > 0 {
		fmt.Fprintf(out, "The backup does not have these objects whole:\n%v", flaws)
	}
	if acceptLoss {
		fmt.Fprintln(out, "Once the nodes run, `shoal fsck` names any file that is damaged.")
	}
	fmt.Fprintln(out, "Start the nodes with empty journal folders, and mount. Every machine needs one of the new credentials.")
}
