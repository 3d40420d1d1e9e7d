package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

// daemon is what the long-running commands share: a log, a debug port, and the tie to a local cluster.
type daemon struct {
	logLevel, debugListen, tetherPath string

	log     *slog.Logger
	debug   *http.ServeMux
	network wire.Network
	tether  *tether.Tether // nil outside a local cluster
}

func (d *daemon) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&d.logLevel, "log-level", "info", "the least `level` to log: debug, info, warn or error")
	flags.StringVar(&d.debugListen, "debug-listen", "", "serve Go profiles at `host:port`/debug/pprof/, to anyone who can reach it")
	flags.StringVar(&d.tetherPath, "tether", "", "the `file` through which a local cluster controls this process")
	flags.Lookup("tether").Hidden = true
}

func (d *daemon) run(cmd *cobra.Command, serve func() error) error {
	var level slog.Level
	if level.UnmarshalText([]byte(d.logLevel)) != nil {
		return fmt.Errorf("%q is not a log level: use debug, info, warn or error", d.logLevel)
	}
	d.log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
	d.debug, d.network = http.NewServeMux(), wire.TCP{}
	if d.tetherPath != "" {
		var err error
		if d.tether, err = tether.Attach(d.tetherPath); err != nil {
			return err
		}
		d.network = tetheredNetwork{d.tether}
	}
	if d.debugListen != "" {
		listener, err := net.Listen("tcp", d.debugListen)
		if err != nil {
			return fmt.Errorf("%w: choose another --debug-listen", err)
		}
		defer listener.Close()
		d.serveDebug(listener)
	}
	if err := serve(); err != nil {
		return err
	}
	d.reach(tether.Finished)
	return nil
}

func (d *daemon) serveDebug(listener net.Listener) {
	d.debug.HandleFunc("/debug/pprof/", pprof.Index)
	d.debug.HandleFunc("/debug/pprof/profile", pprof.Profile)
	d.debug.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() { _ = http.Serve(listener, d.debug) }() // until the listener is closed
	if d.tether != nil {
		d.tether.SetDebugPort(listener.Addr().(*net.TCPAddr).Port)
	}
	d.log.Info("serving profiles", "url", "http://"+listener.Addr().String()+"/debug/pprof/")
}

func (d *daemon) reach(stage tether.Stage) {
	if d.tether != nil {
		d.tether.Reach(stage)
	}
}

// tetheredNetwork can be cut, and picks its own address to listen on.
type tetheredNetwork struct{ tether *tether.Tether }

func (n tetheredNetwork) Listen(string) (net.Listener, error) {
	return n.tether.Listen(ident.NewRandom())
}

func (n tetheredNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.tether.Dial(ctx, addr)
}
