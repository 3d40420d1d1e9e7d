// Package disaster takes the production nodes, under load and in virtual time, through the loss of disks in more than one
// zone and through the salvage that follows, twice over. It judges what is left against what the salvage said. In the
// seeds from FirstWithErrands on, the operator also stops, drains and restores backups, while machines come back unasked.
//
//	go test ./internal/testkit/simulation/disaster -run Seeds -seeds 500-599
//	PACKAGE=disaster internal/testkit/simulation/sweep.sh 1 5000
package disaster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	// FirstWithErrands is the least seed that has errands. Those below it draw nothing for them, and keep their own course.
	FirstWithErrands = 1_000_000

	// FirstWithSnapshots is the least seed in which snapshots are taken and deleted under load. It has no errands.
	FirstWithSnapshots = 4_000_000

	// FirstWithPublishers is the least seed in which files are also replaced by renames, and held open. It has no errands.
	FirstWithPublishers = 5_000_000

	// FirstWithOutages is the least seed whose disasters come while dormant successors serve, unknown to the bucket.
	FirstWithOutages = 9_000_000

	disasters = 2
	// Of the seeds with errands, at least one in restoreEvery has its disasters in a tree that a restore has made.
	restoreEvery = 5
	// salvageTries allows for the one that is interrupted, and for those that give up on a bucket that keeps failing.
	salvageTries = 8
	// longestStall is what any call may take while owners change.
	longestStall = 10 * time.Second
)

// Outcome counts what a run has met, so that a test can tell that it was not spared.
type Outcome struct {
	Salvaged, Spared int // shards
	// Records counts those that came from journals.
	Records, LostChanges, DamagedFiles int
	// GivenBack counts the names that a repair has given back to replaced files, and RefusedRenames the renames of short files.
	GivenBack, RefusedRenames       int
	WholeSnapshots, HarmedSnapshots int // after each salvage
	// Earliest is the most by which a bound came before its shard's oldest lost change.
	Earliest time.Duration
	// InOutage counts the disasters that came so soon after a start that only the bounds' truth is judged.
	InOutage int
}

// run is the simulation of one seed.
type run struct {
	*simcluster.Cluster
	ctx     context.Context
	random  *rand.Rand
	errands *rand.Rand // for what the operator does, and what machines do unasked; nil in a seed without errands
	log     *slog.Logger
	options simcluster.Options
	outcome Outcome

	folders    []ident.Ino // one on each shard
	publishers []*publisher
	album      *album // or nil
	names      atomic.Int64
	inodes     sync.Map
	// mounted stays through everything, with whatever it has cached.
	mounted *fsclient.Client
	flushed time.Time // when the last flush that succeeded began
	// lastOutage is when some shard may last have been without an owner.
	lastOutage time.Time
	// outageBegan is when that outage, and those that ran into it, began. It is zero if the first was a start.
	outageBegan time.Time
	cutOff      []ident.NodeName // at any time
	// leftShort has the files that have lost an acknowledged write in the last disaster.
	leftShort []*file
	marks     marks
	// settled has the files of earlier disasters, which nothing changes any more.
	settled map[*file]contents
	listed  int      // damaged files, so far
	strays  []string // sound objects that no state names
	undone  []*file  // by restores
}

