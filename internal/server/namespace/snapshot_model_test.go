package namespace

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// pastModel changes files on one shard, while flushes, compactions and deletions of snapshots go on a step at a time. Like
// an owner, it really discards the payloads and packs that the state has let go of. After each step every snapshot must
// read as the full copy that was made at its mark, and an audit must find nothing.
type pastModel struct {
	testFile
	random    *rand.Rand
	files     map[ident.Ino][]int
	snapshots map[ident.Epoch]map[ident.Ino][]int
	labels    map[chunk.Location]chunk.Name
	// flushing has the next steps of whoever holds the flush lock, and dropped the marks that are being cleared.
	flushing []func()
	dropped  clearing
	// cloning has the clones that have a private mark, and wait for a flush.
	cloning []waitingClone
}

type waitingClone struct {
	*Request
	cells []int
}

const modelCells = 2 * cellsPerChunk

// violation ends a run of the model.
type violation struct{ error }

func (*pastModel) Helper()                           {}
func (*pastModel) Fatalf(format string, args ...any) { panic(violation{fmt.Errorf(format, args...)}) }

func (m *pastModel) update(build func(*Txn) error) { must(m, m.shard.update(build)) }

func anyKey[K cmp.Ordered, V any](random *rand.Rand, from map[K]V) K {
	return slices.Sorted(maps.Keys(from))[random.IntN(len(from))]
}

func (tree *testTree) mark(number ident.Epoch, shards ...*testShard) {
	for _, s := range shards {
		must(tree.t, s.update(func(t *Txn) error { t.Raise(level.Current); return t.Mark(number, "") }))
	}
}

// change repeats a request for as many records as it takes.
func (m *pastModel) change(c fsop.Change, payload int) (result fsop.Result) {
	req := m.tree.request(c)
	req.PayloadLength = payload
	for more := true; more; {
		m.update(func(t *Txn) error {
			outcome, err := t.Change(req)
			if result, more = outcome.Result, errors.Is(err, ErrUnfinished); more {
				return nil
			}
			return cmp.Or(err, outcome.Err())
		})
	}
	return result
}

func (m *pastModel) changeFile(step int) {
	if len(m.files) < 2 {
		name := fmt.Sprint(ident.NewIno(0, m.shard.last+1))
		m.files[m.tree.create(ident.Root, name, aFile)] = make([]int, modelCells)
	}
	ino := anyKey(m.random, m.files)
	cells, at := m.files[ino], m.random.IntN(modelCells)
	write := func(at, n int) {
		m.change(fsop.Change{Write: &fsop.Write{Ino: ino, Offset: uint64(at * cell)}}, n*cell)
		for i := range n {
			cells[at+i] = step*100 + at + i
		}
		m.payloads[m.shard.last] = slices.Clone(cells[at : at+n])
	}
	switch m.random.IntN(16) {
	case 0:
		at *= m.random.IntN(2)
		m.change(fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Size: new(uint64(at * cell))}}, 0)
		clear(cells[at:])
	case 1:
		n := 1 + m.random.IntN(modelCells-at)
		m.change(fsop.Change{Allocate: &fsop.Allocate{Ino: ino, Offset: uint64(at * cell), Length: uint64(n * cell), Zero: true, KeepSize: true}}, 0)
		clear(cells[at : at+n])
	case 2:
		m.change(fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(ino)}}, 0)
		delete(m.files, ino)
	case 3, 4:
		for i := 0; i < cellsPerChunk; i += 4 {
			write(at/cellsPerChunk*cellsPerChunk+i, 4)
		}
	default:
		write(at, 1)
	}
}

