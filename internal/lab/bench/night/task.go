package night

import (
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

const (
	// skew is the exponent of the Zipf law by which textures and assets are popular.
	skew = 1.2
	// coldOneIn is how rarely a task takes any texture at all, instead of a popular one.
	coldOneIn = 8
	// bursts is how many times a task reads some tiles and then thinks.
	bursts = 4

	// A task looks up archiveLookups files, of the usedInShard that a night uses in each large shard.
	archiveLookups, usedInShard = 32, 2000

	// polledOneIn is how rarely the compositor looks for a frame before it exists.
	polledOneIn = 4
)

// worker runs one task at a time on one target, and then composites its frame on another.
type worker struct {
	*Crew
	tree     referee.Tree
	target   int
	random   *rand.Rand
	textures *rand.Zipf
	assets   *rand.Zipf
	awaited  int // the last plugin that this worker found absent
}

func newWorker(c *Crew, i int, caller *referee.Caller) *worker {
	random := c.random("worker", i)
	return &worker{
		Crew: c, tree: caller.On(c.Targets[i%len(c.Targets)]), target: i % len(c.Targets), random: random,
		textures: rand.NewZipf(random, skew, 1, uint64(c.Plan.Textures-1)),
		assets:   rand.NewZipf(random, skew, 1, uint64(c.Plan.Assets-1)),
	}
}

func (w *worker) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *worker) run(number int, due time.Duration) Task {
	task := Task{Due: due}
	if !w.Plan.ClosedLoop {
		task.Late = w.now() - due
	}
	frame := w.Plan.frame(w.Lane, number)
	compositor := w.tree.On(w.Targets[(w.target+1+w.random.IntN(max(len(w.Targets)-1, 1)))%len(w.Targets)])
	polled := w.Plan.runs(Composite) && w.oneIn(polledOneIn)
	if polled {
		compositor.Miss(frame.Name)
		task.Usage.Add(w.tree.Take())
	}
	written := false
	for i, part := range Parts {
		if !w.Plan.runs(part) {
			continue
		}
		switch part {
		case Start:
			w.startProgram()
		case Textures:
			w.readTextures()
		case Frames:
			writer := w.Plan.writer(number)
			task.Writer, written = writer.Name, writer.Write(w.tree, w.random, frame)
		case Composite:
			written = written && w.composite(compositor, frame, polled)
		}
		usage := w.tree.Take()
		task.Parts[i] = usage.Wait
		task.Usage.Add(usage)
		if w.Plan.charges(part) {
			task.Ended, task.Stalled = w.now(), task.Stalled+usage.Stalled
		}
	}
	if written {
		w.retire(compositor, frame)
		task.Usage.Add(w.tree.Take())
	}
	return task
}

func (w *worker) startProgram() {
	w.python.Start(w.tree, program.MapSome)
	for n := range w.Plan.Layers {
		program.OpenLayer(w.tree, w.Plan.asset(int(w.assets.Uint64())), program.MapSome, n)
	}
	for i := 0; i < archiveLookups && w.Plan.LargeShards > 0; i++ {
		w.tree.CheckStat(w.Plan.archived(w.random.IntN(w.Plan.LargeShards*usedInShard)), 0)
	}
	// The name that was absent last time has probably been published since. The next one has probably not.
	w.lookForPlugin(w.awaited)
	w.awaited = int(w.now()/w.Plan.PublishEvery) + 1
	w.lookForPlugin(w.awaited)
}

func (w *worker) lookForPlugin(i int) {
	plugin := w.Plan.plugin(i)
	name, began := plugin.Name, w.now()
	if _, found, ok := w.tree.Probe(name); found {
		w.ledger.saw(name, 1, began, w.now())
		plugin.Check(w.tree)
	} else if ok {
		w.ledger.saw(name, 0, began, w.now())
	}
}

func (w *worker) readTextures() {
	var open []*program.Texture
	for range w.Plan.OpenTextures {
		pick := int(w.textures.Uint64())
		if w.oneIn(coldOneIn) {
			pick = w.random.IntN(w.Plan.Textures)
		}
		began := w.now()
		if t, ok := w.Plan.textures().Open(w.tree, w.Plan.texture(pick)); ok {
			w.ledger.saw(t.Name, t.Version, began, w.now())
			open = append(open, t)
		}
	}
	for burst := 0; burst < bursts && len(open) > 0; burst++ {
		for tile, last := Slice(w.Plan.Tiles, burst, bursts); tile < last; tile++ {
			open[w.random.IntN(len(open))].ReadTile(w.random)
		}
		if w.Plan.Think > 0 && clock.Sleep(w.ctx, w.Plan.Think/bursts) != nil {
			break
		}
	}
	for _, t := range open {
		t.Close()
	}
}

func (w *worker) composite(compositor referee.Tree, frame program.File, polled bool) bool {
	if polled {
		if _, found, ok := compositor.Probe(frame.Name); ok && !found {
			compositor.Fail(referee.Stale, "%s is still absent for a compositor that had looked before it was written", frame.Name)
			return false
		}
	}
	return program.Read(compositor, frame, program.ReadSizes[w.random.IntN(len(program.ReadSizes))])
}

// retire keeps a finished frame, and deletes old ones to make room. A frame that no compositor has read is read first.
func (w *worker) retire(compositor referee.Tree, frame program.File) {
	if !w.Plan.runs(Composite) && !frame.Check(compositor) {
		return
	}
	for _, unwanted := range w.frames.add(frame, w.now()) {
		compositor.Remove(unwanted)
	}
}