// Run simulates one seed, and must be called inside a testing/synctest bubble. Every log line and fault goes to trace.
func Run(ctx context.Context, seed uint64, trace io.Writer) (_ Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Minute)
	defer cancel()
	defer simcluster.Watchdog(fmt.Sprint("seed ", seed), 25*time.Minute)()
	random := ident.SeededRandom(seed)
	r := &run{ctx: ctx, random: random, log: slog.New(slog.NewTextHandler(trace, nil)), settled: map[*file]contents{}}
	if seed >= FirstWithErrands && seed < FirstWithSnapshots {
		r.errands = ident.SeededRandom(^seed)
	} else if seed >= FirstWithSnapshots && seed < FirstWithPublishers {
		r.album = &album{run: r, dice: ident.SeededRandom(^seed)}
	}
	r.options = simcluster.Options{
		Seed: seed, Nodes: pick(random, 3, 3, 4, 6), Shards: pick(random, 1, 3, 6), JournalBytes: volume.MinLimit, Log: r.log,
		FlushAfter: pick(random, 3*time.Second, 10*time.Second, 0), RunBytes: pick(random, 4<<10, 0),
		DiskLatency: pick(random, 0, 3*time.Millisecond),
		Bucket:      &bucket.MemoryOptions{Seed: seed, MinLatency: time.Millisecond, MaxLatency: pick(random, 10*time.Millisecond, 200*time.Millisecond)},
	}
	if r.Cluster, err = simcluster.Up(ctx, r.options); err != nil {
		return r.outcome, fmt.Errorf("starting the cluster: %w", err)
	}
	defer r.Close()
	r.lastOutage = time.Now()
	if err := r.makeFolders(); err != nil {
		return r.outcome, fmt.Errorf("making the folders: %w", err)
	}
	if seed >= FirstWithPublishers {
		if err := r.makePublishers(); err != nil {
			return r.outcome, fmt.Errorf("publishing the first versions: %w", err)
		}
	}
	for i := range disasters {
		if err := r.runErrand(i == 0 && seed%restoreEvery == 0); err != nil {
			return r.outcome, fmt.Errorf("before disaster %d: %w", i+1, err)
		}
		if err := r.disaster(); err != nil {
			return r.outcome, fmt.Errorf("disaster %d: %w", i+1, err)
		}
		if i == disasters-1 || oneIn(random, 2) {
			if err := r.repair(); err != nil {
				return r.outcome, fmt.Errorf("after disaster %d: %w", i+1, err)
			}
		}
	}
	if flaws := r.DamageFound(); flaws > 0 {
		return r.outcome, fmt.Errorf("no disk was damaged, and nodes have found %d flaws in their journals", flaws)
	}
	if err := r.checkStrays(); err != nil {
		return r.outcome, err
	}
	return r.outcome, r.aftermath()
}

func (r *run) note(format string, args ...any) { r.log.Info("== " + fmt.Sprintf(format, args...)) }

func (r *run) makeFolders() (err error) {
	if r.mounted, err = r.Client(r.ctx, "mounted", "a"); err != nil {
		return err
	}
	r.folders = make([]ident.Ino, r.options.Shards)
	for slices.Contains(r.folders, 0) {
		attr, err := r.mounted.Create(r.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(r.names.Add(1)), Mode: syscall.S_IFDIR | 0o755})
		if err != nil {
			return err
		}
		r.folders[attr.Ino.Shard()] = attr.Ino
	}
	return r.flush(r.ctx)
}

func (r *run) flush(ctx context.Context) error {
	r.note("flushing")
	began := time.Now()
	err := r.Admin().Flush(ctx, nil)
	if err == nil {
		r.flushed = began
	}
	return err
}

// crew is some writers at work.
type crew struct {
	writers []*writer
	group   errgroup.Group
	ctx     context.Context
	cancel  context.CancelFunc
}

func (r *run) startCrew(host string, folders []ident.Ino, longestSpell time.Duration) (*crew, error) {
	client, err := r.ClientWith(r.ctx, host, fsclient.Options{Zone: pick(r.random, simcluster.Zones...), Draft: r.marks.watch})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	c := &crew{ctx: ctx, cancel: cancel}
	for _, dir := range folders {
		w := &writer{run: r, client: client, random: ident.SeededRandom(r.random.Uint64()), dir: dir, destinations: folders}
		c.writers = append(c.writers, w)
		c.group.Go(func() error { return w.work(ctx, longestSpell) })
	}
	return c, nil
}

func (c *crew) stop() (files []*file, slowest time.Duration, _ error) {
	c.cancel()
	err := c.group.Wait()
	for _, w := range c.writers {
		files, slowest = append(files, w.files...), max(slowest, w.slowest)
	}
	return files, slowest, err
}