// clone goes on with one that waits, or else begins one.
func (m *pastModel) clone() {
	if len(m.cloning) > 0 && m.random.IntN(4) > 0 {
		next := m.cloning[0]
		m.cloning = m.cloning[1:]
		m.tryClone(next)
		return
	}
	op, files := fsop.Clone{Dir: ident.Root}, m.files
	if len(m.snapshots) > 0 && m.random.IntN(2) == 0 {
		op.Snapshot = anyKey(m.random, m.snapshots)
		files = m.snapshots[op.Snapshot]
	}
	if len(files) == 0 || m.shard.summary().Level == 0 {
		return
	}
	op.From = anyKey(m.random, files)
	m.tryClone(waitingClone{m.tree.request(fsop.Change{Clone: &op}), slices.Clone(files[op.From])})
}

func (m *pastModel) tryClone(c waitingClone) {
	c.Flushed, c.Clone.Name = true, fmt.Sprint(ident.NewIno(0, m.shard.last+1))
	c.Ticket = m.tree.request(fsop.Change{}).Ticket
	var outcome Outcome
	err := m.shard.update(func(t *Txn) (err error) {
		if outcome, err = t.Change(c.Request); errors.Is(err, ErrUnfinished) {
			return nil
		}
		return cmp.Or(err, outcome.Err())
	})
	if _, unflushed := errors.AsType[*UnflushedError](err); !unflushed {
		must(m, err)
	}
	if made := outcome.Result.Attr.Ino; made != 0 {
		m.files[made] = c.cells
	} else if c.marked != 0 {
		m.cloning = append(m.cloning, c)
	}
}

func (m *pastModel) newPack() chunk.Object {
	m.tree.seq++
	return chunk.Object{Epoch: 1, Seq: uint32(m.tree.seq)}
}

func (m *pastModel) store(pack chunk.Object, offset int, name chunk.Name, length uint32, cells []int) Placement {
	at := chunk.Location{Pack: pack, Offset: uint32(offset), Length: length}
	m.packs[at], m.labels[at] = cells[:length/cell], name
	return Placement{name, at}
}

func (m *pastModel) then(step func()) { m.flushing = append(m.flushing, step) }

func (m *pastModel) flush() {
	dirty, reached, err := m.shard.view().Dirty(0, m.shard.last-ident.Pos(m.random.IntN(2)), m.random.Int64N(4*chunk.Size), nil)
	must(m, err)
	m.then(func() { m.flushChunks(dirty, reached) })
}

func (m *pastModel) flushChunks(dirty []DirtyChunk, reached ident.Pos) {
	for after := ident.Pos(0); len(dirty) == 0; {
		m.update(func(t *Txn) (err error) { after, _, err = t.RetirePatches(after, reached, nil); return err })
		if after == reached {
			maps.DeleteFunc(m.payloads, func(pos ident.Pos, _ []int) bool { return pos <= reached })
			return
		}
	}
	pack := m.newPack()
	var placements []Placement
	var made []*Recipe
	var again []DirtyChunk
	for i, c := range dirty {
		recipe, past, err := m.shard.view().RecipeToFlush(c)
		if must(m, err); recipe.Flushed() {
			continue
		}
		recipe = recipe.ToPack()
		made, placements = append(made, recipe), append(placements, m.store(pack, i, recipe.Name, recipe.Length, m.cells(recipe)))
		if past && recipe.Name.Version < reached {
			again = append(again, c)
		}
	}
	m.then(func() { m.update(func(t *Txn) error { return t.Packed(pack, placements, made...) }) })
	m.then(func() { m.flushChunks(again, reached) })
}

func (m *pastModel) compact() {
	pack, old := m.newPack(), slices.SortedFunc(maps.Keys(m.packs), func(a, b chunk.Location) int {
		return cmp.Or(cmp.Compare(a.Pack.Seq, b.Pack.Seq), cmp.Compare(a.Offset, b.Offset))
	})
	var placements []Placement
	for i, at := range old {
		used, _, err := m.shard.view().InUse(Placement{m.labels[at], at}, m.shard.summary().HasPieces)
		if must(m, err); used {
			placements = append(placements, m.store(pack, i, m.labels[at], at.Length, m.packs[at]))
		}
	}
	m.then(func() {
		m.update(func(t *Txn) error { return t.Packed(pack, placements) })
		for _, at := range old {
			if !slices.Contains(m.shard.emptied, at.Pack) {
				m.Fatalf("pack %v is still needed after its compaction", at.Pack)
			}
		}
	})
}

