package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// trial is one run of a workload that needs a local cluster's object store. Its files stay.
type trial struct {
	referee.Referee
	*site
	views []target.FS
	tree  string
	out   io.Writer
}

func tieringCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "tiering", Short: "Measure a local cluster against a slow, absent or large bucket", Args: cobra.NoArgs,
		Example: "  shoal bench tiering throttled --dir D --bytes 8GB --put-limit 10",
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(throttledCommand(), churnCommand(), plantCommand(), roamCommand())
	return command
}

func trialCommand(name, short string, run func(context.Context, *trial) error) *cobra.Command {
	var where siteFlags
	t := &trial{}
	command := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, Example: "  shoal bench tiering " + name + " --dir D"}
	command.RunE = interruptible(func(ctx context.Context, command *cobra.Command, console *console) error {
		if err := cmp.Or(where.check(command.Flags()), checkTreeName(t.tree)); err != nil {
			return err
		}
		return where.visit(ctx, console, func(s *site) (err error) {
			if s.local == nil {
				return errors.New("this workload needs a local cluster: give --dir")
			}
			if t.views, err = s.views(ctx, math.MaxInt); err != nil {
				return err
			}
			defer closeClients(t.views)
			t.site, t.out = s, command.OutOrStdout()
			t.say("%d %s; %s", len(t.views), s.via(), describeMachine())
			return cmp.Or(run(ctx, t), t.Err(ctx))
		})
	})
	where.register(command.Flags())
	command.Flags().StringVar(&t.tree, "tree", name, "`name` of the run's folder, which stays")
	return command
}

func (t *trial) say(format string, args ...any) { fmt.Fprintf(t.out, format+"\n", args...) }

func (t *trial) makeDirs(ctx context.Context, count int) []string {
	dirs := make([]string, count)
	for i := range dirs {
		dirs[i] = fmt.Sprintf("%s/%d", t.tree, i)
	}
	t.MakeDirs(ctx, t.views, ".", dirs)
	return dirs
}

func (t *trial) flush(ctx context.Context) error {
	operator, err := t.local.Admin(ctx)
	if err != nil {
		return err
	}
	defer operator.Client.Close()
	return operator.Flush(ctx, nil)
}

func percentile(times []time.Duration, share float64) time.Duration {
	slices.Sort(times)
	return times[int(share*float64(len(times)-1))].Round(time.Microsecond)
}

const (
	textureBytes = 96 << 20
	tileBytes    = 16 << 10
	tileEvery    = 2 * time.Millisecond
	quietFor     = 10 * time.Second
	framePiece   = 400 << 10
	frameBytes   = 50 * framePiece
)

// throttled is a burst of frames into a bucket that cannot keep up, beside a reader.
type throttled struct {
	*trial
	bytes             byteSize
	writers, putLimit int
	outage            time.Duration
}

func throttledCommand() *cobra.Command {
	b := &throttled{bytes: 4e9}
	command := trialCommand("throttled", "Write frames faster than the bucket takes them, while another client reads", b.run)
	flags := command.Flags()
	flags.Var(&b.bytes, "bytes", "how much to write")
	flags.IntVar(&b.writers, "writers", 16, "frames being written at once")
	flags.IntVar(&b.putLimit, "put-limit", 10, "PUTs a second for the whole bucket during the burst; 0 is no limit")
	flags.DurationVar(&b.outage, "outage", 0, "cut the bucket off for this long at the start of the burst")
	return command
}