// disaster is one round: load, loss, salvage and judgement.
func (r *run) disaster() error {
	workers, err := r.startCrew("worker", r.folders, pick(r.random, time.Second, 6*time.Second, 20*time.Second))
	if err != nil {
		return err
	}
	if err := r.confirmMarks(); err != nil {
		_, _, failure := workers.stop()
		return errors.Join(err, failure)
	}
	for _, p := range r.publishers {
		workers.group.Go(func() error { return p.work(workers.ctx) })
	}
	if r.album != nil {
		workers.group.Go(func() error { return r.album.fill(workers.ctx) })
	}
	if len(r.publishers) > 0 && oneIn(r.random, 6) {
		time.Sleep(untilPurged)
	}
	if r.carryOn(); r.options.Seed >= FirstWithOutages {
		r.failInAnOutage()
	}
	victims := r.pickVictims()
	r.note("destroying %v", victims)
	var waits []func()
	for _, name := range victims {
		waits = append(waits, r.Crash(simcluster.Target(name), false))
	}
	struck := time.Now()
	workers.cancel()
	for i, wait := range waits {
		wait()
		r.Wipe(simcluster.Target(victims[i]))
	}
	if r.options.Seed >= FirstWithOutages {
		r.Heal(simcluster.AllNodes)
		r.HealBucket(simcluster.AllNodes)
	}
	files, _, err := workers.stop()
	if err != nil {
		return err
	}
	j := r.newJudgement()
	if j.journaled, err = r.journaled(victims, struck); err != nil {
		return err
	}
	if len(victims) == len(r.Names(simcluster.AllNodes)) {
		err = r.salvageFromBucket(j)
	} else {
		var more []*file
		more, err = r.salvageAmongSurvivors(j, victims)
		files = append(files, more...)
	}
	if err != nil {
		return err
	}
	r.Start(simcluster.AllNodes)
	if err := r.AwaitSettled(r.ctx); err != nil {
		return err
	}
	served := time.Now()
	err = errors.Join(r.judge(j, files), j.tightness(struck))
	r.lastOutage, r.outageBegan, r.leftShort = served, time.Time{}, j.short
	return err
}

// journaled is as in judgement. A node that has been cut off may be far behind, and any other only by what was in flight.
func (r *run) journaled(victims []ident.NodeName, struck time.Time) (map[ident.Shard]time.Time, error) {
	c, err := admin.Config(r.ctx, r.Bucket)
	if err != nil {
		return nil, err
	}
	sound := func(replica config.Replica) bool {
		node := c.NodeByVolume(replica.Volume)
		return node != nil && replica.Added == 0 && !slices.Contains(victims, node.Name) && !slices.Contains(r.cutOff, node.Name)
	}
	journaled := map[ident.Shard]time.Time{}
	for i, shard := range c.Shards {
		segments := shard.Segments
		if r.options.Seed >= FirstWithOutages {
			segments = shard.WithDormant()
		}
		if !slices.ContainsFunc(segments, func(s config.Segment) bool { return !slices.ContainsFunc(s.Replicas, sound) }) {
			journaled[ident.Shard(i)] = struck.Add(-time.Second)
		}
	}
	return journaled, nil
}

