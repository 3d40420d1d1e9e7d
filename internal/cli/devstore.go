package cli

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
)

func storeCommand() *cobra.Command {
	options := fakes3.Options{Settings: fakes3.DefaultSettings(), Random: ident.NewRandom()}
	var listen string
	cmd := &cobra.Command{
		Use:   "store --data FOLDER",
		Short: "Run the stand-in for S3 alone, for a test cluster on several machines",
		Long: `Run the stand-in for S3 alone, for a test cluster on several machines.

It accepts any keys, from anyone who can reach it.`,
		Example: "  shoal dev store --data /tmp/bucket --listen :9000 --name test",
		Args:    takes("", "data"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			store, err := fakes3.Open(options)
			if err != nil {
				return err
			}
			defer store.Close()
			return serveHTTP(cmd.Context(), listen, store)
		},
	}
	cmd.Flags().StringVar(&options.Dir, "data", "", "the `folder` that holds the objects")
	cmd.Flags().StringVar(&options.Bucket, "name", "shoal", "the bucket's `name`")
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:9000", "the `host:port` to listen on")
	addStoreFlags(cmd.Flags(), &options.Settings)
	return cmd
}

func spreadCommand() *cobra.Command {
	var listen string
	var stores []string
	cmd := &cobra.Command{
		Use:   "spread --stores HOST:PORT,...",
		Short: "Show several stand-ins for S3 as one bucket",
		Long: `Show several stand-ins for S3 as one bucket, so that a test is not held to one machine's disk and network.

Run "shoal dev store" on each store's machine, and this on each node's. Every one must be given the same stores in the
same order, for as long as the bucket is in use.`,
		Example: "  shoal dev spread --stores store0:9000,store1:9000 --listen 127.0.0.1:9000",
		Args:    takes("", "stores"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			spread, err := fakes3.NewSpread(stores, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
			if err != nil {
				return misuse(cmd, err)
			}
			return serveHTTP(cmd.Context(), listen, spread)
		},
	}
	cmd.Flags().StringSliceVar(&stores, "stores", nil, "the `addresses` of the stores")
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:9000", "the `host:port` to listen on")
	return cmd
}

func serveHTTP(ctx context.Context, listen string, handler http.Handler) error {
	server := &http.Server{Addr: listen, Handler: handler}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