func (m *pastModel) deleteSnapshots() {
	switch {
	case len(m.dropped.marks) > 0:
		m.update(func(t *Txn) (err error) { m.dropped, err = t.clearMarks(m.dropped); return err })
		if m.dropped.cursor != "" && m.random.IntN(20) == 0 { // The shard moves, and its next owner starts again.
			m.dropped = clearing{}
		}
	default:
		maps.DeleteFunc(m.snapshots, func(number ident.Epoch, _ map[ident.Ino][]int) bool { return (uint64(number)+m.tree.seq)%3 == 0 })
		m.update(func(t *Txn) (err error) {
			m.dropped, err = t.dropMarks(func(mark *Mark) bool { return mark.At == 0 || !mark.IsPrivate() && m.snapshots[mark.Number] == nil })
			return err
		})
	}
}

func (m *pastModel) step(step int) {
	switch op := m.random.IntN(20); {
	case op < 2 && len(m.files) < 4:
		m.clone()
	case op < 7:
		m.changeFile(step)
	case op < 9:
		copied := maps.Clone(m.files)
		for ino, cells := range copied {
			copied[ino] = slices.Clone(cells)
		}
		m.snapshots[ident.Epoch(step)] = copied
		m.tree.mark(ident.Epoch(step), m.shard)
	case op < 12:
		m.deleteSnapshots()
	case op == 12:
		m.update(func(t *Txn) error { _, err := t.Purge(m.shard.last, silentUsers{}); return err })
	case len(m.flushing) > 0:
		next := m.flushing[0]
		m.flushing = m.flushing[1:]
		next()
	case op == 13:
		m.compact()
	default:
		m.flush()
	}
}

func (m *pastModel) compare(what any, v View, files map[ident.Ino][]int) {
	for ino, want := range files {
		inode, err := v.Inode(ino)
		must(m, err)
		byName := make([]int, modelCells) // as a cache node finds them
		for _, ref := range inode.Chunks {
			recipe, err := m.shard.view().RecipeAt(chunk.Name{Ino: ino, Index: ref.Index, Version: ref.Version})
			must(m, err)
			copy(byName[ref.Index*cellsPerChunk:], m.cells(recipe))
		}
		var byOffset []int
		for index := range uint64(2) {
			recipe, err := v.ShownRecipe(ino, index, 0, chunk.Size)
			must(m, err)
			byOffset = append(byOffset, m.cells(recipe)...)
		}
		if !slices.Equal(byName, want) || !slices.Equal(byOffset, want) {
			m.Fatalf("in %v, inode %d is %v by name and %v by offset, and not %v", what, ino, byName, byOffset, want)
		}
	}
	page, err := v.List(ident.Root, 0, 100)
	if must(m, err); len(page.Entries) != len(files) || slices.ContainsFunc(page.Entries, func(e fsop.DirEntry) bool { return files[e.Ino] == nil }) {
		m.Fatalf("%v lists %v", what, page.Entries)
	}
}

func (s *testShard) audit() *audit.ShardReport { return auditOf(s.id, s.state) }

func (m *pastModel) check() {
	maps.DeleteFunc(m.packs, func(at chunk.Location, _ []int) bool { return slices.Contains(m.shard.emptied, at.Pack) })
	m.compare("the live tree", m.shard.view(), m.files)
	for number, files := range m.snapshots {
		s, err := m.shard.view().Snapshot(number)
		must(m, err)
		m.compare(number, s.View, files)
	}
	if findings := m.shard.audit().Findings; len(findings) > 0 {
		m.Fatalf("the audit finds %+v", findings)
	}
}