// carryOn is what the operator and the world do before a disaster, which may come in the middle of any of it.
func (r *run) carryOn() {
	defer time.Sleep(pick(r.random, 0, between(r.random, 0, 6*time.Second)))
	for range 1 + r.random.IntN(3) {
		time.Sleep(between(r.random, 0, 8*time.Second))
		ctx, cancel := context.WithTimeout(r.ctx, between(r.random, 0, 8*time.Second))
		switch nodes := r.Names(simcluster.AllNodes); r.random.IntN(4) {
		case 0:
			_ = r.flush(ctx) // it may not get to finish
		case 1:
			r.note("growing")
			r.Grow(min(len(nodes)+pick(r.random, 1, 3, 6), 9))
			<-ctx.Done()
		case 2:
			if c, err := admin.Config(ctx, r.Bucket); err == nil {
				target := simcluster.Target(pick(r.random, c.BySeniority()[1:]...).Name)
				if r.unasked(3) {
					target = simcluster.Target(c.BySeniority()[0].Name) // the planner
				}
				r.note("cutting off %s", target)
				r.cutOff = append(r.cutOff, ident.NodeName(target))
				if !r.justAfterOutage(time.Now()) {
					r.outageBegan = time.Now()
				}
				r.Cut(target)
				<-ctx.Done()
				r.Heal(target)
				r.lastOutage = time.Now()
			}
		}
		cancel()
	}
}

// failInAnOutage leaves every node without the bucket, and one cut off from the rest too.
func (r *run) failInAnOutage() {
	r.CutBucket(simcluster.AllNodes)
	time.Sleep(2 * watermark.Every)
	name := pick(r.random, r.Names(simcluster.AllNodes)...)
	r.note("the bucket is down, and %s is cut off", name)
	r.cutOff = append(r.cutOff, name)
	r.Cut(simcluster.Target(name))
	time.Sleep(between(r.random, 2*time.Second, 8*time.Second))
}

// pickVictims returns nodes of at least two zones.
func (r *run) pickVictims() []ident.NodeName {
	nodes := r.Names(simcluster.AllNodes) // dealt to the zones in turn
	switch r.random.IntN(6) {
	case 0:
		return nodes
	case 1:
		spared := r.Names(simcluster.Target("zone-" + pick(r.random, simcluster.Zones...)))
		return slices.DeleteFunc(nodes, func(name ident.NodeName) bool { return slices.Contains(spared, name) })
	case 2:
		return nodes[:3]
	}
	first := r.random.IntN(len(nodes) - 1)
	return nodes[first : first+2+r.random.IntN(len(nodes)-first-1)]
}

func (r *run) salvageFromBucket(j *judgement) error {
	time.Sleep(time.Second) // for the PUTs that were on their way
	onlyConfiguration := oneIn(r.random, 3)
	if j.withoutWatermarks = r.unasked(6) && !onlyConfiguration; onlyConfiguration || j.withoutWatermarks {
		r.note("deleting the configuration")
		keys := []string{config.Key}
		if j.withoutWatermarks {
			r.note("deleting the watermarks")
			keys = append(keys, watermark.Key(r.Credential(creds.Admin).Cluster()))
		}
		if err := r.Bucket.Delete(r.ctx, keys); err != nil {
			return err
		}
	}
	return r.salvage(j, salvage.Options{NodesEnded: j.withoutWatermarks})
}

