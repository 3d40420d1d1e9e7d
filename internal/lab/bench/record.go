package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/lone"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
	"github.com/shoal-fs/shoal/internal/lab/bench/usage"
)

// listenGrace is how long the other machines' recorders have to start listening.
const listenGrace = 10 * time.Second

type recordFlags struct {
	recorder       usage.Recorder
	duration       time.Duration
	listen, syncIn string
	peers          []string
}

func recordCommand() *cobra.Command {
	f := &recordFlags{recorder: usage.Recorder{Machine: usage.Machine{Cores: runtime.NumCPU()}, Every: time.Second}}
	command := &cobra.Command{
		Use:   "record FILE --name NAME --role ROLE",
		Short: "Record what this machine does in each second of a run",
		Long: `Record what this machine's processors, links, disks, nodes and mounts do in each second of a run.

It also times bare round trips and syncs beside the load. "shoal bench merge --records" makes tables of all machines' records.`,
		Example: "  shoal bench record day0.gz --name day0 --role day --metrics 127.0.0.1:7461 --listen :7459 --peers day1:7459",
		Args:    cobra.ExactArgs(1),
		RunE:    interruptible(f.run),
	}
	flags := command.Flags()
	flags.StringVar(&f.recorder.Name, "name", "", "the machine's `name`")
	flags.StringVar(&f.recorder.Role, "role", "", "the `name` of its group in the table")
	flags.DurationVar(&f.duration, "duration", 10*time.Minute, "how long to record")
	flags.StringSliceVar(&f.recorder.Metrics, "metrics", nil, "the `addresses` at which its nodes and mounts serve their metrics")
	flags.StringVar(&f.listen, "listen", "", "answer other recorders' round trips at this `host:port`")
	flags.StringSliceVar(&f.peers, "peers", nil, "time round trips to the recorders at these `addresses`")
	flags.StringVar(&f.syncIn, "sync-in", "", "time syncs in this `folder`")
	command.MarkFlagsRequiredTogether("name", "role")
	command.MarkFlagsOneRequired("name")
	return command
}

func (f *recordFlags) run(ctx context.Context, command *cobra.Command, _ *console) (err error) {
	ctx, cancel := context.WithTimeout(ctx, f.duration)
	defer cancel()
	if f.listen != "" {
		listener, err := net.Listen("tcp", f.listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		go usage.Answer(listener)
	}
	if f.syncIn != "" {
		sync, end, syncErr := lone.Sync(f.syncIn)
		if syncErr != nil {
			return syncErr
		}
		defer func() { err = errors.Join(err, end()) }()
		f.recorder.Sync = sync.Do
	}
	var conns []net.Conn
	for _, peer := range f.peers {
		conn, err := dialRecorder(ctx, peer)
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
		f.recorder.RoundTrip = usage.RoundTrips(conns)
	}
	file, err := os.Create(command.Flags().Arg(0))
	if err != nil {
		return err
	}
	return errors.Join(f.recorder.Record(ctx, file), file.Close())
}

func dialRecorder(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, listenGrace)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil || clock.Sleep(ctx, time.Second/4) != nil {
			return conn, err
		}
	}
}

// writeSpent says where a run's time went, if its machines have left records.
func writeSpent(out io.Writer, shares []*night.Share, skew time.Duration, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	records := make([]*usage.Record, len(paths))
	for i, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		records[i], err = usage.Read(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
	}
	summary, err := night.Summarize(shares, skew)
	if err == nil {
		_, err = fmt.Fprint(out, "\n", report.Spent(summary, night.Tails(shares, summary), records))
	}
	return err
}
