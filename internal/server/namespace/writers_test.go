package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// worker is what really goes on at one client.
type worker struct {
	id ident.Client
	// open is set from a write until the close. known is the last write of which it has had the answer.
	open  bool
	known ident.Pos
	// words are its closes that are on their way, in any order.
	words []ident.Pos
	// A dead worker looks like an idle one until it has left. Its part is mended once a new writer has come after its death,
	// or has emptied the file.
	dead, left, mended bool
}

// writersModel runs workers against one file, and knows what a watcher may hear.
type writersModel struct {
	t       failer
	tree    *testTree
	file    ident.Ino
	workers []*worker
}

func (m *writersModel) hasLeft(client ident.Client, _ ident.Ino, _ ident.Pos, since fsop.Time) bool {
	if client == 0 {
		return !slices.ContainsFunc(m.workers, func(w *worker) bool { return w.open && !w.left })
	}
	w := m.workers[client-1]
	return w.left && (w.mended || since == forGood)
}

func (m *writersModel) node() inode {
	node, _, err := get[inode](m.tree.of(m.file).state, inodeKey(m.file))
	must(m.t, err)
	return node
}

func (m *writersModel) write(w *worker, size uint64, answered bool) {
	if node := m.node(); node.lastWriteOf(w.id) == 0 || size == 0 {
		for _, other := range m.workers {
			other.mended = other.mended || other.dead || size == 0
		}
	}
	req := m.tree.request(fsop.Change{SetAttr: &fsop.SetAttr{Ino: m.file, Size: &size}, WillClose: true})
	req.Ticket.Client, req.HasLeft = w.id, m.hasLeft
	result, err := m.tree.run(req)
	if must(m.t, err); answered || w.known == 0 {
		w.known = result.Attr.DataVersion
	}
	w.open, w.mended = true, false
}

func (m *writersModel) deliver(w *worker, i int) {
	word := fsop.FileVersions{{Ino: m.file, Version: w.words[i]}}
	w.words = slices.Delete(w.words, i, i+1)
	must(m.t, m.tree.of(m.file).update(func(t *Txn) error {
		must(m.t, t.MarkShort(w.id, word))
		later, err := t.StillWriting(w.id, word)
		if len(later) > 0 && !w.open {
			w.known, w.words = later[0].Version, append(w.words, later[0].Version)
		}
		return err
	}))
}

func (m *writersModel) judge() {
	must(m.t, m.tree.of(m.file).update(func(t *Txn) error {
		_, err := t.DropLeftWriters(m.file, m.hasLeft)
		return err
	}))
}

func (w *worker) close() {
	if w.open && !w.dead {
		w.open, w.words = false, append(w.words, w.known)
	}
}

func (m *writersModel) step(random *rand.Rand, mortal bool) {
	switch w, action := m.workers[random.IntN(len(m.workers))], random.IntN(20); {
	case action == 0:
		m.judge()
	case w.dead:
		w.left = w.left || action < 5
	case action == 1 && mortal && w.open:
		w.dead, w.words = true, nil
	case action < 10:
		m.write(w, uint64(random.IntN(5)), action > 3)
	case action < 14:
		w.close()
	case len(w.words) > 0:
		m.deliver(w, random.IntN(len(w.words)))
	}
}

// runWritersModel fails if a file counts as finished while it is being written, or as unfinished once all has come to rest.
func runWritersModel(t failer, seed uint64) error {
	random := ident.SeededRandom(seed)
	m := &writersModel{t: t, tree: newTree(t)}
	m.file = m.tree.create(ident.Root, "frame", syscall.S_IFREG|0o644)
	must(t, m.tree.of(m.file).update(func(t *Txn) error {
		t.Raise(level.Current)
		t.putRow(inodeKey(m.file), new(m.node()))
		return nil
	}))
	crowded := seed%200 == 0
	for id := range map[bool]int{false: 1 + random.IntN(5), true: mostWriters + 10}[crowded] {
		m.workers = append(m.workers, &worker{id: ident.Client(id + 1)})
	}
	isUnmended := func(w *worker) bool { return w.open && (!w.left || !w.mended) }
	var steps []func()
	for _, w := range m.workers {
		steps = append(steps, func() { m.write(w, 1, true) })
	}
	steps = append(steps, slices.Repeat([]func(){func() { m.step(random, !crowded) }}, random.IntN(60))...)
	for _, w := range slices.Backward(m.workers) {
		steps = append(steps, func() {
			for w.close(); len(w.words) > 0; {
				m.deliver(w, 0)
			}
			w.left = w.dead
		}, m.judge)
	}
	for i, step := range steps {
		if step(); slices.ContainsFunc(m.workers, isUnmended) && !new(m.node()).isUnfinished() {
			return fmt.Errorf("after step %d the file counts as finished", i)
		}
	}
	if node := m.node(); node.isUnfinished() && !slices.ContainsFunc(m.workers, isUnmended) {
		return fmt.Errorf("in the end the file still waits for %v and %v", node.Closer, node.Writers)
	}
	return nil
}

func TestAFileIsFinishedJustWhenItsWritersAre(t *testing.T) {
	firstFailure := func() error {
		for seed := range uint64(1000) {
			if err := runWritersModel(t, seed+1); err != nil {
				return fmt.Errorf("seed %d: %w", seed+1, err)
			}
		}
		return nil
	}
	must(t, firstFailure())
	for _, needed := range []*rule.Rule{RuleAwaitEarlierWriters, RuleLateClose} {
		restore := needed.Omit()
		if firstFailure() == nil {
			t.Errorf("the model passes without the rule that %s", needed.Name())
		}
		restore()
	}
}
