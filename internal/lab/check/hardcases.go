package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/burst"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

const (
	// hardPuts is all that the bucket takes in a second.
	hardPuts = 5
	// burstJournals is how many times the burst would fill all the journals.
	burstJournals = 4
	// drainTimeout allows for 1,500 of those PUTs.
	drainTimeout = 5 * time.Minute
	// crashedFor is longer than a lease.
	crashedFor = 5 * time.Second
	// joinAhead is how long before the owner wakes the new nodes start. Much sooner, and they would have their shards.
	joinAhead = 4 * time.Second
)

// hardCases lets a burst of frames fill the journals while the bucket throttles. Then it pauses an owner, drains the
// node with most dirty data, kills two more, and adds a node to each zone just before the owner wakes. The drained
// node's disk is deleted once it is said to be safe. A trial fails unless it sees each of these overlap.
func hardCases(r *rig, number int) {
	w, nodes := r.newWitness(), r.settings.cluster.Nodes
	if w == nil {
		return
	}
	defer w.Close()
	owed := r.run.Excuse(history.Everyone, "the journals are full, and several zones have a node out")
	restore := r.alterStore(func(s *fakes3.Settings) { s.PutLimit, s.SharedLimit = hardPuts, true })
	frames, written := r.startBurst(number)
	r.step("fill the journals", r.awaitSaturation)

	owner, _ := r.placement(w)
	others := r.byDirtyBytes(owner.Name)
	if r.ctx.Err() != nil {
		return
	}
	heavy, crashing := others[0], others[1:]
	r.random.Shuffle(len(crashing), func(i, j int) { crashing[i], crashing[j] = crashing[j], crashing[i] })
	r.result.Counts["dirty bytes on the draining node"] += heavy.DirtyBytes
	var drained <-chan error
	var ownedAtWaking int
	r.pauseOwner(w, owner, func(wake time.Time, changeWitness func()) (undo func()) {
		changeWitness() // first: once a second replica has restarted, the takeover must wait for the paused one
		drained = r.startDrain(heavy.Name)
		restarts := []func(){r.inflict(devcluster.Kill, string(crashing[0].Name)), r.inflict(devcluster.Kill, string(crashing[1].Name))}
		r.require(len(drained) == 0, "the drain ended before the crashes")
		r.sleep(crashedFor)
		for _, restart := range restarts {
			restart()
		}
		r.sleep(time.Until(wake) - joinAhead)
		r.note("start %d more nodes", len(zones))
		r.step("start more nodes", func(ctx context.Context) error { return r.cluster.Enlarge(ctx, nodes+len(zones)) })
		ownedAtWaking = r.awaitJoiners(nodes)
		r.require(len(written) == 0, "the burst ended before the owner woke")
		return nil
	})

	if r.ctx.Err() == nil {
		if err := <-drained; err != nil {
			r.abort(fmt.Errorf("drain %s: %w", heavy.Name, err))
		}
	}
	r.inflict(devcluster.Destroy, string(heavy.Name))()
	r.requireThrottling()
	restore()
	owed()
	r.step("finish the burst", func(context.Context) error { return <-written })
	r.step("finish growing", func(ctx context.Context) error { return r.cluster.Scale(ctx, nodes+len(zones)) })
	later := r.awaitJoiners(nodes) - ownedAtWaking
	r.require(later > 0, "the new nodes had their shards before the owner woke")
	r.result.Counts["shards that went to new nodes after the waking"] += int64(later)
	r.checkBurst(frames)
}

func (r *rig) require(reached bool, otherwise string) {
	if !reached {
		r.abort(errors.New(otherwise + ", so the trial shows nothing"))
	}
}

// startBurst writes full-size frames into one directory, through the mounts and new Go clients.
func (r *rig) startBurst(number int) (frames *burst.Burst, written <-chan error) {
	frames = &burst.Burst{
		Targets: r.targets(), Judge: &referee.Referee{Timeout: burst.Timeout}, Tree: fmt.Sprint(r.root, "/burst-", number), Seed: r.seed,
		Folders: 1, Writers: 32, MinFrame: night.MinFrame, MaxFrame: night.MaxFrame,
	}
	done := make(chan error, 1)
	r.step("start a burst", func(context.Context) error {
		room, err := r.journalRoom()
		if err := errors.Join(err, r.own.Mkdir(frames.Tree)); err != nil {
			return err
		}
		frames.Frames = int(burstJournals * room / ((frames.MinFrame + frames.MaxFrame) / 2))
		go func() {
			frames.Write(r.life)
			done <- nil
		}()
		return nil
	})
	return frames, done
}

// checkBurst reads every frame through a new client, and removes them. Writers may wait for full journals.
func (r *rig) checkBurst(frames *burst.Burst) {
	r.step("read the frames back", func(ctx context.Context) error {
		fresh, err := r.auditors()
		if err != nil {
			return err
		}
		frames.Check(ctx, fresh)
		return referee.RemoveAll(ctx, fresh[0], frames.Tree)
	})
	verdict := frames.Judge.Verdict()
	r.failAt("the burst", verdict, referee.Stale, referee.Corrupt, referee.Lost, referee.Error)
	r.measure("longest call of the burst", 0, verdict.Longest.Took)
	r.result.Counts["bytes of frames read back"] += frames.Checked.Load()
}

// byDirtyBytes returns all nodes but one, the heaviest first.
func (r *rig) byDirtyBytes(except ident.NodeName) (nodes []admin.NodeStatus) {
	r.step("find the heaviest node", func(ctx context.Context) error {
		status, err := r.cluster.Status(ctx)
		if err != nil {
			return err
		}
		nodes = slices.DeleteFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == except })
		slices.SortFunc(nodes, func(a, b admin.NodeStatus) int { return cmp.Compare(b.DirtyBytes, a.DirtyBytes) })
		return nil
	})
	return nodes
}

// startDrain returns once the cluster has taken the request.
func (r *rig) startDrain(name ident.NodeName) (drained <-chan error) {
	done := make(chan error, 1)
	r.note("drain %s", name)
	r.step("start the drain", func(ctx context.Context) error {
		operator, err := r.cluster.Admin(ctx)
		if err != nil {
			return err
		}
		asking, asked := context.WithCancel(ctx)
		go func() {
			defer operator.Client.Close()
			defer asked()
			draining, cancel := context.WithTimeout(r.ctx, drainTimeout)
			defer cancel()
			done <- operator.Drain(draining, func(now admin.DrainProgress) {
				if now.Nodes > 0 {
					asked()
				}
			}, name)
			r.note("the drain of %s has ended", name)
		}()
		<-asking.Done()
		return ctx.Err()
	})
	return done
}

// awaitJoiners returns how many shards the nodes numbered from first on own, once one of those nodes has joined.
func (r *rig) awaitJoiners(first int) (owned int) {
	r.step("wait for a new node to join", func(ctx context.Context) error {
		for joined := false; ; {
			current, err := r.configuration(ctx)
			if err != nil {
				return err
			}
			for n := first; n < first+len(zones); n++ {
				if node := current.NodeByName(ident.NodeName(fmt.Sprint("n", n))); node != nil {
					joined, owned = true, owned+planner.Holdings(current)[node.Volume].Shards
				}
			}
			if joined {
				return nil
			}
		}
	})
	return owned
}