// salvageAmongSurvivors returns the files that were written meanwhile, on the shards that need no salvage.
func (r *run) salvageAmongSurvivors(j *judgement, victims []ident.NodeName) ([]*file, error) {
	if oneIn(r.random, 5) {
		r.note("restarting the others")
		r.Kill(simcluster.AllNodes)
		for _, name := range r.Names(simcluster.AllNodes) {
			if !slices.Contains(victims, name) {
				r.Start(simcluster.Target(name))
			}
		}
	}
	for _, name := range victims {
		if r.unasked(5) {
			r.note("%s comes back with an empty disk", name)
			r.Start(simcluster.Target(name))
		}
	}
	time.Sleep(between(r.random, 0, 5*time.Second))
	for _, name := range victims {
		if err := r.Destroy(r.ctx, simcluster.Target(name)); err != nil && !strings.Contains(err.Error(), "has no node named") { // it had yet to join
			return nil, err
		}
	}
	if oneIn(r.random, 2) {
		r.Start(simcluster.AllNodes)
	}
	time.Sleep(longestStall) // for the takeovers of the other shards
	c, err := admin.Config(r.ctx, r.Bucket)
	if err != nil {
		return nil, err
	}
	status, err := r.Admin().Status(r.ctx)
	if err != nil {
		return nil, err
	}
	told := strings.Join(status.Problems, "\n")
	if len(c.StrandedShards()) > 0 && (status.Serving || !strings.Contains(told, "salvage") || strings.Contains(told, "mends itself")) {
		return nil, fmt.Errorf("shards %v are stranded, and the status says: %s", c.StrandedShards(), told)
	}
	// A transaction holds its names until all its shards are back, so these writers keep each to its own.
	var crews []*crew
	for _, dir := range r.folders {
		if c.Stranded(dir.Shard()) || !inTwoZones(c) {
			continue
		}
		bystander, err := r.startCrew(fmt.Sprint("bystander-", dir.Shard()), []ident.Ino{dir}, time.Second)
		if err != nil {
			return nil, err
		}
		crews = append(crews, bystander)
	}
	failures := []error{r.salvage(j, salvage.Options{Client: r.Admin().Client})}
	var files []*file
	for _, bystander := range crews {
		written, slowest, err := bystander.stop()
		shard := bystander.writers[0].dir.Shard()
		if _, salvaged := j.bounds[shard]; salvaged || slowest >= clock.LeaseTerm {
			err = errors.Join(err, fmt.Errorf("shard %d was not stranded, but its slowest call took %v, and salvaged is %v", shard, slowest, salvaged))
		}
		files, failures = append(files, written...), append(failures, err)
		r.outcome.Spared++
	}
	return files, errors.Join(failures...)
}

func inTwoZones(c *config.Config) bool {
	return slices.ContainsFunc(c.Nodes, func(n config.Node) bool { return n.Zone != c.Nodes[0].Zone })
}

// salvage repeats the command until it has finished, as an operator would.
func (r *run) salvage(j *judgement, o salvage.Options) (failure error) {
	b := &unreliable{Bucket: r.Bucket, random: ident.SeededRandom(r.random.Uint64())}
	// The cluster seeds its nodes from the same stream as r.random, and a salvage must not mint a node's ids.
	o.Bucket, o.Random, o.Cluster = b, ident.SeededRandom(^r.random.Uint64()), r.Credential(creds.Admin).Cluster()
	for try := range salvageTries {
		plan, err := o.Examine(r.ctx)
		if errors.Is(err, salvage.ErrNothingLost) {
			return nil
		} else if err == nil {
			err = r.apply(plan, try == 0 && oneIn(r.random, 3), j)
		}
		r.note("the salvage has ended with %v", err)
		if b.harmed.Load() {
			return errors.New("the salvage has deleted or replaced an object")
		}
		if failure = err; err == nil {
			break
		}
	}
	return failure
}

func (r *run) apply(plan *salvage.Plan, interrupted bool, j *judgement) error {
	ctx := r.ctx
	if interrupted {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, between(r.random, 0, 10*time.Second))
		defer cancel()
	}
	err := plan.Apply(ctx)
	if r.album != nil {
		r.album.givenUp = append(r.album.givenUp, plan.SnapshotsGivenUp()...)
	}
	// One that fails may have finished all the same, and the operator then has only what it has shown.
	for _, s := range plan.Shards {
		if s.Obstacle != nil {
			continue
		}
		r.note("shard %d is kept before %s, with %d records and the damage %v", s.ID, stamp(s.KeptBefore), s.Records, s.Damaged)
		if _, again := j.bounds[s.ID]; !again {
			r.outcome.Salvaged++
			r.outcome.Records += s.Records
		}
		// This attempt stands in for any earlier one, which may have failed to search for names, and so listed removed files.
		j.bounds[s.ID] = s.KeptBefore
		maps.DeleteFunc(j.damaged, func(ino ident.Ino, _ bool) bool { return ino.Shard() == s.ID })
		for _, f := range s.Damaged {
			j.damaged[f.Ino] = true
		}
		if err == nil {
			r.strays = append(r.strays, tier.Key(s.ID, chunk.Object{Epoch: 1, Seq: uint32(len(r.strays))}))
			_, err = r.Bucket.Put(r.ctx, r.strays[len(r.strays)-1], []byte("put after the last checkpoint SHPK"), bucket.Always)
		}
	}
	return err
}

