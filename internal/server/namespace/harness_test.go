package namespace

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

type plainMap map[string][]byte

func (m plainMap) Get(key string) ([]byte, error) { return m[key], nil }

func (m plainMap) Scan(from, to string, fn func(string, []byte) bool) error {
	var keys []string
	for key := range m {
		if from <= key && key < to {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !fn(key, m[key]) {
			break
		}
	}
	return nil
}

// testShard changes its state only by replaying records, so every test also shows that a record says everything.
type testShard struct {
	t       failer
	id      ident.Shard
	state   plainMap
	holds   Holds
	last    ident.Pos
	emptied []chunk.Object
}

func (s *testShard) view() View {
	return View{Map: s.state, Holds: s.holds, LastMark: s.summary().LastMark}
}

func (s *testShard) summary() Summary {
	summary, err := View{Map: s.state}.Summary()
	must(s.t, err)
	return summary
}

func (s *testShard) update(build func(*Txn) error) error {
	txn := Begin(s.view(), s.summary(), s.id, s.last+1, time.Unix(1e9, 0))
	if err := build(txn); err != nil || txn.Err() != nil {
		return cmp.Or(txn.Err(), err)
	}
	must(s.t, txn.Err())
	if header := txn.Header(); header != nil {
		s.last++
		s.emptied = append(s.emptied, txn.Emptied...)
		must(s.t, Replay(header, func(key string, value []byte) {
			if s.state[key] = value; value == nil {
				delete(s.state, key)
			}
		}))
	}
	return nil
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// testTree is a few shards, with transactions run one step at a time.
type testTree struct {
	t      failer
	shards []*testShard
	seq    uint64
}

func newTree(t failer) *testTree {
	tree := &testTree{t: t}
	for id := range ident.Shard(3) {
		tree.shards = append(tree.shards, &testShard{t: t, id: id, state: plainMap{}, holds: Holds{}})
	}
	must(t, tree.shards[0].update(func(t *Txn) error { t.CreateRoot(); return nil }))
	return tree
}

func (tree *testTree) of(ino ident.Ino) *testShard { return tree.shards[ino.Shard()] }

func (tree *testTree) request(c fsop.Change) *Request {
	tree.seq++
	if c.Ticket.Client == 0 {
		c.Ticket = fsop.Ticket{Client: 1, Seq: tree.seq}
	}
	req := &Request{Change: &c, Facts: Facts{}, Home: c.Subject().Shard(), Silent: func(ident.Client) bool { return false }}
	if c.Create != nil && c.Create.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		req.Home = ident.Shard(tree.seq % 3)
	}
	return req
}

// plan runs a request as far as its own shard can.
func (tree *testTree) plan(req *Request) (outcome Outcome, _ error) {
	for {
		err := tree.of(req.Subject()).update(func(t *Txn) (err error) {
			outcome, err = t.Change(req)
			return err
		})
		unknown, ok := errors.AsType[*UnknownError](err)
		if !ok {
			return outcome, err
		}
		err = tree.of(unknown.Question.Ino).update(func(t *Txn) (err error) {
			req.Facts[unknown.Question], err = t.Tell(unknown.Question)
			return err
		})
		if err != nil {
			return outcome, err
		}
	}
}

// prepare gathers votes, and returns what finishes the participants.
func (tree *testTree) prepare(req *Request, plan *Plan) (*Decision, func(commit bool), error) {
	tree.seq++
	decision := &Decision{Tx: TxID{Coordinator: req.Subject().Shard(), Seq: tree.seq}}
	finish := func(commit bool) {
		for _, vote := range decision.Votes {
			s := tree.shards[vote.Shard]
			var verdict Verdict
			if commit {
				verdict = decision.For(vote.Shard)
			}
			must(tree.t, s.update(func(t *Txn) error {
				intent, err := t.Finish(decision.Tx, verdict)
				for _, k := range intent.Keys {
					s.holds[k]--
				}
				return err
			}))
		}
	}
	for _, id := range plan.Others(decision.Tx.Coordinator) {
		var intent Intent
		err := tree.shards[id].update(func(t *Txn) (err error) {
			intent, _, err = t.Prepare(decision.Tx, plan.On(id))
			return err
		})
		if err != nil {
			return decision, finish, err
		}
		for _, k := range intent.Keys {
			tree.shards[id].holds[k]++
		}
		decision.Votes = append(decision.Votes, intent.Vote)
	}
	return decision, finish, nil
}

func (tree *testTree) commit(req *Request, plan *Plan) (answer Answer, _ error) {
	decision, finish, err := tree.prepare(req, plan)
	if err == nil {
		err = tree.of(req.Subject()).update(func(t *Txn) (err error) {
			answer, err = t.Decide(req, plan, decision)
			return err
		})
	}
	finish(err == nil)
	return answer, err
}

func (tree *testTree) run(req *Request) (fsop.Result, error) {
	outcome, err := tree.plan(req)
	if err == nil && outcome.Plan != nil {
		outcome.Answer, err = tree.commit(req, outcome.Plan)
	}
	if err == nil {
		err = outcome.Err()
	}
	return outcome.Result, err
}

func (tree *testTree) do(c fsop.Change) (fsop.Result, error) { return tree.run(tree.request(c)) }

func (tree *testTree) create(dir ident.Ino, name string, mode uint32) ident.Ino {
	tree.t.Helper()
	result, err := tree.do(fsop.Change{Create: &fsop.Create{Dir: dir, Name: name, Mode: mode}})
	must(tree.t, err)
	return result.Attr.Ino
}
