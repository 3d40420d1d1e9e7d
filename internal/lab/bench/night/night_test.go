package night

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/testkit/targettest"
)

// The tests run on real folders under virtual time, in which a call takes only as long as a test makes it.

func smallPlan() Plan {
	return Plan{
		Tree: "night", Seed: 1, Rate: 4, Workers: 16, Think: time.Second, PublishEvery: time.Second,
		Misses: 8, Modules: 10, Layers: 4, Assets: 10, Textures: 4, TextureSize: 64 << 10, OpenTextures: 2, Tiles: 8,
		MinFrame: 20_000, MaxFrame: 50_000, Shots: 2, KeptFrames: 6,
	}
}

var smallTiming = Timing{WarmUp: time.Second, Steady: 8 * time.Second, Peak: 3 * time.Second, Settle: 3 * time.Second, MaxSettle: 20 * time.Second}

var alone = Lane{Shares: 1, Processes: 1}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setUpOn(t *testing.T, plan Plan, view target.FS) {
	t.Helper()
	must(t, view.Mkdir(plan.Tree))
	must(t, SetUp(t.Context(), plan, []target.FS{view}))
}

func setUp(t *testing.T, plan Plan) target.Mount {
	t.Helper()
	folder := target.Mount(t.TempDir())
	setUpOn(t, plan, folder)
	return folder
}

func conduct(t *testing.T, options Options, crews ...CrewOptions) *Share {
	t.Helper()
	for _, crewOptions := range crews {
		crewOptions.Plan = options.Plan
		crew, err := NewCrew(t.Context(), crewOptions)
		must(t, err)
		options.Loads = append(options.Loads, crew)
	}
	share, err := Conduct(t.Context(), options)
	must(t, err)
	return share
}

func summarize(t *testing.T, shares ...*Share) *Summary {
	t.Helper()
	summary, err := Summarize(shares, 100*time.Millisecond)
	must(t, err)
	return summary
}

func runOn(t *testing.T, plan Plan, targets ...target.FS) *Summary {
	t.Helper()
	return summarize(t, conduct(t, Options{Plan: plan, Timing: smallTiming}, CrewOptions{Lane: alone, Targets: targets}))
}

// delayed makes each open of a texture take as long as delay says.
func delayed(folder target.FS, delay func() time.Duration) target.FS {
	return targettest.Faulty{FS: folder, Only: ".tx", OnOpen: func(name string, flag int) (target.File, error) {
		time.Sleep(delay())
		return folder.Open(name, flag)
	}}
}

func TestASoundFileSystemPassesAndKeepsOnlySomeFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		folder := setUp(t, plan)
		view := delayed(folder, func() time.Duration { return time.Millisecond })
		summary := runOn(t, plan, view, view)
		must(t, summary.Err())
		steady := summary.Phase(Steady)
		if steady.Wait.Count < 20 || steady.Republish.Count != 8 || steady.Usage.Written < 20*plan.MinFrame {
			t.Errorf("too little ran: %+v", steady)
		}
		if steady.Wait.Max != 2*time.Millisecond || steady.Parts[Textures].P50 != 2*time.Millisecond {
			t.Errorf("two opens of 1 ms were charged as %+v", steady.Wait)
		}
		frames, err := filepath.Glob(string(folder) + "/night/frames/*/*")
		if err != nil || len(frames) != plan.KeptFrames {
			t.Errorf("%d frames are left, want %d (%v)", len(frames), plan.KeptFrames, err)
		}
		must(t, referee.RemoveAll(t.Context(), folder, plan.Tree))
		if left, err := folder.List("."); err != nil || len(left) > 0 {
			t.Errorf("left behind %v (%v)", left, err)
		}
	})
}

