package check

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const (
	// warmUp is the least time between trials, in which clients take leases again.
	warmUp = 750 * time.Millisecond
	// stepTimeout is how long a step may take before the scenario is given up.
	stepTimeout = 90 * time.Second
)

var zones = []string{"a", "b", "c"}

// undoing ends each fault.
var undoing = map[devcluster.Action]devcluster.Action{
	devcluster.Kill: devcluster.Start, devcluster.Destroy: devcluster.Start,
	devcluster.Pause: devcluster.Resume, devcluster.Cut: devcluster.Heal, slow: devcluster.Heal,
	devcluster.WrongMTU: devcluster.Heal,
}

const (
	// slow adds slowSync to each sync of a journal.
	slow     devcluster.Action = "slow"
	slowSync                   = 2 * time.Second
)

// rig is a cluster under load. Once one of its steps has failed, the rest do nothing, so a scenario is a plain list.
// Only the scenario's goroutine may change its fields.
type rig struct {
	*settings
	cluster    *devcluster.Cluster // nil when watching
	endStarter func()
	access     access
	evidence   string
	progress   io.Writer
	random     *rand.Rand
	result     *result

	life    context.Context // of the clients
	endLife context.CancelFunc
	ctx     context.Context // ends when the scenario is given up
	abort   context.CancelCauseFunc

	run     *workload.Run
	root    string
	own     view.FS // for the scenario's own calls
	members map[string]*member
	struck  sync.Map     // the targets of faults so far
	resizes atomic.Int64 // that have finished
}

// member is a client that makes load.
type member struct {
	*workload.Client
	fs view.FS
}

// step runs work unless the scenario has been given up, and gives it up if work fails or hangs.
func (r *rig) step(what string, work func(context.Context) error) {
	r.stepWithin(stepTimeout, what, work)
}

func (r *rig) stepWithin(limit time.Duration, what string, work func(context.Context) error) {
	if r.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	// Work that watches ctx gets a moment more, to say what it was waiting for.
	timeout, giveUp := context.WithTimeout(r.life, limit+time.Second)
	defer giveUp()
	outcome := make(chan error, 1)
	err := workload.Within(timeout, func() { outcome <- work(ctx) })
	if err == nil {
		err = <-outcome
	}
	if err != nil {
		r.abort(fmt.Errorf("%s: %w", what, err))
	}
}

