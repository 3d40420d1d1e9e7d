package namespace

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// adoption is /show/a/b/c with a file in b, and /other. Only /show is tagged so far.
type adoption struct {
	*testTree
	id                         ident.Project
	show, a, b, c, file, other ident.Ino
}

func (tree *testTree) raise() {
	for _, s := range tree.shards {
		must(tree.t, s.update(func(t *Txn) error { t.Raise(level.Current); t.Restate(); return nil }))
	}
}

func beginAdoption(t *testing.T) *adoption {
	x := &adoption{testTree: newTree(t)}
	x.raise()
	x.show = x.create(ident.Root, "show", syscall.S_IFDIR)
	x.a = x.create(x.show, "a", syscall.S_IFDIR)
	x.b = x.create(x.a, "b", syscall.S_IFDIR)
	x.c = x.create(x.b, "c", syscall.S_IFDIR)
	x.file, x.other = x.create(x.b, "file", syscall.S_IFREG), x.create(ident.Root, "other", syscall.S_IFDIR)
	x.id = ident.Project(x.show)
	must(t, x.of(x.show).update(func(t *Txn) error { return t.Adopt(x.show) }))
	return x
}

// visit tags those of a queued folder's entries that are named, as if the others had moved behind its cursor.
func (x *adoption) visit(folder ident.Ino, entries ...ident.Ino) {
	for _, ino := range entries {
		must(x.t, x.of(ino).update(func(t *Txn) error {
			_, _, err := t.Tag(x.id, folder, []project.Met{{Ino: ino, Named: project.Undoubted}})
			return err
		}))
	}
	must(x.t, x.of(folder).update(func(t *Txn) error { return t.Dequeue(QueuedFolder{x.id, folder}) }))
}

func (x *adoption) finish() {
	for again := true; again; {
		again = false
		for _, s := range x.shards {
			queued, err := s.view().TaggingQueue(100)
			must(x.t, err)
			for _, q := range slices.DeleteFunc(queued, func(q QueuedFolder) bool { return q.Ino == 0 }) {
				page, err := s.view().List(q.Ino, 0, 100)
				must(x.t, err)
				var entries []ident.Ino
				for _, entry := range page.Entries {
					entries = append(entries, entry.Ino)
				}
				x.visit(q.Ino, entries...)
				again = true
			}
		}
	}
	must(x.t, x.of(x.show).update(func(t *Txn) error { return t.Dequeue(QueuedFolder{Project: x.id}) }))
}

func (x *adoption) account() project.Account {
	var sum project.Totals
	for _, s := range x.shards {
		accounts, err := s.view().Accounts(s.id, x.id)
		must(x.t, err)
		sum.Add(&project.Totals{Accounts: accounts})
	}
	return sum.Of(x.id)
}

func (x *adoption) hasFiles(want int64) error {
	if got := x.account().Used.Files; got != want {
		return fmt.Errorf("the project has %d files, not %d", got, want)
	}
	return nil
}

func moveOf(dir ident.Ino, name string, to ident.Ino, newName string) fsop.Change {
	return fsop.Change{Rename: &fsop.Rename{Dir: dir, Name: name, NewDir: to, NewName: newName}}
}

func (x *adoption) expect(want error, c fsop.Change) {
	x.t.Helper()
	if _, err := x.do(c); !errors.Is(err, want) {
		x.t.Fatalf("the change gave %v, not %v", err, want)
	}
}

// recall is a bank's round over the shards.
func (x *adoption) recall(limit *project.Usage) {
	var recalls []project.Recall
	must(x.t, x.of(x.show).update(func(t *Txn) (err error) { recalls, err = t.Recalls(x.id, len(x.shards), true); return err }))
	held := make([]project.Holding, len(recalls))
	for i := range recalls {
		must(x.t, x.shards[i].update(func(t *Txn) error { held[i] = t.Yield(&recalls[i], nil); return nil }))
	}
	must(x.t, x.of(x.show).update(func(t *Txn) error { return t.Recalled(x.id, recalls, held, limit) }))
}