func TestFramesAreDeletedOldestFirstAndNeverYoung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		plan.KeptFrames, plan.KeepFor, plan.FrameRoom = 0, time.Second, 16*plan.MaxFrame
		folder := setUp(t, plan)
		var made sync.Map
		var lastMade atomic.Int64
		view := targettest.Faulty{FS: folder, Only: ".exr", OnOpen: func(name string, flag int) (target.File, error) {
			made.LoadOrStore(name, time.Now())
			return folder.Open(name, flag)
		}, OnRemove: func(name string) error {
			at, _ := made.Load(name)
			if time.Since(at.(time.Time)) < plan.KeepFor || at.(time.Time).UnixNano() < lastMade.Swap(at.(time.Time).UnixNano()) {
				t.Errorf("%s was deleted too soon, or out of turn", name)
			}
			return folder.Remove(name)
		}}
		summary := runOn(t, plan, view, view)
		must(t, summary.Err())
		frames, _ := filepath.Glob(string(folder) + "/night/frames/*/*")
		if summary.DeletedFrames == 0 || summary.KeptFrames < 16 || len(frames) != summary.KeptFrames || len(summary.Whole.Writers) != len(WriterNames) {
			t.Errorf("%d frames were deleted and %d kept, %d are left, and the writers were %v", summary.DeletedFrames, summary.KeptFrames, len(frames), summary.Whole.Writers)
		}
	})
}

func TestARunEndsRatherThanDeleteAYoungFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		plan.KeepFor, plan.FrameRoom = time.Minute, 8*plan.MaxFrame
		view := targettest.Faulty{FS: setUp(t, plan), OnRemove: func(name string) error { t.Errorf("%s was deleted", name); return nil }}
		crew, err := NewCrew(t.Context(), CrewOptions{Plan: plan, Lane: alone, Targets: []target.FS{view}})
		must(t, err)
		if _, err := Conduct(t.Context(), Options{Plan: plan, Timing: smallTiming, Loads: []Load{crew}}); err == nil || !strings.Contains(err.Error(), "--frame-room") {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheAuditsCallsAreReportedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		folder := setUp(t, plan)
		auditors := func() ([]target.FS, error) {
			return []target.FS{delayed(folder, func() time.Duration { return 6 * time.Second })}, nil
		}
		summary := summarize(t, conduct(t, Options{Plan: plan, Timing: smallTiming}, CrewOptions{Lane: alone, Targets: []target.FS{folder}, Auditors: auditors}))
		if summary.Verdict.Longest.Took != 0 || summary.LongestUntimed.Took != 6*time.Second {
			t.Errorf("the tasks' longest call is %+v, and the audit's %+v", summary.Verdict.Longest, summary.LongestUntimed)
		}
	})
}

type unclosed struct{ target.File }

func (unclosed) Close() error { return nil }

// cachingTextures goes on showing each texture as it first was.
func cachingTextures(t *testing.T, folder target.FS) target.FS {
	plan, first := smallPlan(), map[string]target.File{}
	for i := range plan.Textures {
		file, err := folder.Open(plan.texture(i), os.O_RDONLY)
		must(t, err)
		t.Cleanup(func() { file.Close() })
		first[plan.texture(i)] = unclosed{file}
	}
	return targettest.Faulty{FS: folder, OnOpen: func(name string, flag int) (target.File, error) {
		if file, ok := first[name]; ok {
			return file, nil
		}
		return folder.Open(name, flag)
	}}
}

func cachingAbsence(only string) func(*testing.T, target.FS) target.FS {
	return func(_ *testing.T, folder target.FS) target.FS {
		var absent sync.Map
		return targettest.Faulty{FS: folder, Only: only, OnStat: func(name string) (int64, error) {
			size, err := folder.Stat(name)
			if _, cached := absent.Load(name); cached || errors.Is(err, fs.ErrNotExist) {
				absent.Store(name, true)
				return 0, fs.ErrNotExist
			}
			return size, err
		}}
	}
}

func hooked(hooks targettest.Faulty) func(*testing.T, target.FS) target.FS {
	return func(_ *testing.T, folder target.FS) target.FS {
		hooks.FS = folder
		return hooks
	}
}

// stallingOnce holds up one look-up of a plugin.
func stallingOnce(stall func(*testing.T)) func(*testing.T, target.FS) target.FS {
	return func(t *testing.T, folder target.FS) target.FS {
		var stalled atomic.Bool
		return targettest.Faulty{FS: folder, Only: "plugin3", OnStat: func(name string) (int64, error) {
			if !stalled.Swap(true) {
				stall(t)
			}
			return folder.Stat(name)
		}}
	}
}

