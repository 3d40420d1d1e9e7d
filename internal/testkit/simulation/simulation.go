// Package simulation runs the production nodes and clients under load, in virtual time, through storms of seeded
// faults. It judges what the clients saw, and demands that the cluster recovers once a storm is over.
//
// A seed fixes the cluster's shape and the faults, but not the order of goroutines, so a run also writes a trace.
//
//	go test ./internal/testkit/simulation -run Seeds -seeds 500-599
//	internal/testkit/simulation/sweep.sh 1 10000
package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/chronicle"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

const (
	// timeout bounds each thing that must happen while there is no fault: settling, a flush, a stop, an audit.
	timeout = 2 * time.Minute
	// longestSeed is far more than a seed's storms and audits take together.
	longestSeed = 20 * time.Minute
	// shortestLoad leaves the load time to change something, however brief the storms.
	shortestLoad = 10 * time.Second
	// stormGrace is how long after a storm's last fault clients are still owed nothing.
	stormGrace = 10 * time.Second
)

// address matches a printed pointer, which would make the traces of two equal runs differ.
var address = regexp.MustCompile(`0x[0-9a-f]+`)

// run is the simulation of one seed.
type run struct {
	*simcluster.Cluster
	ctx       context.Context
	shape     shape
	log       *slog.Logger
	load      *workload.Run
	clients   []*client
	holdings  holdings
	operator  *operator
	disks     disks
	traps     traps
	strikes   strikes
	flooded   atomic.Bool
	deposits  sync.WaitGroup
	show      *show          // or nil
	chronicle *chronicle.Run // or nil
	vault     *vault         // or nil
}

// Run simulates one seed, and must be called inside a testing/synctest bubble. Every log line and fault goes to trace.
// The error says that the load could not begin. Anything that goes wrong later is in the verdict.
func Run(ctx context.Context, seed uint64, trace io.Writer) (*history.Verdict, error) {
	random := ident.SeededRandom(seed)
	r := &run{ctx: ctx, shape: drawShape(seed, random), log: newTrace(trace)}
	r.shape.cluster.Log = r.log
	defer simcluster.Watchdog(fmt.Sprint("seed ", seed), longestSeed+r.shape.lull)()
	r.log.Info("shape", "is", address.ReplaceAllString(fmt.Sprintf("%+v", r.shape), "set"))
	if ShrinksLimits(seed) {
		defer r.shrinkLimits(seed)()
	}
	starting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	if r.Cluster, err = simcluster.Up(starting, r.shape.cluster); err != nil {
		return nil, fmt.Errorf("starting the cluster: %w", err)
	}
	defer r.Close()
	defer r.Watch(nil)
	r.Watch(r.traps.step)
	r.holdings.init(ctx)
	defer r.holdings.stop()
	if err := r.startLoad(); err != nil {
		return nil, fmt.Errorf("starting the load: %w", err)
	}
	if own := ident.SeededRandom(^seed << 24); oneIn(own, 3) {
		if err := r.startShow(own); err != nil {
			return nil, fmt.Errorf("starting the show: %w", err)
		}
	}
	chronicling, endChronicle := context.WithCancel(ctx)
	defer endChronicle()
	if err := r.startSnapshots(chronicling); err != nil {
		r.load.Stop()
		return nil, fmt.Errorf("starting the snapshots: %w", err)
	}
	r.disks.old, r.disks.restoring = map[ident.NodeName]simdisk.Snapshot{}, make(chan struct{}, 1)
	r.copyDisks(simcluster.AllNodes)
	r.operator = startOperator(r)
	defer r.operator.stop()
	if err := r.play(random); err != nil {
		r.load.Fail("%v", err)
		r.load.Stop()
	}
	return r.load.History().Check(), nil
}

func (r *run) play(random *rand.Rand) error {
	for range r.shape.storms {
		time.Sleep(between(random, 0, 3*time.Second))
		if err := r.storm(random); err != nil {
			return err
		}
		if oneIn(random, 4) {
			if err := r.renewDisks(); err != nil {
				return err
			}
		}
	}
	if oneIn(r.shape.gray, 4) {
		if err := r.groupStorm(r.shape.gray); err != nil {
			return err
		}
	}
	if oneIn(r.shape.cloud, 3) || r.shape.cluster.FirstSpot > 0 {
		if err := r.cloudStorm(r.shape.cloud); err != nil {
			return err
		}
	}
	if oneIn(r.shape.gray, 8) {
		if err := r.bulkyStorm(r.shape.gray); err != nil {
			return err
		}
	}
	if seed := r.shape.load.Seed; seed%16 == 5 { // it takes long, and has a generator of its own
		if err := r.readStorm(ident.SeededRandom(seed << 32)); err != nil {
			return err
		}
	}
	if own := ident.SeededRandom(^r.shape.load.Seed << 40); oneIn(own, 4) {
		if err := r.outageStorm(own); err != nil {
			return err
		}
	}
	if own := ident.SeededRandom(^r.shape.load.Seed << 36); oneIn(own, 4) {
		if err := r.awkwardOutageStorm(own); err != nil {
			return err
		}
	}
	if own := ident.SeededRandom(^r.shape.load.Seed << 28); ShrinksLimits(r.shape.load.Seed) && oneIn(own, 3) {
		if err := r.shrinkStorm(own); err != nil {
			return err
		}
	}
	r.note("the faults are over")
	time.Sleep(shortestLoad - r.load.Now())
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	r.deposits.Go(func() { r.clients[0].Deposit(100) })
	if workload.Within(ctx, r.deposits.Wait) != nil {
		return errors.New("the ledger takes no writes")
	}
	if !r.load.Stop() {
		return errors.New("the load did not end")
	}
	if err := errors.Join(r.holdings.end(ctx), r.endSnapshots(ctx)); err != nil {
		return err
	}
	time.Sleep(r.shape.lull)
	if err := r.audit(random); err != nil {
		return err
	}
	if flaws := r.DamageFound(); flaws > 0 && !r.disks.rotten {
		return fmt.Errorf("no disk was damaged, and nodes have found %d flaws in their journals", flaws)
	}
	if !oneIn(r.shape.gray, 4) {
		return r.restoreLastBackup()
	}
	return r.spoilTwoZones(r.shape.gray)
}

