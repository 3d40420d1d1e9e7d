package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/bucket/s3bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
)

func backupCommand() *cobra.Command {
	var source reach
	var to s3bucket.Options
	var o restore.BackupOptions
	var keep uint
	var list bool
	cmd := &cobra.Command{
		Use:   "backup --to URL",
		Short: "Copy a snapshot to another bucket, while the cluster runs",
		Long: `Copy a snapshot to another bucket, while the cluster runs.

The command takes a snapshot, checks each object that the target lacks, and sends it there through this machine. So it
needs the cluster's --bucket too. The backup exists only once it is whole. If the command is interrupted, run it again: it
does not send again what has arrived. "shoal restore" makes a new file system from a backup.`,
		Example: "  shoal backup --to s3://vault/shoal --keep 14 --bucket s3://studio/shoal --credential /etc/shoal/admin.pem",
		Args:    takes("", "to"),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			from := source.bucket
			to.Endpoint, to.Region = cmp.Or(to.Endpoint, from.Endpoint), cmp.Or(to.Region, from.Region)
			if to.InstanceRole = from.InstanceRole; to.Encryption == (s3bucket.Encryption{}) && from.Encryption != to.Encryption && !list {
				// Backups must outlast the tree's keys, and any request would override the target's own choice.
				fmt.Fprintln(cmd.ErrOrStderr(), "The backup is encrypted as its bucket's default says, and not with --sse-key or --sse. Give --to-sse-key or --to-sse to choose.")
			}
			if from.URL != "" && s3bucket.Nested(from.URL, to.URL) && from.Endpoint == to.Endpoint {
				return fmt.Errorf("%s and %s overlap, so nothing was changed: give --to another bucket", from.URL, to.URL)
			}
			if source.dir != "" && cmp.Or(to.Endpoint, to.Region, to.Profile, os.Getenv("AWS_ENDPOINT_URL"), os.Getenv("AWS_ENDPOINT_URL_S3")) == "" {
				return misuse(cmd, errors.New("say where the target is: with --to-endpoint, as for `shoal dev store`, or with --to-region for Amazon"))
			}
			if o.Target, err = s3bucket.New(cmd.Context(), to); err != nil {
				return err
			} else if list {
				return listBackups(cmd, o.Target)
			} else if source.dir == "" && from.URL == "" {
				return misuse(cmd, errors.New("a backup reads the cluster's bucket: name that with --bucket"))
			}
			var report string
			err = source.administer(cmd, "", func(ctx context.Context, cluster *admin.Cluster, show func(string)) error {
				if err := checkNotInside(ctx, to, "--to"); err != nil {
					return err
				}
				var last restore.Progress
				o.Cluster, o.Random, o.Log, o.Waiting = cluster, ident.NewRandom(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)), showSteps(show)
				o.Progress = func(now restore.Progress) {
					last = now
					show(fmt.Sprintf("%d of %d shards are copied, and %s has been sent", now.Examined, now.Shards, formatSize(now.Sent)))
				}
				name, err := restore.Backup(ctx, o)
				if name != "" {
					report = fmt.Sprintf("Backup %s has %s, of which %s had to be sent.\n", name, formatSize(last.Bytes), formatSize(last.Sent))
				}
				if err != nil || keep == 0 {
					return err
				}
				show("deleting old backups")
				expired, err := restore.Prune(ctx, o.Target, int(min(keep, math.MaxInt32)), name)
				if err == nil && expired > 0 {
					report += fmt.Sprintf("Deleted %s.\n", english.Plural(expired, "older backup", ""))
				}
				return err
			})
			fmt.Fprint(cmd.OutOrStdout(), report)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&to.URL, "to", "", "the `URL` of an empty prefix, or of one with this file system's backups")
	flags.StringVar(&to.Endpoint, "to-endpoint", "", "the `URL` of the target's S3 server, if it is not that of --endpoint")
	flags.StringVar(&to.Region, "to-region", "", "the target's `region`, if it is not that of --region")
	flags.StringVar(&to.Profile, "to-profile", "", "the `profile` in the AWS files that has the target's keys, if they are not those of --bucket")
	flags.StringVar(&to.Encryption.Method, "to-sse", "", "the `method` by which the target is to encrypt each object; that of --sse is not used there")
	flags.StringVar(&to.Encryption.Key, "to-sse-key", "", "the `ID` or ARN of the target's KMS key; that of --sse-key is not used there")
	flags.StringVar((*string)(&to.Class), "storage-class", "", "the `class` for files' data in the target, as for a node")
	flags.StringVar(&o.Snapshot, "snapshot", "", "the `name` of a snapshot to copy, in place of a new one")
	flags.UintVar(&keep, "keep", 0, "afterwards delete all but this many of the newest backups; 0 deletes none")
	flags.BoolVar(&o.Verify, "verify", false, "read back the files' bytes that earlier backups have sent of this one, and send again what is damaged")
	flags.BoolVar(&list, "list", false, "only print the names of the backups in the target")
	return addTimeout(source.forAdmin(cmd), 0)
}

func listBackups(cmd *cobra.Command, target bucket.Bucket) error {
	names, err := restore.Backups(cmd.Context(), target)
	for _, name := range names {
		fmt.Fprintln(cmd.OutOrStdout(), asText(name))
	}
	return err
}
