// Package night is the render-night workload: frame tasks, artists and compositors on one tree, while the cluster
// grows and shrinks.
package night

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/program"
)

// Part is one part of a task.
type Part string

// The parts.
const (
	Start     Part = "start"     // start the program
	Textures  Part = "textures"  // read texture tiles
	Frames    Part = "frames"    // write the frame
	Composite Part = "composite" // read the fresh frame elsewhere; this is the compositor's wait, not the task's
)

// Parts lists the parts in the order in which they run.
var Parts = [...]Part{Start, Textures, Frames, Composite}

// Sizes that belong to the definition of the job, in bytes.
const (
	MinSmallFile, MaxSmallFile = 1 << 10, 16 << 10
	MinFrame, MaxFrame         = 10_000_000, 25_000_000
)

// FlushTime is how long a frame may take to reach the bucket: a node's default --flush-after, and time for the flush.
const FlushTime = 150 * time.Second

// writers take turns at the frames, so half of them are Blender's.
var writers = [...]program.Writer{program.Blender, program.Oiiotool, program.Blender, program.Tiled}

// WriterNames lists the programs that write frames.
var WriterNames = [...]string{program.Blender.Name, program.Oiiotool.Name, program.Tiled.Name}

// Plan is the workload. All the processes of a run follow the same one.
type Plan struct {
	Tree string `json:"tree"` // the folder that holds it all
	Seed uint64 `json:"seed"`
	// AssetsOf is the earlier tree whose program and assets this one uses, if any, and AssetSeed is that tree's seed.
	AssetsOf  string `json:"assets_of,omitempty"`
	AssetSeed uint64 `json:"asset_seed,omitempty"`

	Rate       float64       `json:"tasks_per_second"` // in all processes together
	ClosedLoop bool          `json:"closed_loop"`      // run tasks back to back, ignoring Rate
	Workers    int           `json:"workers"`          // how many tasks may run at once; at least one for each target
	Think      time.Duration `json:"think_ns"`         // a task sleeps this long with its textures open
	Only       Part          `json:"only,omitempty"`

	Misses       int   `json:"failed_lookups"`
	Modules      int   `json:"modules"` // of the program
	Layers       int   `json:"layers"`  // assets that one task opens
	Assets       int   `json:"assets"`
	MaxAsset     int64 `json:"max_asset_bytes,omitempty"` // zero is MaxSmallFile
	Textures     int   `json:"textures"`
	TextureSize  int64 `json:"texture_bytes"`
	OpenTextures int   `json:"open_textures"`
	Tiles        int   `json:"tiles"`
	MinFrame     int64 `json:"min_frame_bytes"`
	MaxFrame     int64 `json:"max_frame_bytes"`
	Shots        int   `json:"shots"`       // folders that frames go to
	KeptFrames   int   `json:"kept_frames"` // an even sample, never deleted, which the audit reads

	// The oldest frames are deleted to keep all within FrameRoom. The run ends if one of those is younger than KeepFor.
	FrameRoom int64         `json:"frame_room_bytes"`
	KeepFor   time.Duration `json:"keep_for_ns"`
	Writer    string        `json:"writer,omitempty"` // of every frame; empty is a mix

	// LargeShards folders have ShardFiles empty files each, and so make their shards large. Each task looks some of them up.
	LargeShards int `json:"large_shards,omitempty"`
	ShardFiles  int `json:"shard_files,omitempty"`

	// Immutable has the program and the textures immutable. Assets and plugins stay mutable.
	Immutable bool `json:"immutable,omitempty"`

	PublishEvery time.Duration `json:"publish_every_ns"` // a texture is republished, and a new name appears
}

// DefaultRate is how many tasks a second suit a machine that also runs the cluster.
func DefaultRate(cores int) float64 { return min(max(float64(cores)/2, 3), 32) }

