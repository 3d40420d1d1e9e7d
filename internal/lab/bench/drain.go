package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/drain"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const (
	// drainCache is small, so that a cache that fills does not pass for memory that grows with the data.
	drainCache = 64 << 20
	// drainDisk is the disk used for each byte: four journals and the bucket.
	drainDisk = drain.Nodes + 1
)

type drainFlags struct {
	options drain.Options
	bytes   byteSize
	json    string
}

// drainFile is the JSON file of a drain.
type drainFile struct {
	Version int    `json:"version"`
	Passed  bool   `json:"passed"`
	Setting string `json:"setting"`
	*drain.Result
}

func drainCommand() *cobra.Command {
	f := &drainFlags{bytes: 1e9, options: drain.Options{FrameSize: night.MaxFrame, Fill: pattern.Stream.Fill}}
	command := &cobra.Command{
		Use: "drain", Short: "Drain a node full of unflushed data, under a throttled bucket, while others crash",
		Long: `Drain a node full of unflushed data, under a throttled bucket, while others crash.

It starts a cluster of four nodes. The moment the drain says that the node is safe to terminate, its disk is deleted.
Then a second zone's disk is deleted, and every byte is read back.`,
		Args: cobra.NoArgs, RunE: interruptible(f.run), Example: "  shoal bench drain --bytes 5GB",
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Var(&f.bytes, "bytes", "how much to write to the node's shards; the run may use five times that on disk")
	flags.Var((*byteSize)(&f.options.FrameSize), "frame-size", "the size of a frame")
	flags.IntVar(&f.options.PutLimit, "put-limit", 10, "PUTs a second that the whole bucket allows during the drain")
	flags.IntVar(&f.options.Crashes, "crashes", 3, "how many times another node is killed and started again")
	flags.DurationVar(&f.options.CrashAfter, "crash-after", 500*time.Millisecond, "the time from the request to drain until the first crash")
	flags.StringVar(&f.json, "json", "", "save the figures in this `file`")
	return command
}

func (f *drainFlags) run(ctx context.Context, command *cobra.Command, console *console) error {
	options := f.options
	if options.FrameSize < 1 || options.PutLimit < 1 || options.Crashes < 0 {
		return errors.New("--frame-size and --put-limit must be at least 1, and --crashes cannot be negative")
	}
	options.Frames, options.Seed = max(1, int(int64(f.bytes)/options.FrameSize)), newSeed()
	bytes := int64(options.Frames) * options.FrameSize
	free, err := freeDisk(os.TempDir())
	if err := cmp.Or(err, checkOutputs(f.json)); err != nil {
		return err
	}
	if free/drainDisk < bytes {
		return fmt.Errorf("%s has room for --bytes of only %s", os.TempDir(), humanize.Bytes(uint64(free/drainDisk)))
	}
	where := siteFlags{clients: copies, clientCache: drainCache, nodes: drain.Nodes}
	where.cluster = devcluster.Options{JournalSize: drain.JournalSize(bytes), CacheMemory: drainCache, CacheDisk: drainCache}
	return where.visit(ctx, console, func(s *site) error {
		var clients []target.FS
		defer func() { closeClients(clients) }()
		options.Dial = func(ctx context.Context) ([]target.FS, error) {
			views, err := s.dialer.dial(ctx, s.clients)
			clients = append(clients, views...)
			return views, err
		}
		options.Cluster, options.Admin, options.Step = drainedCluster{s.local}, *s.watcher.cluster, console.step
		options.Written, options.Checked = new(atomic.Int64), new(atomic.Int64)
		stop := console.show(func() string {
			return fmt.Sprintf("%s written, %s read back", humanize.Bytes(uint64(options.Written.Load())), humanize.Bytes(uint64(options.Checked.Load())))
		})
		result, err := drain.Run(ctx, options)
		if stop(); err != nil {
			return err
		}
		file := drainFile{Version: 1, Passed: result.Verdict.Count() == 0, Result: result}
		file.Setting = fmt.Sprintf("%d PUTs a second; %d crashes; %s; seed %d", options.PutLimit, options.Crashes, describeMachine(), options.Seed)
		fmt.Fprint(command.OutOrStdout(), "\n", file.Setting, "\n", result, report.GatesText(result.Verdict))
		return errors.Join(result.Verdict.Err(), saveJSON(command.OutOrStdout(), f.json, file))
	})
}

// drainedCluster is a drain.Cluster of real processes.
type drainedCluster struct{ local *devcluster.Cluster }

func (c drainedCluster) Kill(ctx context.Context, name ident.NodeName) error {
	return c.local.Fault(ctx, devcluster.Kill, string(name))
}

func (c drainedCluster) Start(ctx context.Context, name ident.NodeName) error {
	return c.local.Fault(ctx, devcluster.Start, string(name))
}

func (c drainedCluster) Destroy(ctx context.Context, name ident.NodeName) error {
	return c.local.Fault(ctx, devcluster.Destroy, string(name))
}

func (c drainedCluster) Throttle(ctx context.Context, puts int) error {
	_, err := c.local.ChangeStore(ctx, func(settings *fakes3.Settings) {
		if *settings = fakes3.DefaultSettings(); puts > 0 {
			settings.PutLimit, settings.SharedLimit = puts, true
		}
	})
	return err
}

func (c drainedCluster) Memory() (int64, error) { return c.local.LargestNode() }
