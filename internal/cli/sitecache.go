package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
)

const cacheExample = `  shoal cache serve --listen :7460 --cache /nvme --cache-disk 8TiB \
      --addr shoal.example.com:7460 --credential /etc/shoal/cache.pem`

func cacheCommand() *cobra.Command {
	return group("cache", "Run a site cache, for the mounts of an office", cacheExample, serveCacheCommand())
}

func serveCacheCommand() *cobra.Command {
	var d daemon
	var target reach
	var o sitecache.Options
	var listen string
	cmd := &cobra.Command{
		Use:   "serve --cache FOLDER --cache-disk SIZE",
		Short: "Keep file data on this machine's disk, for the mounts that name it with --via",
		Long: `Keep file data on this machine's disk, for the mounts that name it with --via.

Each piece of a file then crosses the office's long link once. Names, leases and writes still go to the cluster, so
no mount ever sees old bytes. The cache gives a mount only what the nodes would. It may be stopped or wiped at any
time: mounts then read from the nodes. If the cluster cannot be reached, it keeps trying.`,
		Example: cacheExample,
		Args:    takes("", "cache"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Disk.Bytes == 0 {
				return misuse(cmd, errors.New("--cache-disk is missing"))
			}
			return d.run(cmd, func() (err error) {
				if o.Credential, err = target.clientCredential(cmd); err != nil {
					return err
				}
				o.Addrs, o.Network, o.Log = target.addrs, d.network, d.log
				return serveCache(cmd.Context(), &d, o, listen)
			})
		},
	}
	target.addNodeFlags(cmd, "a cache")
	flags := cmd.Flags()
	flags.StringVar(&listen, "listen", ":7460", "the `host:port` to listen on")
	flags.StringVar(&o.Disk.Folder, "cache", "", "the `folder` for the data, which may be lost at any time")
	flags.Var((*size)(&o.Disk.Bytes), "cache-disk", "the most space to take in that folder")
	flags.Lookup("cache-disk").DefValue = ""
	d.addFlags(cmd)
	return cmd
}

func serveCache(ctx context.Context, d *daemon, o sitecache.Options, listen string) error {
	server, err := sitecache.NewServer(o)
	if err != nil {
		return err
	}
	defer server.Close()
	listener, err := d.network.Listen(listen)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	defer listener.Close()
	if d.metrics != nil {
		d.metrics.WatchSiteCache(server)
	}
	if err := server.Check(ctx); wire.Is(err, wire.Denied) {
		return fmt.Errorf("the cluster refuses this cache: %w", err)
	} else if !o.Credential.Identity().SiteCache {
		d.log.Warn("any credential of the cluster can pose as this cache: give it one from `shoal credential issue --role cache`")
	}
	d.log.Info("serving as a site cache", "addr", listener.Addr().String())
	d.reach(tether.Ready)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