func TestEachGateCanFail(t *testing.T) {
	for _, test := range []struct {
		name    string
		gate    referee.Gate
		message string
		damage  func(*testing.T, target.FS) target.FS
	}{
		{"old texture", referee.Stale, "got version 0", cachingTextures},
		{"plugin stays absent", referee.Stale, "got version 0", cachingAbsence("plugin")},
		{"frame stays absent", referee.Stale, "still absent", cachingAbsence(".exr")},
		{"descriptor follows its name", referee.Stale, "a descriptor on version", func(_ *testing.T, folder target.FS) target.FS {
			return targettest.Faulty{FS: folder, Only: ".tx", OnRead: func(_ target.File, name string, p []byte, offset int64) (int, error) {
				file, err := folder.Open(name, os.O_RDONLY)
				if err != nil {
					return 0, err
				}
				defer file.Close()
				return file.ReadAt(p, offset)
			}}
		}},
		{"removed frame stays", referee.Stale, "after it was renamed or removed", hooked(targettest.Faulty{OnRemove: func(string) error { return nil }})},
		{"bit in a texture", referee.Corrupt, "wrong byte", hooked(targettest.Faulty{Only: ".tx", OnRead: targettest.FlipLastBit})},
		{"bit in an asset", referee.Corrupt, "wrong byte", hooked(targettest.Faulty{Only: ".usd", OnRead: targettest.FlipLastBit})},
		{"bit in a library", referee.Corrupt, "wrong byte", hooked(targettest.Faulty{Only: "module04.so", OnRead: targettest.FlipLastBit})},
		{"bit in a frame", referee.Corrupt, "wrong byte", hooked(targettest.Faulty{Only: ".exr", OnRead: targettest.FlipLastBit})},
		{"read fills nothing", referee.Corrupt, "wrong byte", hooked(targettest.Faulty{Only: "plugin", OnRead: func(_ target.File, _ string, p []byte, _ int64) (int, error) {
			return len(p), nil
		}})},
		{"seek back is dropped", referee.Corrupt, "wrong byte at offset 0", hooked(targettest.Faulty{Only: ".exr", OnWrite: func(file target.File, p []byte, offset int64) (int, error) {
			if size, err := file.Size(); offset < size {
				return len(p), err
			}
			return file.WriteAt(p, offset)
		}})},
		{"name that nobody made", referee.Corrupt, "nobody made it", hooked(targettest.Faulty{Only: "optional", OnStat: func(string) (int64, error) { return 0, nil }})},
		{"end of a frame is dropped", referee.Lost, "has only", hooked(targettest.Faulty{Only: ".exr", OnWrite: func(file target.File, p []byte, offset int64) (int, error) {
			if offset > 0 {
				return len(p), nil
			}
			return file.WriteAt(p, offset)
		}})},
		{"rename of a frame is dropped", referee.Lost, "is missing", hooked(targettest.Faulty{Only: ".exr", OnRename: func(_, _ string) error { return nil }})},
		{"rename of a texture is dropped", referee.Lost, "ends the run at version 0", hooked(targettest.Faulty{Only: ".tx", OnRename: func(_, _ string) error { return nil }})},
		{"write fails", referee.Error, "input/output error", hooked(targettest.Faulty{Only: ".exr", OnWrite: func(target.File, []byte, int64) (int, error) { return 0, syscall.EIO }})},
		{"call takes too long", referee.Slow, "stat night/plugins/plugin3", stallingOnce(func(*testing.T) { time.Sleep(referee.CallLimit + time.Millisecond) })},
		{"call never returns", referee.Slow, "had not returned", stallingOnce(func(t *testing.T) { <-t.Context().Done() })},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				plan := smallPlan()
				view := test.damage(t, setUp(t, plan))
				t.Cleanup(synctest.Wait) // for a call that was left hanging, before its folder goes
				summary := runOn(t, plan, view, view)
				if examples := strings.Join(summary.Verdict.Failed[test.gate].Examples, "\n"); summary.Passed || !strings.Contains(examples, test.message) {
					t.Errorf("want the %s gate to fail with %q, got: %v", test.gate, test.message, summary.Err())
				}
			})
		})
	}
}

func TestTheAuditFindsAFrameLostAfterItWasComposited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		folder := setUp(t, plan)
		auditors := func() ([]target.FS, error) {
			frames, _ := filepath.Glob(string(folder) + "/night/frames/*/*")
			return []target.FS{folder}, os.Remove(frames[0])
		}
		summary := summarize(t, conduct(t, Options{Plan: plan, Timing: smallTiming}, CrewOptions{Lane: alone, Targets: []target.FS{folder, folder}, Auditors: auditors}))
		if lost := summary.Verdict.Failed[referee.Lost]; lost.Count != 2 || summary.Verdict.Count() != 2 {
			t.Errorf("want the frame missing and unlisted, got: %v", summary.Err())
		}
	})
}

