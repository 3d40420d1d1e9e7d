package night

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/bench/pattern"
	"github.com/shoal-fs/shoal/internal/bench/referee"
	"github.com/shoal-fs/shoal/internal/clock"
)

const (
	// skew is the exponent of the Zipf law by which textures and assets are popular.
	skew = 1.2
	// coldOneIn is how rarely a task takes any texture at all, instead of a popular one.
	coldOneIn = 8
	// bursts is how many times a task reads some tiles and then thinks.
	bursts = 4

	finalNameOneIn = 3  // frames written under their final name
	fsyncOneIn     = 10 // frames synced
	polledOneIn    = 4  // frames that the compositor looks for before they exist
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
		compositor.Miss(frame)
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
			written = w.writeFrame(frame)
		case Composite:
			written = written && w.composite(compositor, frame, polled)
		}
		usage := w.tree.Take()
		task.Parts[i] = usage.Wait
		task.Usage.Add(usage)
		if w.Plan.charges(part) {
			task.Ended = w.now()
		}
	}
	if written {
		w.retire(compositor, frame)
		task.Usage.Add(w.tree.Take())
	}
	return task
}

// loadModules is the part of starting the program that is the same each time.
func (c *Crew) loadModules(tree referee.Tree) {
	for module := range modules {
		from, to := Slice(len(c.misses), module, modules)
		for _, name := range c.misses[from:to] {
			tree.Miss(name)
		}
		tree.Check(c.Plan.fixedFile(module))
	}
}

func (w *worker) startProgram() {
	w.loadModules(w.tree)
	for range taskAssets {
		w.tree.Check(w.Plan.fixedFile(modules + int(w.assets.Uint64())))
	}
	// The name that was absent last time has probably been published since. The next one has probably not.
	w.lookForPlugin(w.awaited)
	w.awaited = int(w.now()/w.Plan.PublishEvery) + 1
	w.lookForPlugin(w.awaited)
}

func (w *worker) lookForPlugin(i int) {
	name, began := w.Plan.plugin(i), w.now()
	if _, found, ok := w.tree.Probe(name); found {
		w.ledger.saw(name, 1, began, w.now())
		w.tree.Check(w.Plan.smallFile(name))
	} else if ok {
		w.ledger.saw(name, 0, began, w.now())
	}
}

func (w *worker) readTextures() {
	var open []*texture
	for range w.Plan.OpenTextures {
		pick := int(w.textures.Uint64())
		if w.oneIn(coldOneIn) {
			pick = w.random.IntN(w.Plan.Textures)
		}
		began := w.now()
		if t, ok := w.Plan.openTexture(w.tree, w.Plan.texture(pick)); ok {
			w.ledger.saw(t.name, t.version, began, w.now())
			open = append(open, t)
		}
	}
	for burst := 0; burst < bursts && len(open) > 0; burst++ {
		for tile, last := Slice(w.Plan.Tiles, burst, bursts); tile < last; tile++ {
			t := open[w.random.IntN(len(open))]
			length := MinTile + w.random.Int64N(MaxTile-MinTile+1)
			t.Read(versionBytes+w.random.Int64N(t.size-versionBytes-length+1), length, t.judge)
		}
		if w.Plan.Think > 0 && clock.Sleep(w.ctx, w.Plan.Think/bursts) != nil {
			break
		}
	}
	for _, t := range open {
		t.Close()
	}
}

// PieceSize draws the size of one write to a frame. Each doubling is as likely as the next.
func PieceSize(random *rand.Rand) int64 {
	return int64(MinPiece * math.Pow(MaxPiece/MinPiece, random.Float64()))
}

// WritePixels writes a frame as an OpenEXR writer does: room for a table of offsets, the pixels, and then back to the table.
func WritePixels(file referee.File, random *rand.Rand, stream pattern.Stream, size int64) bool {
	const table = MinPiece
	ok := file.Write(^stream, 0, table)
	for offset := int64(table); ok && offset < size; {
		piece := min(PieceSize(random), size-offset)
		ok = file.Write(stream, offset, piece)
		offset += piece
	}
	return ok && file.Write(stream, 0, table)
}

func (w *worker) writeFrame(name string) bool {
	_, stream, size := w.Plan.frameFile(name)
	path := name + ".tmp"
	if w.oneIn(finalNameOneIn) {
		path = name
	}
	file, ok := w.tree.Create(path, 0)
	if !ok {
		return false
	}
	ok = WritePixels(file, w.random, stream, size) && (!w.oneIn(fsyncOneIn) || file.Sync())
	ok = file.Close() && ok
	return ok && (path == name || w.tree.Rename(path, name))
}

func (w *worker) composite(compositor referee.Tree, name string, polled bool) bool {
	if polled {
		if _, found, ok := compositor.Probe(name); ok && !found {
			compositor.Fail(referee.Stale, "%s is still absent for a compositor that had looked before it was written", name)
			return false
		}
	}
	return compositor.Check(w.Plan.frameFile(name))
}

// retire keeps a finished frame for the audit or deletes it. A frame that no compositor has read is read first.
func (w *worker) retire(compositor referee.Tree, name string) {
	if !w.Plan.runs(Composite) && !compositor.Check(w.Plan.frameFile(name)) {
		return
	}
	if unwanted := w.frames.offer(name); unwanted != "" {
		compositor.Remove(unwanted)
	}
}