// DefaultPlan sizes the job for such a machine. Frames are made smaller if the cores could not write them at the given
// rate, or if a third of the free disk could not hold all that a run writes, in three journals and the bucket.
func DefaultPlan(cores int, freeDisk int64, rate float64) Plan {
	plan := Plan{
		Rate: rate, Think: time.Second, PublishEvery: time.Second,
		Misses: 2000, Modules: program.PythonModules, Layers: 200, Assets: 2000, Textures: 128, TextureSize: 8 << 20, OpenTextures: 8, Tiles: 256, Shots: 256, KeptFrames: 32,
		FrameRoom: freeDisk / 3, KeepFor: FlushTime, ShardFiles: 5_000_000,
	}
	bytesPerCoreSecond := 4e6
	if cores < 8 {
		bytesPerCoreSecond /= 2
		plan.Misses, plan.Assets, plan.Textures, plan.TextureSize, plan.Tiles = 1000, 500, 64, 2<<20, 64
		plan.Modules, plan.Layers, plan.Shots = 100, 25, 64
	}
	const copies, runSeconds = 4, 150
	bytesPerSecond := min(float64(cores)*bytesPerCoreSecond, float64(freeDisk)/3/copies/runSeconds)
	divisor := int64(1)
	for _, next := range []int64{2, 4, 5, 10, 20, 50, 100, 250} {
		if rate*(MinFrame+MaxFrame)/2/float64(divisor) > bytesPerSecond {
			divisor = next
		}
	}
	plan.MinFrame, plan.MaxFrame = MinFrame/divisor, MaxFrame/divisor
	return plan
}

// Validate says what is wrong with a plan.
func (p *Plan) Validate() error {
	switch {
	case p.Only != "" && !slices.Contains(Parts[:], p.Only):
		return fmt.Errorf("there is no part %q: the parts are %v", p.Only, Parts)
	case !p.ClosedLoop && !(p.Rate > 0 && p.Rate <= 1e6):
		return errors.New("the rate must be above zero, and at most a million tasks a second")
	case p.MinFrame < program.MinPiece || p.MaxFrame < p.MinFrame:
		return errors.New("frames must have at least 4KiB, with the smaller size first")
	case p.MaxAsset != 0 && p.MaxAsset < MinSmallFile:
		return errors.New("assets must have at least 1KiB")
	case p.TextureSize < 4*program.MaxTile:
		return errors.New("textures must have at least 64KiB")
	case min(p.Workers, p.Modules, p.Assets, p.Textures, p.OpenTextures, p.Shots) < 1:
		return errors.New("workers, modules, assets, textures, open textures and shots must each be at least 1")
	case min(p.Misses, p.Layers, p.Tiles, p.KeptFrames) < 0 || min(p.Think, p.KeepFor) < 0:
		return errors.New("misses, layers, tiles, kept frames and times cannot be negative")
	case p.Writer != "" && !slices.Contains(WriterNames[:], p.Writer):
		return fmt.Errorf("there is no writer %q: the writers are %v", p.Writer, WriterNames)
	case p.LargeShards < 0 || p.LargeShards > 0 && p.ShardFiles < 1:
		return errors.New("large shards cannot be negative, and each needs at least one file")
	case p.PublishEvery <= 0:
		return errors.New("the time between publishes must be above zero")
	}
	return nil
}

func (p *Plan) writer(task int) program.Writer {
	if i := slices.IndexFunc(writers[:], func(w program.Writer) bool { return w.Name == p.Writer }); i >= 0 {
		return writers[i]
	}
	return writers[(task+task/p.Shots)%len(writers)] // so that no shot has only one
}

func (p *Plan) runs(part Part) bool {
	return p.Only == "" || p.Only == part || p.Only == Composite && part == Frames
}

// charges reports whether a part counts in a task's wait.
func (p *Plan) charges(part Part) bool { return p.Only == part || p.Only == "" && part != Composite }

// Lane places one load process in a run: a run has a share for each machine, and a share has some processes.
type Lane struct {
	Share     int `json:"share"`
	Shares    int `json:"shares"`
	Process   int `json:"process"`
	Processes int `json:"processes"`
}

func (l Lane) String() string { return fmt.Sprintf("%d.%d", l.Share, l.Process) }

// leads reports whether this lane runs the artists, and audits what all lanes share.
func (l Lane) leads() bool { return l.Share == 0 && l.Process == 0 }

// slice returns this lane's part of 0 to n-1.
func (l Lane) slice(n int) (from, to int) {
	from, to = Slice(n, l.Share, l.Shares)
	first, last := Slice(to-from, l.Process, l.Processes)
	return from + first, from + last
}

// Slice cuts 0 to n-1 into nearly equal parts, and returns the bounds of the i'th.
func Slice(n, i, parts int) (from, to int) { return n * i / parts, n * (i + 1) / parts }
