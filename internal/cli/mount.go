package cli

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/devcluster"
	"github.com/shoal-fs/shoal/internal/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/mount"
)

func mountCommand() *cobra.Command {
	var d daemon
	var target reach
	var o mount.Options
	o.Client.CacheBytes = 512 << 20
	cmd := &cobra.Command{
		Use:   "mount FOLDER",
		Short: "Mount the tree on a folder",
		Long: `Mount the tree on a folder, and serve it until it is unmounted or this command is interrupted.

Root needs only /dev/fuse. Other users also need fusermount3. The --timeout is for reaching the cluster at first:
once mounted, it waits out every outage.`,
		Example: `  shoal mount /mnt/shoal --addr node1:7460,node2:7460 --credential /etc/shoal/client.pem --zone a
  shoal mount ~/shoal --dir /tmp/demo`,
		Args: takes("FOLDER"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return d.run(cmd, func() (err error) {
				if target.dir != "" {
					local, err := devcluster.Open(target.dir)
					if err == nil {
						err = local.RequireUp()
					}
					if err != nil {
						return err
					}
					target.addrs, target.credential = local.Addrs(), cmp.Or(target.credential, local.CredentialFile(creds.Client))
				}
				if o.Client.Credential, err = target.loadCredential(cmd); err != nil {
					return err
				}
				o.Client.Addrs, o.Client.Network, o.Client.Log = target.addrs, d.network, d.log
				o.Dir, o.Log = args[0], d.log
				return serveMount(cmd, &d, o)
			})
		},
	}
	flags := cmd.Flags()
	target.addNodeFlags(cmd, "a client or read-only")
	flags.StringVar((*string)(&o.Client.Zone), "zone", "", "this machine's `zone`, to read from nearby nodes")
	flags.Var((*size)(&o.Client.CacheBytes), "cache-memory", "the most file data to cache, beside the kernel's own cache")
	flags.BoolVar(&o.AllowOther, "allow-other", os.Geteuid() == 0, "let all users in, subject to permissions; the default for root")
	d.addFlags(cmd)
	return addTimeout(cmd, 30*time.Second)
}

// serveMount applies the timeout only until the tree is usable. From then on a mount waits out every outage.
func serveMount(cmd *cobra.Command, d *daemon, o mount.Options) error {
	serving, abandon := context.WithCancelCause(cmd.Context())
	defer abandon(nil)
	ready, ended := make(chan struct{}), make(chan error, 1)
	o.Ready = func() { close(ready) }
	go func() { ended <- mount.Serve(serving, o) }()
	mounted := false
	err := withProgress(serving, cmd, func(starting context.Context, show func(string)) error {
		show("reaching the cluster")
		defer context.AfterFunc(starting, func() { abandon(context.Cause(starting)) })()
		select {
		case <-ready:
			mounted = true
			return nil
		case err := <-ended:
			return err
		}
	})
	if !mounted {
		return err
	}
	d.reach(tether.Ready)
	d.log.Info("mounted", "dir", o.Dir)
	return <-ended
}
