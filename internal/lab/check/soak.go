package check

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
)

const (
	// The whole bucket takes so many requests a second. Each fault and resize asks for more.
	soakPuts, soakGets = 100, 300
	// soakCache is small enough to fill in the first period.
	soakCache = 64 << 20
	// soakPaces is how many of the recorded load's paces a soak lasts, so that its history has one size however long it runs.
	soakPaces = 5000
)

func tuneSoak(s *settings, cluster *devcluster.Options, load *workload.Options) {
	cluster.CacheMemory, cluster.CacheDisk = soakCache, 2*soakCache
	load.Pace = max(s.duration/soakPaces, workload.DefaultPace)
}

// soakPlan writes 12 MB a second. Its frames are a fifth of the full job's, and some are longer than a chunk.
func (r *rig) soakPlan() night.Plan {
	return night.Plan{
		Tree: r.root + "/night", Seed: r.seed, Rate: 3, Workers: 32, Think: time.Second, PublishEvery: time.Second,
		Misses: 2000, Modules: 32, Layers: 16, Assets: 2000, Textures: 128, TextureSize: 2 << 20, OpenTextures: 8, Tiles: 256,
		MinFrame: night.MinFrame / 5, MaxFrame: night.MaxFrame / 5, Shots: 8, KeptFrames: 64,
	}
}

// soak runs render night beside the recorded load. Each fault stays within one zone, so service is owed throughout.
// A restart would hide a leak, so the mounts and the first zone's nodes are never killed, and they are measured.
func soak(r *rig, _ int) {
	r.underRenderNight(func(crew *night.Crew) {
		defer r.alterStore(func(s *fakes3.Settings) { s.PutLimit, s.GetLimit, s.SharedLimit = soakPuts, soakGets, true })()
		judgeUsage := r.meterUsage(crew)
		r.strikeWhileScaling(r.strikeSparingly)
		judgeUsage()
		r.requireThrottling()
	})
}

// underRenderNight makes faults while render night runs, and judges that.
func (r *rig) underRenderNight(strike func(*night.Crew)) {
	r.underRenderNightOf(r.soakPlan(), referee.CallLimit, strike)
}

// underRenderNightOf is underRenderNight with a plan, and a goal for the longest call.
func (r *rig) underRenderNightOf(plan night.Plan, goal time.Duration, strike func(*night.Crew)) {
	targets := r.targets()
	var crew *night.Crew
	r.step("set up render night", func(ctx context.Context) (err error) {
		if err := errors.Join(r.own.Mkdir(plan.Tree), night.SetUp(ctx, plan, targets)); err != nil {
			return err
		}
		crew, err = night.NewCrew(r.life, night.CrewOptions{
			Plan: plan, Lane: night.Lane{Shares: 1, Processes: 1}, Targets: targets, Auditors: r.auditors,
		})
		return err
	})
	if r.ctx.Err() != nil {
		return
	}
	if err := crew.Start(time.Now()); err != nil {
		r.abort(err)
	}
	strike(crew)
	record, err := crew.Finish()
	if err != nil {
		r.abort(err)
		return
	}
	verdict := record.Judge()
	r.failAt("render night", verdict, referee.Gates()...)
	r.measure("longest call of render night", goal, max(verdict.Longest.Took, record.LongestUntimed.Took))
	r.result.Counts["render night's audited files"] = record.AuditedFiles
	for _, task := range record.Tasks {
		if !task.Unfinished {
			r.result.Counts["render night's tasks"]++
			r.result.Counts["render night's calls"] += task.Usage.Calls
			r.result.Counts["render night's bytes written"] += task.Usage.Written
		}
	}
}

// strikeSparingly lets a resize finish before every other fault, since unbroken faults keep a cluster out of balance.
func (r *rig) strikeSparingly() (undo func()) {
	if before := r.resizes.Load(); r.result.Counts["faults"]%2 == 1 {
		for r.resizes.Load() == before && r.ctx.Err() == nil {
			r.sleep(100 * time.Millisecond)
		}
	}
	n := r.random.IntN(r.settings.cluster.Nodes)
	if r.random.IntN(3) == 0 {
		return r.inflict(r.sparing(n, devcluster.Kill, devcluster.Kill), r.nthZone(n))
	}
	return r.inflict(r.sparing(n, devcluster.Kill, devcluster.Kill, devcluster.Destroy), r.nthNode(n))
}

// sparing draws a fault for the nth node or zone, which may be a fatal one unless that is spared.
func (r *rig) sparing(n int, fatal ...devcluster.Action) devcluster.Action {
	if spared(n) {
		fatal = nil
	}
	return pick(r.random, append(fatal, devcluster.Pause, devcluster.Cut, slow)...)
}

func spared(n int) bool { return n%len(zones) == 0 }
