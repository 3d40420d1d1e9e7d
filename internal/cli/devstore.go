package cli

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/standin"
)

func storeCommand() *cobra.Command {
	options := standin.Options{Settings: standin.DefaultSettings(), Random: ident.NewRandom()}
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
			store, err := standin.Open(options)
			if err != nil {
				return err
			}
			defer store.Close()
			server := &http.Server{Addr: listen, Handler: store}
			defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&options.Dir, "data", "", "the `folder` that holds the objects")
	cmd.Flags().StringVar(&options.Bucket, "name", "shoal", "the bucket's `name`")
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:9000", "the `host:port` to listen on")
	addStoreFlags(cmd.Flags(), &options.Settings)
	return cmd
}