func TestSharesMergeAndFindStalenessThatNeitherSeesAlone(t *testing.T) {
	for _, stale := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			plan := smallPlan()
			folder := setUp(t, plan)
			views := []target.FS{folder, folder}
			auditors := func() ([]target.FS, error) { return views[:1], nil }
			if stale {
				views[1] = cachingTextures(t, folder)
			}
			start, shares := time.Now().Add(time.Second), make([]*Share, 2)
			var machines sync.WaitGroup
			for i := range shares {
				joined, err := Join(folder, plan.Tree, i)
				must(t, err)
				machines.Go(func() {
					crew := CrewOptions{Lane: Lane{Share: i, Shares: 2, Processes: 1}, Targets: views[i : i+1], Auditors: auditors}
					encoded, err := json.Marshal(conduct(t, Options{Plan: joined, Timing: smallTiming, StartAt: start}, crew))
					if err := errors.Join(err, json.Unmarshal(encoded, &shares[i])); err != nil {
						t.Error(err)
					}
				})
			}
			machines.Wait()
			first, second, merged := summarize(t, shares[0]), summarize(t, shares[1]), summarize(t, shares...)
			must(t, errors.Join(first.Err(), second.Err()))
			if found := merged.Verdict.Failed[referee.Stale].Count > 0; found != stale {
				t.Errorf("with staleness %v, the merged run gave: %v", stale, merged.Err())
			}
			if tasks := merged.Whole.Wait.Count; tasks != first.Whole.Wait.Count+second.Whole.Wait.Count || tasks < 20 || tasks > 48 {
				t.Errorf("%d tasks ran in 8 s at 4 a second", tasks)
			}
			if _, err := Join(folder, plan.Tree, 1); err == nil {
				t.Error("a share was claimed twice")
			}
			if _, err := Summarize([]*Share{shares[0], shares[0]}, 0); err == nil {
				t.Error("a share was merged with itself")
			}
		})
	}
}

func TestFreshnessAllowsOnlyForTheClocksInvolved(t *testing.T) {
	for _, test := range []struct {
		reader Lane
		late   time.Duration
		stale  bool
	}{
		{Lane{}, 0, false}, {Lane{}, 1, true},
		{Lane{Process: 1}, time.Millisecond, false}, {Lane{Process: 1}, 2 * time.Millisecond, true},
		{Lane{Share: 1}, 100 * time.Millisecond, false}, {Lane{Share: 1}, 101 * time.Millisecond, true},
	} {
		var verdict referee.Verdict
		checkFreshness([]*Record{
			{Sightings: []Sighting{{Name: "a", Version: 9}, {Name: "b", Version: 3, FirstKnown: time.Second}, {Name: "b", Version: 4, FirstKnown: time.Hour}}},
			{Lane: test.reader, Sightings: []Sighting{{Name: "b", Version: 1, LastAsked: time.Second + test.late}}},
		}, 100*time.Millisecond, &verdict)
		if stale := verdict.Count() > 0; stale != test.stale {
			t.Errorf("%+v: got %v", test, verdict.Err())
		}
	}
}

// TestAStallShowsOnAScheduleAndHidesBackToBack freezes the file system for 2 s as the cluster grows.
func TestAStallShowsOnAScheduleAndHidesBackToBack(t *testing.T) {
	for _, closedLoop := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			plan := smallPlan()
			plan.Only, plan.ClosedLoop, plan.Rate, plan.Workers, plan.Think, plan.OpenTextures, plan.Tiles = Textures, closedLoop, 40, 4, 0, 1, 1
			var frozenUntil atomic.Int64
			view := delayed(setUp(t, plan), func() time.Duration {
				return 40*time.Millisecond + max(time.Until(time.Unix(0, frozenUntil.Load())), 0)
			})
			freeze := func(ctx context.Context) error {
				frozenUntil.Store(time.Now().Add(2 * time.Second).UnixNano())
				return clock.Sleep(ctx, 2*time.Second)
			}
			timing := smallTiming
			timing.Settle = 8 * time.Second
			summary := summarize(t, conduct(t, Options{Plan: plan, Timing: timing, Steps: []Step{{Growing, freeze}}}, CrewOptions{Lane: alone, Targets: []target.FS{view}}))
			must(t, summary.Err())
			steady, growing := summary.Phase(Steady), summary.Phase(Growing)
			t.Logf("closed loop %v: steady %+v, growing %+v, ratio %.1f", closedLoop, steady.Wait, growing.Wait, growing.Ratio)
			if steady.Wait.Max > time.Second || growing.Usage.Longest < 2*time.Second-100*time.Millisecond {
				t.Errorf("the stall is not in the growing window")
			}
			if hidden := growing.Ratio < 1.1; hidden != closedLoop || !closedLoop && growing.Ratio < 10 {
				t.Errorf("closed loop %v: ratio %.1f", closedLoop, growing.Ratio)
			}
		})
	}
}

