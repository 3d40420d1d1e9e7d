package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/burst"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
)

// copies is how many journals each byte is written to.
const copies = 3

type burstFlags struct {
	site             siteFlags
	burst            burst.Burst
	bytes, bandwidth byteSize
	share, startAt   string
	keep             bool
	json             string
}

// burstFile is the JSON file of one share of a burst.
type burstFile struct {
	Version        int             `json:"version"`
	Passed         bool            `json:"passed"`
	Setting        string          `json:"setting"`
	Frames         int             `json:"frames"`
	Bytes          int64           `json:"bytes"`
	Started        time.Time       `json:"started"`
	Creating       time.Duration   `json:"creating_ns"`
	Took           time.Duration   `json:"took_ns"`
	BytesPerSecond float64         `json:"bytes_per_second"`
	Verdict        referee.Verdict `json:"verdict"`
}

func burstCommand() *cobra.Command {
	f := &burstFlags{bytes: 1e9, burst: burst.Burst{MinFrame: 10e6, MaxFrame: night.MaxFrame}}
	command := &cobra.Command{
		Use: "burst", Short: "Write many frames into one folder at once, and read them back",
		Args: cobra.NoArgs, RunE: interruptible(f.run),
		Example: `  shoal bench burst --nodes 12 --disk-bandwidth 30MB --bytes 2GB
  shoal bench burst --addr store0:7460 --credential client.pem --tree burst1 --share 0/4 --start-at 2030-01-31T22:00:00Z`,
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.site.register(flags)
	flags.Var(&f.bytes, "bytes", "about how much to write, in all shares together")
	flags.Var(sizeRange{&f.burst.MinFrame, &f.burst.MaxFrame}, "frame-size", "the size of a frame")
	flags.IntVar(&f.burst.Writers, "writers", 64, "frames that this machine writes at once; all these are created before any is written")
	flags.IntVar(&f.burst.Folders, "folders", 1, "deal the frames to this many folders, for comparison")
	flags.Var(&f.bandwidth, "disk-bandwidth", "on a local cluster, limit each journal to this much a second while the frames are written")
	flags.StringVar(&f.share, "share", "", "run share `I/N`, counting from 0; all shares need the same --tree and --start-at")
	flags.StringVar(&f.startAt, "start-at", "", "the `time` at which all shares start, as in 2030-01-31T22:00:00Z")
	flags.Uint64Var(&f.burst.Seed, "seed", 0, "decides the data (default: a new one)")
	flags.StringVar(&f.burst.Tree, "tree", "", "`name` of the run's folder (default: a new one)")
	flags.BoolVar(&f.keep, "keep", false, "leave the run's folder in place, as shares always do")
	flags.StringVar(&f.json, "json", "", "save the figures in this `file`")
	return command
}

// plan finds the mistakes that need no cluster to be found, completes the burst, and returns its start.
func (f *burstFlags) plan() (start time.Time, err error) {
	b, shares := &f.burst, 1
	switch {
	case b.Writers < 1 || b.Folders < 1 || b.MinFrame < program.MinPiece || b.MaxFrame < b.MinFrame:
		return start, errors.New("--writers and --folders must be at least 1, and --frame-size at least 4KiB, the smaller size first")
	case (f.share != "" || f.keep) && f.site.startsCluster():
		return start, errors.New("--share and --keep need a file system that outlives the run: give --mount, --dir or --addr")
	case f.bandwidth > 0 && (f.share != "" || f.site.dir == "" && !f.site.startsCluster()):
		return start, errors.New("--disk-bandwidth works only on a local cluster, without --share")
	case f.share != "" && (b.Tree == "" || f.startAt == ""):
		return start, errors.New("--share needs the --tree and the --start-at that all shares agree on")
	case f.share != "":
		b.Share, shares, err = parseShare(f.share)
	}
	if err == nil && f.startAt != "" {
		start, err = parseStart(f.startAt)
	}
	if err != nil {
		return start, err
	}
	b.Tree, b.Seed, b.Judge = cmp.Or(b.Tree, newTreeName("burst")), cmp.Or(b.Seed, newSeed()), &referee.Referee{Timeout: burst.Timeout}
	b.Frames = max(1, int(2*int64(f.bytes)/(b.MinFrame+b.MaxFrame))/shares)
	return start, cmp.Or(checkTreeName(b.Tree), checkOutputs(f.json))
}

func (f *burstFlags) run(ctx context.Context, command *cobra.Command, console *console) error {
	start, err := f.plan()
	if err := cmp.Or(f.site.check(command.Flags()), err); err != nil {
		return err
	}
	b := &f.burst
	return f.site.visit(ctx, console, func(s *site) (err error) {
		if b.Targets, err = s.views(ctx, math.MaxInt); err != nil {
			return err
		}
		defer closeClients(b.Targets)
		if f.share == "" {
			err = makeTree(ctx, b.Targets, b.Tree)
		} else if err = b.Targets[0].Mkdir(b.Tree); errors.Is(err, fs.ErrExist) {
			err = nil
		}
		if err != nil {
			return err
		}
		if f.share == "" && !f.keep {
			defer func() { err = errors.Join(err, s.removeTree(ctx, console, b.Targets[0], b.Tree)) }()
		}
		file, err := f.write(ctx, console, s, start)
		if err != nil {
			return err
		}
		if err := s.checkBurst(ctx, console, b); err != nil {
			return err
		}
		file.Verdict = b.Judge.Verdict()
		file.Passed = file.Verdict.Count() == 0
		out := command.OutOrStdout()
		fmt.Fprintf(out, "\n%s\n%s in %d frames took %.2f s from %s, of which %.2f s went on the first creates.\n%.0f MB/s",
			file.Setting, humanize.Bytes(uint64(file.Bytes)), file.Frames, file.Took.Seconds(),
			file.Started.UTC().Format("15:04:05.000"), file.Creating.Seconds(), file.BytesPerSecond/1e6)
		if f.bandwidth > 0 {
			most := float64(f.bandwidth) * float64(s.watcher.nodes) / copies
			fmt.Fprintf(out, ", or %.0f%% of the %.0f MB/s at which %d journals can take three copies", 100*file.BytesPerSecond/most, most/1e6, s.watcher.nodes)
		}
		fmt.Fprintf(out, ". The longest call took %.2f s.\n%s", file.Verdict.Longest.Took.Seconds(), report.GatesText(file.Verdict))
		return errors.Join(file.Verdict.Err(), saveJSON(out, f.json, file))
	})
}

func (f *burstFlags) write(ctx context.Context, console *console, s *site, start time.Time) (file burstFile, err error) {
	b := &f.burst
	if f.bandwidth > 0 {
		defer func() { err = errors.Join(err, s.local.LimitDisks(context.WithoutCancel(ctx), "nodes", 0)) }()
		if err := s.local.LimitDisks(ctx, "nodes", int64(f.bandwidth)); err != nil {
			return file, err
		}
	}
	b.Prepare(ctx)
	if err := b.Judge.Err(ctx); err != nil {
		return file, err
	}
	if !start.IsZero() && time.Until(start) < 0 {
		return file, errors.New("this share was not ready by --start-at: give a later time")
	}
	if err := clock.Sleep(ctx, time.Until(start)); err != nil {
		return file, err
	}
	console.step("Writing %d frames", b.Frames)
	defer console.show(func() string { return humanize.Bytes(uint64(b.Written.Load())) + " written" })()
	file = burstFile{Version: 1, Frames: b.Frames, Started: time.Now()}
	file.Creating = b.Write(ctx)
	file.Took, file.Bytes = time.Since(file.Started), b.Written.Load()
	file.BytesPerSecond = night.PerSecond(file.Bytes, file.Took)
	file.Setting = fmt.Sprintf("%d writers on %d %s; folders: %d; %s; seed %d", min(b.Writers, b.Frames), len(b.Targets), s.via(), b.Folders, describeMachine(), b.Seed)
	return file, context.Cause(ctx)
}

// checkBurst reads the frames through new clients if it can, so that no writer's cache answers.
func (s *site) checkBurst(ctx context.Context, console *console, b *burst.Burst) (err error) {
	console.step("Reading the frames back")
	defer console.show(func() string { return humanize.Bytes(uint64(b.Checked.Load())) + " read back" })()
	readers := b.Targets
	if auditor := s.auditor(); len(auditor.Addrs) > 0 {
		if readers, err = auditor.dial(ctx, copies); err != nil {
			return err
		}
		defer closeClients(readers)
	}
	b.Check(ctx, readers)
	return context.Cause(ctx)
}