// draw returns what delivers the grant.
func (x *adoption) draw(s *testShard, more project.Usage) (deliver func()) {
	var draw *project.Draw
	var grant *project.Grant
	must(x.t, s.update(func(t *Txn) error { draw = t.DrawFor(&OverAllowanceError{x.id, more}); return nil }))
	must(x.t, x.of(x.show).update(func(t *Txn) (err error) { grant, err = t.Grant(draw, len(x.shards)); return err }))
	return func() { must(x.t, s.update(func(t *Txn) error { t.Accept(x.id, grant); return nil })) }
}

func (x *adoption) tryCreate(dir ident.Ino) {
	_, _ = x.do(fsop.Change{Create: &fsop.Create{Dir: dir, Name: "extra", Mode: syscall.S_IFREG}}) // the count tells
}

func TestEachRuleOfProjectsIsNeeded(t *testing.T) {
	const files = 5
	for omitted, play := range map[*rule.Rule]func(x *adoption) error{
		RuleTagOnMove: func(x *adoption) error {
			x.expect(nil, moveOf(x.show, "a", x.show, "behind the cursor"))
			x.visit(x.show)
			x.finish()
			return x.hasFiles(files)
		},
		RuleTagThePath: func(x *adoption) error {
			x.create(x.show, "new", syscall.S_IFREG)
			x.expect(nil, moveOf(x.show, "new", x.c, "new"))
			if _, err := x.do(moveOf(x.b, "c", x.other, "c")); !errors.Is(err, syscall.EXDEV) {
				return fmt.Errorf("taking a folder with a tagged file out of the project gave %w", err)
			}
			x.finish()
			return x.hasFiles(files + 1)
		},
		RuleAwaitTaggingIntents: func(x *adoption) error {
			req := x.request(moveOf(x.show, "a", x.show, "behind the cursor"))
			outcome, err := x.plan(req)
			must(x.t, err)
			decision, _, err := x.prepare(req, outcome.Plan)
			must(x.t, err)
			must(x.t, x.of(x.show).update(func(t *Txn) error { _, err := t.Decide(req, outcome.Plan, decision); return err }))
			if x.visit(x.show); x.account().Queued == x.account().Visited {
				return errors.New("the adoption seems to be over")
			}
			return nil
		},
		RuleReserveGrowth: func(x *adoption) error {
			x.finish()
			x.recall(&project.Usage{Files: files + 1})
			x.draw(x.of(x.a), project.Usage{Files: 1})()
			req := x.request(fsop.Change{Create: &fsop.Create{Dir: x.show, Name: "d", Mode: syscall.S_IFDIR}})
			req.Home = x.a.Shard()
			outcome, err := x.plan(req)
			must(x.t, err)
			_, finish, err := x.prepare(req, outcome.Plan)
			must(x.t, err)
			x.tryCreate(x.a)
			finish(true)
			return x.hasFiles(files + 1)
		},
		RuleRecallVoids: func(x *adoption) error {
			x.finish()
			x.recall(&project.Usage{Files: files + 1})
			late := x.draw(x.of(x.a), project.Usage{Files: 1})
			x.recall(nil)
			x.draw(x.of(x.b), project.Usage{Files: 1})()
			late()
			x.tryCreate(x.a)
			x.tryCreate(x.b)
			return x.hasFiles(files + 1)
		},
	} {
		t.Run(omitted.Name(), func(t *testing.T) {
			if err := play(beginAdoption(t)); err != nil {
				t.Errorf("with the rule: %v", err)
			}
			defer omitted.Omit()()
			if play(beginAdoption(t)) == nil {
				t.Error("nothing fails without the rule")
			}
		})
	}
}

func TestNothingCrossesTheBoundaryOfAProject(t *testing.T) {
	x := beginAdoption(t)
	link := func(file, dir ident.Ino) fsop.Change {
		return fsop.Change{Link: &fsop.Link{Dir: dir, Name: fmt.Sprint("link", file), Ino: file}}
	}
	outsider := x.create(x.other, "outsider", syscall.S_IFREG)
	x.expect(nil, link(x.file, x.other)) // while both are untagged
	x.expect(syscall.EXDEV, moveOf(x.show, "a", x.other, "a"))
	x.expect(syscall.EXDEV, moveOf(x.other, "outsider", x.show, "outsider"))
	x.expect(nil, link(x.file, x.show))
	x.expect(nil, link(x.file, x.c))
	x.finish()
	x.expect(syscall.EXDEV, moveOf(x.b, "c", x.other, "c"))
	x.expect(syscall.EXDEV, moveOf(x.b, "c", ident.Root, "c"))
	x.expect(syscall.EXDEV, moveOf(x.other, "outsider", x.c, "outsider"))
	x.expect(syscall.EXDEV, link(outsider, x.c))
	x.expect(syscall.EXDEV, link(x.file, ident.Root))
	x.expect(nil, moveOf(x.other, fmt.Sprint("link", x.file), x.a, "home"))
	x.expect(nil, moveOf(ident.Root, "show", x.other, "archived"))
	must(t, x.hasFiles(5))
}