func TestAWindowTellsStallsFromCallsThatAreAllSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		plan.Only, plan.Think = Textures, 0
		var delay atomic.Int64
		view := delayed(setUp(t, plan), func() time.Duration { return time.Duration(delay.Load()) })
		slowTo := func(each time.Duration) func(context.Context) error {
			return func(context.Context) error { delay.Store(int64(each)); return nil }
		}
		steps := slices.Repeat([]Step{{Growing, slowTo(10 * time.Millisecond)}, {Shrinking, slowTo(30 * time.Millisecond)}}, 2)
		summary := summarize(t, conduct(t, Options{Plan: plan, Timing: smallTiming, Steps: steps}, CrewOptions{Lane: alone, Targets: []target.FS{view}}))
		growing, shrinking := summary.Phase(Growing).Slowest, summary.Phase(Shrinking).Slowest
		if growing.Wait != 20*time.Millisecond || growing.Stalled != 0 || shrinking.Stalled != 60*time.Millisecond || shrinking.Parts[1] != shrinking.Wait {
			t.Errorf("the slowest tasks were %+v growing, and %+v shrinking", growing, shrinking)
		}
		if summary.Phase(After) == nil || summary.Pools[0].Windows != 2 || summary.Pools[1].Windows != 2 {
			t.Errorf("two resizes gave the phases %+v", summary.Phases)
		}
	})
}

func TestTasksThatNeverGotAWorkerAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		plan.Workers, plan.Think = 1, time.Minute
		summary := runOn(t, plan, setUp(t, plan))
		if steady := summary.Phase(Steady); steady.Unfinished < 20 || steady.Wait.Max < 7*time.Second {
			t.Errorf("%d unfinished tasks, waits %+v", steady.Unfinished, steady.Wait)
		}
		if !strings.Contains(summary.Behind, "DID NOT KEEP UP") {
			t.Errorf("it says %q of its backlog", summary.Behind)
		}
	})
}

func TestAPartRunsAlone(t *testing.T) {
	for _, part := range Parts {
		synctest.Test(t, func(t *testing.T) {
			plan := smallPlan()
			plan.Only = part
			folder := setUp(t, plan)
			view := targettest.Faulty{FS: folder, OnOpen: func(name string, flag int) (target.File, error) {
				time.Sleep(time.Millisecond)
				return folder.Open(name, flag)
			}}
			summary := runOn(t, plan, view, view)
			must(t, summary.Err())
			opens := map[Part]int{Start: plan.Modules + plan.Layers + 1, Textures: 2, Frames: 1, Composite: 1}[part]
			want := time.Duration(opens) * time.Millisecond
			if got := summary.Phase(Steady).Wait.P50; got != want {
				t.Errorf("%s alone waits %v, want %v", part, got, want)
			}
		})
	}
}

func TestAWindowStaysOpenUntilTheCachesAreWarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		plan.Only = Textures
		var coldUntil atomic.Int64
		chill := func(cold time.Duration) func(context.Context) error {
			return func(context.Context) error { coldUntil.Store(time.Now().Add(cold).UnixNano()); return nil }
		}
		observe := func(_ context.Context, sample *Sample) error {
			if sample.Nodes = 6; time.Now().UnixNano() < coldUntil.Load() {
				sample.Gets += 100
			}
			return nil
		}
		options := Options{Plan: plan, Timing: smallTiming, Observe: observe, Steps: []Step{{Growing, chill(7500 * time.Millisecond)}, {Shrinking, chill(time.Hour)}}}
		summary := summarize(t, conduct(t, options, CrewOptions{Lane: alone, Targets: []target.FS{setUp(t, plan)}}))
		growing, shrinking := summary.Phase(Growing), summary.Phase(Shrinking)
		if growing.To-growing.From != 7*time.Second+warmSpan || !growing.Warm || growing.Counters.Gets != 700 {
			t.Errorf("growing: %+v with %+v", growing.Window, growing.Counters)
		}
		if shrinking.To-shrinking.From != smallTiming.MaxSettle || shrinking.Warm || summary.Phase(AtPeak) == nil {
			t.Errorf("shrinking: %+v", shrinking.Window)
		}
	})
}