func (r *rig) note(format string, args ...any) {
	if r.ctx.Err() == nil {
		r.run.Note(format, args...)
		fmt.Fprintf(r.progress, "%s %7.2fs  %s\n", r.result.Scenario, r.run.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (r *rig) sleep(d time.Duration) { _ = clock.Sleep(r.ctx, d) } // the next step sees that ctx has ended

func (r *rig) upTo(most time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(most)))
}

// measure adds a sample to a timing of the result.
func (r *rig) measure(name string, goal, sample time.Duration) {
	if r.ctx.Err() != nil {
		return
	}
	at := slices.IndexFunc(r.result.Timings, func(t *timing) bool { return t.Name == name })
	if at < 0 {
		at, r.result.Timings = len(r.result.Timings), append(r.result.Timings, &timing{Name: name, Goal: goal})
	}
	r.result.Timings[at].add(sample)
	r.note("%s: %v", name, rounded(sample))
}

func (r *rig) longestStallSince(start time.Duration) time.Duration {
	_, longest := r.run.Since(start).LongestStall()
	return longest
}

func (r *rig) nthNode(n int) string { return fmt.Sprint("n", n%r.settings.cluster.Nodes) }
func (r *rig) nthZone(n int) string { return "zone-" + zones[n%len(zones)] }
func mountName(n int) string        { return fmt.Sprint("mount-", n) }

// zoneAfter returns one of the two zones that nthNode(n) is not in, for an offset of 1 or 2.
func (r *rig) zoneAfter(n, offset int) string { return r.nthZone(n%r.settings.cluster.Nodes + offset) }

func (r *rig) fault(action devcluster.Action, target string) {
	r.note("%s %s", action, target)
	r.struck.Store(target, true)
	r.step(fmt.Sprint(action, " ", target), func(ctx context.Context) error {
		if action == slow {
			return r.cluster.Slow(ctx, target, slowSync)
		}
		return r.cluster.Fault(ctx, action, target)
	})
}

// inflict makes a fault on nodes or the bucket.
func (r *rig) inflict(action devcluster.Action, target string) (undo func()) {
	r.fault(action, target)
	return func() { r.fault(undoing[action], target) }
}

// inflictOnMount makes a fault on a mount, which is owed no service until undo. A killed one returns as a new client.
func (r *rig) inflictOnMount(action devcluster.Action, number int) (undo func()) {
	name := mountName(number)
	m, owed := r.members[name], r.run.Excuse(name, fmt.Sprint(action, " ", name))
	if action == devcluster.Kill {
		m.Doom()
	}
	r.fault(action, name)
	return func() {
		if action == devcluster.Kill {
			r.step("wait for the calls on the dead "+name, func(context.Context) error {
				m.Leave()
				return nil
			})
			defer r.joinMount(number)
		}
		r.fault(undoing[action], name)
		owed()
	}
}

// settle waits until the cluster is healthy, balanced and of its usual size.
func (r *rig) settle() {
	if r.cluster == nil {
		return
	}
	var excluded time.Duration
	began := time.Now()
	r.step("wait for the cluster to settle", func(ctx context.Context) (err error) {
		if err = r.cluster.ScaleAroundFaults(ctx, r.settings.cluster.Nodes); err == nil {
			excluded, err = r.longestExclusion(ctx)
		}
		return err
	})
	if r.ctx.Err() != nil {
		return
	}
	r.stepWithin(excluded+stepTimeout-time.Since(began), "wait for every node to return by itself", func(ctx context.Context) error {
		return r.cluster.Scale(ctx, r.settings.cluster.Nodes)
	})
}

// deposit has every client write to all of the ledger's directories, and waits for that.
func (r *rig) deposit(size int64) {
	var writing sync.WaitGroup
	for _, m := range r.members {
		writing.Go(func() { m.Deposit(size) })
	}
	r.step("write to every directory", func(context.Context) error {
		writing.Wait()
		return nil
	})
}

// freshView returns a new Go client, or with no address to dial, the last mount.
func (r *rig) freshView() (view.FS, error) {
	if len(r.access.addrs) == 0 {
		return view.Mount(r.access.mounts[len(r.access.mounts)-1])
	}
	fsys, err := r.dial(len(r.members))
	if err != nil {
		return nil, err
	}
	return view.Client(fsys), nil
}

// dial returns a new Go client, in the nth zone of a local cluster.
func (r *rig) dial(n int) (*client.FS, error) {
	options := client.Options{Addrs: r.access.addrs, CredentialFile: r.access.credential, CacheBytes: 64 << 20}
	if r.cluster != nil {
		options.Addrs, options.Zone = r.cluster.Addrs(), zones[n%len(zones)]
	}
	dialling, cancel := context.WithTimeout(r.life, history.StallLimit)
	defer cancel()
	fsys, err := client.Dial(dialling, options)
	if err != nil {
		return nil, err
	}
	return fsys.WithContext(r.life), nil
}

func (r *rig) joinMount(number int) {
	if r.ctx.Err() != nil {
		return
	}
	fs, err := view.Mount(r.access.mounts[number])
	if err != nil {
		r.abort(err)
		return
	}
	r.join(mountName(number), fs)
}

func (r *rig) join(name string, fs view.FS) {
	if earlier := r.members[name]; earlier != nil {
		earlier.fs.Close()
	}
	r.members[name] = &member{r.run.Join(name, fs), fs}
}