// finish stores everything, and then deletes the snapshots from the oldest on. Each must free what Holdings has said.
func (m *pastModel) finish() {
	for len(m.flushing) > 0 || m.shard.summary().Patches > 0 {
		for ; len(m.flushing) > 0; m.flushing = m.flushing[1:] {
			m.flushing[0]()
		}
		if m.shard.summary().Patches > 0 {
			m.flush()
		}
	}
	must(m, RemoveMarks(m.shard.update, (*Mark).IsPrivate))
	held, err := Holdings(walkOf(m.shard.state), math.MaxInt64)
	must(m, err)
	inSpans, err := Holdings(walkOf(m.shard.state), 1)
	if must(m, err); len(inSpans.Holdings) != len(held.Holdings) || slices.ContainsFunc(inSpans.Holdings, func(h audit.Holding) bool { return !slices.Contains(held.Holdings, h) }) {
		m.Fatalf("one pass gives the holdings %v, and many give %v", held, inSpans)
	}
	live := m.shard.summary().LiveBytes
	for _, number := range slices.Sorted(maps.Keys(m.snapshots)) {
		must(m, RemoveMarks(m.shard.update, func(mark *Mark) bool { return mark.Number == number }))
		delete(m.snapshots, number)
		for _, h := range held.Holdings {
			if h.Last == number {
				live -= h.Bytes
			}
		}
		if m.check(); m.shard.summary().LiveBytes != live {
			m.Fatalf("without snapshot %d, %d bytes are live, and %d were foretold", number, m.shard.summary().LiveBytes, live)
		}
	}
	if _, err := m.shard.view().Snapshot(m.shard.summary().Attempt); !errors.Is(err, syscall.ESTALE) || m.shard.audit().PastRows > 0 {
		m.Fatalf("with no snapshot left, the last gives %v, and there are %d past rows", err, m.shard.audit().PastRows)
	}
}

func runPastModel(seed uint64) (err error) {
	defer func() {
		if v := recover(); v != nil {
			err = fmt.Errorf("seed %d: %w", seed, v.(violation))
		}
	}()
	m := &pastModel{
		random: ident.SeededRandom(seed), files: map[ident.Ino][]int{},
		snapshots: map[ident.Epoch]map[ident.Ino][]int{}, labels: map[chunk.Location]chunk.Name{},
	}
	for _, l := range limit.All() {
		if m.random.IntN(2) == 0 {
			defer l.Shrink(l.Least())()
		}
	}
	tree := newTree(m)
	m.testFile = testFile{tree: tree, shard: tree.shards[0], payloads: map[ident.Pos][]int{}, packs: map[chunk.Location][]int{}}
	for step := 1; step <= 120; step++ {
		m.step(step)
		m.check()
	}
	m.finish()
	return nil
}

var modelSeeds = flag.Uint64("model-seeds", 40, "how many runs of the model of snapshots to make")