func TestRepeatedChangesArePooledByTheirKind(t *testing.T) {
	const length = 100 * time.Second
	share := &Share{Version: formatVersion, Plan: smallPlan(), Timing: Timing{Settle: length}, Ended: 4 * length, Records: []*Record{{Lane: alone}}}
	for i, phase := range []Phase{Growing, Shrinking, Growing} {
		at := time.Duration(i+1) * length
		share.Changes = append(share.Changes, Change{phase, at, at})
	}
	// The second growing's p99 is its second slowest task, and the pool's is the third.
	slow := map[time.Duration]time.Duration{310: 9, 320: 5, 150: 2}
	for at := time.Duration(0); at < share.Ended; at += time.Second {
		share.Records[0].Tasks = append(share.Records[0].Tasks, Task{Due: at, Ended: at, Late: max(slow[at/time.Second], 1)})
	}
	pools := summarize(t, share).Pools
	if len(pools) != 2 || pools[0].Windows != 2 || pools[0].Wait.Count != 200 || pools[0].Ratio != 2 || pools[0].WorstRatio != 5 || pools[1].Ratio != 1 ||
		pools[0].WorstSpanRatio != 9 || pools[1].WorstSpanRatio != 1 {
		t.Errorf("got %+v", pools)
	}
}

func TestAFailedResizeFailsTheRunButIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := smallPlan()
		plan.Only = Textures
		options := Options{Plan: plan, Timing: smallTiming, Steps: []Step{{Growing, func(context.Context) error { return errors.New("no room") }}}}
		summary := summarize(t, conduct(t, options, CrewOptions{Lane: alone, Targets: []target.FS{setUp(t, plan)}}))
		if summary.Passed || summary.Aborted != "growing: no room" || summary.Phase(Steady).Wait.Count == 0 {
			t.Errorf("got %v", summary.Err())
		}
	})
}

func TestChangesMadeByOthersAreFoundFromTheNodeCount(t *testing.T) {
	var seen samples
	for _, stretch := range []struct {
		seconds int
		Membership
	}{
		{10, Membership{Nodes: 6}}, {1, Membership{Nodes: 8, Joining: 2}}, {2, Membership{Nodes: 12, Moved: true}}, {10, Membership{Nodes: 12}},
		{2, Membership{Nodes: 11, Down: 1, Moved: true}}, {10, Membership{Nodes: 11, Down: 1}},
		{2, Membership{Nodes: 11, Draining: 5}}, {1, Membership{Nodes: 6, Down: 1}}, {10, Membership{Nodes: 6}},
	} {
		for range stretch.seconds {
			seen = append(seen, Sample{At: time.Duration(len(seen)) * time.Second, Membership: stretch.Membership})
		}
	}
	var got []string
	for _, window := range seen.windows(seen.changesSeen(smallTiming.Settle), smallTiming, 47*time.Second) {
		got = append(got, string(window.Phase)+" to "+window.To.String())
	}
	want := "warm-up to 1s, steady to 9s, growing to 15s, at peak to 22s, node down to 27s, at peak to 34s, shrinking to 40s, after to 47s"
	if strings.Join(got, ", ") != want {
		t.Errorf("got %v", strings.Join(got, ", "))
	}
}

func TestTheDefaultPlanFitsTheMachine(t *testing.T) {
	for _, test := range []struct {
		cores    int
		freeDisk int64
		maxFrame int64
	}{{2, 50e9, 1_250_000}, {32, 500e9, 6_250_000}, {32, 10e9, 250_000}, {192, 2e12, MaxFrame}} {
		if plan := DefaultPlan(test.cores, test.freeDisk, DefaultRate(test.cores)); plan.MaxFrame != test.maxFrame {
			t.Errorf("%+v: frames of up to %d bytes", test, plan.MaxFrame)
		}
	}
}