func (tree *testTree) writeZeros(file ident.Ino, offset uint64, length int) {
	tree.t.Helper()
	req := tree.request(fsop.Change{Write: &fsop.Write{Ino: file, Offset: offset}})
	req.PayloadLength = length
	_, err := tree.run(req)
	must(tree.t, err)
}

func TestAFileWithoutANameIsChargedOnlyForItsGrowth(t *testing.T) {
	x := beginAdoption(t)
	x.finish()
	expect := func(bytes, files int64) {
		t.Helper()
		if got := x.account().Used; got != (project.Usage{Bytes: bytes, Files: files}) {
			t.Fatalf("the project has %+v, not %d bytes in %d files", got, bytes, files)
		}
	}
	x.writeZeros(x.file, 0, 1000)
	expect(1000, 5)
	x.expect(nil, fsop.Change{Remove: &fsop.Remove{Dir: x.b, Name: "file"}})
	expect(0, 4)
	x.writeZeros(x.file, 900, 300)
	expect(200, 4)
	x.expect(nil, fsop.Change{SetAttr: &fsop.SetAttr{Ino: x.file, Size: new(uint64(10))}})
	expect(0, 4)
	made, err := x.do(fsop.Change{Create: &fsop.Create{Dir: x.b, Mode: syscall.S_IFREG, Unnamed: true}})
	must(t, err)
	x.writeZeros(made.Attr.Ino, 0, 50)
	expect(50, 4)
	x.expect(nil, fsop.Change{Link: &fsop.Link{Dir: x.a, Name: "named", Ino: made.Attr.Ino}})
	expect(50, 5)
}

func TestAnOlderShardIsCountedWhileItChanges(t *testing.T) {
	defer batchSize.Shrink(3)()
	tree := newTree(t)
	var files []ident.Ino
	for i := range 20 {
		files = append(files, tree.create(ident.Root, fmt.Sprint(i), syscall.S_IFREG))
		tree.writeZeros(files[i], 0, 100)
	}
	tree.raise()
	s, want := tree.shards[0], project.Usage{Bytes: 2000, Files: 21}
	for i := 0; !s.summary().Counted(); i++ {
		tree.writeZeros(files[0], uint64(100+i), 1) // behind the count
		tree.writeZeros(files[19], uint64(100+i), 1)
		_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(18 - i)}})
		must(t, err)
		tree.create(ident.Root, fmt.Sprint("new", i), syscall.S_IFREG)
		want.Bytes += 2 - 100
		must(t, s.update((*Txn).Count))
	}
	if got := s.summary().Used; got != want || len(s.audit().Findings) > 0 {
		t.Errorf("the shard counts %+v, not %+v, and the audit finds %v", got, want, s.audit().Findings)
	}
}

func TestTheAuditRecountsUsage(t *testing.T) {
	for name, spoil := range map[string]func(*adoption, *Txn){
		"the tree's":  func(_ *adoption, t *Txn) { t.Summary.Used.Bytes++ },
		"a project's": func(x *adoption, t *Txn) { t.editAccount(x.id, func(a *account) { a.Used.Files-- }) },
	} {
		x := beginAdoption(t)
		x.finish()
		s := x.of(x.b)
		must(t, s.update((*Txn).Count))
		before := s.audit().Findings
		must(t, s.update(func(t *Txn) error { spoil(x, t); return nil }))
		if after := s.audit().Findings; len(before) > 0 || len(after) != 1 {
			t.Errorf("with %s count right the audit finds %v, and with it wrong %v", name, before, after)
		}
	}
}