func TestSnapshotsSurviveFlushesCompactionsAndDeletions(t *testing.T) {
	for seed := range *modelSeeds {
		if err := runPastModel(seed); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheModelOfSnapshotsNeedsEachRule(t *testing.T) {
	for _, r := range []*rule.Rule{RuleStampRows, RuleKeepPast, RuleIndexChanges, RuleCountUsers, RuleMovePieces, RuleFlushPast} {
		t.Run(r.Name(), func(t *testing.T) {
			defer r.Omit()()
			for seed := range uint64(50) {
				if err := runPastModel(seed); err != nil {
					t.Logf("without the rule: %.200v", err)
					return
				}
			}
			t.Error("nothing went wrong without the rule")
		})
	}
}

// A file moves to a folder on another shard, and the marks come at each point of that transaction in turn.
func TestASnapshotHasAllOfARenameOrNone(t *testing.T) {
	places := func(markAt int) (in [2]bool) {
		tree := newTree(t)
		dir := ident.Root
		for i := 0; dir.Shard() == 0; i++ {
			dir = tree.create(ident.Root, fmt.Sprint(i), syscall.S_IFDIR|0o755)
		}
		tree.create(ident.Root, "f", aFile)
		req := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: ident.Root, Name: "f", NewDir: dir, NewName: "f"}})
		outcome, err := tree.plan(req)
		must(t, err)
		decision, finish, err := tree.prepare(req, outcome.Plan)
		must(t, err)
		steps := []func(){
			func() {
				must(t, tree.of(req.Subject()).update(func(t *Txn) error { _, err := t.Decide(req, outcome.Plan, decision); return err }))
			},
			func() { finish(true) },
		}
		for _, step := range slices.Insert(steps, markAt, func() { tree.mark(7, tree.shards...) }) {
			step()
		}
		for i, folder := range []ident.Ino{ident.Root, dir} {
			s, err := tree.of(folder).view().Snapshot(7)
			must(t, err)
			_, entry, err := s.Lookup(folder, "f")
			must(t, err)
			entries, _, err := s.Entries(folder, 0)
			must(t, err)
			if in[i] = entry.Ino != 0; in[i] != slices.ContainsFunc(entries, func(e fsop.DirEntry) bool { return e.Name == "f" }) {
				t.Errorf("a look-up gives %v, and the listing %v", entry, entries)
			}
		}
		return in
	}
	for markAt, want := range [][2]bool{{true, false}, {false, true}, {false, true}} {
		if got := places(markAt); got != want {
			t.Errorf("with the marks at step %d, the old and the new name are there: %v", markAt, got)
		}
	}
	defer RuleLateSteps.Omit()()
	if got := places(1); got[0] != got[1] {
		t.Error("nothing went wrong without the rule")
	}
}

// A copy of the request to mark, which has been held up, must not move a snapshot.
func TestAShardRefusesAMarkThatItHasPassed(t *testing.T) {
	seesLaterFile := func() bool {
		tree := newTree(t)
		tree.mark(7, tree.shards...)
		tree.create(ident.Root, "later", aFile)
		_ = tree.shards[0].update(func(t *Txn) error { return t.Mark(7, "") })
		s, err := tree.shards[0].view().Snapshot(7)
		must(t, err)
		_, entry, err := s.Lookup(ident.Root, "later")
		must(t, err)
		return entry.Ino != 0
	}
	if seesLaterFile() {
		t.Error("the snapshot has a file that was made after it")
	}
	defer RuleMarksRise.Omit()()
	if !seesLaterFile() {
		t.Error("nothing went wrong without the rule")
	}
}

// scanCounter counts the rows that scans visit.
type scanCounter struct {
	Map
	rows *int
}

func (c scanCounter) Scan(from, to string, fn func(string, []byte) bool) error {
	return c.Map.Scan(from, to, func(key string, raw []byte) bool { *c.rows++; return fn(key, raw) })
}

func TestDeletingManySnapshotsTakesLinearWork(t *testing.T) {
	const marks, busy = 500, 100
	tree := newTree(t)
	shard := tree.shards[0]
	for i := range marks {
		if tree.mark(ident.Epoch(i+1), shard); i < busy {
			tree.create(ident.Root, fmt.Sprint(i), aFile)
		}
	}
	var rows, records int
	must(t, RemoveMarks(func(build func(*Txn) error) error {
		records++
		return shard.update(func(t *Txn) error { t.Map = scanCounter{t.Map, &rows}; return build(t) })
	}, func(*Mark) bool { return true }))
	if rows > 5*marks || records > 2*busy {
		t.Errorf("deleting %d snapshots scanned %d rows in %d records", marks, rows, records)
	}
	if left, err := shard.view().Marks(); err != nil || len(left) > 0 || shard.summary().LastMark != 0 || shard.audit().PastRows > 0 {
		t.Errorf("%d marks and %d past rows are left: %v", len(left), shard.audit().PastRows, err)
	}
}
