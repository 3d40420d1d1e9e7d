package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"syscall"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/metrics"
)

// logging holds the flags of a command that keeps a log.
type logging struct{ level, format string }

func (l *logging) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.level, "log-level", "info", "the least `level` to log: debug, info, warn or error")
	cmd.Flags().StringVar(&l.format, "log-format", "text", "the log's `format`: text, as key=value, or json")
}

func (l *logging) open(cmd *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(l.level)) != nil {
		return nil, fmt.Errorf("%q is not a log level: use debug, info, warn or error", l.level)
	}
	var log *slog.Logger
	out := &logWriter{out: cmd.ErrOrStderr(), reportDropped: func(lines int) {
		log.Warn("lines were dropped while nothing read this log", "lines", lines)
	}}
	switch options := (&slog.HandlerOptions{Level: level}); l.format {
	case "text":
		log = slog.New(slog.NewTextHandler(out, options))
	case "json":
		log = slog.New(slog.NewJSONHandler(out, options))
	default:
		return nil, fmt.Errorf("%q is not a log format: use text or json", l.format)
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // or the process would die with its log's reader
	return log, nil
}

const (
	metricsFlag = "metrics-listen"
	debugFlag   = "debug-listen"
)

// daemon is what nodes and mounts share: a log, metrics, a debug port, and the tie to a local cluster.
type daemon struct {
	logging
	metricsListen, debugListen, tetherPath string

	log     *slog.Logger
	metrics *metrics.Endpoint // nil unless asked for
	debug   *http.ServeMux
	network wire.Network
	tether  *tether.Tether // nil outside a local cluster
	keeper  *keeper.Link   // nil unless this is the serving process of a mount
}

func (d *daemon) addFlags(cmd *cobra.Command) {
	d.logging.addFlags(cmd)
	flags := cmd.Flags()
	// These let a monitor or a profiler see the process. They are off because their ports ask for no credential. Turn the first on
	// for every node on a trusted network, and the second only to take a profile. See "Open ports" in journal/client-identity.md.
	flags.StringVar(&d.metricsListen, metricsFlag, "", "serve /metrics and /healthz at `host:port`, to anyone who can reach it")
	flags.StringVar(&d.debugListen, debugFlag, "", "serve Go profiles at `host:port`/debug/pprof/, to anyone who can reach it")
	flags.StringVar(&d.tetherPath, "tether", "", "the `file` through which a local cluster controls this process")
	flags.Lookup("tether").Hidden = true
}

func (d *daemon) run(cmd *cobra.Command, serve func() error) (err error) {
	if d.log, err = d.open(cmd); err != nil {
		return err
	}
	if d.metricsListen != "" {
		listener, err := d.listen(metricsFlag, d.metricsListen)
		if err != nil {
			return err
		}
		d.metrics = metrics.New(version())
		server := &http.Server{Handler: d.metrics.Handler(), ReadHeaderTimeout: time.Minute}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // until it is closed
		d.log.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
	}
	d.debug, d.network = http.NewServeMux(), wire.TCP{}
	if d.tetherPath != "" {
		attach := tether.Attach
		if d.keeper != nil {
			attach = tether.Join
		}
		if d.tether, err = attach(d.tetherPath); err != nil {
			return err
		}
		d.network = tetheredNetwork{d.tether}
	}
	if d.debugListen != "" {
		listener, err := d.listen(debugFlag, d.debugListen)
		if err != nil {
			return err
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

func (d *daemon) listen(flag, addr string) (net.Listener, error) {
	if d.keeper != nil && d.keeper.File(flag) == nil {
		return listenOnceFree(addr)
	} else if d.keeper != nil {
		return net.FileListener(d.keeper.File(flag))
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w: choose another --%s", err, flag)
	}
	return listener, nil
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
	if d.keeper != nil {
		return // the keeper speaks for the mount
	}
	if d.tether != nil {
		d.tether.Reach(stage)
	}
	if stage == tether.Ready {
		d.tellSystemd()
	}
}

// tellSystemd says that the service has started.
func (d *daemon) tellSystemd() {
	if _, err := systemd.SdNotify(false, systemd.SdNotifyReady); err != nil {
		d.log.Warn("cannot tell systemd that the service is ready", "error", err)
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