// judge reads every file through a new client, and through one that has cached what there was before.
func (r *run) judge(j *judgement, files []*file) error {
	fresh, err := r.Client(r.ctx, "auditor", "b")
	if err != nil {
		return err
	}
	failures := []error{r.demandUndoneAbsent()}
	for _, f := range slices.SortedFunc(maps.Keys(r.settled), func(a, b *file) int { return cmp.Compare(a.ino, b.ino) }) {
		if now, err := read(r.ctx, fresh, f); err != nil || !now.equal(r.settled[f]) {
			failures = append(failures, fmt.Errorf("inode %d is not as the earlier salvage left it", f.ino), err)
		}
		failures = append(failures, j.mark(f))
	}
	for _, f := range files {
		c, err := read(r.ctx, fresh, f)
		if err != nil {
			return err
		}
		if cached, err := read(r.ctx, r.mounted, f); err != nil || !cached.equal(c) {
			failures = append(failures, fmt.Errorf("a client that stayed reads inode %d otherwise than a new one", f.ino), err)
		}
		r.settled[f], failures = c, append(failures, j.file(fresh, f, c), j.heldOpen(f, c))
	}
	for _, p := range r.publishers {
		failures = append(failures, p.afterSalvage(j))
	}
	if r.album != nil {
		failures = append(failures, r.album.judge(fresh))
	}
	r.listed += len(j.damaged)
	r.outcome.DamagedFiles = r.listed
	// What has been judged must not be at stake in the next disaster. The salvaged shards are left without a checkpoint of their own.
	if len(j.bounds) < len(r.folders) || oneIn(r.random, 2) {
		failures = append(failures, r.flush(r.ctx))
	}
	return errors.Join(failures...)
}

// repair demands that fsck then finds harm in just as many files as the salvages have listed.
func (r *run) repair() error {
	operator := r.Admin()
	router, err := operator.Router(r.ctx)
	if err != nil {
		return err
	}
	defer router.Close()
	options := fsck.Options{Client: operator.Client, Router: router}
	repairs, err := fsck.Repair(r.ctx, options)
	if err != nil {
		return err
	}
	for _, done := range repairs {
		if r.note("repaired %+v", done); strings.Contains(done.What, "gave this name back") {
			r.outcome.GivenBack++
		}
	}
	for _, p := range r.publishers {
		if err := p.afterRepair(); err != nil {
			return err
		}
	}
	report, err := fsck.Check(r.ctx, options)
	if err != nil {
		return err
	}
	harmed := map[string]bool{}
	for _, p := range report.Problems {
		if !strings.Contains(p.What, "a salvage found") && !strings.Contains(p.What, "its bytes from") {
			return fmt.Errorf("fsck finds %+v", p)
		}
		if _, name, named := strings.Cut(p.Path[1:], "/"); named && !r.isPublished(name) && strings.Contains(p.What, "a salvage found") {
			harmed[strings.TrimSuffix(name, "'")] = true
		}
	}
	if len(harmed) != r.listed {
		return fmt.Errorf("the salvages have listed %d files, and fsck finds %+v", r.listed, report.Problems)
	}
	return r.flush(r.ctx)
}

// checkStrays gives the owners time to sweep, if they sweep often enough for that.
func (r *run) checkStrays() error {
	time.Sleep(6 * min(r.options.FlushAfter, 3*time.Second))
	for _, key := range r.strays {
		if _, _, err := r.Bucket.Get(r.ctx, key, bucket.Range{}); err != nil {
			return fmt.Errorf("object %s, from before a salvage: %w", key, err)
		}
	}
	return nil
}