// audit reads everything back as it is, and then from the bucket, through nodes that have cached nothing.
func (r *run) audit(random *rand.Rand) error {
	if oneIn(random, 2) {
		if err := r.auditFrom("auditor"); err != nil {
			return err
		}
	}
	if err := r.flush(); err != nil {
		return err
	}
	if oneIn(random, 2) {
		r.note("cutting all power, which empties every cache")
		r.Kill(simcluster.AllNodes)
	} else if err := r.stopAndRestore(timeout, random); err != nil {
		return fmt.Errorf("stopping cleanly: %w", err)
	}
	if err := r.settle(); err != nil {
		return err
	}
	if err := r.auditFrom("cold-auditor"); err != nil {
		return err
	}
	return r.fsckSnapshots()
}

// fsck sees what no client does, such as wrong counts of links or of a pack's live bytes.
func (r *run) fsck() (pastRows int64, _ error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	operator := r.Admin()
	router, err := operator.Router(ctx)
	if err != nil {
		return 0, fmt.Errorf("fsck: %w", err)
	}
	defer router.Close()
	report, err := fsck.Check(ctx, fsck.Options{Client: operator.Client, Router: router})
	if err != nil {
		return 0, fmt.Errorf("fsck: %w", err)
	}
	for _, problem := range report.Problems {
		if !problem.Harmless || !r.disks.rotten {
			r.load.Fail("fsck has found %+v", problem)
		}
	}
	return report.PastRows, nil
}

func (r *run) auditFrom(host string) error {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	fresh, connected, err := r.dial(ctx, host, fsclient.Options{Zone: simcluster.Zones[0]})
	if err != nil {
		return err
	}
	defer fresh.Close()
	r.note("%s has read %+v", host, r.load.Audit(ctx, fresh))
	return errors.Join(r.holdings.audit(ctx, connected), r.auditUsage(ctx, connected), r.auditSnapshots(ctx, connected), r.auditEvents(deadline))
}

func (r *run) flush() error {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	r.note("flushing")
	if err := r.Admin().Flush(ctx, nil); err != nil {
		return fmt.Errorf("flushing: %w", err)
	}
	return nil
}

// settle waits until just the wanted nodes run, and the cluster is healthy and balanced. Only the return of a node whose
// faults have earned it a long exclusion may outlast the timeout.
func (r *run) settle() error {
	deadline := time.Now().Add(timeout)
	var longer time.Duration
	err := r.awaitUntil(deadline, func(status *admin.Status) bool {
		var overdue []ident.NodeName
		overdue, longer = r.strikes.overdue(r.knownNodes())
		return r.operator.satisfiedWithout(status, overdue)
	})
	if err == nil && longer > 0 {
		r.note("a node has earned an exclusion that is %v longer", longer)
		err = r.awaitUntil(deadline.Add(longer), func(status *admin.Status) bool { return r.operator.satisfiedWithout(status, nil) })
	}
	if err != nil {
		return fmt.Errorf("the cluster has not recovered: %w", err)
	}
	r.strikes.settled(r.knownNodes())
	r.operator.noteSettled()
	r.note("settled")
	return nil
}

func (r *run) awaitUntil(deadline time.Time, reached func(*admin.Status) bool) error {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	_, err := r.Await(ctx, reached)
	return err
}

// dial returns a view whose calls end with ctx, and the client under it.
func (r *run) dial(ctx context.Context, host string, options fsclient.Options) (view.FS, *fsclient.Client, error) {
	connected, err := r.ClientWith(ctx, host, options)
	if err != nil {
		return nil, nil, err
	}
	fs, err := view.Of(ctx, connected)
	return fs, connected, err
}

// note puts an event into both the trace and the history.
func (r *run) note(format string, args ...any) {
	r.log.Info("== " + fmt.Sprintf(format, args...))
	r.load.Note(format, args...)
}

// newTrace gives each line the virtual time of day alone.
func newTrace(to io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(to, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String(a.Key, a.Value.Time().UTC().Format("04:05.000000"))
			}
			return a
		},
	}))
}