func (b *throttled) run(ctx context.Context, t *trial) error {
	if b.trial = t; b.writers < 1 || len(t.views) < 2 {
		return errors.New("this workload needs a writer, and two mounts or clients")
	}
	dirs, texture := t.makeDirs(ctx, b.writers), t.tree+"/texture"
	t.Each(ctx, t.views, 1, 1, func(_ int, tree referee.Tree) { tree.Put(texture, pattern.For(0, texture, 0), textureBytes) })
	if err := cmp.Or(t.Err(ctx), t.flush(ctx)); err != nil {
		return err
	}
	// A cache far smaller than the texture makes nearly every read reach a node.
	readers, err := dialer{Addrs: t.dialer.Addrs, CredentialFile: t.dialer.CredentialFile, CacheBytes: 4 << 20}.dial(ctx, 1)
	if err != nil {
		return err
	}
	defer closeClients(readers)
	quiet, cancel := context.WithTimeout(ctx, quietFor)
	defer cancel()
	t.say("reads before:  %s", b.readTiles(quiet, readers[0], texture))

	var usual fakes3.Settings
	if _, err := t.local.ChangeStore(ctx, func(s *fakes3.Settings) { usual, s.PutLimit, s.SharedLimit = *s, b.putLimit, true }); err != nil {
		return err
	}
	reading, stopReading := context.WithCancel(ctx)
	during := make(chan string)
	go func() { during <- b.readTiles(reading, readers[0], texture) }()
	frames, err := b.burst(ctx, dirs)
	stopReading()
	t.say("reads during:  %s", <-during)
	_, undoErr := t.local.ChangeStore(context.WithoutCancel(ctx), func(s *fakes3.Settings) { *s = usual })
	t.Each(ctx, t.views, b.writers, len(frames), func(i int, tree referee.Tree) {
		tree.Check(frames[i], pattern.For(0, frames[i], 0), frameBytes)
	})
	return errors.Join(err, undoErr)
}

func (b *throttled) readTiles(until context.Context, view target.FS, name string) string {
	var times []time.Duration
	b.Run(context.WithoutCancel(until), 1, func(_ int, caller *referee.Caller) {
		file, ok := caller.On(view).Open(name)
		if !ok {
			return
		}
		defer file.Close()
		for ok && clock.Sleep(until, tileEvery) == nil {
			ok = file.Check(pattern.For(0, name, 0), rand.Int64N(textureBytes-tileBytes), tileBytes)
			times = append(times, caller.Take().Wait)
		}
	})
	if len(times) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, median %v, p99 %v, worst %v", len(times), percentile(times, 0.5), percentile(times, 0.99), percentile(times, 1))
}

// burst goes past the referee, since these writes are meant to wait.
func (b *throttled) burst(ctx context.Context, dirs []string) (frames []string, _ error) {
	before, err := b.local.StoreCounters(ctx)
	if err != nil {
		return nil, err
	}
	var taken, written atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	if b.outage > 0 {
		if err := b.local.Fault(ctx, devcluster.Cut, "bucket"); err != nil {
			return nil, err
		}
		group.Go(func() error {
			ended := clock.Sleep(groupCtx, b.outage)
			b.say("outage:        %d MB acknowledged in %v", written.Load()/1e6, b.outage)
			return errors.Join(ended, b.local.Fault(context.WithoutCancel(ctx), devcluster.Heal, "bucket"))
		})
	}
	began, made, longest := time.Now(), make([][]string, len(dirs)), make([]time.Duration, len(dirs))
	for w, dir := range dirs {
		group.Go(func() error {
			piece := make([]byte, framePiece)
			for groupCtx.Err() == nil && taken.Add(frameBytes) <= int64(b.bytes) {
				name := fmt.Sprintf("%s/frame%d", dir, len(made[w]))
				file, err := b.views[w%len(b.views)].Open(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
				if err != nil {
					return err
				}
				for offset := int64(0); err == nil && offset < frameBytes; offset += framePiece {
					pattern.For(0, name, 0).Fill(piece, offset)
					start := time.Now()
					_, err = file.WriteAt(piece, offset)
					longest[w] = max(longest[w], time.Since(start))
					written.Add(framePiece)
				}
				if err := errors.Join(err, file.Close()); err != nil {
					return err
				}
				made[w] = append(made[w], name)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	took := time.Since(began)
	after, err := b.local.StoreCounters(ctx)
	byCount := func(x, y []string) int { return len(x) - len(y) }
	b.say("writers:       %d MB in %v, %.0f MB/s; %d to %d frames each; longest write %v", written.Load()/1e6, took.Round(time.Second),
		float64(written.Load())/1e6/took.Seconds(), len(slices.MinFunc(made, byCount)), len(slices.MaxFunc(made, byCount)), slices.Max(longest).Round(time.Millisecond))
	b.say("bucket:        %.0f MB/s in %d PUTs, %d keys deleted, %d requests refused", float64(after.PutBytes-before.PutBytes)/1e6/took.Seconds(),
		after.Puts-before.Puts, after.Deletes-before.Deletes, after.Throttled-before.Throttled)
	return slices.Concat(made...), err
}
